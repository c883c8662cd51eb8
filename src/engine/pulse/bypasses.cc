#include "engine/pulse/bypasses.h"

#include <algorithm>
#include <utility>

#include "engine/budget/connection.h"

namespace ripplemap {
namespace {

constexpr float kLongestGapUs = 1000;
constexpr float kFadeOfCarried = 0.9;  // for each span
constexpr float kFewestCarried = 0.1;

struct Stretch {
  float start = 0;
  float end = 0;
};

// Adds the times at which a reply may have been the one that the request waited for. `calls` is by rising
// end.
void AddExposed(const Exchange& request, std::span<const Stretch> calls, std::vector<Stretch>& exposed) {
  float next = request.end;
  while (!request.overlaps) {
    const auto after = std::ranges::upper_bound(calls, next, {}, &Stretch::end);
    if (after == calls.begin() || after[-1].end < next - kLongestGapUs || after[-1].start < request.start)
      break;
    exposed.push_back({std::max(after[-1].end - int{kHoldLimitUs}, after[-1].start), next});
    next = after[-1].start;
  }
  exposed.push_back({request.start, next});
}

}  // namespace

// Until when a request of an earlier span may be open, or an answer go on after its first message.
float Bypasses::CarriedUntil(const Channel& served, std::span<const Exchange> requests) {
  std::vector<bool> paired(served.replies.size());
  for (const Exchange& request : requests) {
    if (request.reply != Exchange::kNoReply) paired[request.reply] = true;
  }
  float until = 0;
  for (size_t i = 0; i < paired.size(); ++i) {
    if (paired[i]) continue;
    until = static_cast<float>(served.replies[i].at);
    carried_ = std::max(carried_ - 1, 0.F);
  }
  if (carried_ > kFewestCarried) until = Exchange::kNever;
  carried_ = kFadeOfCarried * carried_ +
             static_cast<float>(std::ranges::count(requests, Exchange::kNoReply, &Exchange::reply));
  return until;
}

std::vector<float> Bypasses::Find(const Channel& served, std::span<const Exchange> requests,
                                  std::span<const CallsTo> calls, float until) {
  std::vector<Stretch> sure;
  for (const CallsTo& to : calls) {
    for (const Exchange& call : to.exchanges) {
      if (!call.overlaps && call.start < call.end && call.end < until) sure.push_back({call.start, call.end});
    }
  }
  std::ranges::sort(sure, {}, &Stretch::end);
  std::vector<Stretch> exposed = {{0, CarriedUntil(served, requests)}};
  for (const Exchange& request : requests) AddExposed(request, sure, exposed);
  std::ranges::sort(exposed, {}, &Stretch::start);
  for (size_t i = 1; i < exposed.size(); ++i) exposed[i].end = std::max(exposed[i].end, exposed[i - 1].end);

  std::vector<float> shares;
  for (const CallsTo& to : calls) {
    float all = 0;
    float bypassed = 0;
    for (const Exchange& call : to.exchanges) {
      all += call.start < until ? 1 : 0;
      if (call.end >= until) continue;
      const auto after = std::ranges::upper_bound(exposed, call.end, {}, &Stretch::start);
      bypassed += after != exposed.begin() && after[-1].end < call.end ? 1 : 0;
    }
    shares.push_back(bypassed / std::max(all, 1.F));
  }
  return shares;
}

}  // namespace ripplemap
