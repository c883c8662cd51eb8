// For tests only: a mapper that is fed made-up reports.
#pragma once

#include <gmock/gmock.h>
#include <xxhash.h>

#include <map>

#include "engine/mapper/mapper.h"
#include "engine/mapper/shards.h"
#include "engine/span/channel_key.h"
#include "engine/span/claim_key.h"
#include "engine/span/message.h"
#include "engine/span/test_catalog.h"
#include "engine/stats/tally.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

inline constexpr ClaimKey kFrontCallsStore = ClaimOf(kFront, ClaimKind::kCalls, kStore);

// With the usual score, each mark is worth about 3 nats.
inline pb::Evidence MarksFor(ClaimKey claim, uint64_t marks, double score = 4) {
  pb::Evidence evidence;
  evidence.set_claim(claim);
  evidence.set_input(KeyOf(FromOf(claim), true));
  evidence.set_output(KeyOf(ToOf(claim), false));
  if (KindOf(claim) == ClaimKind::kWaits) evidence.set_reading(pb::DURING_HOLD);
  Tally tally;
  tally.Add({.odds = 2048, .marked = true}, LevelOf(score), marks);
  tally.Store(*evidence.mutable_tally());
  return evidence;
}

inline pb::HostSummary::Flow CallsBy(const std::vector<ServiceId>& owner, ServiceId callee,
                                     uint32_t requests = 600) {
  pb::HostSummary::Flow flow;
  flow.set_service(callee);
  flow.mutable_owner()->mutable_services()->Assign(owner.begin(), owner.end());
  flow.set_requests(requests);
  return flow;
}

inline std::vector<std::string> EdgesOf(const pb::Map& map) {
  std::vector<std::string> edges;
  for (const pb::Edge& edge : map.edges()) {
    edges.push_back(edge.from() + " " + edge.kind() + " " + edge.to() +
                    (edge.has_waits() ? " and waits" : "") + (edge.stale() ? ", stale" : ""));
  }
  return edges;
}

inline std::string WithChecksum(const pb::MapperState& state) {
  std::string bytes = state.SerializeAsString();
  XXH64_canonical_t sum;
  XXH64_canonicalFromHash(&sum, XXH3_64bits(bytes.data(), bytes.size()));
  return bytes.append(std::begin(sum.digest), std::end(sum.digest));
}

// A copy of a mapper, in some number of shards.
class ShardedCopy {
 public:
  ShardedCopy(const Mapper& original, uint32_t shards) {
    const std::string saved = original.Save();
    for (uint32_t shard = 0; shard < shards; ++shard) {
      mappers_.push_back(
          std::make_unique<Mapper>(original.catalog(), MapperOptions{.shard = shard, .shards = shards}));
      mappers_.back()->Restore(saved);
    }
  }

  void Absorb(const pb::HostReport& report) {
    const std::vector<pb::HostReport> parts = SplitReport(report, mappers_.size());
    for (size_t i = 0; i < parts.size(); ++i) mappers_[i]->Absorb(parts[i]);
  }
  void Decide(Micros now) {
    for (const auto& mapper : mappers_) mapper->Decide(now);
  }
  // The whole map as text, by section. A shard's thresholds are its own, so they are left out. So are the
  // calls with no known owner that a host's section lists, since its shard can't tell that another accounts
  // for them.
  std::map<SectionKey, std::string> Draw() {
    std::map<SectionKey, std::string> sections;
    for (const auto& mapper : mappers_) {
      mapper->DrawChanges([&](SectionKey key, pb::Map& section) {
        for (pb::Edge& edge : *section.mutable_edges()) {
          edge.clear_threshold();
          if (edge.has_waits()) edge.mutable_waits()->clear_threshold();
        }
        for (pb::Removal& removal : *section.mutable_removed()) {
          removal.clear_threshold();
          removal.clear_statistic();
        }
        for (pb::OpenTest& test : *section.mutable_open_tests()) test.clear_threshold();
        if (key == SectionOfHost(IdOf(key))) DropOwnerless(*section.mutable_unexplained());
        sections[key] = section.DebugString();
      });
    }
    return sections;
  }

