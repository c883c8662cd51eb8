#include "engine/analyzer/linked_calls.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bitset>
#include <cmath>
#include <tuple>

#include "engine/analyzer/later_requests.h"
#include "engine/core/insert_once.h"
#include "engine/depends/way.h"
#include "engine/span/sort_by_key.h"

namespace ripplemap {
namespace {

constexpr SpanId kLifeOfLink = kDay / kSpanLength;
constexpr SpanId kSpansToFadeMarks = 6 * kHour / kSpanLength;
constexpr float kWeightOfSpan = 0.1;
constexpr float kMemoryOfUntold = 0.999;  // for each span, as the mapper's counts fade
constexpr size_t kMostCallsOfRequest = 256;
// A loop in the background of a server looks like a consumer's, but that server's answers don't wait for it.
// So a consumer must have taken no request for a day, or in all of the minutes that it has been watched.
constexpr SpanId kRequestless = kDay / kSpanLength;
constexpr SpanId kLeastWatched = kMinute / kSpanLength;

struct Place {
  const Channel* channel = nullptr;  // null if two messages have the name
  const Message* message = nullptr;
};

uint16_t BitOf(uint32_t name) { return name * 0x9e3779b1 >> 16; }

// Whether the kernel shows that the row's message answers a request, and is no push.
bool IsClosed(const CallTrace& row) { return row.closed && !row.unasked; }

// Adds the entry, or else spoils the one that has its key.
template <typename Map>
void AddUnique(Map& map, const typename Map::key_type& key, const typename Map::mapped_type& value) {
  const auto [entry, added] = map.try_emplace(key, value);
  if (!added) entry->second = {};
}

template <typename Map>
typename Map::mapped_type Lookup(const Map& map, const typename Map::key_type& key) {
  const auto found = map.find(key);
  return found == map.end() ? typename Map::mapped_type() : found->second;
}

}  // namespace

// The work on one span.
class LinkedCalls::Join {
 public:
  Join(const Catalog& catalog, const HostSpan& span, const std::set<ServiceId>& sparing, LinkedCalls& host)
      : catalog_(catalog), span_(span), sparing_(sparing), host_(host) {
    for (const CallTrace& row : span.traces) named_[BitOf(row.reply)] = named_[BitOf(row.answer)] = true;
    const size_t rows = span.traces.size();
    replies_.reserve(rows);
    answers_.reserve(rows / 2);
    by_answer_.reserve(rows / 2);
    first_calls_.reserve(rows / 2);
    coins_.reserve(std::min(rows, span.reply_trials.size()));
    judged_.reserve(rows);
    steps_.reserve(rows);
    for (const Channel& channel : span.channels) Index(channel);
    tried_.insert(span.tried_replies.begin(), span.tried_replies.end());
    for (const ReplyTrial& trial : span.reply_trials) {
      if (named_[BitOf(trial.name)]) AddUnique(coins_, {trial.service, trial.name}, trial.coin);
    }
  }

  std::vector<Step> Run() && {
    std::vector<const CallTrace*> rows;
    for (const CallTrace& row : span_.traces) {
      if (IsFollowed(row.owner) && row.answered != CallTrace::kNever) rows.push_back(&row);
    }
    const auto request_of = [](const CallTrace* row) {
      return std::tuple(row->answered, row->owner, row->request, row->answer);
    };
    SortByKey(rows, &CallTrace::answered,
              [&](const CallTrace* row) { return std::pair(request_of(row), row->called); });
    std::vector<Rows> requests;
    for (auto first = rows.begin(), end = first; first != rows.end(); first = end) {
      while (end != rows.end() && request_of(*end) == request_of(*first)) ++end;
      by_answer_[{(*first)->request, (*first)->answer}] = requests.size();
      if ((*first)->request == Carrier::kNetwork) first_calls_[(*first)->answer] = (*first)->called;
      requests.emplace_back(first, end);
    }
    for (size_t i = 0; i < requests.size(); ++i) {
      for (const CallTrace* next : requests[std::min(i + 2, requests.size() - 1)])
        replies_.prefetch(next->reply);
      AddAfterServers(requests, i, Way::kMostSteps);
    }
    for (const LinkedCall& call : judged_) Learn(call);
    for (const auto& [pair, counts] : counts_) {
      Link& link = host_.links_.at(pair);
      link.habit.Add(counts);
      link.calls = static_cast<uint32_t>(counts.calls);
      if (link.habit.IsIgnored())
        link.ignored = static_cast<uint32_t>(std::lround(std::exchange(link.untold_ignored, 0)));
      link.lately = (link.lately + counts.calls) * (1 - kWeightOfSpan);
      link.untried *= 1 - kWeightOfSpan;
    }
    const auto key = [](const Step& step) {
      return static_cast<uint32_t>(step.reply.first) << 30 | step.reply.second >> 2;
    };
    SortByKey(steps_, key, &Step::reply);
    return std::move(steps_);
  }

