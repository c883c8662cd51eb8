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

void ReturningCalls::Counts::Fade() {
  if (calls > kRememberedCalls) *this = {calls / 2, with_request / 2, by_chance / 2};
}

bool ReturningCalls::Counts::ShowExcess() const {
  const double excess = with_request - by_chance;
  const double share = (with_request + by_chance + 1) / (2 * calls + 2);
  return excess > kLeastShare * (calls - by_chance) &&
         excess > kStandardErrors * std::sqrt(1 + calls * share * (1 - share));
}

ReturningCalls::Ways ReturningCalls::Add(const Channel& calls, const Channel& requests) {
  Evidence& evidence = evidence_[{requests.service, calls.service}];
  const Offset end = std::min(calls.recorded_until, requests.recorded_until);
  for (size_t i = 0; i < calls.requests.size(); i += 1 + calls.requests.size() / kCallsInSpan) {
    const Message& call = calls.requests[i];
    const HostId server = calls.peers[call.peer].host;
    const Message* reply = ReplyTo(call, calls, end);
    if (reply == nullptr || server == kNoHost) continue;
    const Offset length = reply->at - call.at;
    if (call.at + kShifts.front() * length < 0 || reply->at + kShifts.back() * length > end) continue;
    // From any host, for kNoHost.
    const auto request_from = [&](HostId host, double shift) {
      const auto from = static_cast<Offset>(call.at + shift * length);
      return FirstBetween(requests.requests, from + 1, from + length, [&](const Message& request) {
        const HostId client = requests.peers[request.peer].host;
        return host == kNoHost ? client != kNoHost : client == host;
      });
    };
    const auto count = [&](HostId host, Counts& counts) {
      counts.with_request += request_from(host, 0) != nullptr ? 1 : 0;
      for (const double shift : kShifts)
        counts.by_chance += request_from(host, shift) != nullptr ? 1.0F / kShifts.size() : 0;
    };
    ++evidence.from_callee.calls;
    if (!IsWithinRequest(call, *reply, requests)) continue;
    count(server, evidence.from_callee);
    if (evidence.suspect != kNoHost && request_from(evidence.suspect, 0) != nullptr) {
      ++evidence.from_suspect.calls;
      count(evidence.suspect, evidence.from_suspect);
    } else {
      const Message* first = request_from(kNoHost, 0);
      evidence.suspect = first == nullptr ? kNoHost : requests.peers[first->peer].host;
      evidence.from_suspect = {};
    }
  }
  evidence.from_callee.Fade();
  evidence.from_suspect.Fade();
  return {evidence.from_callee.ShowExcess(), evidence.from_suspect.ShowExcess() ? evidence.suspect : kNoHost};
}

}  // namespace ripplemap
