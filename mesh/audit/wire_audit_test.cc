#include "mesh/audit/wire_audit.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "engine/budget/budget.h"

namespace ripplemesh {
namespace {

using ripplemap::Address;
using ripplemap::kSecond;

// Each test shows the audit a wire on which one promise is broken, or only just kept.
class WireAuditTest : public testing::Test {
 protected:
  struct Holds {
    Micros start = 0;
    Micros reply = 0;
  };

  void Converse(Micros at, Holds holds) {
    ++client_.port;
    Send({.time = at, .from = client_, .to = server_, .sequence = 100, .syn = true}, holds.start);
    at += holds.start;
    Send({.time = at, .from = server_, .to = client_, .sequence = 500, .syn = true, .ack = true});
    Send({.time = at, .from = client_, .to = server_, .sequence = 101, .payload_bytes = 1, .ack = true});
    Send(Reply(at, 501), holds.reply);
  }
  Segment Reply(Micros at, uint32_t sequence) const {
    return {.time = at, .from = server_, .to = client_, .sequence = sequence, .ack = true, .fin = true};
  }
  void Unheld(Micros at, int requests) {
    for (int i = 0; i < requests; ++i) Converse(at, {});
  }
  // A request is seen before its hold, and a reply after it.
  void Send(Segment segment, Micros hold = 0) {
    segment.clock_step = clock_step_;
    if (segment.to == server_) audit_.AddFromWire(segment);
    if (hold > 0) Detour(segment, hold);
    segment.time += hold;
    if (segment.from == server_) audit_.AddFromWire(segment);
  }
  void Detour(Segment segment, Micros hold) {
    Segment copy = segment;
    copy.cut = true;
    audit_.AddDetour(copy);
    segment.time = copy.time += hold;
    audit_.AddDetour(copy);
    audit_.AddDetour(segment);
  }
  // On a connection that is older than the capture.
  void Ask(Micros at, Micros hold = 0) {
    Send({.time = at, .from = client_, .to = server_, .sequence = asked_++, .payload_bytes = 1, .ack = true},
         hold);
  }
  void Answer(Micros at, Micros hold = 0) {
    Send({.time = at,
          .from = server_,
          .to = client_,
          .sequence = answered_++,
          .payload_bytes = 1,
          .ack = true},
         hold);
  }
  void Pooled(Micros at, int requests) {
    for (int i = 0; i < requests; ++i) {
      Ask(at);
      Answer(at);
    }
  }

