// The clients that a plan says may be passing an instance's own calls back.
#include <gtest/gtest.h>

#include "plumbing/base/packed_addresses.h"
#include "tests/agent/packet_fixture.h"
#include "tests/agent/rig/load_process.h"
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

class OwnCallsTest : public testing::Test {
 protected:
  OwnCallsTest() {
    AddBridgedContainer();
    VisitNode(kServer, [&] { service_.emplace(Rig::kPort); });
    path_.emplace();
  }
  ~OwnCallsTest() override { RunProgram({"ip", "netns", "delete", "box"}); }

  void Plan(const char* own_address, bool all = false) {
    pb::HostPlan plan = Rig::Plan(1, 1);
    pb::OwnClients& own = *plan.mutable_instances(0)->mutable_own_clients();
    if (own_address != nullptr) own.set_addresses(PackAddresses({Address::Parse(own_address).value()}));
    own.set_all(all);
    path_->Plan(plan);
  }
  // Whether calls earn or get a trial, with budget to spare.
  bool Count(const char* node, const char* address) {
    path_->Earn(1000000);
    const InstanceState before = path_->instance();
    path_->Events();
    LoadProcess load(node, {address, Rig::kPort, 600, {Answer::kShortAndClose}});
    uint64_t replies = 0;
    AwaitCount([&] { return replies += std::ranges::count(path_->Events(), kEventReply, &Event::kind); }, 20);
    load.Finish();
    const InstanceState after = path_->instance();
    EXPECT_EQ(after.requests > before.requests, after.trials > before.trials);
    return after.requests > before.requests;
  }

  TestNetwork network_;
  std::optional<LoadServer> service_;
  std::optional<BareDatapath> path_;
};

TEST_F(OwnCallsTest, ABalancersOrASiblingsCallsNeitherEarnNorAreHeld) {
  Plan(TestNetwork::kClientV4);
  EXPECT_FALSE(Count(kClient, TestNetwork::kServerV4));
  EXPECT_TRUE(Count(kServer, "127.0.0.1"));
  Plan(nullptr);
  EXPECT_TRUE(Count(kClient, TestNetwork::kServerV4));
}

TEST_F(OwnCallsTest, LoopbackStandsForEveryProxyOnTheHost) {
  Plan("127.0.0.1");
  EXPECT_FALSE(Count(kServer, "::1"));
  EXPECT_FALSE(Count(kServer, TestNetwork::kServerV4));
  EXPECT_FALSE(Count("box", "172.17.0.1"));
  EXPECT_TRUE(Count(kClient, TestNetwork::kServerV4));
}

TEST_F(OwnCallsTest, APlanMaySayThatAnyClientCouldBeOne) {
  Plan(nullptr, true);
  EXPECT_FALSE(Count(kClient, TestNetwork::kServerV4));
}

TEST_F(OwnCallsTest, WhatSuchAClientEarnedBeforeItWasKnownIsForgottenOnce) {
  const auto seen = [&] { return path_->instance().account.requests.in_window.seen; };
  Plan(nullptr);
  path_->Earn(1000);
  Plan("10.9.0.99");
  EXPECT_EQ(seen(), 1000U) << "that one had not called";
  Plan(TestNetwork::kClientV4);
  EXPECT_EQ(seen(), 0U);
  path_->Earn(1000);
  Plan(TestNetwork::kClientV4);
  EXPECT_EQ(seen(), 1000U);
}

class UnsureClientTest : public PacketTest {
 protected:
  void Plan(uint32_t request_odds, uint32_t reply_odds) {
    pb::HostPlan plan = Rig::Plan(request_odds, reply_odds);
    plan.mutable_instances(0)->mutable_own_clients()->mutable_unsure()->set_all(true);
    path_.Plan(plan);
    path_.Earn(1000000);
  }
  bool ReplyIsTrial(const Frame& request) {
    const uint64_t before = path_.instance().trials;
    path_.Send(request.Answer(kData, 10));
    return path_.instance().trials > before;
  }
};

TEST_F(UnsureClientTest, OnlyThoseAtTheGivenAddressesAreUnsureAndTheyStillEarn) {
  const auto outer_reply_is_trial = [&](const Address& unsure) {
    pb::HostPlan plan = Rig::Plan(0, kEven);
    plan.mutable_instances(0)->mutable_own_clients()->mutable_unsure()->set_addresses(
        PackAddresses({unsure}));
    path_.Plan(plan);
    path_.Earn(1000000);
    const auto earned = path_.instance().account.requests.in_window.seen;
    const Frame outer = NewRequest();
    path_.Receive(outer);
    EXPECT_EQ(path_.instance().account.requests.in_window.seen, earned + 1);
    HeldReply();
    return ReplyIsTrial(outer);
  };
  EXPECT_FALSE(outer_reply_is_trial(Address::Parse(TestNetwork::kClientV4).value()));
  EXPECT_TRUE(outer_reply_is_trial(Address::FromV4(0x0b000001)));
}

TEST_F(PacketTest, OneClientGetsFourHoldsInARowAtMost) {
  constexpr int kTooFewToEarnAHold = 40;
  AllowHolds(kEven, 0);
  for (int i = 0; i < kTooFewToEarnAHold; ++i) {
    path_.Receive(NewRequest());
    path_.programs().line_state().Set(0, {.layout = kStateLayout});  // as if it had come back
  }
  EXPECT_EQ(path_.instance().holds, 4U);
}

TEST_F(UnsureClientTest, NoReplyIsHeldIfAnotherHoldFellWithinItsRequest) {
  Plan(0, kEven);
  const Frame outer = NewRequest();
  path_.Receive(outer);
  HeldReply();
  EXPECT_FALSE(ReplyIsTrial(outer));
  const Frame later = NewRequest();
  path_.Receive(later);
  EXPECT_TRUE(ReplyIsTrial(later));
}

}  // namespace
}  // namespace ripplemap
