#include "engine/analyzer/shared_calls.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace ripplemap {
namespace {

// Calls that requests make for themselves come at random, so a fifth of their gaps are under a quarter of the
// mean. A batch takes time to fill.
bool AreSpacedOut(std::span<const Exchange> calls, float until) {
  const float short_gap = until / static_cast<float>(calls.size()) / 4;
  size_t short_gaps = 0;
  for (size_t i = 1; i < calls.size(); ++i)
    short_gaps += calls[i].start - calls[i - 1].start < short_gap ? 1 : 0;
  return 10 * short_gaps < calls.size();
}

}  // namespace

float MostWaiters(std::span<const Exchange> requests, std::span<const Exchange> calls, float until) {
  constexpr float kNearlyAll = 0.9;
  constexpr float kMostCallsInLatency = 4;  // with more, the answers' own spread may hide a batch
  constexpr float kNoise = 2.8;  // two standard errors, as each overlap counts for both of its requests
  std::vector<float> starts;
  std::vector<float> ends;
  float usually_open = 0;
  for (const Exchange& request : requests) {
    if (request.end == Exchange::kNever || request.start >= until) continue;
    usually_open += (request.end - request.start) / until;
    starts.push_back(request.start);
    ends.push_back(request.end);
  }
  std::ranges::sort(ends);
  const auto others_at = [&](float time) {
    const auto open = (std::ranges::upper_bound(starts, time) - starts.begin()) -
                      (std::ranges::lower_bound(ends, time) - ends.begin());
    return std::max(static_cast<float>(open - 1), 0.F);
  };
  float replies = 0;
  float at_starts = 0;
  float at_replies = 0;
  for (const Exchange& call : calls) {
    if (call.end >= until) continue;
    ++replies;
    at_starts += others_at(call.start);
    at_replies += others_at(call.end);
  }
  if (replies == 0) return 1;
  const float for_each_request = replies / std::max(static_cast<float>(starts.size()), 1.F);
  if (for_each_request < kNearlyAll && for_each_request * usually_open > kMostCallsInLatency &&
      AreSpacedOut(calls, until))
    return 1 + at_replies / replies;
  // Some join a call that is under way. Others fill a batch, of which half is usually open.
  const auto beyond = [&](float usual) { return at_replies - usual - kNoise * std::sqrt(usual); };
  const float beyond_chance = std::max(beyond(at_starts), 2 * beyond(replies * usually_open));
  return 1 + std::clamp(beyond_chance, 0.F, at_replies) / replies;
}

}  // namespace ripplemap
