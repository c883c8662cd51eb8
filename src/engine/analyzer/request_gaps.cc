#include "engine/analyzer/request_gaps.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "engine/depends/exchanges.h"
#include "engine/depends/own_waits.h"

namespace ripplemap {
namespace {

constexpr Offset kShortestGap = 250;
constexpr Offset kLongAgo = -1;

// When the inputs of one kind came.
class Arrivals {
 public:
  void Add(Offset at) { times_.push_back(at); }
  // Call it once, after the last Add(). The records end at `until`.
  void Seal(Offset until) {
    std::erase_if(times_, [until](Offset at) { return at >= until; });
    std::ranges::sort(times_);
    for (size_t i = 0; i < times_.size(); ++i)
      pauses_.push_back((i + 1 < times_.size() ? times_[i + 1] : until) - times_[i]);
    std::ranges::sort(pauses_);
    sums_.resize(pauses_.size() + 1);
    std::partial_sum(pauses_.begin(), pauses_.end(), sums_.begin() + 1);
    until_ = until;
  }

  std::span<const Offset> Within(Offset after, Offset until) const {
    return {std::ranges::upper_bound(times_, after), std::ranges::upper_bound(times_, until)};
  }
  // The share of the time that lies this soon after one.
  double ShareAfter(Offset lag) const {
    const auto shorter = static_cast<size_t>(std::ranges::lower_bound(pauses_, lag) - pauses_.begin());
    return (sums_[shorter] + static_cast<double>(pauses_.size() - shorter) * lag) / until_;
  }

 private:
  std::vector<Offset> times_;
  std::vector<Offset> pauses_;  // after each, in rising order
  std::vector<Offset> sums_;    // of the first so many of those
  Offset until_ = 0;
};

// The work on one owner.
class GapCounter {
 public:
  GapCounter(const HostSpan& span, uint32_t owner, ServiceId callee, pb::OwnWaits& counts)
      : span_(span), owner_(owner), callee_(callee), counts_(counts) {
    for (const Channel& channel : span.channels) {
      if (channel.owner != owner) continue;
      channels_.push_back(&channel);
      until_ = std::min(until_, channel.recorded_until);
    }
    IndexRows();
    for (const Channel* channel : channels_) IndexInputs(*channel);
    for (Arrivals& arrivals : inputs_) arrivals.Seal(until_);
    std::ranges::sort(calls_);
    for (size_t i = 1; i < calls_.size(); ++i)
      calls_[i].second = std::max(calls_[i].second, calls_[i - 1].second);
  }

  void Run() && {
    for (const Channel* channel : channels_) {
      if (channel->inbound) CountRequests(*channel);
    }
    // The records have no answer to these, as when a request takes many seconds.
    for (const CallTrace& row : span_.traces) {
      if (row.owner == owner_ && row.replied < until_ && row.replied <= row.answered && IsToCallee(row) &&
          (row.answered >= until_ || row.request != Carrier::kNetwork))
        counts_.set_unknown(counts_.unknown() + 1);
    }
    // The records have no times of the requests over Unix sockets.
    for (const OtherTraffic& other : span_.other) {
      if (other.kind != OtherTraffic::Kind::kUnix || !Serves(owner_, other.service)) continue;
      counts_.set_requests(counts_.requests() + other.count);
      counts_.set_unknown(counts_.unknown() + other.count);
    }
  }

 private:
  using Rows = std::vector<const CallTrace*>;  // of one request, by the times of their calls
  struct Connection {
    Offset last = kLongAgo;    // its latest message
    bool has_request = false;  // that no reply has followed
    const Rows* rows = nullptr;
    bool counted = false;  // as awaited or unknown
  };

  bool Serves(uint32_t owner, ServiceId service) const {
    return owner < span_.owners.size() && std::ranges::count(span_.owners[owner].services, service) > 0;
  }

  bool IsToCallee(const CallTrace& row) const {
    return row.call == Carrier::kUnix ? Serves(row.unix_server, callee_) : replies_.contains(row.reply);
  }