 private:
  static void DropOwnerless(google::protobuf::RepeatedPtrField<pb::Unexplained>& calls) {
    const auto is_ownerless = [](const pb::Unexplained& call) {
      return !call.to().empty() && !call.candidates().empty() && call.owner().empty();
    };
    calls.erase(std::remove_if(calls.begin(), calls.end(), is_ownerless), calls.end());
  }

  std::vector<std::unique_ptr<Mapper>> mappers_;
};

class EstateTest : public testing::Test {
 protected:
  // Each minute, every host that has an entry in `flows_` reports those. The same reports must take
  // one shard and three to the same map.
  void Pass(Micros duration) {
    std::array copies = {ShardedCopy(*mapper_, 1), ShardedCopy(*mapper_, 3)};
    for (const SpanId end = span_ + duration / kSpanLength; span_ < end;) {
      span_ += kMinute / kSpanLength;
      for (const auto& entry : flows_) mapper_->Absorb(ReportOf(entry.first));
      for (ShardedCopy& copy : copies) {
        for (const auto& entry : flows_) copy.Absorb(ReportOf(entry.first));
        copy.Decide(SpanStart(span_ + 1));
      }
      evidence_.clear();
      RoundResult result = mapper_->Round(SpanStart(span_ + 1));
      if (result.map) map_ = *std::move(result.map);
      tests_.insert(tests_.end(), result.tests.begin(), result.tests.end());
      for (const pb::HostPlan& plan : result.plans) plans_[plan.host()] = plan;
      for (const pb::Briefing& briefing : result.briefings) briefings_[briefing.host()] = briefing;
    }
    EXPECT_THAT(copies[1].Draw(), testing::ContainerEq(copies[0].Draw()));
  }
  pb::HostReport ReportOf(HostId host) const {
    pb::HostReport report;
    report.set_host(host);
    report.set_span(span_);
    report.mutable_summary()->set_spans(kMinute / kSpanLength);
    report.mutable_summary()->set_sensor(static_cast<uint32_t>(sensor_));
    report.mutable_summary()->set_dedicated(mapper_->catalog()->host(host).dedicated());
    report.mutable_summary()->mutable_flows()->Assign(flows_.at(host).begin(), flows_.at(host).end());
    if (doubts_.contains(host)) *report.add_doubts() = doubts_.at(host);
    if (host != kApp) return report;
    report.mutable_evidence()->Assign(evidence_.begin(), evidence_.end());
    *report.mutable_wishes() = wishes_;
    *report.mutable_calls() = calls_;
    return report;
  }
  void Prove(ClaimKey claim = kFrontCallsStore) {
    evidence_.push_back(MarksFor(claim, 10));
    Pass(kMinute);
  }
  std::vector<std::string> Edges() const { return EdgesOf(map_); }

  std::shared_ptr<const Catalog> catalog_ = std::make_shared<const Catalog>(TestCatalog());
  std::unique_ptr<Mapper> mapper_ = std::make_unique<Mapper>(catalog_, MapperOptions());
  SpanId span_ = kFirstSpan;
  Sensor sensor_ = Sensor::kOwners;
  std::map<HostId, std::vector<pb::HostSummary::Flow>> flows_ = {{kApp, {CallsBy({kFront}, kStore)}},
                                                                 {kData, {}}};
  std::vector<pb::Evidence> evidence_;  // these three are kApp's
  pb::Wishes wishes_;
  pb::HostCalls calls_;
  std::map<HostId, pb::IdentityDoubt> doubts_;

  pb::Map map_;
  std::vector<pb::TestRecord> tests_;
  std::map<HostId, pb::HostPlan> plans_;
  std::map<HostId, pb::Briefing> briefings_;
};

}  // namespace ripplemap
