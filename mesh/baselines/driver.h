#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "mesh/baselines/baseline.h"

namespace ripplemesh::baselines {

// Feeds the simulator's records to some baselines, of which only the first may hold.
class Driver : public Method {
 public:
  void Analyze(HostSpan span) final {
    const Flows flows =
        std::ranges::any_of(baselines_, &Baseline::reads_flows) ? PairMessages(span) : Flows();
    for (const auto& baseline : baselines_) baseline->Analyze(span, flows);
  }

  ripplemap::RoundResult Round(Micros now) final {
    const Micros readable = ripplemap::SpanStart(ripplemap::SpanOf(now) + 1) - kSimulationEpoch;
    return {.map = Conclude(static_cast<uint32_t>(readable / ripplemap::kSecond))};
  }

  const HoldSchedule* hold_schedule() const final { return baselines_.front()->hold_schedule(); }

 protected:
  // Called once a span, with the seconds of traffic by which a map made now would be readable.
  virtual std::optional<ripplemap::pb::Map> Conclude(uint32_t seconds) = 0;

  std::vector<std::unique_ptr<Baseline>> baselines_;
};

}  // namespace ripplemesh::baselines
