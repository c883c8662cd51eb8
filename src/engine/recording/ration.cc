#include "engine/recording/ration.h"

#include <algorithm>
#include <array>

#include "engine/recording/thinner.h"
#include "engine/span/limit_of_calls.h"

namespace ripplemap {
namespace {

struct Limits {
  uint32_t channel = 0;
  uint32_t whole = 0;
};
// The last step still lets a queue be metered, and latencies be timed, from what is shipped.
constexpr std::array<Limits, 8> kSteps = {{{kChannelLimit, 32000},
                                           {kChannelLimit, 16000},
                                           {kChannelLimit, 8000},
                                           {kChannelLimit, 4000},
                                           {1500, 3000},
                                           {1100, 2000},
                                           {800, 1400},
                                           {600, 1000}}};
// Each step is a new plan for the agent, so a host goes back up only with this much of its ration to spare.
constexpr double kSpare = 0.2;

double Shipped(std::span<const Ration::Use> uses, Limits limits) {
  const uint32_t calls = LimitOfCalls(limits.channel);
  const std::array by_kind = {std::min(kSampleLimit, calls), calls, limits.channel, limits.whole};
  double sum = 0;
  for (const Ration::Use& use : uses) sum += std::min(use.requests, by_kind[static_cast<size_t>(use.kind)]);
  return sum;
}

}  // namespace

void Ration::Plan(std::span<const Use> uses, double share, pb::Recording& recording) {
  const double ration = kRequests * share;
  while (step_ + 1 < kSteps.size() && Shipped(uses, kSteps[step_]) > ration) ++step_;
  while (step_ > 0 && Shipped(uses, kSteps[step_ - 1]) <= (1 - kSpare) * ration) --step_;
  const Limits limits = kSteps[step_];
  if (limits.channel < kChannelLimit) recording.set_channel_limit(limits.channel);
  if (std::ranges::count(uses, Use::Kind::kWhole, &Use::kind) > 0) recording.set_whole_limit(limits.whole);
}

}  // namespace ripplemap
