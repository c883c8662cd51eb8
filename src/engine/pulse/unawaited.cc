#include "engine/pulse/unawaited.h"

#include <algorithm>

namespace ripplemap {

float UnawaitedShare(std::span<const Exchange> requests, std::span<const Exchange> calls, float until,
                     Offset tick) {
  float all = 0;
  float unawaited = 0;
  float last_answer = 0;  // to the requests so far
  auto request = requests.begin();
  for (const Exchange& call : calls) {
    if (call.start >= until) break;
    for (; request != requests.end() && request->start <= call.start + static_cast<float>(tick); ++request)
      last_answer = std::max(last_answer, request->end);
    // Where calls overlap on a connection, any reply since its start may be its own.
    const bool unsure = call.overlaps && call.end != Exchange::kNever;
    ++all;
    unawaited += last_answer + static_cast<float>(tick) < (unsure ? call.start : std::min(call.end, until));
  }
  return unawaited / std::max(all, 1.F);
}

float MostWaiters(std::span<const Exchange> requests, std::span<const Exchange> calls, float until) {
  constexpr float kNearlyAll = 0.9;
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
  if (replies < kNearlyAll * static_cast<float>(starts.size())) return 1 + at_replies / replies;
  // Some join a call that is under way. Others fill a batch, of which half is usually open.
  const auto beyond = [&](float usual) { return at_replies - usual - kNoise * std::sqrt(usual); };
  const float beyond_chance = std::max(beyond(at_starts), 2 * beyond(replies * usually_open));
  return 1 + std::clamp(beyond_chance, 0.F, at_replies) / replies;
}

}  // namespace ripplemap