  void AddReply(Offset at, bool has_row) {
    inputs_[OwnWaits::kReply].Add(at);
    if (!has_row) inputs_[OwnWaits::kStrayReply].Add(at);
  }

  void IndexRows() {
    for (const CallTrace& row : span_.traces) {
      if (row.owner != owner_) continue;
      const bool is_answered = row.answered != CallTrace::kNever;
      if (is_answered && row.request == Carrier::kNetwork) rows_[row.answer].push_back(&row);
      if (row.call == Carrier::kNetwork) {
        listed_.insert(row.reply);
        if (row.replied <= row.answered) in_time_.insert(row.reply);
      } else if (IsToCallee(row)) {
        AddReply(row.replied, /*has_row=*/true);
        calls_.emplace_back(row.called, row.replied);
      }
    }
    for (auto& [answer, rows] : rows_) std::ranges::stable_sort(rows, {}, &CallTrace::called);
  }

  void IndexInputs(const Channel& channel) {
    if (channel.inbound) {
      for (const Message& request : channel.requests) inputs_[OwnWaits::kOther].Add(request.at);
      return;
    }
    const bool is_callee = channel.service == callee_;
    for (const Message& reply : channel.replies) {
      if (reply.name == kNameOfGoodbye) continue;
      if (is_callee) {
        replies_.insert(reply.name);
        AddReply(reply.at, listed_.contains(reply.name));
      } else if (!in_time_.contains(reply.name)) {
        inputs_[OwnWaits::kOther].Add(reply.at);
      }
    }
    for (const Exchange& call : ExchangesOf(channel, 1)) {
      const auto start = static_cast<Offset>(call.start);
      if (is_callee) calls_.emplace_back(start, static_cast<Offset>(call.end));
      if (!is_callee && call.reply != Exchange::kNoReply) called_[channel.replies[call.reply].at] = start;
    }
  }

  void CountRequests(const Channel& served) {
    absl::flat_hash_map<uint32_t, Connection> connections;
    const auto connection_of = [&](const Message& message) -> Connection& {
      return connections[uint32_t{message.peer} << 16 | message.connection];
    };
    auto request = served.requests.begin();
    for (const Message& answer : served.replies) {
      if (answer.at >= until_) break;
      for (; request != served.requests.end() && request->at <= answer.at; ++request) {
        Connection& connection = connection_of(*request);
        const bool is_new = request->turn == TurnKind::kRequest || request->turn == TurnKind::kOpening;
        connection = {.last = request->at, .has_request = connection.has_request || is_new};
      }
      if (answer.name != kNameOfGoodbye) CountAnswer(answer, connection_of(answer));
    }
  }

  // An answer may come in pieces, and any of them may have waited.
  void CountAnswer(const Message& answer, Connection& connection) {
    counts_.set_requests(counts_.requests() + (std::exchange(connection.has_request, false) ? 1 : 0));
    if (const auto rows = rows_.find(answer.name); rows != rows_.end()) connection.rows = &rows->second;
    Offset from = std::exchange(connection.last, answer.at);
    bool awaited = false;
    bool in_time = false;
    for (const CallTrace* row : connection.rows != nullptr ? std::span(*connection.rows) : kNoRows) {
      if (row->replied > answer.at) continue;
      in_time |= IsToCallee(*row);
      awaited |= IsToCallee(*row) && row->witness >= Witness::kLinked;
      CountGap(from, row->called);
      from = std::max(from, row->replied);
    }
    CountGap(from, answer.at);
    if (!in_time || std::exchange(connection.counted, true)) return;
    awaited ? counts_.set_awaited(counts_.awaited() + 1) : counts_.set_unknown(counts_.unknown() + 1);
  }