 private:
  using Rows = std::span<const CallTrace* const>;  // of one request

  // An answer's coin must be known before its client is judged, even if that client has not waited for it.
  void AddAfterServers(std::span<Rows> requests, size_t place, size_t depth) {
    const Rows rows = std::exchange(requests[place], {});
    for (const CallTrace* row : rows) {
      const auto served = by_answer_.find({row->call, row->reply});
      if (served != by_answer_.end() && depth > 0) AddAfterServers(requests, served->second, depth - 1);
    }
    if (!rows.empty()) AddRequest(rows);
  }

  // The first of the owner's services, if the catalog vouches for all of them.
  ServiceId ProcessOf(uint32_t owner) const {
    if (owner >= span_.owners.size()) return kNoService;
    const std::vector<ServiceId>& services = span_.owners[owner].services;
    const auto is_vouched = [&](ServiceId service) { return catalog_.WhyUnvouched(service).empty(); };
    return !services.empty() && std::ranges::all_of(services, is_vouched) ? services.front() : kNoService;
  }

  ServiceId OnlyServiceOf(uint32_t owner) const {
    const ServiceId first = ProcessOf(owner);
    return first != kNoService && span_.owners[owner].services.size() == 1 ? first : kNoService;
  }

  bool IsFollowed(uint32_t owner) const {
    return ProcessOf(owner) != kNoService && span_.owners[owner].followed_until > 0;
  }

  // Datagrams' names are often alike, so one counts only if no other owner has it.
  void Index(const Channel& channel) {
    const bool followed = IsFollowed(channel.owner);
    if (!followed && !channel.udp) return;
    for (const Message& reply : channel.replies) {
      if (named_[BitOf(reply.name)])
        AddUnique(channel.inbound ? answers_ : replies_, reply.name, {&channel, &reply});
    }
    if (channel.udp && !channel.inbound && channel.recorded_until < kWholeSpan)
      thinned_.insert(channel.service);
    if (!followed) return;
    const ServiceId process = ProcessOf(channel.owner);
    const Offset until = std::min(span_.owners[channel.owner].followed_until, channel.recorded_until);
    const auto followed_of = [until](const std::vector<Message>& messages) {
      return static_cast<float>(std::ranges::lower_bound(messages, until, {}, &Message::at) -
                                messages.begin());
    };
    // A reply can come in pieces, and a request too.
    const float count = std::min(followed_of(channel.requests), followed_of(channel.replies));
    if (channel.inbound && KeepsConnections(channel)) keeping_.insert(&channel);
    if (channel.inbound) return FindContinued(channel, span_.owners[channel.owner].followed_until);
    Link& link = host_.LinkOf({process, channel.service}, span_.span);
    counts_[{process, channel.service}].calls += count;
    const double share = static_cast<double>(until) / kWholeSpan;
    if (share > 0 && std::abs(share - link.followed) > share / 5) link.followed = share;
    double requests = 0;
    for (const Channel::Peer& peer : channel.peers) {
      requests += peer.requests;
      InsertOnce(peer.host, link.servers);
    }
    link.per_s =
        std::lerp(link.per_s, requests * kSecond / kSpanLength, link.per_s == 0 ? 1 : double{kWeightOfSpan});
  }

  // Headers can leave early, while the rest of the answer waits.
  void FindContinued(const Channel& channel, Offset followed_until) {
    absl::flat_hash_map<uint32_t, std::optional<uint32_t>> last_answers(channel.replies.size() / 4);
    const auto last_answer = [&](const Message& message) -> std::optional<uint32_t>& {
      return last_answers[uint32_t{message.peer} << 16 | message.connection];
    };
    auto request = channel.requests.begin();
    for (const Message& reply : channel.replies) {
      for (; request != channel.requests.end() && request->at <= reply.at; ++request)
        last_answer(*request).reset();
      std::optional<uint32_t>& last = last_answer(reply);
      if (last && reply.at >= followed_until) unfinished_.insert(*last);
      if (last && reply.name == kNameOfGoodbye) continue;
      if (last) continued_.insert(*last);
      last = reply.name;
    }
  }

