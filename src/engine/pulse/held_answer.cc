#include "engine/pulse/held_answer.h"

#include <cmath>
#include <cstring>

#include "engine/budget/trial.h"

namespace ripplemap {
namespace {

constexpr double kLeastMargin = 0.15;
constexpr double kMostMistakes = 0.4;  // of marks, for each prompt sham

static_assert(sizeof(HeldAnswer) == 36, "it has no padding");

}  // namespace

bool HeldAnswer::HasMargin() const {
  return 1 - kept_share <= std::min(prompt_share - kLeastMargin, kMostMistakes * prompt_share);
}

double HeldAnswer::Score() const {
  if (!HasMargin()) return 0;
  return std::log(prompt != 0 ? (1 - kept_share) / prompt_share : kept_share / (1 - prompt_share));
}

double HeldAnswer::Information() const {
  if (!HasMargin()) return 0;
  return std::lerp(std::log((1 - kept_share) / prompt_share), std::log(kept_share / (1 - prompt_share)),
                   kept_share);
}

void Append(const HeldAnswer& answer, std::string& bytes) {
  bytes.append(reinterpret_cast<const char*>(&answer), sizeof answer);
}

std::vector<HeldAnswer> UnpackAnswers(std::string_view bytes) {
  std::vector<HeldAnswer> answers;
  const auto is_chance = [](float share) { return share > 0 && share < 1; };
  for (HeldAnswer answer; bytes.size() >= sizeof answer; bytes.remove_prefix(sizeof answer)) {
    std::memcpy(&answer, bytes.data(), sizeof answer);
    if (is_chance(answer.prompt_share) && is_chance(answer.kept_share) && std::isfinite(answer.calls) &&
        answer.odds != 0 && answer.odds <= kTrialMaxOdds && answer.hold_us >= kShortestHoldUs)
      answers.push_back(answer);
  }
  return answers;
}

}  // namespace ripplemap
