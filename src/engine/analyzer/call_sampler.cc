#include "engine/analyzer/call_sampler.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <numeric>
#include <tuple>
#include <vector>

#include "engine/analyzer/traffic_summary.h"
#include "engine/depends/exchanges.h"
#include "engine/span/sampling_period.h"

namespace ripplemap {
namespace {

// A gain is defined for delays of about this length. It matters only where calls are made side by side.
constexpr float kShortDelayUs = 2500;
constexpr Offset kSlowUs = kSecond;
constexpr float kMemoryOfHabit = 0.999;  // for each call
constexpr float kLeastLinked = 0.01;
constexpr SpanId kLifeOfSlow = 30 * kMinute / kSpanLength;
constexpr SpanId kLifeOfServer = 24 * kHour / kSpanLength;
// So few calls without a trace are taken to be like the others. The mapper scales the samples up for them.
constexpr float kFewUntraced = 0.05;

// What the packets show of one reply.
struct Reply {
  ServiceId service = kNoService;
  HostId peer = kNoHost;
  uint16_t connection = 0;
  bool continues = false;  // its request is counted with the one before it, as after a handshake
};
using Replies = absl::flat_hash_map<uint32_t, Reply>;  // by name

struct Call {
  Reply reply;
  Offset start = 0;
  Offset end = 0;
  Witness witness = Witness::kUnknown;
  Passing passing = Passing::kUnknown;
  float passed = 0;  // the share of a short delay
  bool critical = false;
};

bool IsRequest(const Message& message) {
  return message.turn == TurnKind::kRequest || message.turn == TurnKind::kOpening;
}

// By peer. The whole span's counts say what share of the messages only go on with a request, or go to a
// sidecar.
std::vector<float> RequestsBefore(Offset end, const Channel& channel, const HostSpan& span) {
  std::vector<float> requests(channel.peers.size());
  for (const Message& request : channel.requests) {
    if (request.at >= end) break;
    ++requests[request.peer];
  }
  const std::vector<uint32_t> taken = TakenBySidecar(span, channel);
  for (size_t i = 0; i < requests.size(); ++i) {
    const Channel::Peer& peer = channel.peers[i];
    const uint32_t others = peer.extra_turns + taken[i];
    requests[i] *= 1 - static_cast<float>(others) / static_cast<float>(std::max(peer.requests, 1U));
  }
  return requests;
}

ServiceId SoleServiceOf(uint32_t owner, const HostSpan& span) {
  return owner < span.owners.size() && span.owners[owner].services.size() == 1
             ? span.owners[owner].services[0]
             : kNoService;
}

void ListReplies(const Channel& channel, Offset until, Replies& replies) {
  absl::flat_hash_map<std::pair<uint16_t, uint16_t>, bool> continued;
  auto request = channel.requests.begin();
  for (const Message& reply : channel.replies) {
    if (reply.at > until) break;
    for (; request != channel.requests.end() && request->at <= reply.at; ++request)
      continued[{request->peer, request->connection}] = !IsRequest(*request);
    replies[reply.name] = {channel.service, channel.peers[reply.peer].host, reply.connection,
                           continued[{reply.peer, reply.connection}]};
  }
}

// The pieces of a reply are one call, and so are a handshake and its request. `rows` are one request's.
std::vector<Call> CallsOf(std::span<const CallTrace* const> rows, const Replies& replies,
                          const HostSpan& span, std::span<const Passing> all_passing) {
  std::vector<Call> calls;
  for (const CallTrace* row : rows) {
    Reply reply{.service = SoleServiceOf(row->unix_server, span)};
    if (row->call == Carrier::kNetwork) {
      const auto found = replies.find(row->reply);
      if (found == replies.end()) continue;
      reply = found->second;
    }
    const auto same = std::find_if(calls.rbegin(), calls.rend(), [&](const Call& call) {
      return std::tie(call.reply.service, call.reply.peer, call.reply.connection) ==
                 std::tie(reply.service, reply.peer, reply.connection) &&
             (reply.continues || call.start == row->called);
    });
    const Passing passing = all_passing.empty() ? Passing::kUnknown : all_passing[row - span.traces.data()];
    if (same == calls.rend()) {
      calls.push_back({.reply = reply,
                       .start = row->called,
                       .end = row->replied,
                       .witness = row->witness,
                       .passing = passing});
    } else if (row->witness != Witness::kIgnored) {
      same->end = std::max(same->end, row->replied);
      same->witness = row->witness;
      same->passing = passing;
    }
  }
  return calls;
}

// Walks back from the answer, by the last linked reply before each call. A call that ran beside one of those
// passes on what is left of a delay once it has become the slower.
void FindCriticalPath(std::vector<Call>& calls) {
  std::ranges::sort(calls, std::greater(), &Call::end);
  const Call* last = nullptr;
  for (Call& call : calls) {
    if (call.witness == Witness::kIgnored) continue;
    if (last != nullptr && call.end > last->start) {
      if (call.reply.service != last->reply.service)
        call.passed = std::max(1 - static_cast<float>(last->end - call.end) / kShortDelayUs, 0.F);
    } else if (call.witness >= Witness::kLinked) {
      call.passed = 1;
      call.critical = true;
      last = &call;
    }
  }
}

void Count(std::span<const Call> calls, bool may_be_sure,
           std::map<ServiceId, pb::HostCalls::Sample::Calls>& sums) {
  absl::flat_hash_map<ServiceId, float> possible;
  for (const Call& call : calls) {
    pb::HostCalls::Sample::Calls& sum = sums[call.reply.service];
    sum.set_made(sum.made() + 1);
    if (call.witness == Witness::kIgnored) continue;
    sum.set_possible(sum.possible() + 1);
    sum.set_likely(sum.likely() + call.passed);
    sum.set_most(std::max(sum.most(), ++possible[call.reply.service]));
    if (may_be_sure && call.critical && call.witness == Witness::kReleased && call.passing == Passing::kAll)
      sum.set_sure(sum.sure() + 1);
  }
}

// The requests that begin before this time are seen whole, if the records end at `until`.
Offset LastWholeStart(std::span<const CallTrace* const> rows, Offset until) {
  Offset longest = 0;
  for (const CallTrace* row : rows)
    longest = std::max(longest, std::max(row->answered, row->replied) - row->called);
  return std::max(until - longest, until / 2);
}

}  // namespace

// The part of a span in which one owner's traces and messages are both complete.
class CallSampler::Window {
 public:
  Window(const HostSpan& of, uint32_t its_owner)
      : span(of), owner(its_owner), until(of.owners[owner].followed_until) {
    for (const Channel& channel : span.channels) {
      if (channel.owner != owner) continue;
      until = std::min(until, channel.recorded_until);
      (channel.inbound ? served : called).push_back(&channel);
    }
    for (const CallTrace& row : span.traces) {
      if (row.owner != owner || row.called < 0 || row.replied > until) continue;
      if (row.answered <= until) {
        rows.push_back(&row);
      } else {
        unanswered.insert(row.reply);
      }
    }
    std::ranges::sort(rows, {}, [](const CallTrace* row) { return std::pair(row->answer, row->called); });
    last_start = LastWholeStart(rows, until);
    for (const Channel* channel : served) ListReplies(*channel, until, answers);
    for (const Channel* channel : called) ListReplies(*channel, until, replies);
  }

