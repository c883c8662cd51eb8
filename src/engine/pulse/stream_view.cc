#include "engine/pulse/stream_view.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace ripplemap {
namespace {

constexpr float kFade = 0.998;  // for each span
constexpr float kLongestHoldMs = 3;
constexpr float kHoldsOfCall = 2;

}  // namespace

StreamView::StreamView(const CallStream& stream, StreamPast& past)
    : stream_(stream), fullest_(1 + 2 * past.totals.weight / std::max(past.spans, 1.F) / int{kSlotsPerSpan}) {
  for (const auto& [slot, sum] : stream.slots) slots_[slot] = sum;
  const StreamTotals lately = Added(past.totals, stream.totals);
  const float for_untimed = stream.totals.timed_turns > 0 ? lately.turns / lately.timed_turns : 1;
  around_by_holds_ = kHoldsOfCall * for_untimed * most_by_holds();
  auto floats = std::bit_cast<FloatsOf<StreamPast>>(past);
  for (float& value : floats) value *= kFade;
  past = std::bit_cast<StreamPast>(floats);
  past.totals += stream.totals;
  ++past.spans;
  for (size_t slot = 2; slot + 1 < slots_.size(); ++slot) {
    around_[slot] = for_untimed * (slots_[slot - 1].carried + slots_[slot - 1].begun + slots_[slot].begun +
                                   slots_[slot + 1].begun);
  }
}

float StreamView::most_by_holds() const { return fullest_ * kLongestHoldMs; }

}  // namespace ripplemap
