#include "engine/pulse/stream_view.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace ripplemap {
namespace {

constexpr float kLateMemory = 0.8;  // for each slot
constexpr float kFade = 0.998;      // for each span
constexpr float kWidestSpreads = 4;

}  // namespace

StreamView::StreamView(const CallStream& stream, StreamPast& past)
    : stream_(stream),
      past_(past),
      fullest_(1 + 2 * past.totals.weight / std::max(past.spans, 1.F) / int{kSlotsPerSpan}) {
  for (const auto& [slot, sum] : stream.slots) slots_[slot] = sum;
  const float for_untimed = (past.totals.turns + 1) / (past.totals.timed_turns + 1);
  const float spread = std::sqrt(past.around_squares / (past.arounds + 1));
  const float by_holds = for_untimed * fullest_ * static_cast<float>(kSlotUs / kMillisecond);
  highest_around_ = std::clamp(past.highest_around, by_holds / 4, by_holds + kWidestSpreads * spread);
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
    past.highest_narrow = std::max(past.highest_narrow, Narrow(slot));
    const float around = around_[slot] = for_untimed * (slots_[slot - 1].carried + slots_[slot - 1].begun +
                                                        slots_[slot].begun + slots_[slot + 1].begun);
    past.highest_around = std::max(past.highest_around, around);
    past.arounds += around != 0 ? 1 : 0;
    past.around_squares += std::min(around * around, highest_around_ * highest_around_);
    past.largest_rest = std::max(past.largest_rest, std::abs(Narrow(slot) - slower));
    past.largest_slower = std::max(past.largest_slower, std::abs(slower));
  }
}

}  // namespace ripplemap
