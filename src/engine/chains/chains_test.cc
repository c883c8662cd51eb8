#include <gmock/gmock.h>

#include <random>

#include "engine/chains/host_chains.h"
#include "engine/core/test_traffic.h"
#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr double kProof = 20;
constexpr double kNoProof = 5;

// The highest statistic of a test that rehearsed on calls 300 µs after each input. In the trials, a mark
// moves the call by `shift` with the chance `moved`.
double HighestStatistic(Offset shift, double moved, double doubt) {
  constexpr Offset kLag = 300;
  constexpr Window kWindow = {.start = 10'000, .end = 20'000};
  const auto if_held = [&](Offset hold) { return Window{.start = kWindow.start - hold, .end = kWindow.end}; };
  DeadlineTester tester;
  for (int i = 0; i < 1000; ++i) {
    tester.Rehearse(std::array{kWindow.start + kLag}, kWindow,
                    {if_held(DeadlineTester::kHolds[0]), if_held(DeadlineTester::kHolds[1])});
  }
  tester.Choose(doubt);
  EXPECT_TRUE(tester.promising());
  std::mt19937 random(1);
  Tally tally;
  double highest = 0;
  for (int i = 0; i < 5000; ++i) {
    const Coin coin{.odds = 2048, .hold_us = kUsualHold, .marked = random() % 32 == 0};
    const Offset lag = kLag + (coin.marked && std::bernoulli_distribution(moved)(random) ? shift : 0);
    tester.Bet(std::array{kWindow.start + lag}, kWindow, coin, static_cast<uint32_t>(random()), doubt);
    tally.Add(tester.TakeBets());
    highest = std::max(highest, RippleStatistic(tally));
  }
  return highest;
}

TEST(DeadlineTester, ProvesThatCallsAreDelayed) { EXPECT_GT(HighestStatistic(1500, 1, 0.01), kProof); }

TEST(DeadlineTester, CallsThatGetAheadProveNothing) { EXPECT_LT(HighestStatistic(-400, 1, 0.01), kNoProof); }

TEST(DeadlineTester, TheDoubtfulShareProvesNothing) { EXPECT_LT(HighestStatistic(1500, 0.2, 0.2), kNoProof); }

TEST(OwnerSpan, ARequestOnAnothersHeelsIsNotLone) {
  const Channel channel{.inbound = true,
                        .service = kFront,
                        .peers = {{.host = kEdge}},
                        .requests = {{.at = 2'000'000}, {.at = 2'000'600}},
                        .replies = {{.at = 1000, .connection = 7}, {.at = 2'000'500}, {.at = 2'009'000}}};
  HostSpan span;
  TimerWatch timers;
  EXPECT_THAT(timers.Add(kFirstSpan - 1, TestTraffic().Next().channels[0]), ElementsAre(false));
  const StreamMaker maker(span, 1);
  const pb::Briefing briefing;
  const OwnerSpan owner(kFirstSpan, std::array{&channel}, maker, briefing, timers);
  EXPECT_THAT(owner.idle().list(), ElementsAre(FieldsAre(1000, 2'000'000), FieldsAre(2'000'500, 2'000'600),
                                               FieldsAre(2'009'000, kWholeSpan)));
  EXPECT_THAT(owner.LoneRequests(), ElementsAre(FieldsAre(FieldsAre(2'000'000, 2'000'500), nullptr)));
}

TEST(TimerWatch, FindsTwoTimersOnOneHost) {
  Channel channel = TestTraffic().Next().channels[0];
  TimerWatch timers;
  EXPECT_THAT(timers.Add(kFirstSpan, channel), ElementsAre(false));
  channel.requests.clear();
  for (Offset at = 0; at < kWholeSpan; at += 100'000)
    channel.requests.insert(channel.requests.end(), {{.at = at}, {.at = at + 7000}});
  EXPECT_THAT(timers.Add(kFirstSpan + 1, channel), ElementsAre(true));
}

class Chaining : public testing::Test {
 protected:
  void Analyze(HostSpan span) {
    pb::HostReport report;
    chains_.Analyze(span, StreamMaker(span, 1), briefing_, report);
    if (report.has_origins()) origins_ = report.origins();
    for (const pb::Evidence& evidence : report.evidence()) tallies_[evidence.claim()].Add(evidence.tally());
  }
  void Run(int spans) {
    for (int i = 0; i < spans; ++i) Analyze(traffic_.Next());
  }
  void SayWhoSendsTheRequests() {
    pb::Origin& origin = *briefing_.add_origins();
    origin.set_client(kEdge);
    origin.set_service(kFront);
    origin.set_caller(kNames);
    origin.set_doubt(1.0 / 64);
  }
  int Wishes() const {
    pb::Wishes wishes;
    chains_.AddWishes(wishes);
    return wishes.list_size();
  }

  static constexpr ClaimKey kReach = ClaimOf(kNames, ClaimKind::kReaches, kStore);
  TestTraffic traffic_;
  pb::Briefing briefing_;
  HostChains chains_;
  pb::Origins origins_;
  std::map<ClaimKey, Tally> tallies_;
};

TEST_F(Chaining, TestsOnlyRequestsOfAKnownOriginAndUntilSettled) {
  Run(10);
  EXPECT_THAT(tallies_, IsEmpty());
  SayWhoSendsTheRequests();
  Run(10);
  EXPECT_GT(RippleStatistic(tallies_[kReach]), kProof);
  EXPECT_EQ(Wishes(), 1);
  briefing_.add_settled(kReach);
  Run(1);
  EXPECT_EQ(Wishes(), 0);
}

TEST_F(Chaining, ProvesNothingIfMarksHoldNothing) {
  traffic_.holds_work = false;
  SayWhoSendsTheRequests();
  Run(100);
  EXPECT_LT(RippleStatistic(tallies_[kReach]), kNoProof);
}

TEST_F(Chaining, WithdrawsAnOriginInTheSpanInWhichAnotherOwnerCalls) {
  Run(10);
  ASSERT_EQ(origins_.list_size(), 1);
  EXPECT_EQ(origins_.list(0).caller(), kFront);
  EXPECT_LT(origins_.list(0).doubt(), 0.02);
  HostSpan span = traffic_.Next();
  span.channels.push_back({.service = kStore, .peers = {{.host = kData, .requests = 400}}});
  Analyze(std::move(span));
  EXPECT_EQ(origins_.list_size(), 0);
}

TEST_F(Chaining, CallsMadeWhileIdleHaveNoOrigin) {
  for (int i = 0; i < 10; ++i) {
    HostSpan span = traffic_.Next();
    span.channels[0] = traffic_.Next().channels[0];
    Analyze(std::move(span));
  }
  EXPECT_EQ(origins_.list_size(), 0);
}

}  // namespace
}  // namespace ripplemap
