#include "engine/pulse/turnout.h"

#include <algorithm>

namespace ripplemap {
namespace {

constexpr float kFade = 0.995;    // for each span
constexpr double kSeldom = 0.25;  // of the service's turnout

}  // namespace

void Turnout::Add(const PulseLog& log) {
  const auto requests = static_cast<float>(log.requests);
  const double share =
      std::min(static_cast<double>(log.took_part.count()) / std::max(log.costs.slots, 1.0), 1.0);
  requests_ = kFade * requests_ + requests;
  took_part_ = kFade * took_part_ + requests * static_cast<float>(share);
}

void Turnout::SumUp(std::span<const PulseLog* const> logs, std::span<Turnout* const> instances,
                    PulseTrials& trials) {
  trials.turnout = 0;
  for (size_t i = 0; i < logs.size(); ++i) {
    instances[i]->Add(*logs[i]);
    trials.turnout += instances[i]->share() * logs[i]->requests / std::max(trials.requests, 1.0);
  }
  for (size_t i = 0; i < logs.size(); ++i) {
    if (instances[i]->share() <= kSeldom * trials.turnout) {
      trials.absent += logs[i]->requests;
    } else {
      trials.least_turnout = std::min(trials.least_turnout, instances[i]->share());
    }
  }
}

}  // namespace ripplemap
