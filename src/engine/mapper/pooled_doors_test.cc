#include "engine/mapper/pooled_doors.h"

#include <gmock/gmock.h>

#include "engine/mapper/test_pooled_estate.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PooledDoorsTest : public PooledEstateTest {
 protected:
  PooledDoorsTest() { AddPool(kApp, kSide, kApp); }

  // Judged afresh, once the survey's rates have settled.
  std::vector<ServiceId> Suspects() {
    for (int span = 0; span < 60; ++span) Report();
    PooledDoors doors(kHostCount);
    return Suspects(doors);
  }
  std::vector<ServiceId> Suspects(PooledDoors& doors) {
    return doors.Suspects(survey_, Report(), kApp, PairOf(kFront, kStore));
  }
};

TEST_F(PooledDoorsTest, APoolWhoseOpeningWasNotSeenMayBeAnyones) {
  AddBystanders(kApp);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
}

// `front` and `side` both run on kSpare too, where all is the same.
class TwinCallerTest : public PooledDoorsTest {
 protected:
  TwinCallerTest() {
    catalog_.mutable_hosts(kSpare)->set_site("east");
    for (const ServiceId service : {kFront, kSide}) Place(service, kSpare);
    ShowLink(kSpare);
    AddPool(kSpare, kSide, kSpare);
    link().set_channel_load(1);
  }
  LinkSummary& link() { return *traffic_[kApp].mutable_links(0); }
};

TEST_F(TwinCallerTest, ANeighbourThatTheTwinUsesTooWouldMakeMoreCalls) {
  AddPool(kSpare, kSide, kApp);
  EXPECT_THAT(Suspects(), IsEmpty());
  link().set_channel_load(2);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
}

TEST_F(TwinCallerTest, ASidecarThatOnlyItsOwnHostUsesStaysASuspect) {
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
}

TEST_F(TwinCallerTest, RoughFiguresRuleNothingOut) {
  AddPool(kSpare, kSide, kApp);
  link().set_error(0.25F);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
  link().set_error(0);
  link().set_channel_load(0);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
}

TEST_F(PooledDoorsTest, ANeighboursLinkThatItsCoinRefutesShowsNoPath) {
  ReportOpenings({1, {{kRival, 1}}});
  ShowLink(kApp).set_callee(kSide);
  LinkSummary& onwards = ShowLink(kApp, kSide);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
  onwards.set_refuted(true);
  EXPECT_THAT(Suspects(), IsEmpty());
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

TEST_F(PooledDoorsTest, NotIfAnotherLinkThereIsStrongerOrAddsManyCalls) {
  Place(kFront, kSpare);
  ShowLink(kSpare);
  LinkSummary& another = ShowLink(kSpare);
  another.set_lag_us(2000);
  another.set_information(1);
  another.set_calls_per_step(0.1F);
  AddPool(kSpare, kSide, kApp);
  AddBystanders(kApp);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
  another.set_clear(false);
  EXPECT_THAT(Suspects(), IsEmpty());
  another.set_calls_per_step(1);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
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

TEST_F(PooledDoorsTest, APathThatNewConnectionsShowOutweighsTheOpenings) {
  ReportOpenings({.count = 1, .in_flight = {{kRival, 1}}});
  ShowLink(kApp, kSide);
  EXPECT_THAT(Suspects(), IsEmpty());
  ShowLink(kApp).set_callee(kSide);
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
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

TEST_F(DetourTest, AHostThatHasNotReportedItsPoolRulesNothingOut) {
  AddPool(kData, kSide, kApp);
  traffic_[kData].Clear();
  EXPECT_THAT(Suspects(), ElementsAre(kSide));
}

TEST_F(DetourTest, APoolsOwnersAreJudgedAgainAfterNewReports) {
  catalog_.mutable_hosts(kSpare)->set_site("east");
  Place(kNames, kSpare);
  AddFlow(kEdge, kNames, kSpare);
  AddPool(kData, kSide, kApp);
  PooledDoors doors(kHostCount);
  EXPECT_THAT(Suspects(doors), IsEmpty()) << "the twin has no such pool";
  AddPool(kSpare, kSide, kApp);
  EXPECT_THAT(Suspects(doors), ElementsAre(kSide));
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
