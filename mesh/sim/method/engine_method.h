#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "engine/analyzer/host_analyzer.h"
#include "engine/mapper/mapper.h"
#include "mesh/sim/method/mesh_source.h"
#include "mesh/sim/method/method.h"
#include "mesh/sim/method/simulated_shipper.h"
#include "plumbing/base/error.h"

namespace ripplemesh {

// Ripplemap itself: the analyzers and the mapper that the cluster runs.
class EngineMethod final : public Method {
 public:
  EngineMethod(std::shared_ptr<const ripplemap::Catalog> catalog, const ripplemap::MapperOptions& options)
      : catalog_(catalog),
        hosts_(catalog->host_count()),
        reports_(hosts_.size()),
        mapper_(std::move(catalog), options) {}
  EngineMethod(MeshSource source, const ripplemap::MapperOptions& options)
      : EngineMethod(source.At(kSimulationEpoch), options) {
    source_ = std::move(source);
  }

  void Analyze(ripplemap::HostSpan span) override {
    hosts_[span.host].shipper.Ship(*catalog_, span);
    AnalyzeShipped(std::move(span));
  }
  ripplemap::RoundResult Round(ripplemap::Micros now) override {
    ripplemap::RoundResult result = RoundForShippers(now);
    for (const ripplemap::pb::HostPlan& plan : result.plans) hosts_.at(plan.host()).shipper.TakeRules(plan);
    return result;
  }

  // These two are for a caller that does the agents' part itself.
  void AnalyzeShipped(ripplemap::HostSpan span, double share = 1) {
    const ripplemap::HostId id = span.host;
    HostState& host = hosts_[id];
    reports_[id] = host.analyzer.Analyze(*catalog_, host.briefing, std::move(span), share);
  }

  ripplemap::RoundResult RoundForShippers(ripplemap::Micros now) {
    for (const ripplemap::pb::HostReport& report : reports_) {
      if (report.span() != 0) mapper_.Absorb(report);  // a host with no agent may have none
    }
    if (source_) mapper_.SetCatalog(catalog_ = source_->At(now));
    ripplemap::RoundResult result = mapper_.Round(now);
    if (source_ && result.map) *result.map->mutable_catalog() = source_->Published();
    for (ripplemap::pb::Briefing& briefing : result.briefings)
      hosts_.at(briefing.host()).briefing.Swap(&briefing);
    result.briefings.clear();
    return result;
  }

  // Each host's, from its last span.
  const std::vector<ripplemap::pb::HostReport>& Reports() const { return reports_; }

 private:
  struct HostState {
    SimulatedShipper shipper;
    ripplemap::HostAnalyzer analyzer;
    ripplemap::pb::Briefing briefing;
  };

  std::shared_ptr<const ripplemap::Catalog> catalog_;
  std::optional<MeshSource> source_;
  std::vector<HostState> hosts_;
  std::vector<ripplemap::pb::HostReport> reports_;
  ripplemap::Mapper mapper_;
};

}  // namespace ripplemesh
