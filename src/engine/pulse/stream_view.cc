#include "engine/pulse/stream_view.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace ripplemap {
namespace {

constexpr float kLateMemory = 0.8;  // for each slot
constexpr float kFade = 0.998;      // for each span

}  // namespace

StreamView::StreamView(const CallStream& stream, StreamPast& past)
    : stream_(stream),
      past_(past),
      whole_(stream.callee == kNoService),
      fullest_(1 + 2 * past.totals.weight / std::max(past.spans, 1.F) / int{kSlotsPerSpan}) {
  for (const auto& [slot, sum] : stream.slots) slots_[slot] = sum;
  auto floats = std::bit_cast<FloatsOf<StreamPast>>(past);
  for (float& value : floats) value *= kFade;
  past = std::bit_cast<StreamPast>(floats);
  past.totals += stream.totals;
  ++past.spans;
  TakeOffLevels(past);
  for (size_t slot = 2; slot + 1 < slots_.size(); ++slot) {
    past.usual_late += (1 - kLateMemory) * (slots_[slot - 2].late + 1e-9F - past.usual_late);
    usual_late_[slot] = past.usual_late;
    const float slower = Damping(slot) * slots_[slot].slower;
    past.lowest_narrow = std::min(past.lowest_narrow, Narrow(slot));
    past.highest_wide = std::max(past.highest_wide, Wide(slot));
    past.largest_rest = std::max(past.largest_rest, std::abs(Narrow(slot) - slower));
    past.largest_slower = std::max(past.largest_slower, std::abs(slower));
  }
}

// A stall or a queue makes the scores of many slots high. The next slots are left out, since a pulse can reach
// them.
void StreamView::TakeOffLevels(StreamPast& past) {
  const float slope = std::clamp(past_.level_products / (past_.level_squares + 1), 0.F, 1.F) * K("level", 1);
  for (auto& [slot, sum] : stream_.slots) {
    float score = 0;
    float weight = 1;
    for (int near = std::max(0, slot - int(K("reach", 5))); near <= std::min(slot + int(K("reach", 5)), kSlotsPerSpan - 1); ++near) {
      if (std::abs(near - slot) < K("skip", 2)) continue;
      score += slots_[near].score;
      weight += slots_[near].weight;
    }
    const float level = sum.weight * score / weight;
    past.level_products += level * sum.score;
    past.level_squares += level * level;
    sum.score -= slope * level;
  }
  for (const auto& [slot, sum] : stream_.slots) slots_[slot].score = sum.score;
}

float StreamView::Wide(size_t slot) const {
  if (whole_) return Narrow(slot);
  return Damping(slot) * (slots_[slot - 1].excess + slots_[slot].excess + slots_[slot + 1].excess);
}

}  // namespace ripplemap
