#include "engine/mapper/pooled_doors.h"

#include <gmock/gmock.h>

#include <array>

#include "engine/span/test_catalog.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

enum : HostId { kSpare = kEdge + 1, kHostCount };
constexpr ServiceId kRival = kNames + 1;

// `front` shows a link to `store` on kApp, where something has a pool to its neighbour `side`.
class PooledDoorsTest : public testing::Test {
 protected:
  static constexpr uint32_t kBusy = 500;  // connections in a span

  PooledDoorsTest() {
    auto& spare = *catalog_.add_hosts();
    spare.set_name("spare");
    spare.set_site("west");
    spare.add_addresses("10.0.0.4");
    AddBystanders(kApp, 1);
    ShowLink(kApp);
    AddPool(kApp, kSide, kApp);
  }

  void Place(ServiceId service, HostId host) {
    catalog_.mutable_services(static_cast<int>(service))
        ->add_hosts(catalog_.hosts(static_cast<int>(host)).name());
  }
  void AddBystanders(HostId host, int count = 4) {
    for (int i = 0; i < count; ++i) {
      const auto id = static_cast<ServiceId>(catalog_.services_size());
      auto& service = *catalog_.add_services();
      service.set_name("bystander" + std::to_string(id));
      service.set_port(9000 + id);
      Place(id, host);
    }
  }
  void AddFlow(HostId client, ServiceId service, HostId server, uint32_t connections = kBusy) {
    pb::HostSummary::Flow& flow = *traffic_[client].add_flows();
    flow.set_service(service);
    flow.set_server(server);
    flow.set_connections(connections);
    pb::HostSummary::Instance& instance = *traffic_[server].add_instances();
    instance.set_service(service);
    instance.set_requests(connections);
  }
  LinkSummary& ShowLink(HostId host, ServiceId caller = kFront) {
    AddFlow(kEdge, caller, host);
    AddFlow(host, kStore, kData);
    LinkSummary& link = *traffic_[host].add_links();
    link.set_caller(caller);
    link.set_after(kNoService);
    link.set_callee(kStore);
    link.set_calls_per_request(1);
    link.set_calls_per_step(1);
    link.set_lag_us(1000);
    link.set_clear(true);
    link.set_sharp(true);
    link.set_awaited(true);
    return link;
  }
  void AddPool(HostId client, ServiceId service, HostId server) {
    for (const bool inbound : {false, true}) {
      pb::HostSummary::Other& pool = *traffic_[inbound ? server : client].add_other();
      pool.set_inbound(inbound);
      pool.set_service(service);
      pool.set_peer(inbound ? client : server);
      pool.set_count(1);
    }
  }
  // Reports, before the first summary, the opening of kApp's pool to `side`.
  void ReportOpenings(const PoolOpenings& openings) {
    pb::HostReport report;
    report.set_host(kApp);
    report.set_span(span_++);
    openings.Store(PairOf(kSide, kApp), *report.add_openings());
    const Catalog catalog(catalog_);
    survey_.Resize(catalog);
    survey_.Absorb(report, catalog);
  }

  // Judged afresh, once the survey's rates have settled.
  std::vector<ServiceId> Suspects() {
    PooledDoors doors(kHostCount);
    for (int span = 0; span < 60; ++span) Suspects(doors);
    return Suspects(doors = PooledDoors(kHostCount));
  }
  // After one more span's reports.
  std::vector<ServiceId> Suspects(PooledDoors& doors) {
    const Catalog catalog(catalog_);
    survey_.Resize(catalog);
    for (HostId host = 0; host < kHostCount; ++host) {
      pb::HostReport report;
      report.set_host(host);
      report.set_span(span_);
      *report.mutable_summary() = traffic_[host];
      report.mutable_summary()->set_spans_learned(spans_learned_);
      survey_.Absorb(report, catalog);
    }
    ++span_;
    return doors.Suspects(survey_, catalog, kApp, PairOf(kFront, kStore));
  }