  const HostSpan& span;
  const uint32_t owner;
  const ServiceId first_service = span.owners[owner].services.front();
  Offset until;
  Offset last_start = 0;  // of a request that is sampled
  std::vector<const Channel*> served;
  std::vector<const Channel*> called;
  std::vector<const CallTrace*> rows;        // by answer
  absl::flat_hash_set<uint32_t> unanswered;  // the replies of the rows whose answers come later
  Replies answers;
  Replies replies;
  // AddTraced() fills these two.
  absl::flat_hash_set<uint32_t> placed;          // the replies whose requests are known
  absl::flat_hash_map<ServiceId, float> traced;  // calls, by callee
};

void CallSampler::Add(const HostSpan& span, std::span<const Passing> passing) {
  std::erase_if(slow_, [&](const auto& entry) { return std::abs(span.span - entry.second) > kLifeOfSlow; });
  std::erase_if(servers_, [&](const auto& entry) { return span.span - entry.second > kLifeOfServer; });
  for (const Channel& channel : span.channels) {
    if (channel.inbound && !channel.requests.empty()) servers_[channel.service] = span.span;
  }
  for (uint32_t owner = 0; owner < span.owners.size(); ++owner) {
    if (span.owners[owner].followed_until == 0 || span.owners[owner].services.empty()) continue;
    SpanId& due = due_[span.owners[owner].services.front()];
    if (span.span < due) continue;
    Window window(span, owner);
    size_t messages = 0;
    for (const Channel& channel : span.channels)
      messages += channel.owner == owner ? channel.requests.size() + channel.replies.size() : 0;
    due = span.span + SamplingPeriod(messages);
    AddTraced(window, passing);
    AddUntraced(window);
  }
}

void CallSampler::AddTraced(Window& window, std::span<const Passing> passing) {
  const HostSpan& span = window.span;
  for (const Channel* channel : window.served) {
    const std::vector<float> requests = RequestsBefore(window.last_start, *channel, window.span);
    for (size_t peer = 0; peer < requests.size(); ++peer)
      samples_[channel->service][channel->peers[peer].host].requests += requests[peer];
  }
  // No channel lists the requests over a Unix socket, or a consumer's messages. Those that make no call are
  // seen only if their client is followed too.
  const Reply unlisted{.service = SoleServiceOf(window.owner, span), .peer = span.host};
  int64_t with_calls = 0;
  for (auto next = window.rows.begin(); next != window.rows.end();) {
    const CallTrace& first = **next;
    const auto is_anothers = [&](const CallTrace* row) { return row->answer != first.answer; };
    const auto begin = std::exchange(next, std::find_if(next, window.rows.end(), is_anothers));
    const std::span<const CallTrace* const> rows(begin, next);
    const bool listed = first.request == Carrier::kNetwork;
    const auto found = window.answers.find(first.answer);
    if (listed ? found == window.answers.end() : unlisted.service == kNoService) continue;
    for (const CallTrace* row : rows) window.placed.insert(row->reply);
    std::vector<Call> calls = CallsOf(rows, window.replies, span, passing);
    if (first.closed) FindCriticalPath(calls);
    for (Call& call : calls) {
      Habit& habit = habits_[{window.first_service, call.reply.service}];
      if (first.closed) {
        // A call that is never the slower one may as well be one that nobody waits for.
        if (!call.critical && habit.linked < kLeastLinked * habit.calls) call.passed = 0;
        habit = {kMemoryOfHabit * habit.calls + 1,
                 kMemoryOfHabit * habit.linked + (call.critical ? 1.F : 0.F),
                 kMemoryOfHabit * habit.passed + call.passed};
      } else {
        call.passed = habit.share();
      }
      window.traced[call.reply.service] += call.start < window.last_start ? 1 : 0;
    }
    if (first.called >= window.last_start) continue;
    // A server's gain is about its requests, so its background loops are left out.
    if (first.request == Carrier::kDelivery && servers_.contains(unlisted.service)) continue;
    const Reply& answer = listed ? found->second : unlisted;
    Count(calls, listed && first.closed, samples_[answer.service][answer.peer].calls);
    with_calls += listed ? 0 : 1;
  }
  const int64_t seen_by_clients = std::ranges::count_if(span.traces, [&](const CallTrace& row) {
    return row.call == Carrier::kUnix && row.unix_server == window.owner && row.called < window.last_start;
  });
  if (unlisted.service != kNoService && with_calls + seen_by_clients > 0)
    samples_[unlisted.service][span.host].requests +=
        static_cast<float>(std::max(with_calls, seen_by_clients));
}

void CallSampler::AddUntraced(const Window& window) {
  struct Request {
    float start = 0;
    float end = 0;
    Sample* sample = nullptr;
    float calls = 0;  // to the callee at hand
  };
  std::vector<Request> requests;
  for (const Channel* channel : window.served) {
    for (const Exchange& one : ExchangesOf(*channel, 1)) {
      if (one.start >= static_cast<float>(window.last_start)) break;
      requests.push_back({one.start, one.end, &samples_[channel->service][one.peer]});
      if (std::min<float>(one.end, channel->recorded_until) - one.start > kSlowUs)
        slow_[{channel->service, one.peer}] = window.span.span;
    }
    // A request that began before the span has only its answer here.
    absl::flat_hash_set<std::pair<uint16_t, uint16_t>> asked;
    auto request = channel->requests.begin();
    for (const Message& answer : channel->replies) {
      for (; request != channel->requests.end() && request->at <= answer.at; ++request)
        asked.emplace(request->peer, request->connection);
      if (asked.emplace(answer.peer, answer.connection).second)
        requests.push_back({-1, static_cast<float>(answer.at),
                            &samples_[channel->service][channel->peers[answer.peer].host]});
    }
    for (auto slow = slow_.lower_bound({channel->service, 0});
         slow != slow_.end() && slow->first.first == channel->service; ++slow)
      requests.push_back({-1, Exchange::kNever, &samples_[channel->service][slow->first.second]});
  }
  std::ranges::stable_sort(requests, {}, &Request::start);

  for (const Channel* channel : window.called) {
    const auto found = window.traced.find(channel->service);
    const float traced = found == window.traced.end() ? 0 : found->second;
    const float usual_share = habits_[{window.first_service, channel->service}].share();
    const std::vector<float> by_peer = RequestsBefore(window.last_start, *channel, window.span);
    const float all = std::reduce(by_peer.begin(), by_peer.end());
    if (all - traced <= kFewUntraced * all) continue;
    std::vector<Exchange> calls = ExchangesOf(*channel, 1);
    std::erase_if(calls, [&](const Exchange& call) {
      return call.start >= static_cast<float>(window.last_start) || call.reply == Exchange::kNoReply ||
             window.placed.contains(channel->replies[call.reply].name);
    });
    // Some of these exchanges may be the handshakes of others.
    const float weight = std::min((all - traced) / std::max(static_cast<float>(calls.size()), 1.F), 1.F);
    std::vector<Request*> open;
    auto next = requests.begin();
    for (const Exchange& call : calls) {
      for (; next != requests.end() && next->start <= call.start; ++next) {
        next->calls = 0;
        open.push_back(&*next);
      }
      std::erase_if(open, [&](const Request* request) { return request->end < call.start; });
      // Where calls overlap on a connection, any reply since its start may be its own.
      const float replied = call.overlaps ? call.start : call.end;
      // Requests that outlast the window need not have the others' habits.
      const bool is_slow = window.unanswered.contains(channel->replies[call.reply].name);
      const auto may_wait = [&](const Request* request) { return request->end >= replied; };
      const float share = weight / std::max(static_cast<float>(std::ranges::count_if(open, may_wait)), 1.F);
      for (Request* request : open) {
        if (!may_wait(request)) continue;
        pb::HostCalls::Sample::Calls& sum = request->sample->calls[channel->service];
        sum.set_made(sum.made() + share);
        sum.set_likely(sum.likely() + share * (is_slow ? 1 : usual_share));
        sum.set_possible(sum.possible() + weight);
        sum.set_most(std::max(sum.most(), std::ceil(request->calls += weight)));
      }
    }
  }
}

void CallSampler::Take(pb::HostCalls::Instance& instance) {
  const auto taken = samples_.extract(instance.service());
  if (!taken) return;
  for (const auto& [client, sample] : taken.mapped()) {
    pb::HostCalls::Sample& told = *instance.add_samples();
    told.set_client(client);
    told.set_requests(sample.requests);
    for (const auto& [callee, calls] : sample.calls) (*told.add_calls() = calls).set_callee(callee);
  }
}

}  // namespace ripplemap
