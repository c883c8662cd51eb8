// Whole clusters of helms are run through faults in roles/controller/simulation.
#include "roles/etcd/member/helm.h"

#include <gtest/gtest.h>

namespace ripplemap {
namespace {

constexpr Micros kStep = 100 * kMillisecond;
using Order = Helm::Order;

// The helm is b's. All three run in generation 1, which a leads.
class Steering : public testing::Test {
 protected:
  Steering() {
    uint64_t run = 0;
    for (const char* name : {"a", "b", "c"}) {
      sightings_[name] = {.state = pb::SupervisorState(), .serves = true};
      state(name).set_run(++run);
      state(name).set_running(true);
      state(name).mutable_generation()->set_number(1);
    }
    state("a").set_leads(true);
    EXPECT_EQ(Next().kind, Order::kJoin);
  }

  pb::SupervisorState& state(const std::string& name) { return sightings_.at(name).state.value(); }

  // The first order within ten minutes. Sets `took_`.
  Order Next() {
    for (took_ = 0; took_ < 10 * kMinute; took_ += kStep) {
      *state("b").mutable_generation() = helm_.generation();
      Order order = helm_.Decide(sightings_, now_ += kStep);
      if (order.kind != Order::kCarryOn) return order;
    }
    return {};
  }

  void LoseQuorum() {
    for (auto& [name, sighting] : sightings_) sighting.serves = false;
  }

  Helm helm_{{{"a", "url-a"}, {"b", "url-b"}, {"c", "url-c"}}, "b", 2};
  Sightings sightings_;
  Micros now_ = 0;
  Micros took_ = 0;
};

TEST_F(Steering, LeavesASoundEtcdAlone) { EXPECT_EQ(Next().kind, Order::kCarryOn); }

TEST_F(Steering, ARevokedMemberLosesItsSeatAndGetsNoneInANewGeneration) {
  sightings_["c"] = {.revoked = true};
  EXPECT_EQ(Next().kind, Order::kUnseat);
  LoseQuorum();
  ASSERT_EQ(Next().kind, Order::kFound);
  EXPECT_EQ(helm_.generation().members_size(), 2);
  EXPECT_FALSE(helm_.generation().members().contains("c"));
}

TEST_F(Steering, GivesAnElectionItsTimeAndThenFoundsAnewWithSeatsForAll) {
  LoseQuorum();
  sightings_["a"] = {};
  ASSERT_EQ(Next().kind, Order::kFound);
  EXPECT_EQ(took_, Helm::kElection);
  EXPECT_EQ(helm_.generation().number(), 2);
  EXPECT_EQ(helm_.generation().members_size(), 3);
  EXPECT_EQ(helm_.generation().invited_size(), 2);
}

TEST_F(Steering, EachFoundingInVainGetsTwiceTheTimeUntilEtcdHasServedForLong) {
  const auto found_anew = [&] {
    LoseQuorum();
    EXPECT_EQ(Next().kind, Order::kFound);
    for (const char* name : {"a", "c"}) *state(name).mutable_generation() = helm_.generation();
    for (auto& [name, sighting] : sightings_) sighting.serves = true;
    return took_;
  };
  for (Micros last = 0; last < kMinute; last = took_) {
    ASSERT_GT(found_anew(), 2 * last);
    helm_.Decide(sightings_, now_ += kStep);
  }
  for (Micros served = 0; served <= Helm::kElection; served += kStep) helm_.Decide(sightings_, now_ += kStep);
  EXPECT_LT(found_anew(), kMinute);
  for (int i = 0; i < 4; ++i) ASSERT_EQ(Next().kind, Order::kCarryOn);
  EXPECT_EQ(found_anew(), Helm::kElection + kSecond);  // after a's turn
}

TEST_F(Steering, AMinorityFoundsNothing) {
  LoseQuorum();
  sightings_["a"] = sightings_["c"] = {};
  EXPECT_EQ(Next().kind, Order::kCarryOn);
}

TEST_F(Steering, TimeSpentFrozenIsNoWait) {
  LoseQuorum();
  EXPECT_EQ(helm_.Decide(sightings_, now_ += kHour).kind, Order::kCarryOn);
}

TEST_F(Steering, TakesASeatThatItIsInvitedToOnlyOnce) {
  pb::Generation& next = *state("a").mutable_generation();
  next.set_number(2);
  next.add_invited(2);
  (*next.mutable_members())["b"] = "url-b";
  ASSERT_EQ(Next().kind, Order::kFound);
  sightings_["b"].serves = false;
  state("b").set_running(false);
  EXPECT_EQ(Next().kind, Order::kJoin);
}

TEST_F(Steering, WaitsAWhileToHearWhichGenerationItJoins) {
  ASSERT_EQ(Next().kind, Order::kCarryOn);
  sightings_["b"].serves = false;
  state("b").set_running(false);
  for (const char* name : {"a", "c"}) sightings_[name].state.reset();
  ASSERT_EQ(Next().kind, Order::kJoin);
  EXPECT_EQ(took_, Helm::kElection);
}

TEST_F(Steering, AMemberThatLagsJoinsAgainAndNeverFoundsEtcdAnew) {
  sightings_["b"].serves = false;
  for (const Micros patience :
       {Helm::kCatchUp, 2 * Helm::kCatchUp, Helm::kLongestPatience, Helm::kLongestPatience}) {
    ASSERT_EQ(Next().kind, Order::kJoin);
    EXPECT_EQ(took_ + kStep, patience);
  }
}

TEST_F(Steering, ALeaderThatCommitsNothingLeavesOnlyIfTheOthersCanElectAnother) {
  LoseQuorum();
  state("b").set_leads(true);
  state("b").set_stalled(true);
  EXPECT_EQ(Next().kind, Order::kLeave);
  sightings_["a"] = {};
  EXPECT_EQ(Next().kind, Order::kFound);
}

TEST_F(Steering, AMemberThatIsCutFromTheLeaderDisturbsNobody) {
  sightings_["a"] = {};
  sightings_["b"].serves = false;
  EXPECT_EQ(Next().kind, Order::kCarryOn);
}

TEST_F(Steering, ALeaderOnSlowLinksHandsOverOnlyToAQuickerMember) {
  state("b").set_leads(true);
  for (const char* name : {"a", "b", "c"}) state(name).set_quorum_round_trip_us(400 * kMillisecond);
  EXPECT_EQ(Next().kind, Order::kCarryOn);
  state("c").set_quorum_round_trip_us(30 * kMillisecond);
  EXPECT_EQ(Next().member, "c");
  EXPECT_LE(took_, 2 * kSecond);
}

}  // namespace
}  // namespace ripplemap
