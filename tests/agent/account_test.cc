// What hand-built frames earn and cost, and in which account.
#include <gmock/gmock.h>

#include "plumbing/base/clock.h"
#include "roles/agent/kernel/plan_loader.h"
#include "tests/agent/packet_fixture.h"

namespace ripplemap {
namespace {

TEST_F(PacketTest, TheFiftiethRequestIsTheFirstTrial) {
  path_.Plan(1, 0);
  for (int i = 0; i < 49; ++i) path_.Receive(NewRequest());
  EXPECT_EQ(path_.instance().trials, 0U);
  path_.Receive(NewRequest());
  const Event event = path_.Events().back();
  EXPECT_EQ(event.odds, 1);
  EXPECT_GE(event.hold_us, kShortestHoldUs);
}

TEST_F(PacketTest, ABusyConnectionsEarningsAreLateButNeverStale) {
  path_.Plan(0, 0);
  Frame last = Open(NewSyn());
  const auto exchange = [&] {
    path_.Receive(last = last.Answer(kData, 100));
    path_.Send(last = last.Answer(kData, 10));
  };
  constexpr uint32_t kRequests = 3000;
  for (uint32_t i = 0; i < kRequests; ++i) exchange();
  const uint32_t busy = path_.instance().account.bytes.in_window.seen;
  EXPECT_GT(busy, 100 * kRequests / 8);
  EXPECT_LE(busy, 100 * kRequests);
  SleepFor(kBudgetTickUs);
  exchange();
  EXPECT_LE(path_.instance().account.bytes.in_window.seen, busy + 100);
}

TEST_F(PacketTest, WhatWaitsBehindAHeldRequestIsPaidForOrEndsTheHold) {
  AllowHolds(kEven, 0);
  const Frame request = HeldRequest();
  SleepFor(kMillisecond);
  const Frame follower = request.Then(kData, 300);
  EXPECT_EQ(path_.Receive(follower).verdict, kHeld);
  EXPECT_EQ(path_.instance().account.messages.in_window.held, 2U);
  EXPECT_EQ(path_.instance().account.bytes.in_window.held, 400U);

  EXPECT_EQ(path_.programs().counters().cut_holds, 0U);
  InstanceState spent = path_.instance();
  BudgetCharge(&spent.account.messages, 1000000);
  path_.programs().instances().Set(1, {.state = spent});
  path_.Receive(follower.Then(kData, 300));
  EXPECT_EQ(path_.programs().counters().cut_holds, 1U);
}

TEST_F(PacketTest, AFifthMessageEndsAHoldThoughTheBudgetWouldCoverIt) {
  AllowHolds(kEven, 0);
  Frame last = HeldRequest();
  SleepFor(kMillisecond);
  for (int message = 2; message <= 4; ++message)
    EXPECT_EQ(path_.Receive(last = last.Then(kData, 100)).verdict, kHeld);
  EXPECT_EQ(path_.programs().counters().cut_holds, 0U);
  path_.Receive(last.Then(kData, 100));
  EXPECT_EQ(path_.programs().counters().cut_holds, 1U);
}

TEST_F(PacketTest, AClientPaysForEachMessageThatWaitsBehindAHold) {
  AllowHolds(kEven, 0);
  Frame last = HeldRequest();
  SleepFor(kMillisecond);
  for (int message = 2; message <= 4; ++message) path_.Receive(last = last.Then(kData, 100));
  const uint64_t trials = path_.instance().trials;
  for (int i = 0; i < kCreditPerHold - 4; ++i) path_.Receive(NewRequest());
  EXPECT_EQ(path_.instance().trials, trials);
  path_.Receive(NewRequest());
  EXPECT_EQ(path_.instance().trials, trials + 1);
}

TEST_F(PacketTest, AClientWhoseReplyWasSentAgainIsLeftAloneForAWhile) {
  AllowHolds(0, 0);
  const Frame request = NewRequest();
  path_.Receive(request);
  for (int sending = 0; sending < 2; ++sending) path_.Send(request.Answer(kData, 1400));
  path_.Plan(1, 0);
  path_.Earn(kResendDebt - 2);
  path_.Receive(NewRequest());
  EXPECT_EQ(path_.instance().trials, 0U);
  path_.Receive(NewRequest());
  EXPECT_EQ(path_.instance().trials, 1U);
}

TEST_F(PacketTest, AnInstanceKeepsItsAccountWhileItKeepsAListener) {
  AllowHolds(0, 0);
  pb::HostPlan plan = Rig::Plan(0, 0);
  plan.mutable_instances(0)->add_listeners()->set_port(81);
  path_.Plan(plan);
  plan.mutable_instances(0)->mutable_listeners()->DeleteSubrange(0, 1);
  path_.Plan(plan);
  EXPECT_EQ(path_.instance().account.requests.in_window.seen, 1000000U);
}

TEST_F(PacketTest, AnInstanceHasOneAccountWhetherOrNotItsContainerIsKnown) {
  pb::HostPlan listed = Rig::Plan(0, 0);
  listed.mutable_instances(0)->mutable_listeners(0)->set_address(TestNetwork::kServerV4);
  pb::HostPlan inside = listed;
  inside.mutable_instances(0)->mutable_listeners(0)->set_address("172.17.0.2");
  const std::vector<uint32_t> account = LoadPlan(inside, listed, path_.programs());
  LoadPlan({}, path_.programs());  // as after a restart
  EXPECT_EQ(LoadPlan(listed, path_.programs()), account);
  EXPECT_EQ(LoadPlan(inside, listed, path_.programs()), account);
}

TEST_F(PacketTest, HeartbeatsPayForNoHoldOnALongerRequest) {
  path_.Plan(1, 0);
  for (int i = 0; i < 500; ++i) path_.Receive(Open(NewSyn()).Answer(kData, 6));
  const uint64_t on_heartbeats = path_.instance().trials;
  EXPECT_GT(on_heartbeats, 0U);
  for (int i = 0; i < 49; ++i) path_.Receive(NewRequest());
  EXPECT_EQ(path_.instance().trials, on_heartbeats);
  path_.Receive(NewRequest());
  EXPECT_EQ(path_.instance().trials, on_heartbeats + 1);
}

class LongRequestTest : public PacketTest {
 protected:
  static constexpr Micros kLongest = 300 * kMillisecond;