  SocketName client_{Address::FromV4(1), 1000};
  SocketName server_{Address::FromV4(2), 80};
  WireAudit audit_{{{80, WireAudit::Protocol{}}}};
  uint32_t asked_ = 0;
  uint32_t answered_ = 0;
  Micros clock_step_ = 0;
};

TEST_F(WireAuditTest, PassesAWireAtBothLimits) {
  Unheld(kSecond, 98);
  Converse(2 * kSecond, {.start = 5000});
  Converse(3 * kSecond, {.reply = 5000});
  const WireReport report = audit_.Report({});
  EXPECT_TRUE(report.PromisesKept()) << report.ToString();
  EXPECT_EQ(report.holds.size(), 2U);
  EXPECT_DOUBLE_EQ(report.highest_share, 0.02);
}

TEST_F(WireAuditTest, CountsARequestThatRidesInAnothersLaneButNotAPacketThatEndsTheHold) {
  Unheld(kSecond, 96);
  Converse(2 * kSecond, {.start = 2500});
  for (const int copies : {1, 9}) {
    ++client_.port;
    Segment syn{.time = 2 * kSecond + 300, .from = client_, .to = server_, .syn = true};
    audit_.AddFromWire(syn);
    syn.time = 2 * kSecond + 2500;
    for (int i = 0; i < copies; ++i) audit_.AddDetour(syn);
  }
  const WireReport report = audit_.Report({});
  ASSERT_EQ(report.holds.size(), 2U);
  EXPECT_EQ(report.holds[1].length(), 2200);
  EXPECT_EQ(report.over_budget, 1U);
}

TEST_F(WireAuditTest, CatchesCreditFromTheLastClockMinute) {
  Unheld(59 * kSecond, 1000);
  Unheld(61 * kSecond, 48);
  Converse(62 * kSecond, {.start = 4000});
  EXPECT_EQ(audit_.Report({}).over_budget, 1U);
}

TEST_F(WireAuditTest, CountsSixtyRealSecondsButTheClocksOwnMinute) {
  Unheld(5 * kSecond, 50);
  Unheld(50 * kSecond, 50);
  Converse(51 * kSecond, {.start = 4000});
  Converse(51 * kSecond + 1, {.start = 4000});
  clock_step_ = 9 * kSecond;
  Unheld(58 * kSecond, 49);
  Converse(59 * kSecond, {.start = 4000});
  EXPECT_EQ(audit_.Report({}).over_budget, 0U);
  Unheld(59 * kSecond + 5000, 48);
  Converse(59 * kSecond + 6000, {.start = 4000});
  EXPECT_EQ(audit_.Report({}).over_budget, 1U);
}

// Over a shorter window than 60 s, a budget that is spent in full is often over 2%.
TEST_F(WireAuditTest, TheInjectorsOwnBudgetPassesAcrossAStepUnlessTheStepIsCountedAsTime) {
  const auto over_budget = [this](Micros step, bool counted_as_time) {
    audit_ = WireAudit({{80, WireAudit::Protocol{}}});
    Budget budget{};
    std::mt19937_64 random(1);
    for (Micros now = 0; now < 200 * kSecond; now += 1 + static_cast<Micros>(random() % 8000)) {
      const Micros ahead = now < 100 * kSecond ? 0 : step;
      const BudgetTime time{static_cast<uint64_t>(now), static_cast<uint64_t>(now + ahead)};
      BudgetAdvance(&budget, time);
      BudgetEarn(&budget, time, 1);
      const bool marking = now / (10 * kSecond) % 3 != 0;
      const bool held = marking && BudgetCovers(&budget, time, kBudgetMaxPpm, 1);
      if (held) BudgetCharge(&budget, 1);
      clock_step_ = counted_as_time ? 0 : ahead;
      Converse(now + ahead - clock_step_, {.start = held ? 1 : 0});
    }
    return audit_.Report({}).over_budget;
  };
  EXPECT_EQ(over_budget(7 * kSecond, false), 0U);
  EXPECT_EQ(over_budget(-7 * kSecond, false), 0U);
  EXPECT_EQ(over_budget(-50 * kSecond, false), 0U);
  EXPECT_GT(over_budget(7 * kSecond, true), 0U);
}

TEST_F(WireAuditTest, CatchesAForgottenHoldInTheLastSixtySeconds) {
  Unheld(kSecond, 49);
  Converse(50 * kSecond, {.start = 4000});
  Unheld(70 * kSecond, 49);
  Converse(71 * kSecond, {.start = 4000});
  EXPECT_EQ(audit_.Report({}).over_budget, 1U);
}

TEST_F(WireAuditTest, OnlyAStallThatCoversTheExcessExplainsAnOverrun) {
  Converse(0, {.start = 6000});
  EXPECT_EQ(audit_.Report({{5000, 7000}}).unexplained_overruns, 0U);
  EXPECT_EQ(audit_.Report({{5001, 9000, 0}, {5001, 9000, 1}}).unexplained_overruns, 1U);
  EXPECT_EQ(audit_.Report({{5000, 7000}}).overruns.size(), 1U);
}

TEST_F(WireAuditTest, OnlyTheStallsOfOneCpuAddUp) {
  Converse(0, {.start = 6000});
  EXPECT_EQ(audit_.Report({{2000, 2500, 0}, {4000, 4500, 0}}).unexplained_overruns, 0U);
  EXPECT_EQ(audit_.Report({{2000, 2500, 0}, {4000, 4500, 1}}).unexplained_overruns, 1U);
}

TEST_F(WireAuditTest, OnceTheHostHasSentAnotherPacketOnlyTheCpuThatHadTheHeldOneExcusesIt) {
  Ask(0, 9000);
  Answer(3400);
  EXPECT_EQ(audit_.Report({{1000, 20000}}).unexplained_overruns, 0U);
  Answer(4000);
  EXPECT_EQ(audit_.Report({{1000, 20000}}).unexplained_overruns, 1U);
  EXPECT_EQ(audit_.Report({{1000, 7000}}).unexplained_overruns, 1U);
  EXPECT_EQ(audit_.Report({{1000, 9100}}).unexplained_overruns, 0U);
}

TEST(StalledDespiteWatchdogTest, OneCpuCountsOnlyWhileItMayHaveBeenMovingThePacket) {
  const WireHold hold = {.from = 0, .moving = 8000, .released = 8000, .until = 9000};
  EXPECT_EQ(StalledDespiteWatchdog({{2000, 8000, 0}}, hold), 0);
  EXPECT_EQ(StalledDespiteWatchdog({{2000, 5000, 0}, {5000, 8000, 1}}, hold), 0);
  EXPECT_EQ(StalledDespiteWatchdog({{2000, 8000, 0}, {3000, 8000, 1}}, hold), 5000);
  EXPECT_EQ(StalledDespiteWatchdog({{100, 8000, 0}}, hold), 7900);
  EXPECT_EQ(StalledDespiteWatchdog({{100, 6000, 0}}, hold), 0);
  EXPECT_EQ(StalledDespiteWatchdog({{2000, 9000, 0}}, hold), 1000);
}

TEST(StalledDespiteWatchdogTest, NoStallsCountWhileTheCpuOfItsTimerRuns) {
  const WireHold hold = {.from = 0, .moving = 8000, .released = 8000, .until = 9000};
  EXPECT_EQ(StalledDespiteWatchdog({{2000, 8000, 2}, {2000, 8000, 3}}, hold, /*timer_cpu=*/0), 0);
  EXPECT_EQ(StalledDespiteWatchdog({{100, 8000, 2}}, hold, /*timer_cpu=*/0), 0);
  EXPECT_EQ(StalledDespiteWatchdog({{2000, 8000, 2}, {2000, 8000, 3}}, hold, /*timer_cpu=*/3), 6000);
}

// The agent's thread is on CPU 1, but nothing on the wire says so. The hold is still a breach, but the
// checker puts it down to the machine.
TEST(KnownIssue, StallsOfItsOwnCpuAndAnyOtherExplainAHold) {
  const WireHold hold = {.from = 0, .moving = 8000, .released = 8000, .until = 9000};
  const Micros explained = StalledDespiteWatchdog({{2000, 8000, 0}, {2000, 8000, 3}}, hold, /*timer_cpu=*/0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(explained, 0), "");
}

TEST_F(WireAuditTest, CatchesTwoHoldsOnOneRequest) {
  Converse(0, {.start = 2000, .reply = 2000});
  EXPECT_EQ(audit_.Report({}).held_twice, 1U);
}

TEST_F(WireAuditTest, CountsPooledRequestsAndThoseThatWaitBehindAHold) {
  Pooled(kSecond, 97);
  Ask(2 * kSecond, 2000);
  Ask(2 * kSecond + 2001);
  EXPECT_EQ(audit_.Report({}).over_budget, 0U);
  Pooled(3 * kSecond, 48);
  Ask(4 * kSecond, 2000);
  Ask(4 * kSecond + 1999);
  const WireReport report = audit_.Report({});
  EXPECT_EQ(report.requests, 149U);
  EXPECT_EQ(report.over_budget, 1U);
}

TEST_F(WireAuditTest, CountsEachDatagramOnceAndFindsOneThatIsStranded) {
  const auto datagram = [&](Micros at, uint32_t id) {
    return Segment{
        .time = at, .from = client_, .to = server_, .sequence = id, .payload_bytes = 1, .udp = true};
  };
  Send(datagram(0, 9), 1000);
  Send(datagram(1000, 9));  // as it comes out of the line
  Segment primer = datagram(2000, 4);
  Send(primer);
  primer.cut = true;
  audit_.AddDetour(primer);
  EXPECT_EQ(audit_.Report({}).stranded, 0U);
  Send(datagram(2 * kSecond, 5));
  const WireReport report = audit_.Report({});
  EXPECT_EQ(report.requests, 3U);
  EXPECT_EQ(report.holds.size(), 1U);
  EXPECT_EQ(report.stranded, 1U);
}

TEST_F(WireAuditTest, JudgesALongHoldThatComesRightBehindAnother) {
  Ask(0, 1000);
  Ask(1100, 6000);
  EXPECT_EQ(audit_.Report({}).unexplained_overruns, 1U);
}

TEST_F(WireAuditTest, TellsTwoHoldsOnAPooledRequestFromHoldsOnTwo) {
  Ask(0, 1000);
  Answer(2000);
  Ask(3000);
  Answer(4000, 1000);
  EXPECT_EQ(audit_.Report({}).held_twice, 0U);
  Ask(6000, 1000);
  Answer(8000, 1000);
  EXPECT_EQ(audit_.Report({}).held_twice, 1U);
}

TEST_F(WireAuditTest, ARequestThatEndsAHoldHasNotWaitedUnlessThatTookLong) {
  for (const Micros took : {20, 300}) {
    const Micros at = took * kSecond;
    Ask(at, 1000);
    Ask(at + 500);
    Ask(at + 1000 - took);
    for (const uint32_t sequence : {asked_ - 2, asked_ - 1, asked_ - 1}) {
      audit_.AddDetour(
          {.time = at + 1000, .from = client_, .to = server_, .sequence = sequence, .payload_bytes = 1});
    }
  }
  const WireReport report = audit_.Report({});
  ASSERT_EQ(report.holds.size(), 2U);
  EXPECT_EQ(report.holds[0].requests, 2);
  EXPECT_EQ(report.holds[0].bytes, 2U);
  EXPECT_EQ(report.holds[1].requests, 3);
}

TEST_F(WireAuditTest, HandshakesAreNoRequests) {
  audit_ = WireAudit({{80, WireAudit::Protocol{.handshake_turns = 2}}});
  Send({.from = client_, .to = server_, .sequence = asked_++, .syn = true});
  Pooled(kSecond, 7);
  EXPECT_EQ(audit_.Report({}).requests, 5U);
}

TEST_F(WireAuditTest, ChargesAHoldOnOneOfTheHostsOwnCallsToTheWholeHost) {
  const Segment reply{.time = 2 * kSecond,
                      .from = {Address::FromV4(3), 5432},
                      .to = {server_.address, 999},
                      .payload_bytes = 1};
  Pooled(kSecond, 99);
  Detour(reply, 1000);
  EXPECT_EQ(audit_.Report({}).over_budget, 0U);
  Ask(3 * kSecond, 1000);
  EXPECT_EQ(audit_.Report({}).over_budget, 0U);
  Answer(4 * kSecond);
  Ask(5 * kSecond, 1000);
  EXPECT_EQ(audit_.Report({}).over_budget, 1U);
}

TEST_F(WireAuditTest, CatchesAHoldOnASynThatIsRepeatedAfterABareAck) {
  Segment syn{.time = kSecond, .from = client_, .to = server_, .sequence = 100, .syn = true};
  Send(syn, 4000);
  Send({.time = kSecond + 4000, .from = server_, .to = client_, .sequence = 9, .ack = true});
  syn.time += 12000;
  Send(syn);
  EXPECT_EQ(audit_.Report({}).held_twice, 0U);
  Detour(syn, 4000);
  EXPECT_EQ(audit_.Report({}).held_twice, 1U);
}

TEST_F(WireAuditTest, CatchesRetransmissionAndReordering) {
  Converse(0, {});
  Send(Reply(1, 501));
  Send(Reply(2, 600));
  const WireReport report = audit_.Report({});
  EXPECT_EQ(report.resends.size(), 1U);
  EXPECT_EQ(report.out_of_order, 1U);
}

// A reply of two bytes leaves at 1 ms, and its second byte again at 7 ms.
class ResendTest : public WireAuditTest {
 protected:
  struct Scene {
    Micros acknowledged_at = 0;
    uint32_t acknowledged = 2;
    Micros hold = 0;
    std::vector<Stall> stalls;
  };

