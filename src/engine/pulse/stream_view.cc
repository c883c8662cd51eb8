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

float StreamView::Wide(size_t slot) const {
  if (whole_) return Narrow(slot);
  return Damping(slot) * (slots_[slot - 1].excess + slots_[slot].excess + slots_[slot + 1].excess);
}

}  // namespace ripplemap
