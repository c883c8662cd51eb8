#include "engine/analyzer/call_sampler.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <tuple>
#include <vector>

namespace ripplemap {
namespace {

// A gain is defined for delays of about this length. It matters only where calls are made side by side.
constexpr float kShortDelayUs = 2500;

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
  float passed = 0;  // the share of a short delay
  bool critical = false;
};

bool IsRequest(const Message& message) {
  return message.turn == TurnKind::kRequest || message.turn == TurnKind::kOpening;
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
                          const HostSpan& span) {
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
    if (same == calls.rend()) {
      calls.push_back({.reply = reply, .start = row->called, .end = row->replied, .witness = row->witness});
    } else if (row->witness != Witness::kIgnored) {
      same->end = std::max(same->end, row->replied);
      same->witness = row->witness;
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
    sum.set_sure(sum.sure() +
                 (may_be_sure && call.critical && call.witness == Witness::kReleased ? 1.F : 0.F));
    sum.set_most(std::max(sum.most(), ++possible[call.reply.service]));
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

void CallSampler::Add(const HostSpan& span) {
  for (uint32_t owner = 0; owner < span.owners.size(); ++owner) {
    if (span.owners[owner].followed_until > 0 && !span.owners[owner].services.empty()) AddOwner(span, owner);
  }
}

void CallSampler::AddOwner(const HostSpan& span, uint32_t owner) {
  Offset until = span.owners[owner].followed_until;
  for (const Channel& channel : span.channels) {
    if (channel.owner == owner) until = std::min(until, channel.recorded_until);
  }
  std::vector<const CallTrace*> rows;
  for (const CallTrace& row : span.traces) {
    if (row.owner == owner && row.called >= 0 && std::max(row.replied, row.answered) <= until)
      rows.push_back(&row);
  }
  std::ranges::sort(rows, {}, [](const CallTrace* row) { return std::pair(row->answer, row->called); });
  const Offset end = LastWholeStart(rows, until);

  Replies answers;
  Replies replies;
  for (const Channel& channel : span.channels) {
    if (channel.owner != owner) continue;
    ListReplies(channel, until, channel.inbound ? answers : replies);
    if (!channel.inbound) continue;
    for (const Message& request : channel.requests) {
      if (request.at < end && IsRequest(request))
        ++samples_[channel.service][channel.peers[request.peer].host].requests;
    }
  }

  // No channel lists the requests over a Unix socket, or a consumer's messages. Those that make no call are
  // seen only if their client is followed too.
  const Reply unlisted{.service = SoleServiceOf(owner, span), .peer = span.host};
  int64_t with_calls = 0;
  for (auto next = rows.begin(); next != rows.end();) {
    const CallTrace& first = **next;
    const auto begin = std::exchange(next, std::find_if(next, rows.end(), [&](const CallTrace* row) {
                                       return row->answer != first.answer;
                                     }));
    const bool listed = first.request == Carrier::kNetwork;
    const auto found = answers.find(first.answer);
    if (first.called >= end || (listed ? found == answers.end() : unlisted.service == kNoService)) continue;
    std::vector<Call> calls = CallsOf({begin, next}, replies, span);
    FindCriticalPath(calls);
    const Reply& answer = listed ? found->second : unlisted;
    Count(calls, listed && first.closed, samples_[answer.service][answer.peer].calls);
    with_calls += listed ? 0 : 1;
  }
  const int64_t seen_by_clients = std::ranges::count_if(span.traces, [&](const CallTrace& row) {
    return row.call == Carrier::kUnix && row.unix_server == owner && row.called < end;
  });
  if (unlisted.service != kNoService && with_calls + seen_by_clients > 0)
    samples_[unlisted.service][span.host].requests +=
        static_cast<float>(std::max(with_calls, seen_by_clients));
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
