#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "engine/analyzer/host_analyzer.h"
#include "engine/mapper/mapper.h"
#include "mesh/sim/method/method.h"

namespace ripplemesh {

// Ripplemap itself: the analyzers and the mapper that the cluster runs.
class EngineMethod final : public Method {
 public:
  EngineMethod(std::shared_ptr<const ripplemap::Catalog> catalog, const ripplemap::MapperOptions& options)
      : catalog_(catalog), hosts_(catalog->host_count()), mapper_(std::move(catalog), options) {}

  void Analyze(ripplemap::HostSpan span) override {
    HostState& host = hosts_[span.host];
    host.report = host.analyzer.Analyze(*catalog_, host.briefing, std::move(span));
  }

  ripplemap::RoundResult Round(ripplemap::Micros now) override {
    for (const HostState& host : hosts_) mapper_.Absorb(host.report);
    ripplemap::RoundResult result = mapper_.Round(now);
    for (ripplemap::pb::Briefing& briefing : result.briefings)
      hosts_.at(briefing.host()).briefing.Swap(&briefing);
    result.briefings.clear();
    return result;
  }

  // Each host's, from its last span.
  std::vector<ripplemap::pb::HostReport> Reports() const {
    std::vector<ripplemap::pb::HostReport> reports;
    for (const HostState& host : hosts_) reports.push_back(host.report);
    return reports;
  }

 private:
  struct HostState {
    ripplemap::HostAnalyzer analyzer;
    ripplemap::pb::Briefing briefing;
    ripplemap::pb::HostReport report;
  };

  std::shared_ptr<const ripplemap::Catalog> catalog_;
  std::vector<HostState> hosts_;
  ripplemap::Mapper mapper_;
};

}  // namespace ripplemesh
