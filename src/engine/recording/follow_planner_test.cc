#include "engine/recording/follow_planner.h"

#include <gmock/gmock.h>

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::Pair;

// A proxy calls an app over a Unix socket, and the app calls a database. Each owner's key is its place.
constexpr ServiceId kProxy = 0;
constexpr ServiceId kApp = 1;
constexpr ServiceId kDatabase = 2;

class Following : public testing::Test {
 protected:
  void Run(SpanId spans, uint32_t requests = 100, bool over_unix = false) {
    HostSpan span{.owners = {{},
                             {.services = {kProxy}, .keys = {1}},
                             {.services = {kApp}, .keys = {2}},
                             {.services = {kDatabase}, .keys = {3}}},
                  .channels = {{.inbound = true, .service = kApp, .owner = 2, .peers = {{0, requests}}},
                               {.service = kDatabase, .owner = 2, .peers = {{0, requests}}}}};
    if (over_unix)
      span.other.push_back({.kind = OtherTraffic::Kind::kUnix, .service = kApp, .count = 5, .owner = 1});
    for (SpanId i = 0; i < spans; ++i) {
      span.span = ++now_;
      planner_.Add(span);
    }
    recording_.Clear();
    planner_.Plan(briefing_, wishes_, recording_);
  }
  // By key: in how many of 16 spans it is followed.
  std::map<uint32_t, int> Looks() const {
    std::map<uint32_t, int> looks;
    for (const pb::Recording::Follow& follow : recording_.follows()) {
      for (SpanId span = 0; span < 16; ++span) looks[follow.owner()] += FollowedUntil(follow, span) > 0;
    }
    return looks;
  }
  void WishForMarks() {
    pb::Wish& wish = *wishes_.add_list();
    wish.set_kind(pb::Wish::ON_REPLIES);
    wish.set_caller(kApp);
  }

  FollowPlanner planner_;
  pb::Briefing briefing_;
  pb::Wishes wishes_;
  pb::Recording recording_;
  SpanId now_ = 1000;
};

TEST_F(Following, NobodyIsFollowedDuringAPauseAndAllCallersAreAfterIt) {
  briefing_.add_unfollowed(kApp);
  briefing_.add_unfollowed(kProxy);
  WishForMarks();
  Run(2 * FollowPlanner::kYouthOfCall, 100, /*over_unix=*/true);
  EXPECT_THAT(Looks(), testing::IsEmpty());
  briefing_.Clear();
  wishes_.Clear();
  Run(1);
  EXPECT_THAT(Looks(), testing::Contains(Pair(2, 16)));
}

TEST_F(Following, ACallerIsFollowedAlwaysOnlyWhileItsCallIsNewOrHeld) {
  Run(1);
  EXPECT_THAT(Looks(), ElementsAre(Pair(2, 16)));
  Run(FollowPlanner::kYouthOfCall);
  EXPECT_THAT(Looks(), ElementsAre(Pair(2, 1)));
  WishForMarks();
  Run(1);
  EXPECT_THAT(Looks(), ElementsAre(Pair(2, 16)));
}

TEST_F(Following, AUnixSocketsServerIsFollowedWithItsClient) {
  Run(FollowPlanner::kYouthOfCall + 1, 100, true);
  EXPECT_THAT(Looks(), ElementsAre(Pair(1, 1), Pair(2, 1)));
  briefing_.add_traced(kApp);
  Run(1, 100, true);
  EXPECT_THAT(Looks(), ElementsAre(Pair(1, 1), Pair(2, 16)));
  briefing_.set_traced(0, kProxy);
  Run(1, 100, true);
  EXPECT_THAT(Looks(), ElementsAre(Pair(1, 16), Pair(2, 16)));
}

TEST_F(Following, ABusyOwnerIsFollowedAsFarAsItsRequestsAreRecordedAndSmallChangesMakeNoNewPlan) {
  Run(1, 10 * kChannelLimit);
  EXPECT_EQ(recording_.follows(0).until_us(), kWholeSpan / 10);
  EXPECT_THAT(recording_.follows(0).services(), testing::ElementsAre(kApp));
  Run(20, 11 * kChannelLimit);
  EXPECT_EQ(recording_.follows(0).until_us(), kWholeSpan / 10);
  Run(40, kChannelLimit / 2);
  EXPECT_EQ(recording_.follows(0).until_us(), kWholeSpan);
}

TEST_F(Following, ACrowdedHostShortensOnlyTheWindowsOfItsBusyOwners) {
  constexpr uint32_t kBusyOwners = 20;
  HostSpan span{.owners = {{}}};
  for (uint32_t owner = 1; owner <= kBusyOwners + 1; ++owner) {
    span.owners.push_back({.services = {owner}, .keys = {owner}});
    span.channels.push_back({.owner = owner, .peers = {{0, owner == 1 ? 10 : FollowPlanner::kMostOfOwner}}});
  }
  planner_.Add(span);
  planner_.Plan(briefing_, wishes_, recording_);
  ASSERT_EQ(recording_.follows_size(), kBusyOwners + 1);
  EXPECT_EQ(recording_.follows(0).until_us(), kWholeSpan);
  const double each = (FollowPlanner::kMostOfHost - 10.0) / kBusyOwners;
  EXPECT_NEAR(recording_.follows(1).until_us(), kWholeSpan * each / FollowPlanner::kMostOfOwner,
              kMillisecond);
}

}  // namespace
}  // namespace ripplemap
