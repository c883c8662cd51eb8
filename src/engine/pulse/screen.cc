#include "engine/pulse/screen.h"

#include <algorithm>
#include <bit>

namespace ripplemap {

namespace {

using SlotSet = std::bitset<kSlotsPerSpan>;

void ForEach(const SlotSet& slots, const auto& visit) {
  size_t first = 0;
  for (uint64_t word : std::bit_cast<std::array<uint64_t, sizeof slots / 8>>(slots)) {
    for (; word != 0; word &= word - 1) visit(first + std::countr_zero(word));
    first += 64;
  }
}

}  // namespace

void Lead::Add(const CallStream& stream, float SlotSum::*value, const PulseTrials& trials) {
  if (trials.slots.empty()) return;
  float tried = 0;
  float squares = 0;
  for (const auto& [slot, sum] : stream.slots) {
    const float part = trials.tried[slot] ? sum.*value : 0;
    tried += part;
    squares += part * part;
    if (!trials.marked[slot]) continue;
    score += part;
    marked_weight += sum.weight;
  }
  AddTried(tried, squares, trials);
}

// Nearly all slots are trials or nearly none is, so it visits the fewer kind.
void Lead::Add(const StreamView& view, const PulseTrials& trials) {
  if (trials.slots.empty()) return;
  const bool most = trials.slots.size() > kSlotsPerSpan / 2;
  double scores = 0;
  double squares = 0;
  ForEach(view.busy() & (most ? ~trials.tried : trials.tried), [&](size_t slot) {
    scores += view[slot].score;
    squares += double{view[slot].score} * view[slot].score;
  });
  ForEach(view.busy() & trials.marked, [&](size_t slot) {
    score += view[slot].score;
    marked_weight += view[slot].weight;
  });
  AddTried(most ? view.scores() - scores : scores,
           most ? std::max(view.squared_scores() - squares, 0.0) : squares, trials);
}

void Lead::AddTried(double values, double squares, const PulseTrials& trials) {
  score -= static_cast<float>(trials.chance() * values);
  variance += static_cast<float>(trials.chance() * squares);
  ForEach(trials.marked, [&](size_t) { ++marks; });
}

}  // namespace ripplemap
