// For tests only.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <vector>

#include "clients/collector/flow_query.h"
#include "formats/records/testing/sample_batch.h"
#include "roles/collector/testing/test_agent.h"

namespace ripplemap {

// Three collectors, a detector's client, and the agent of host h0.
class SiteFixture : public testing::Test {
 protected:
  // The collector that the agent tries first, second or third.
  size_t Choice(size_t rank) const { return RankCollectors(links_, "h0")[rank]; }

  bool Acknowledged() {
    return Eventually([&] { return agent_.AllAcknowledged(); });
  }

  bool Fails(const TestAgent& agent, const std::string& why) {
    return Eventually([&] { return agent.heard().failures.find(why) != std::string::npos; });
  }

  bool AllCaughtUp() {
    const auto caught_up = [](const CollectorStatus& status) { return status.state.caught_up(); };
    return Eventually([&] { return std::ranges::all_of(client_.Collectors(), caught_up); });
  }

  // A slow machine can make the agent or a collector pass over its first choice. With the third one down they
  // can't, so the copies are sure to be on the first two.
  bool AcknowledgedByTheFirstTwo(const std::vector<SpanId>& spans) {
    site_.Crash(Choice(2));
    for (const SpanId span : spans) agent_.SendSpan(span);
    const bool acknowledged = Acknowledged();
    site_.Start(Choice(2));
    return acknowledged && AllCaughtUp();
  }

  void PassTime(Micros duration) {
    for (size_t i = 0; i < site_.size(); ++i) site_.clock(i).skew += duration;
  }

  Listing ListAll() { return client_.List(span_, span_ + SiteClient::kMaxListedSpans); }

  // The records of the catalog's first host.
  HostSpan Read(const Listing& listing, const Catalog& catalog, SpanId span,
                std::optional<Source> recorded = {}) {
    return client_.Fetch(listing, catalog, span, std::array{WantedSpan{0, recorded}}).at(0)(catalog);
  }

  size_t FewestCopies() {
    size_t fewest = site_.size();
    for (const auto& [key, copies] : ListAll().host_spans) {
      for (const auto& [index, holders] : copies.pieces[0].holders) fewest = std::min(fewest, holders.size());
    }
    return fewest;
  }

  std::vector<Batch> Query(const FlowQuery& query) {
    std::vector<Batch> batches;
    QueryFlows({{"site", links_}}, query, [&](const Batch& batch, bool) { batches.push_back(batch); });
    return batches;
  }

  bool ReadsBackAllSent() {
    const FlowQuery all = {.until = SpanStart(span_) + kDay, .partial = true};
    return std::ranges::equal(Query(all), agent_.sent(), SameBatch);
  }

  const SpanId span_ = SpanOf(SystemClock().Now());
  Authority authority_;
  TestSite site_{authority_};
  CollectorSet links_ = site_.Dial({Role::kDetector, "detector"});
  SiteClient client_{links_};
  TestAgent agent_{site_, "h0"};
};

}  // namespace ripplemap
