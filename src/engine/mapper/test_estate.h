// For tests only: a mapper, fed with made-up reports from hosts whose traffic a test describes.
#pragma once

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "engine/mapper/mapper.h"
#include "engine/mapper/removal_proof.h"
#include "engine/span/test_catalog.h"
#include "engine/stats/recompute.h"
#include "engine/stats/tally.h"

namespace ripplemap {

// At first `front` gets 100 requests a second, and each calls `store`.
class Estate {
 public:
  static constexpr uint32_t kConnectionsInSpan = 500;
  static constexpr int kEnoughMarks = 100;

  explicit Estate(const MapperOptions& options = {}) {
    NewMapper(TestCatalog(), options);
    AddFlow(kEdge, kFront, kApp);
    AddFlow(kApp, kStore, kData);
    AddLink(kFront, kStore);
  }

  void NewMapper(const pb::Catalog& catalog, const MapperOptions& options = {}) {
    mapper_ = std::make_unique<Mapper>(std::make_shared<const Catalog>(catalog), options);
  }
  Mapper& mapper() { return *mapper_; }
  void ChangeCatalog(pb::Catalog catalog) {
    catalog.set_version(catalog.version() + 1);
    mapper_->SetCatalog(std::make_shared<const Catalog>(std::move(catalog)));
  }

  // What the host reports for every span from now on.
  pb::HostSummary& traffic(HostId host) { return traffic_[host]; }
  void AddFlow(HostId client, ServiceId service, HostId server, uint32_t connections = kConnectionsInSpan) {
    pb::HostSummary::Flow& flow = *traffic(client).add_flows();
    flow.set_service(service);
    flow.set_server(server);
    flow.set_connections(connections);
    flow.set_round_trip_us(200);
    pb::HostSummary::Instance& instance = *traffic(server).add_instances();
    instance.set_service(service);
    instance.set_requests(connections);
    instance.set_traced(connections);
  }
  pb::HostSummary::Link& AddLink(ServiceId caller, ServiceId callee, ServiceId after = kNoService) {
    pb::HostSummary::Link& link = *traffic(kApp).add_links();
    link.set_caller(caller);
    link.set_callee(callee);
    link.set_after(after);
    link.set_calls_per_request(1);
    link.set_lag_us(500);
    link.set_information(0.1F);
    link.set_clear(true);
    link.set_sharp(true);
    link.set_trusted(true);
    return link;
  }
  void AddPool(HostId client, ServiceId service, HostId server) {
    for (const bool inbound : {false, true}) {
      pb::HostSummary::Other& pool = *traffic(inbound ? server : client).add_other();
      pool.set_inbound(inbound);
      pool.set_service(service);
      pool.set_peer(inbound ? client : server);
      pool.set_count(1);
    }
  }
  void set_reporting(HostId host, bool reporting) { silent_[host] = !reporting; }

  // Adds to kApp's next report some marks with this score, and as many shams with its opposite.
  void AddEvidence(pb::Evidence::Kind kind, int marks, double score = 2, ServiceId after = 0,
                   ServiceId callee = kStore) {
    pb::Evidence& evidence = *next_.add_evidence();
    evidence.set_caller(kFront);
    evidence.set_callee(callee);
    evidence.set_after(after);
    evidence.set_kind(kind);
    Tally tally;
    tally.Add({.odds = 32768, .marked = true}, LevelOf(score), marks);
    if (!BearsOnAbsence(kind)) tally.Add({.odds = 32768}, LevelOf(-score), marks);
    tally.Store(*evidence.mutable_tally());
  }
  void AddProofOfCall(int marks = kEnoughMarks) {
    AddEvidence(pb::Evidence::START_RIPPLE, marks);
    AddEvidence(pb::Evidence::FIRST_CALL, marks);
  }
  void AddProofOfSequence() {
    AddEvidence(pb::Evidence::SEQUENCE_RIPPLE, kEnoughMarks, 2, kNames);
    AddEvidence(pb::Evidence::SEQUENCE, kEnoughMarks, 2, kNames);
  }

  // Takes the evidence that has been added.
  pb::HostReport NextReport(HostId host) {
    pb::HostReport report = host == kApp ? std::exchange(next_, {}) : pb::HostReport();
    report.set_host(host);
    report.set_span(span_);
    pb::HostSummary& summary = *report.mutable_summary() = traffic_[host];
    summary.set_spans(1);
    summary.set_spans_learned(static_cast<uint32_t>(span_ - kFirstSpan + 1));
    return report;
  }
  // Long enough, by default, for any change to be published.
  void Pass(Micros duration = 6 * kMinute) {
    for (Micros done = 0; done < duration; done += kSpanLength) {
      for (const HostId host : {kApp, kData, kEdge}) {
        if (!silent_[host]) mapper_->Absorb(NextReport(host));
      }
      Keep(mapper_->Round(SpanStart(++span_)));
    }
  }

  const pb::Map& map() const { return map_; }
  const std::vector<pb::TestRecord>& tests() const { return tests_; }
  const pb::HostPlan& plan(HostId host) { return plans_[host]; }
  const pb::Briefing& briefing(HostId host) { return briefings_[host]; }
  // Like "front calls store", with " (stale)" if it is.
  std::set<std::string> Edges() const {
    std::set<std::string> edges;
    for (const pb::Edge& edge : map_.edges())
      edges.insert(edge.from() + " " + edge.kind() + " " + edge.to() + (edge.stale() ? " (stale)" : ""));
    return edges;
  }

 private:
  // Every test checks this of every round: each record has its own ID, and its statistic can be computed
  // again.
  void Keep(RoundResult round) {
    for (pb::TestRecord& record : round.tests) {
      EXPECT_DOUBLE_EQ(RecomputeStatistic(record), record.statistic());
      EXPECT_GE(record.statistic(), record.threshold());
      EXPECT_EQ(std::ranges::count(tests_, record.experiment(), &pb::TestRecord::experiment), 0);
      tests_.push_back(std::move(record));
    }
    for (pb::HostPlan& plan : round.plans) plans_[plan.host()].Swap(&plan);
    for (pb::Briefing& briefing : round.briefings) briefings_[briefing.host()].Swap(&briefing);
    if (round.map) map_ = *std::move(round.map);
  }

  std::unique_ptr<Mapper> mapper_;
  SpanId span_ = kFirstSpan;
  std::array<pb::HostSummary, 3> traffic_;
  std::array<bool, 3> silent_{};
  pb::HostReport next_;
  pb::Map map_;
  std::vector<pb::TestRecord> tests_;
  std::map<HostId, pb::HostPlan> plans_;
  std::map<HostId, pb::Briefing> briefings_;
};

class EstateTest : public testing::Test, public Estate {
 protected:
  void Prove() {
    AddProofOfCall();
    Pass();
  }
};

inline const std::set<std::string> kProved = {"front calls store", "front reaches store"};

}  // namespace ripplemap
