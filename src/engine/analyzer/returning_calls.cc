#include "engine/analyzer/returning_calls.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace ripplemap {
namespace {

constexpr size_t kCallsInSpan = 16;
constexpr ptrdiff_t kLongestSearch = 64;
constexpr float kRememberedCalls = 400;
// Other moments are this many of the call's lengths away, which is near enough to share a burst with it.
constexpr std::array kShifts = {-7.7, -3.3, 2.6, 6.1};
constexpr double kStandardErrors = 4;
// Of the calls that chance leaves without a request. A call may come back to any of the service's instances.
constexpr double kLeastShare = 0.15;

// The first message from `from` on that passes the test, if one comes soon, and before `until`.
template <typename Test>
const Message* FirstBetween(const std::vector<Message>& messages, Offset from, Offset until,
                            const Test& test) {
  const auto first = std::ranges::lower_bound(messages, from, {}, &Message::at);
  for (auto next = first; next != messages.end() && next->at < until && next - first < kLongestSearch;
       ++next) {
    if (test(*next)) return &*next;
  }
  return nullptr;
}

const Message* ReplyTo(const Message& request, const Channel& channel, Offset until) {
  return FirstBetween(channel.replies, request.at, until, [&](const Message& reply) {
    return reply.connection == request.connection && reply.peer == request.peer;
  });
}

// Whether some request was open from before the call until after its reply. If none was, the call is a job's,
// and no request waits for what it brings back.
bool IsWithinRequest(const Message& call, const Message& reply, const Channel& served) {
  const auto end = std::ranges::upper_bound(served.requests, call.at, {}, &Message::at);
  const auto first = end - std::min(kLongestSearch, end - served.requests.begin());
  return std::any_of(std::reverse_iterator(end), std::reverse_iterator(first),
                     [&](const Message& request) { return ReplyTo(request, served, reply.at) == nullptr; });
}

}  // namespace

bool ReturningCalls::Add(const Channel& calls, const Channel& requests) {
  Counts& counts = counts_[{requests.service, calls.service}];
  const Offset end = std::min(calls.recorded_until, requests.recorded_until);
  for (size_t i = 0; i < calls.requests.size(); i += 1 + calls.requests.size() / kCallsInSpan) {
    const Message& call = calls.requests[i];
    const HostId server = calls.peers[call.peer].host;
    const Message* reply = ReplyTo(call, calls, end);
    if (reply == nullptr || server == kNoHost) continue;
    const Offset length = reply->at - call.at;
    if (call.at + kShifts.front() * length < 0 || reply->at + kShifts.back() * length > end) continue;
    const auto has_request = [&](double shift) {
      const auto from = static_cast<Offset>(call.at + shift * length);
      const auto is_servers = [&](const Message& request) {
        return requests.peers[request.peer].host == server;
      };
      return FirstBetween(requests.requests, from + 1, from + length, is_servers) != nullptr ? 1.0F : 0.0F;
    };
    ++counts.calls;
    if (!IsWithinRequest(call, *reply, requests)) continue;
    counts.with_request += has_request(0);
    for (const double shift : kShifts) counts.by_chance += has_request(shift) / kShifts.size();
  }
  if (counts.calls > kRememberedCalls)
    counts = {counts.calls / 2, counts.with_request / 2, counts.by_chance / 2};
  const double excess = counts.with_request - counts.by_chance;
  const double share = (counts.with_request + counts.by_chance + 1) / (2 * counts.calls + 2);
  return excess > kLeastShare * (counts.calls - counts.by_chance) &&
         excess > kStandardErrors * std::sqrt(1 + counts.calls * share * (1 - share));
}

}  // namespace ripplemap
