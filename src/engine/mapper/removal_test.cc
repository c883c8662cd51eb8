#include <gmock/gmock.h>

#include "engine/mapper/test_estate.h"

namespace ripplemap {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class RemovalTest : public EstateTest {
 protected:
  RemovalTest() {
    Prove();
    Pass(20 * kMinute);
  }

  void StopCalling() {
    traffic(kApp).clear_links();
    traffic(kApp).clear_flows();
  }
  void ResumeCalling() {
    AddLink(kFront, kStore);
    AddFlow(kApp, kStore, kData);
  }
  void AddAbsence(std::initializer_list<pb::Evidence::Kind> kinds) {
    for (const pb::Evidence::Kind kind : kinds) AddEvidence(kind, 1'000'000, 0);
  }
  // The channel stays as busy, and `front` keeps a wide link to it.
  void LetOthersTakeOver() {
    traffic(kApp).mutable_flows(0)->set_connections(4 * kConnectionsInSpan);
    Pass(19 * kHour);
    Prove();
    traffic(kApp).mutable_links(0)->set_sharp(false);
    Pass(kHour);
  }
  void ExpectKeptAsStale() {
    EXPECT_THAT(Edges(), Contains("front calls store (stale)"));
    EXPECT_THAT(map().removed(), IsEmpty());
  }
};

TEST_F(RemovalTest, AVanishedCallTurnsStaleAndIsThenRemovedByATest) {
  StopCalling();
  Pass(10 * kMinute);
  ExpectKeptAsStale();
  EXPECT_EQ(briefing(kApp).watches_size(), 1);
  Pass(50 * kMinute);
  EXPECT_THAT(Edges(), IsEmpty());
  EXPECT_EQ(tests().back().outcome(), "removed");
  ASSERT_EQ(map().removed_size(), 2);
  EXPECT_EQ(map().removed(0).experiment(), tests().back().rests_on(0));
  EXPECT_EQ(map().removed(1).experiment(), tests().back().experiment());
  EXPECT_THAT(briefing(kApp).watches(), IsEmpty());
}

TEST_F(RemovalTest, ACallThatGoesOnMoreSeldomInAnotherSiteStays) {
  pb::Catalog catalog = TestCatalog();
  catalog.mutable_services(kFront)->add_hosts("edge");
  ChangeCatalog(catalog);
  AddFlow(kData, kFront, kEdge);
  AddFlow(kEdge, kStore, kData, kConnectionsInSpan / 10);
  pb::HostSummary::Link& elsewhere = *traffic(kEdge).add_links() = traffic(kApp).links(0);
  elsewhere.set_calls_per_request(0.1F);
  elsewhere.set_clear(false);
  StopCalling();
  Pass(2 * kHour);
  ExpectKeptAsStale();
  traffic(kEdge).clear_links();
  traffic(kEdge).mutable_flows()->RemoveLast();
  Pass(2 * kHour);
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(RemovalTest, AWatchSurvivesChangesOfLeader) {
  StopCalling();
  for (int leader = 0; leader < 60; ++leader) {
    const std::string saved = mapper().Save();
    NewMapper(TestCatalog());
    mapper().Restore(saved);
    Pass(kMinute);
    if (leader == 30) ExpectKeptAsStale();
  }
  EXPECT_THAT(Edges(), IsEmpty());
  EXPECT_EQ(map().removed_size(), 2);
}

TEST_F(RemovalTest, ACallThatPausesIsFreshAgainWhenItResumes) {
  StopCalling();
  Pass(15 * kMinute);
  ResumeCalling();
  Pass();
  EXPECT_EQ(Edges(), kProved);
}

TEST_F(RemovalTest, ARemovedCallComesBackOnlyWithNewProof) {
  StopCalling();
  Pass(kHour);
  ResumeCalling();
  Pass(kHour);
  EXPECT_THAT(Edges(), IsEmpty());
  Prove();
  EXPECT_EQ(Edges(), kProved);
  EXPECT_THAT(map().removed(), IsEmpty());
}

TEST_F(RemovalTest, MissingRecordsRemoveNothing) {
  StopCalling();
  Pass(10 * kMinute);
  set_reporting(kApp, false);
  Pass(2 * kDay);
  ExpectKeptAsStale();
}

TEST_F(RemovalTest, ACallerWithoutRequestsLosesNothing) {
  StopCalling();
  traffic(kApp).clear_instances();
  Pass(2 * kDay);
  ExpectKeptAsStale();
}

TEST_F(RemovalTest, ACallThatMayHaveMovedToAPoolStays) {
  StopCalling();
  AddPool(kApp, kStore, kData);
  Pass(kHour);
  AddAbsence({pb::Evidence::ABSENCE, pb::Evidence::ABSENCE_BY_EARLIER});
  Pass(kDay);
  ExpectKeptAsStale();
}

TEST_F(RemovalTest, ACallStaysWhileNobodyElseAccountsForItsChannel) {
  traffic(kApp).clear_links();
  Pass(kHour);
  AddAbsence({pb::Evidence::ABSENCE, pb::Evidence::ABSENCE_BY_EARLIER});
  Pass(kDay);
  ExpectKeptAsStale();
}

TEST_F(RemovalTest, OnASharedChannelBothCountsMustShowAbsence) {
  LetOthersTakeOver();
  AddAbsence({pb::Evidence::ABSENCE});
  Pass();
  ExpectKeptAsStale();
  AddAbsence({pb::Evidence::ABSENCE_BY_EARLIER});
  Pass();
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(RemovalTest, ACallThatGotRarerThanTheMarginStaysIfItCanStillBeCounted) {
  LetOthersTakeOver();
  AddAbsence({pb::Evidence::ABSENCE, pb::Evidence::ABSENCE_BY_EARLIER});
  AddEvidence(pb::Evidence::ABSENCE, 1000, 1);
  Pass(kDay);
  ExpectKeptAsStale();
}

TEST_F(RemovalTest, ACallBehindANeighbourGoesOnlyOnceHoldsAgree) {
  LetOthersTakeOver();
  AddFlow(kApp, kSide, kApp);
  AddAbsence({pb::Evidence::ABSENCE_BUT_FOR_NEIGHBOURS, pb::Evidence::ABSENCE_BUT_FOR_NEIGHBOURS_BY_EARLIER});
  Pass();
  ExpectKeptAsStale();
  AddAbsence({pb::Evidence::ABSENCE_IN_HOLDS});
  Pass();
  EXPECT_THAT(Edges(), ElementsAre("front reaches store (stale)"));
}

TEST_F(RemovalTest, ADoubtedCallIsRetestedAtOnce) {
  traffic(kApp).mutable_links(0)->set_calls_per_request(0.1F);
  Pass();
  ExpectKeptAsStale();
  EXPECT_TRUE(plan(kApp).instances(0).has_start());
  Prove();
  Pass(kHour);
  EXPECT_EQ(Edges(), kProved);
}

TEST_F(RemovalTest, AnOrderGoesOnlyWhenNobodyCallsItsService) {
  AddProofOfSequence();
  Pass();
  StopCalling();
  Pass(kDay);
  EXPECT_THAT(Edges(), ElementsAre("names precedes store (stale)"));
  traffic(kData).clear_instances();
  Pass(13 * kHour);
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(RemovalTest, AnEdgeIsRetestedWithinADayAndTurnsStaleIfThatFails) {
  Pass(6 * kHour);
  EXPECT_FALSE(plan(kApp).instances(0).has_start());
  Pass(13 * kHour);
  EXPECT_TRUE(plan(kApp).instances(0).has_start());
  EXPECT_EQ(Edges(), kProved);
  Pass(6 * kHour);
  ExpectKeptAsStale();
  Prove();
  ASSERT_EQ(Edges(), kProved);
  EXPECT_EQ(map().edges(0).first_confirmed().seconds(), tests().front().concluded().seconds());
  EXPECT_EQ(map().edges(0).last_confirmed().seconds(), tests().back().concluded().seconds());
}

TEST_F(RemovalTest, ARetestCannotUseEvidenceFromBeforeItWasDue) {
  Prove();
  Pass(19 * kHour);
  AddProofOfCall(1);
  Pass();
  EXPECT_EQ(tests().size(), 1);
}

TEST_F(RemovalTest, AnOrderIsInDoubtWhenItsCallIs) {
  AddProofOfSequence();
  Pass();
  StopCalling();
  Pass(10 * kMinute);
  EXPECT_THAT(Edges(), ElementsAre("front calls store (stale)", "front reaches store (stale)",
                                   "names precedes store (stale)"));
}

TEST_F(RemovalTest, ARetiredServicesEdgesStayAsStaleForWantOfATest) {
  pb::Catalog catalog = TestCatalog();
  catalog.mutable_services(kFront)->set_retired(true);
  catalog.mutable_services(kFront)->clear_hosts();
  ChangeCatalog(catalog);
  Pass(2 * kDay);
  ExpectKeptAsStale();
}

}  // namespace
}  // namespace ripplemap
