#include "engine/pulse/screen.h"

#include <algorithm>

namespace ripplemap {

// Nearly all slots are trials or nearly none is, so it visits the fewer kind.
void Lead::Add(const StreamView& view, const PulseTrials& trials) {
  if (trials.count == 0) return;
  const bool most = trials.count > kSlotsPerSpan / 2;
  double scores = 0;
  double squares = 0;
  ForEachSlot(view.busy() & (most ? ~trials.tried : trials.tried), [&](size_t slot) {
    scores += view[slot].score;
    squares += double{view[slot].score} * view[slot].score;
  });
  AddSpan(view, &SlotSum::score, most ? view.scores() - scores : scores,
          most ? std::max(view.squared_scores() - squares, 0.0) : squares, trials);
}

void Lead::AddSpan(const StreamView& view, float SlotSum::*value, double values, double squares,
                   const PulseTrials& trials) {
  for (const PulseTrials::Mark& mark : trials.marks) {
    score += view[mark.slot].*value;
    marked_weight += view[mark.slot].weight;
  }
  score -= static_cast<float>(trials.chance() * values);
  variance += static_cast<float>(trials.chance() * squares);
  marks += static_cast<float>(trials.marks.size());
}

}  // namespace ripplemap