  void CountGap(Offset from, Offset to) {
    if (to - from < kShortestGap) return;
    counts_.set_gaps(counts_.gaps() + 1);
    const auto later = std::ranges::lower_bound(calls_, to, {}, &std::pair<Offset, Offset>::first);
    if (later != calls_.begin() && std::prev(later)->second > from)
      counts_.set_exposed(counts_.exposed() + 1);
    for (const OwnWaits::Input input : {OwnWaits::kReply, OwnWaits::kStrayReply})
      CountReplies(input, from, to);
    // The calls of a request from an earlier span have no rows, so their replies would pass for others'.
    if (from != kLongAgo) CountOthers(from, to);
  }

  // A wait may be followed by long work, so it also tells that a gap has a reply at all.
  void CountReplies(OwnWaits::Input input, Offset from, Offset to) {
    const Arrivals& arrivals = inputs_[input];
    const std::span<const Offset> within = arrivals.Within(from, to);
    for (size_t i = 0; i < OwnWaits::kLags.size(); ++i) {
      const Offset lag = std::min(OwnWaits::kLags[i], to - from);
      Add(OwnWaits::PlaceOf(input, i), !within.empty() && to - within.back() <= lag, arrivals.ShareAfter(lag),
          arrivals.ShareAfter(lag + EarlinessIn(from, to)));
    }
  }

  // Requests come in bursts, so only their places within the gap tell anything.
  void CountOthers(Offset from, Offset to) {
    const std::span<const Offset> within = inputs_[OwnWaits::kOther].Within(from, to);
    if (within.empty()) return;
    // A call that was made within the gap is taken for the request's own, so it waited for that server.
    if (const auto call = called_.find(within.back()); call != called_.end() && call->second > from) return;
    const auto chance = [&](Offset lag) {
      return 1 - std::pow(std::max(1 - static_cast<double>(lag) / (to - from), 0.0), within.size());
    };
    for (size_t i = 0; i < OwnWaits::kLags.size(); ++i) {
      const Offset lag = std::min(OwnWaits::kLags[i], (to - from) / 3);
      Add(OwnWaits::PlaceOf(OwnWaits::kOther, i), to - within.back() <= lag, chance(lag),
          chance(lag + EarlinessIn(from, to)));
    }
  }

  static Offset EarlinessIn(Offset from, Offset to) {
    return to - from >= OwnWaits::kEarlyTimer ? OwnWaits::kEarlyTimer : 0;
  }

  void Add(int place, bool seen, double by_chance, double with_timers) {
    while (counts_.coincidences_size() <= place) counts_.add_coincidences();
    pb::OwnWaits::Coincidences& sum = *counts_.mutable_coincidences(place);
    sum.set_seen(sum.seen() + (seen ? 1.F : 0.F));
    sum.set_by_chance(sum.by_chance() + static_cast<float>(by_chance));
    sum.set_with_timers(sum.with_timers() + static_cast<float>(with_timers));
  }

  static constexpr std::span<const CallTrace* const> kNoRows{};

  const HostSpan& span_;
  uint32_t owner_;
  ServiceId callee_;
  pb::OwnWaits& counts_;
  Offset until_ = span_.owners[owner_].followed_until;
  std::vector<const Channel*> channels_;
  absl::flat_hash_map<uint32_t, Rows> rows_;  // by the name of the answer
  // These three have the names of replies.
  absl::flat_hash_set<uint32_t> replies_;  // the callee's
  absl::flat_hash_set<uint32_t> listed_;   // in a row
  absl::flat_hash_set<uint32_t> in_time_;
  std::array<Arrivals, OwnWaits::kInputCount> inputs_;
  // When each call to the callee began, and when it and all earlier ones had ended.
  std::vector<std::pair<Offset, Offset>> calls_;
  absl::flat_hash_map<Offset, Offset> called_;  // when the calls to others began, by when their replies came
};

}  // namespace

pb::OwnWaits CountOwnWaits(const HostSpan& span, ServiceId process, ServiceId callee) {
  pb::OwnWaits counts;
  for (uint32_t place = 0; place < span.owners.size(); ++place) {
    const Owner& owner = span.owners[place];
    if (!owner.services.empty() && owner.services.front() == process && owner.followed_until > 0)
      GapCounter(span, place, callee, counts).Run();
  }
  return counts;
}

}  // namespace ripplemap
