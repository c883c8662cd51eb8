#include "engine/mapper/shut_doors.h"

#include <gmock/gmock.h>

#include "engine/mapper/test_pooled_estate.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ShutDoorsTest : public PooledEstateTest {
 protected:
  ShutDoorsTest() { link().set_clear(false); }

  LinkSummary& link() { return *traffic_[kApp].mutable_links(0); }
  // The neighbours whose doors are shut after this long.
  std::vector<ServiceId> Shut(Micros wait = 7 * kMinute) {
    pb::Briefing briefing;
    for (; wait > 0; wait -= kSpanLength) {
      briefing.Clear();
      doors_.Brief(survey_, Report(), kApp, briefing);
    }
    std::vector<ServiceId> neighbours;
    for (const pb::Briefing::ShutDoor& door : briefing.shut_doors()) {
      EXPECT_EQ(PairOf(door.caller(), door.callee()), PairOf(kFront, kStore));
      neighbours.push_back(door.neighbour());
    }
    return neighbours;
  }

  ShutDoors doors_{kHostCount};
};

// `side` holds the link back, and has a twin on kSpare.
class NeighbourDoorTest : public ShutDoorsTest {
 protected:
  NeighbourDoorTest() {
    link().add_doors(kSide);
    catalog_.mutable_hosts(kSpare)->set_site("east");
    Place(kSide, kSpare);
    AddFlow(kApp, kSide, kApp);
    AddFlow(kApp, kSide, kSpare);
  }
};

TEST_F(NeighbourDoorTest, IsShutAtTheSecondSearchAndStaysSoOnceTheLinkIsClear) {
  EXPECT_THAT(Shut(kSpanLength), IsEmpty());
  EXPECT_THAT(Shut(), ElementsAre(kSide));
  link().clear_doors();
  EXPECT_THAT(Shut(), ElementsAre(kSide));
}

TEST_F(NeighbourDoorTest, OpensWhenTheTwinMakesEnoughCalls) {
  AddFlow(kSpare, kStore, kData, kBusy / 50);
  EXPECT_THAT(Shut(), ElementsAre(kSide));
  AddFlow(kSpare, kStore, kData, kBusy / 3);
  EXPECT_THAT(Shut(), IsEmpty());
}

TEST_F(NeighbourDoorTest, IsShutIfTheCallersTwinUsesItAndAddsNoCalls) {
  Place(kFront, kSpare);
  ShowLink(kSpare);
  link().set_channel_load(1);
  EXPECT_THAT(Shut(), IsEmpty());
  AddFlow(kSpare, kSide, kApp);
  EXPECT_THAT(Shut(), ElementsAre(kSide));
}

TEST_F(NeighbourDoorTest, AnInstanceInAnotherSiteIsNoTwin) {
  catalog_.mutable_hosts(kSpare)->set_site("west");
  EXPECT_THAT(Shut(), IsEmpty());
}

TEST_F(NeighbourDoorTest, StaysOpenIfAPoolLeadsOnToAnotherNeighbour) {
  AddPool(kApp, kRival, kApp);
  AddPool(kSpare, kRival, kApp);
  EXPECT_THAT(Shut(), IsEmpty());
}

TEST_F(ShutDoorsTest, AnEarlierCallIsADoorOnlyIfItsCalleeMayComeBack) {
  link().set_behind_sibling(true);
  ShowLink(kApp).set_callee(kNames);
  AddFlow(kApp, kNames, kData);
  AddPool(kEdge, kSide, kApp);
  EXPECT_THAT(Shut(), ElementsAre(kNoService));
  AddPool(kData, kSide, kApp);
  EXPECT_THAT(Shut(), IsEmpty());
}

}  // namespace
}  // namespace ripplemap