  pb::Catalog catalog_ = TestCatalog();
  std::array<pb::HostSummary, kHostCount> traffic_;
  Survey survey_;
  SpanId span_ = kFirstSpan;
  uint32_t spans_learned_ = 100;
};

TEST_F(PooledDoorsTest, APoolWhoseOpeningWasNotSeenMayBeAnyones) {
  AddBystanders(kApp);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
}

TEST_F(PooledDoorsTest, APoolThatOpenedWhileOnlyOthersWereBusyIsNotTheCallers) {
  ReportOpenings({1, {{kRival, 1}}});
  EXPECT_THAT(Suspects(), IsEmpty());
}

TEST_F(PooledDoorsTest, ItMayBeIfTheCallerHadARequestOrMayHaveHad) {
  ReportOpenings({1, {{kFront, 0}, {kRival, 1}}});
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
}

TEST_F(PooledDoorsTest, ItMayBeIfNobodyNeededItYet) {
  ReportOpenings({1, {{kSide, 0}}});
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
}

TEST_F(PooledDoorsTest, ItMayBeIfTheCallsComeAfterTheAnswer) {
  ReportOpenings({1, {{kRival, 1}}});
  traffic_[kApp].mutable_links(0)->set_awaited(false);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
}

TEST_F(PooledDoorsTest, ItMayBeOnceItHasHadMoreConnectionsThanWereSeenToOpen) {
  ReportOpenings({1, {{kRival, 1}}});
  traffic_[kApp].mutable_other(0)->set_count(2);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
  traffic_[kApp].mutable_other(0)->set_count(1);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
}

TEST_F(PooledDoorsTest, AGapInTheReportsSpoilsTheHistoryOfAPoolThatChurns) {
  ReportOpenings({2, {{kRival, 2}}});
  EXPECT_THAT(Suspects(), IsEmpty());
  ++span_;
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
}

TEST_F(PooledDoorsTest, TheHistoryOfASteadyPoolOutlastsAGapAndARestart) {
  ReportOpenings({1, {{kRival, 1}}});
  EXPECT_THAT(Suspects(), IsEmpty());
  pb::MapperState stored;
  survey_.Store(stored);
  survey_ = {};
  survey_.Load(stored);
  ++span_;
  EXPECT_THAT(Suspects(), IsEmpty());
}

TEST_F(PooledDoorsTest, APoolIsNotTheCallersIfItsTwinHasNone) {
  Place(kFront, kSpare);
  AddFlow(kEdge, kFront, kSpare);
  EXPECT_THAT(Suspects(), ElementsAre(kSide)) << "another site may get other requests";
  catalog_.mutable_hosts(kSpare)->set_site("east");
  EXPECT_THAT(Suspects(), IsEmpty());
}

TEST_F(PooledDoorsTest, NorIfTheSameLinkShowsOnAHostWithNone) {
  Place(kFront, kSpare);
  ShowLink(kSpare).set_lag_us(300);
  EXPECT_THAT(Suspects(), ElementsAre(kSide)) << "a different link may have a different cause";
  traffic_[kSpare].mutable_links(0)->set_lag_us(950);
  EXPECT_THAT(Suspects(), IsEmpty());
}

TEST_F(PooledDoorsTest, TheSameLinkAwayFromTheNeighbourClearsItOnlyInACrowd) {
  Place(kFront, kSpare);
  ShowLink(kSpare);
  AddPool(kSpare, kSide, kApp);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
  AddBystanders(kApp);
  EXPECT_THAT(Suspects(), IsEmpty());
}

TEST_F(PooledDoorsTest, ASuspectStaysForHalfAsLongAsItStood) {
  PooledDoors doors(kHostCount);
  const auto suspects_after = [&](Micros time) {
    for (; time > kSpanLength; time -= kSpanLength) Suspects(doors);
    return Suspects(doors);
  };
  Place(kFront, kSpare);
  EXPECT_THAT(suspects_after(10 * kMinute), ElementsAre(kSide));
  ShowLink(kSpare);
  EXPECT_THAT(suspects_after(4 * kMinute), ElementsAre(kSide));
  EXPECT_THAT(suspects_after(2 * kMinute), IsEmpty());
}