  // Near the end of the records a held reply would be missed, so the coin would choose the trials.
  bool AttachCoin(LinkedCall& call) const {
    CallTrace& row = call.row;
    Offset until = span_.owners[row.owner].followed_until;
    if (row.call == Carrier::kUnix) {
      call.callee = OnlyServiceOf(row.unix_server);
      call.handed = true;
    } else {
      const Place place = Lookup(replies_, row.reply);
      if (place.channel == nullptr || place.channel->owner != row.owner) return false;
      call.callee = place.channel->service;
      row.replied = place.message->at;
      until = std::min(until, place.channel->recorded_until);
      if (!thinned_.contains(call.callee)) call.coin = Lookup(coins_, {call.callee, row.reply});
      const bool is_spared = sparing_.contains(call.callee) ||
                             std::ranges::count(span_.owners[row.owner].services, call.callee) > 0;
      call.handed =
          is_spared && !call.coin.flipped() && place.channel->peers[place.message->peer].host == span_.host;
    }
    if (call.handed) {
      const HandedCoin handed = Lookup(handed_, {row.call, row.reply});
      call.coin = handed.coin;
      call.went_on = handed.went_on;
    }
    if (row.replied - call.coin.held_us + Offset{kHoldLimitUs} > until) call.coin.odds = 0;
    return call.callee != kNoService && catalog_.WhyUnvouched(call.callee).empty();
  }

  // What all of the request's steps have in common, if its end is in the records.
  std::optional<Step> EndOf(const CallTrace& row) const {
    Step step{.answer = {row.request, row.answer},
              .process = ProcessOf(row.owner),
              .caller = OnlyServiceOf(row.owner)};
    if (row.answered >= span_.owners[row.owner].followed_until) return std::nullopt;
    if (row.request == Carrier::kUnix) step.client = span_.host;
    if (row.request == Carrier::kDelivery && span_.span < host_.consumer_from_.at(step.process))
      return std::nullopt;
    if (row.request != Carrier::kNetwork)
      return step.caller != kNoService ? std::optional(step) : std::nullopt;
    const Place place = Lookup(answers_, row.answer);
    if (place.channel == nullptr || place.channel->owner != row.owner || row.answer == kNameOfGoodbye)
      return std::nullopt;
    step.caller = place.channel->service;
    if (!catalog_.WhyUnvouched(step.caller).empty()) return std::nullopt;
    step.answers = step.shown = !place.message->unshown;
    step.tried = tried_.contains(row.answer);
    const HostId client = place.channel->peers[place.message->peer].host;
    if (!place.channel->udp && client != kNoHost && !catalog_.ServicesOn(client).empty())
      step.client = client;
    return step;
  }

  void Count(ServiceId process, const LinkedCall& call) {
    LinkCounts& counts = counts_[{process, call.callee}];
    counts.calls += call.row.call == Carrier::kUnix ? 1 : 0;
    ++counts.rows;
    counts.in_time += call.row.replied <= call.row.answered || continued_.contains(call.row.answer) ? 1 : 0;
    counts.closed += IsClosed(call.row) ? 1 : 0;
    counts.linked += call.linked() || call.follows_hint() ? 1 : 0;
    counts.overtaken += call.row.after_hint == Witness::kIgnored ? 1 : 0;
    counts.overtaken += call.row.witness == Witness::kIgnored && call.row.called < call.row.answered ? 1 : 0;
  }

  void CountIgnored(const CallTrace& row, Link& link, LinkCounts& counts) const {
    ++link.untold_ignored;
    const Place answer = Lookup(answers_, row.answer);
    if (answer.channel == nullptr) return;
    link.keeps_connections |= keeping_.contains(answer.channel);
    CountLaterRequest(*answer.channel, *answer.message, row, link.keeps_connections, first_calls_, counts);
  }

