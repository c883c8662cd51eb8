#include "roles/controller/leader/lease_watch.h"

#include <gtest/gtest.h>

#include <random>

#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kPoll = 100 * kMillisecond;

// The leader's clock is an hour ahead of the follower's.
class Lease : public testing::Test {
 protected:
  Lease() { leader_clock_.Advance(kHour); }

  void Wait(Micros time) {
    clock_.Advance(time);
    leader_clock_.Advance(time);
  }
  void Renew() { registry_.Renew(claim_, leader_clock_.Steady()); }
  bool FollowerWins() {
    const Snapshot seen = registry_.Peek();
    return watch_.HasRunOut(seen, clock_.Steady()) && registry_.Campaign("c1", seen);
  }
  Micros TimeUntilFollowerWins() {
    Micros waited = 0;
    for (; waited < kMinute && !FollowerWins(); waited += kPoll) Wait(kPoll);
    return waited;
  }

  ManualClock clock_;
  ManualClock leader_clock_;
  FakeEtcd etcd_;
  Registry registry_{etcd_};
  const Claim claim_ = registry_.Campaign("c0").value();
  PlanBoard board_{leader_clock_};
  LeaseWatch watch_;
};

TEST_F(Lease, NoPlanOutlivesItsLeadersTerm) {
  board_.Post(1, std::make_shared<const Catalog>(SmallCatalog(1)), {});
  std::mt19937 random(1);
  for (int term = 0; term < 200; ++term) {
    etcd_.EndAllLeases();
    const Claim claim = registry_.Campaign("c0").value();
    do {
      Wait(static_cast<Micros>(random() % kSecond));
      const Micros asked_at = leader_clock_.Steady();
      if (random() % 2 == 0) continue;
      Wait(static_cast<Micros>(random() % kSecond));
      registry_.Renew(claim, asked_at);
      board_.Vouch({}, asked_at);
    } while (random() % 3 == 0 || !FollowerWins());
    ASSERT_FALSE(board_.MakePush("east")) << term;
  }
}

TEST_F(Lease, ALeaderThatRenewsStays) {
  for (int i = 0; i < 100; ++i) {
    Renew();
    Wait(kSecond);
    ASSERT_FALSE(FollowerWins());
  }
}

TEST_F(Lease, ASilentLeaderIsReplacedAndCannotRenew) {
  Renew();
  EXPECT_EQ(TimeUntilFollowerWins(), LeaseWatch::kLife);
  EXPECT_EQ(registry_.Renew(claim_, leader_clock_.Steady()).leader(), "c1");
  EXPECT_EQ(registry_.Read().renewed_at(), 0);
}

TEST_F(Lease, AFollowerThatRestsLooksLessAndTakesOverAsSoon) {
  for (int renewals = 30; renewals < 33; ++renewals) {
    etcd_.EndAllLeases();
    const Claim claim = registry_.Campaign("c0").value();
    int looks = 0;
    const auto wins = [&] { return !watch_.CanRest(clock_.Steady()) && ++looks > 0 && FollowerWins(); };
    for (int i = 0; i < renewals; ++i) {
      registry_.Renew(claim, leader_clock_.Steady());
      ASSERT_FALSE(wins());
      Wait(kPoll);
    }
    EXPECT_LE(looks, renewals / 3 + 1);
    Micros waited = kPoll;
    for (; waited < kMinute && !wins(); waited += kPoll) Wait(kPoll);
    EXPECT_EQ(waited, LeaseWatch::kLife);
  }
}

TEST_F(Lease, TheWaitGoesOnWhileEtcdElectsItsOwnLeader) {
  Renew();
  ASSERT_FALSE(FollowerWins());
  Wait(kPoll);
  Renew();
  Wait(kSecond);
  EXPECT_EQ(kSecond + TimeUntilFollowerWins(), LeaseWatch::kLife);
}

TEST_F(Lease, AfterALongOutageTheLeaderHasALastChance) {
  Renew();
  ASSERT_FALSE(FollowerWins());
  Wait(kMinute);
  EXPECT_EQ(TimeUntilFollowerWins(), LeaseWatch::kLastChance);
}

TEST_F(Lease, ARenewalThatWasNotSeenDefeatsTheCampaign) {
  const Snapshot seen = registry_.Read();
  Renew();
  EXPECT_FALSE(registry_.Campaign("c1", seen));
}

TEST_F(Lease, ALateCopyOfARenewalDoesNotHideALaterOne) {
  const Micros first = leader_clock_.Steady();
  Renew();
  const Snapshot seen = registry_.Read();
  Wait(kSecond);
  Renew();
  registry_.Renew(claim_, first);
  EXPECT_FALSE(registry_.Campaign("c1", seen));
}

TEST_F(Lease, AnEmptiedEtcdEndsNoLeaseEarly) {
  Renew();
  ASSERT_FALSE(FollowerWins());
  etcd_.Restore({});
  EXPECT_EQ(TimeUntilFollowerWins(), LeaseWatch::kLife);
}

TEST_F(Lease, ASlowLeaderStaysUntilAFollowerIsMuchQuicker) {
  PaceWatch pace;
  Understudy understudy;
  const auto gives_way = [&](Micros follower_takes) {
    const Micros asked_at = leader_clock_.Steady();
    Wait(kSecond);
    const Snapshot seen = registry_.Renew(claim_, asked_at);
    if (understudy.ShouldOffer(seen, [&] { return follower_takes; })) registry_.Offer(seen);
    return pace.ShouldGiveWay(asked_at, leader_clock_.Steady(), seen.offered_at());
  };
  for (int i = 0; i < 100; ++i) ASSERT_FALSE(gives_way(i % 2 == 0 ? kMillisecond : kSecond / 2));
  EXPECT_FALSE(gives_way(kMillisecond));
  EXPECT_FALSE(gives_way(kMillisecond));
  EXPECT_TRUE(gives_way(kMillisecond));
  ASSERT_TRUE(registry_.Campaign("c1", registry_.Read()));
  EXPECT_FALSE(registry_.Read().offered_at());
}

TEST(PaceWatch, ALeaderGivesWayOnlyToLastingSlownessAndSeldom) {
  PaceWatch watch;
  Micros now = 0;
  const auto renew = [&](Micros took) {
    now += took;
    return watch.ShouldGiveWay(now - took, now, now);
  };
  EXPECT_FALSE(renew(kMinute));
  EXPECT_FALSE(renew(PaceWatch::kSlowRenewal));
  for (int i = 0; i < 3; ++i) EXPECT_FALSE(renew(kSecond));
  EXPECT_TRUE(renew(kSecond));
  for (Micros rested = kSecond; rested < PaceWatch::kRest; rested += kSecond) ASSERT_FALSE(renew(kSecond));
  EXPECT_TRUE(renew(kSecond));
}

}  // namespace
}  // namespace ripplemap::controller
