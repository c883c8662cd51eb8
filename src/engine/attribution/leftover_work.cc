#include "engine/attribution/leftover_work.h"

#include <algorithm>

#include "engine/attribution/race_rules.h"

namespace ripplemap {

void LeftoverWork::Learn(ServiceId service, const Stream& calls, const Doors& doors) {
  constexpr size_t kSamplesInSpan = 128;
  const auto answers = [&](Offset first, Offset end) {
    return static_cast<double>(doors.OtherAnswers(service, calls.channel->service, first, end));
  };
  for (auto& [reach, excess] : excesses_) {
    excess.Fade();
    for (size_t i = 0; i < calls.outputs.size(); i += 1 + calls.outputs.size() / kSamplesInSpan) {
      const Offset end = calls.outputs[i] + doors.closing();
      if (end < 2 * reach || end > doors.until()) continue;
      excess.Add(answers(end - reach, end) - answers(end - 2 * reach, end - reach));
    }
  }
}

bool LeftoverWork::CouldExplain(double answers_per_reply) const {
  return std::ranges::any_of(excesses_, [&](const Excess& excess) {
    return excess.answers.sum - kClearErrors * excess.answers.error() >
           kGoodPart * std::min(answers_per_reply, 1.0) * excess.answers.count;
  });
}

}  // namespace ripplemap