TEST_F(PooledDoorsTest, ThreeWeakSignsDoNotClearANeighbour) {
  AddBystanders(kApp);
  ReportOpenings({1, {{kFront, 0}, {kRival, 1}}});  // a rival opened the pool
  AddFlow(kApp, kSide, kApp);                       // the neighbour's visible requests lead nowhere
  Place(kSide, kEdge);
  AddFlow(kSpare, kSide, kEdge);  // ...and another instance never connects to the callee
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
  Place(kFront, kSpare);
  AddFlow(kEdge, kFront, kSpare);  // the caller has no such pool there
  EXPECT_THAT(Suspects(), ElementsAre(kSide)) << "that host lacks the calls too, so no sign counts";
  AddFlow(kSpare, kStore, kData);
  EXPECT_THAT(Suspects(), IsEmpty());
}

class SecondInstanceTest : public PooledDoorsTest {
 protected:
  SecondInstanceTest() {
    Place(kSide, kSpare);
    AddPool(kApp, kSide, kSpare);
  }
};

TEST_F(SecondInstanceTest, MustCallTheCalleeAsOftenAsTheLinkDoes) {
  EXPECT_THAT(Suspects(), IsEmpty());
  AddFlow(kSpare, kStore, kData, kBusy / 10);
  EXPECT_THAT(Suspects(), IsEmpty());
  AddFlow(kSpare, kStore, kData);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
}

TEST_F(SecondInstanceTest, TooManyCallsAndAnotherSignClearTheNeighbour) {
  AddBystanders(kApp);
  AddFlow(kSpare, kStore, kData);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
  AddFlow(kEdge, kSide, kApp);
  EXPECT_THAT(Suspects(), IsEmpty());
  ShowLink(kApp, kSide);
  EXPECT_THAT(Suspects(), ElementsAre(kSide)) << "the neighbour does call the callee";
}

TEST_F(SecondInstanceTest, ALaterLinkIsOnlyAsFrequentAsItsStep) {
  AddFlow(kSpare, kStore, kData, kBusy / 10);
  LinkSummary& first = *traffic_[kApp].add_links() = traffic_[kApp].links(0);
  first.set_callee(kNames);
  first.set_calls_per_step(0.1F);
  traffic_[kApp].mutable_links(0)->set_after(kNames);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
}

TEST_F(SecondInstanceTest, ALinkToTheAnswerCountsItsCallsForEachRequest) {
  AddFlow(kSpare, kStore, kData, kBusy / 10);
  LinkSummary& link = *traffic_[kApp].mutable_links(0);
  link.set_tie(LinkSummary::AWAITED);
  link.set_after(kStore);
  link.set_calls_per_step(0);
  EXPECT_THAT(Suspects(), IsEmpty());
}

class DetourTest : public PooledDoorsTest {
 protected:
  DetourTest() {
    traffic_[kApp].clear_other();
    AddPool(kApp, kNames, kData);
    AddFlow(kEdge, kSide, kApp);
  }
};

TEST_F(DetourTest, ASecondHopTakesFewerSignsToRuleOut) {
  AddBystanders(kApp);
  AddBystanders(kData);
  AddPool(kData, kSide, kApp);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
  AddFlow(kData, kSide, kApp);
  EXPECT_THAT(Suspects(), IsEmpty());
  spans_learned_ = 0;
  EXPECT_THAT(Suspects(), ElementsAre(kSide)) << "a new analyzer has yet to learn the neighbour's links";
}

TEST_F(DetourTest, AHopBetweenOtherHostsNeedNotBePooled) {
  const auto relay = static_cast<ServiceId>(catalog_.services_size());
  AddBystanders(kSpare, 1);
  AddPool(kSpare, kSide, kApp);
  EXPECT_THAT(Suspects(), IsEmpty());
  AddFlow(kData, relay, kSpare);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
}

}  // namespace
}  // namespace ripplemap