  void Plan(uint32_t request_odds, uint32_t reply_odds, Micros longest = kLongest) {
    pb::HostPlan plan = Rig::Plan(request_odds, reply_odds);
    plan.mutable_instances(0)->set_longest_request_ms(longest / kMillisecond);
    path_.Plan(plan);
  }
  void Exchange(Frame& last) {
    path_.Receive(last = last.Answer(kData, 100));
    path_.Send(last = last.Answer(kData, 10));
  }
};

TEST_F(LongRequestTest, AConnectionEarnsOneRequestInEachLongestOneHoweverItPauses) {
  Plan(0, 0);
  Frame last = Open(NewSyn());
  const Micros start = MonotonicNow();
  uint32_t exchanges = 0;
  for (; path_.instance().requests < 4 && exchanges < 1000; ++exchanges) {
    Exchange(last);
    SleepFor(25 * kMillisecond);
  }
  EXPECT_GT(MonotonicNow() - start, kOpeningUs + 3 * kLongest);
  EXPECT_EQ(path_.instance().requests, 4U);
  EXPECT_EQ(path_.instance().account.messages.in_window.seen, exchanges);
}

// The server is slow, and the client answers it at once.
TEST_F(LongRequestTest, AConversationThatOutlastsTheDefaultEarnsOneRequest) {
  Plan(0, 0, 0);
  Frame last = Open(NewSyn());
  path_.Receive(last = last.Answer(kData, 100));
  uint32_t stalls = 0;  // of this test, which look like a conversation's end
  for (int i = 0; i < 16; ++i) {
    SleepFor(125 * kMillisecond);
    const Micros start = MonotonicNow();
    path_.Send(last = last.Answer(kData, 10));
    path_.Receive(last = last.Answer(kData, 100));
    stalls += MonotonicNow() - start > kPauseJitterUs ? 1 : 0;
  }
  EXPECT_GE(path_.instance().requests, 1U);
  EXPECT_LE(path_.instance().requests, 1 + stalls);
}

TEST_F(LongRequestTest, ARequestOfManyExchangesIsHeldOnce) {
  Plan(kEven, kEven, kMinute);
  path_.Earn(1000000);
  Frame last = HeldRequest().Answer(kData, 10);
  path_.Send(last);
  const uint64_t trials = path_.instance().trials;
  SleepFor(kLaneAbandonUs);  // the held frame never comes back
  for (int i = 0; i < 20; ++i) {
    SleepFor(25 * kMillisecond);
    Exchange(last);
  }
  EXPECT_EQ(path_.instance().trials, trials);
}

TEST_F(LongRequestTest, TheSlowReplyToAHeldRequestIsNoTrialButTheNextExchangeIs) {
  Plan(kEven, 0, kMillisecond);
  path_.Earn(1000000);
  const Frame request = HeldRequest();
  const uint64_t trials = path_.instance().trials;
  Plan(0, 1, kMillisecond);
  SleepFor(kLaneAbandonUs);
  Frame last = request.Answer(kData, 10);
  path_.Send(last);
  EXPECT_EQ(path_.instance().trials, trials);
  Exchange(last);
  EXPECT_EQ(path_.instance().trials, trials + 1);
}

TEST_F(LongRequestTest, AStreamedAnswerIsOneRequestAndIsHeldOnce) {
  Plan(0, kEven, kMillisecond);
  path_.Earn(1000000);
  Frame last = HeldReply();
  const InstanceState before = path_.instance();
  SleepFor(kStreamUs);
  for (int part = 0; part < 10; ++part) {
    SleepFor(25 * kMillisecond);
    path_.Send(last = last.Then(kData, 10));
  }
  EXPECT_EQ(path_.instance().trials, before.trials);
  EXPECT_EQ(path_.instance().account.sizes[kPushClass].in_window.seen,
            before.account.sizes[kPushClass].in_window.seen);
}

TEST_F(LongRequestTest, RaisingTheSettingForgetsWhatWasCountedUnderTheOldOne) {
  Plan(0, 0);
  path_.Earn(1000);
  Plan(0, 0, kLongest / 2);
  EXPECT_EQ(path_.instance().account.requests.in_window.seen, 1000U);
  Plan(0, 0);
  EXPECT_EQ(path_.instance().account.requests.in_window.seen, 0U);
}

TEST_F(PacketTest, NoPlanGivesAMessageAHigherChanceThanTheBudgetsShare) {
  const uint32_t id = LoadPlan(Rig::Plan(kEven, 0), path_.programs()).at(0);
  const TrialRule rule = path_.programs().rules().Find({.instance = id, .kind = kTrialOnRequest}).value();
  EXPECT_NEAR(1e6 * rule.share * rule.odds / int{kTrialChanceScale} / int{kTrialChanceScale},
              int{kBudgetMaxPpm}, 20);
}

TEST_F(PacketTest, NeitherHalfOfASplitInstanceInheritsItsEarningsAndBothKeepItsHolds) {
  pb::HostPlan whole = Rig::Plan(kEven, 0);
  whole.mutable_instances(0)->add_listeners()->set_port(81);
  path_.Plan(whole);
  path_.Earn(1000000);
  HeldRequest();
  pb::HostPlan split = Rig::Plan(kEven, 0);
  split.add_instances()->add_listeners()->set_port(81);
  for (const uint32_t id : LoadPlan(split, path_.programs())) {
    EXPECT_THAT(path_.programs().instances().Find(id).value().state.account.requests.in_window,
                testing::FieldsAre(0, 1));
  }
}

TEST_F(PacketTest, AHeldPacketOfTwoRepliesIsChargedAsTwo) {
  AllowHolds(0, kEven);
  FindHeld([&] {
    const Frame first = NewRequest();
    path_.Receive(first);
    SleepFor(kMillisecond);
    const Frame second = first.Then(kData, 100);
    path_.Receive(second);
    const Frame both_replies = second.Answer(kData, 20);
    return std::pair(both_replies, path_.Send(both_replies));
  });
  EXPECT_EQ(path_.instance().account.messages.in_window.held, 2U);
}

TEST_F(PacketTest, AMalformedPlanIsRefused) {
  pb::HostPlan plan = Rig::Plan(1, 1);
  plan.mutable_instances(0)->mutable_on_replies(0)->add_client_addresses("nowhere");
  EXPECT_THROW(LoadPlan(plan, path_.programs()), Error);
}

}  // namespace
}  // namespace ripplemap
