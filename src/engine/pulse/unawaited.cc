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

}  // namespace ripplemap