  void AddRequest(Rows rows) {
    const CallTrace& any = *rows.front();
    const ServiceId process = ProcessOf(any.owner);
    if (any.request == Carrier::kUnix) host_.consumer_from_[process] = span_.span + kRequestless;
    const size_t first = judged_.size();
    for (const CallTrace* row : rows) {
      LinkedCall call{.row = *row};
      call.row.bypassed |= row->request == Carrier::kNetwork && unfinished_.contains(row->answer);
      if (!AttachCoin(call)) call = {.row = *row, .habit = &unnamed_};
      if (call.callee != kNoService) {
        Link& link = host_.LinkOf({process, call.callee}, span_.span);
        link.handed |= call.handed;
        if (row->witness == Witness::kIgnored && row->request == Carrier::kNetwork)
          CountIgnored(call.row, link, counts_[{process, call.callee}]);
        call.habit = &link.habit;
        Count(process, call);
      }
      judged_.push_back(call);
    }
    std::optional<Step> end = EndOf(any);
    if (!end || rows.size() > kMostCallsOfRequest) return judged_.resize(first);
    const std::span<LinkedCall> calls = std::span(judged_).subspan(first);
    JudgeRequest(calls);
    if (end->client == span_.host) handed_[end->answer] = CoinOfAnswer(calls);
    for (size_t i = 0; i < calls.size(); ++i) {
      if (calls[i].callee == kNoService) continue;
      host_.passing_[rows[i] - span_.traces.data()] = end->passing = PassingOf(calls[i]);
      AddStep(*end, calls[i]);
    }
  }

  void AddStep(Step step, const LinkedCall& call) {
    Link& link = host_.links_.at({step.process, call.callee});
    InsertOnce(step.caller, link.callers);
    link.untried += call.wants_marks ? 1 : 0;
    step.reply = {call.row.call, call.row.reply};
    step.callee = call.callee;
    step.bets = call.bets;
    step.passes = call.passes;
    step.traced = call.traced;
    step.mingled = call.row.mingled;
    step.follows_hint = call.follows_hint();
    step.answers |= link.habit.LeadsToAnswers();
    step.shown |= step.answers && IsClosed(call.row);
    const bool is_push = call.obstacle == Obstacle::kNone && !step.shown;
    ++link.hindered[static_cast<size_t>(is_push ? Obstacle::kPush : call.obstacle)];
    steps_.push_back(step);
  }

  const Catalog& catalog_;
  const HostSpan& span_;
  const std::set<ServiceId>& sparing_;
  LinkedCalls& host_;
  // By BitOf() a name: some row may have it, so it needs a place in the next three.
  std::bitset<1 << 16> named_;
  absl::flat_hash_map<uint32_t, Place> replies_;
  absl::flat_hash_map<uint32_t, Place> answers_;
  absl::flat_hash_map<std::pair<ServiceId, uint32_t>, Coin> coins_;
  absl::flat_hash_set<ServiceId> thinned_;       // servers of datagrams, some of which are not in the records
  absl::flat_hash_set<uint32_t> continued_;      // answers that another message follows
  absl::flat_hash_set<uint32_t> unfinished_;     // those for which that came after the following
  absl::flat_hash_set<uint32_t> tried_;          // answers
  absl::flat_hash_map<Name, size_t> by_answer_;  // places of requests
  absl::flat_hash_map<Name, HandedCoin> handed_;
  absl::flat_hash_set<const Channel*> keeping_;  // their connections
  FirstCalls first_calls_;
  Habit unnamed_;  // of calls to no service, which never has a margin
  absl::flat_hash_map<Pair, LinkCounts> counts_;
  std::vector<LinkedCall> judged_;
  std::vector<Step> steps_;
};

LinkedCalls::Link& LinkedCalls::LinkOf(Pair pair, SpanId span) {
  const auto [entry, added] = links_.try_emplace(pair);
  if (added) entry->second.first_seen = span;
  entry->second.last_seen = span;
  return entry->second;
}

std::vector<LinkedCalls::Step> LinkedCalls::Add(const Catalog& catalog, const HostSpan& span,
                                                const std::set<ServiceId>& sparing) {
  std::erase_if(
      links_, [&](const auto& entry) { return std::abs(span.span - entry.second.last_seen) > kLifeOfLink; });
  for (auto& [pair, link] : links_) {
    link.calls = link.ignored = 0;
    link.hindered = {};
    link.untold_ignored *= kMemoryOfUntold;
    if (span.span % kSpansToFadeMarks == 0) link.habit.FadeMarks();
  }
  for (const Owner& owner : span.owners) {
    if (!owner.services.empty())
      consumer_from_.try_emplace(owner.services.front(), span.span + kLeastWatched);
  }
  for (const Channel& channel : span.channels) {
    if (channel.inbound && !channel.replies.empty())
      consumer_from_[channel.service] = span.span + kRequestless;
  }
  passing_.assign(span.traces.size(), Passing::kUnknown);
  if (std::ranges::none_of(span.owners, &Owner::followed_until)) return {};
  return Join(catalog, span, sparing, *this).Run();
}

}  // namespace ripplemap