  bool MayBeByHost(const Scene& scene) {
    Ask(0);
    Answer(1000);
    Answer(1000, scene.hold);
    Send({.time = scene.acknowledged_at,
          .from = client_,
          .to = server_,
          .sequence = asked_,
          .acknowledged = scene.acknowledged,
          .ack = true});
    --answered_;
    Answer(7000);
    return audit_.Report(scene.stalls).resends.at(0).MayBeByHost();
  }
};

TEST_F(ResendTest, IsTheClientsIfItHadNotAcknowledgedTheEnd) {
  EXPECT_FALSE(MayBeByHost({.acknowledged_at = 1010, .acknowledged = 1}));
}

TEST_F(ResendTest, OrIfItsAcknowledgementCrossedIt) { EXPECT_FALSE(MayBeByHost({.acknowledged_at = 6900})); }

TEST_F(ResendTest, ButNotIfTheReplyWasHeld) {
  EXPECT_TRUE(MayBeByHost({.acknowledged_at = 1010, .acknowledged = 1, .hold = 1000}));
}

TEST_F(ResendTest, NorIfTheAcknowledgementWentUnheard) {
  EXPECT_TRUE(MayBeByHost({.acknowledged_at = 1010}));
}

TEST_F(ResendTest, AStallExcusesThat) {
  EXPECT_FALSE(MayBeByHost({.acknowledged_at = 1010, .stalls = {{2000, 7000}}}));
}

TEST_F(ResendTest, ButNotOneBeforeTheAcknowledgement) {
  EXPECT_TRUE(MayBeByHost({.acknowledged_at = 5000, .stalls = {{1000, 5000}}}));
}

TEST_F(ResendTest, ARequestThatWentUnheardNeedsAStallForHalfOfItsWait) {
  Ask(0);
  --asked_;
  Ask(200'000);
  EXPECT_TRUE(audit_.Report({{0, 99'000}}).resends.at(0).MayBeByHost());
  EXPECT_FALSE(audit_.Report({{0, 100'000}}).resends.at(0).MayBeByHost());
}

TEST_F(WireAuditTest, ARepeatedSynIsOneUnfinishedRequest) {
  for (const Micros at : {Micros{0}, kSecond})
    Send({.time = at, .from = client_, .to = server_, .syn = true});
  const WireReport report = audit_.Report({});
  EXPECT_EQ(report.requests, 1U);
  EXPECT_EQ(report.resends.size(), 1U);
  EXPECT_EQ(report.unfinished, 1U);
}

}  // namespace
}  // namespace ripplemesh
