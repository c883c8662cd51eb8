#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "engine/analyzer/host_analyzer.h"
#include "engine/mapper/shards.h"
#include "mesh/sim/method/method.h"

namespace ripplemesh {

// The engine with its mapper in shards, which are joined as the leading controller joins them.
class ShardedMethod : public Method {
 public:
  ShardedMethod(std::shared_ptr<const ripplemap::Catalog> catalog, uint32_t shards)
      : catalog_(std::move(catalog)), hosts_(catalog_->host_count()) {
    Restart(shards);
  }

  // Goes on from the saved states, as after a failure.
  void Restart(uint32_t count) {
    std::vector<std::string> states;
    for (const Shard& shard : shards_) states.push_back(shard.mapper->Save());
    shards_ = std::vector<Shard>(count);
    for (uint32_t i = 0; i < count; ++i) {
      const ripplemap::MapperOptions options{.shard = i, .shards = count};
      shards_[i].mapper = std::make_unique<ripplemap::Mapper>(catalog_, options);
      if (states.size() == count) {
        shards_[i].mapper->Restore(states[i]);
      } else if (!states.empty()) {
        shards_[i].mapper->Restore(std::vector<std::string_view>(states.begin(), states.end()));
      }
    }
  }

  void TellMappers(const std::shared_ptr<const ripplemap::Catalog>& catalog) {
    for (const Shard& shard : shards_) shard.mapper->SetCatalog(catalog);
  }

  void Analyze(ripplemap::HostSpan span) override {
    Host& host = hosts_[span.host];
    host.report = host.analyzer.Analyze(*catalog_, host.briefing, std::move(span));
  }

  ripplemap::RoundResult Round(ripplemap::Micros now) override {
    for (const Host& host : hosts_) {
      const auto parts = ripplemap::SplitReport(host.report, shards_.size());
      for (size_t i = 0; i < parts.size(); ++i) shards_[i].mapper->Absorb(parts[i]);
    }
    ripplemap::RoundResult joined;
    for (Shard& shard : shards_) shard.Round(now, joined);
    for (const Shard& shard : shards_) {
      if (joined.map) joined.map->MergeFrom(shard.map);
    }
    if (joined.map) *joined.map->mutable_catalog() = catalog_->data();
    for (ripplemap::HostId id = 0; id < hosts_.size(); ++id) {
      std::string plan = ripplemap::BarePlan(*catalog_, id);
      std::string briefing;
      for (Shard& shard : shards_) {
        plan += shard.plans[id];
        briefing += shard.briefings[id];
      }
      joined.plans.push_back(ripplemap::JoinShares(plan));
      hosts_[id].briefing = ripplemap::JoinBriefings(briefing);
    }
    return joined;
  }

 private:
  struct Host {
    ripplemap::HostAnalyzer analyzer;
    ripplemap::pb::Briefing briefing;
    ripplemap::pb::HostReport report;
  };
  struct Shard {
    std::unique_ptr<ripplemap::Mapper> mapper;
    ripplemap::pb::Map map;
    std::map<ripplemap::HostId, std::string> plans;
    std::map<ripplemap::HostId, std::string> briefings;

    void Round(ripplemap::Micros now, ripplemap::RoundResult& joined) {
      ripplemap::RoundResult result = mapper->Round(now);
      for (const ripplemap::PlanShare& share : result.shares) plans[share.host] = share.bytes;
      for (const auto& briefing : result.briefings) briefings[briefing.host()] = briefing.SerializeAsString();
      joined.tests.insert(joined.tests.end(), result.tests.begin(), result.tests.end());
      if (!result.map) return;
      map = *std::move(result.map);
      joined.map.emplace();
    }
  };

  std::shared_ptr<const ripplemap::Catalog> catalog_;
  std::vector<Host> hosts_;
  std::vector<Shard> shards_;
};

}  // namespace ripplemesh
