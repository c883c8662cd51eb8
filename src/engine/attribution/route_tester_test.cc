#include "engine/attribution/route_tester.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "engine/span/test_catalog.h"
#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;

constexpr ServiceId kLast = kSide + 10;
constexpr double kProof = 20;
constexpr double kNoProof = 5;

// A request to kFront is followed by a call to kStore, and that call's reply by a call to kLast. Each of the
// two legs either waits for its input, or only runs in step with it.
class RouteTesterTest : public testing::Test {
 protected:
  // The highest statistic of the claim that kFront calls kLast.
  double Run(int spans) {
    Tally& tally = tally_ = {};
    double highest = 0;
    for (int i = 0; i < spans; ++i) {
      HostSpan span = NextSpan(kFirstSpan + i);
      const StreamMaker maker(span, 1);
      blind_spots_.Add(span);
      const Exchanges store(span.channels[kToStore], maker);
      const Exchanges last(span.channels[kToLast], maker);
      tally.Add(tester_.Run({span.channels[kToFront], maker},
                            {{store.stream.key, &store}, {last.stream.key, &last}},
                            {span, kUnknownOwner, blind_spots_, 1, std::array<ServiceId, 2>{kFront, kSide}},
                            100'000)[last.stream.key]);
      highest = std::max(highest, RippleStatistic(tally));
    }
    return highest;
  }

  Tally tally_;  // of the last Run()
  // The shares of requests in which each leg ignores a hold.
  double first_leg_stays_ = 0;
  double second_leg_stays_ = 0;
  bool replies_on_trial_ = true;
  double through_neighbour_ = 0;  // the share of last calls that come just after a request to kSide
  int strangers_ = 0;             // unrelated requests to kSide, for each of kFront's

 private:
  enum Place { kToFront, kToSide, kToStore, kToLast };
  static constexpr Offset kPeriod = 20 * kMillisecond;

  bool Chance(double share) { return std::bernoulli_distribution(share)(random_); }
  Offset Within(Offset least, Offset most) { return std::uniform_int_distribution(least, most)(random_); }
  Coin Flip() {
    const bool marked = random_() % 32 == 0;
    return {.odds = 2048,
            .hold_us = kUsualHold,
            .marked = marked,
            .held_us = marked ? uint16_t{kUsualHold} : uint16_t{}};
  }
  Message At(Offset at) { return {.at = at, .name = ++names_, .connection = static_cast<uint16_t>(names_)}; }

  HostSpan NextSpan(SpanId id) {
    HostSpan span{.host = kApp, .span = id, .sensor = Sensor::kRequests, .owners = {{}}};
    span.channels = {{.inbound = true, .service = kFront, .peers = {{.host = kEdge}}},
                     {.inbound = true, .service = kSide, .peers = {{.host = kData}}},
                     {.service = kStore, .peers = {{.host = kData}}},
                     {.service = kLast, .peers = {{.host = kData}}}};
    for (int i = 0; i < kWholeSpan / kPeriod; ++i) AddRequest(span);
    for (Channel& channel : span.channels) {
      std::ranges::sort(channel.requests, {}, &Message::at);
      std::ranges::sort(channel.replies, {}, &Message::at);
      std::ranges::sort(channel.trials, {}, &Trial::at);
    }
    return span;
  }

  void AddRequest(HostSpan& span) {
    const Message request =
        span.channels[kToFront].requests.emplace_back(At(Within(0, kWholeSpan - kPeriod)));
    const Coin coin = Flip();
    span.channels[kToFront].trials.push_back({.at = request.at, .name = request.name, .coin = coin});
    const bool first_stays = Chance(first_leg_stays_);
    const Message call = span.channels[kToStore].requests.emplace_back(
        At(request.at + Within(200, 400) + (first_stays ? 0 : coin.held_us)));
    const Offset ready = call.at + Within(2000, 8000);
    const Coin reply_coin = replies_on_trial_ ? Flip() : Coin();
    Message& reply = span.channels[kToStore].replies.emplace_back(At(ready + reply_coin.held_us));
    reply.connection = call.connection;
    if (reply_coin.flipped())
      span.reply_trials.push_back(
          {.service = kStore, .server = kData, .coin = reply_coin, .name = reply.name});
    const bool second_stays = !first_stays && Chance(second_leg_stays_);
    const Offset last = (second_stays ? ready : reply.at) + Within(300, 500);
    span.channels[kToLast].requests.push_back(At(last));
    // The mark may leave at once, in an early answer.
    span.channels[kToFront].replies.push_back(At(reply.at + 10));
    if (Chance(through_neighbour_)) span.channels[kToSide].requests.push_back(At(last - 100));
    for (int i = 0; i < strangers_; ++i) span.channels[kToSide].requests.push_back(At(Within(0, kWholeSpan)));
  }

  std::mt19937 random_{1};
  uint32_t names_ = 0;
  BlindSpots blind_spots_;
  RouteTester tester_;
};

using KnownIssueOfRoutes = RouteTesterTest;

TEST_F(KnownIssueOfRoutes, ARoutesTallyHasTheOddsOfItsTrials) {
  Run(40);
  ASSERT_FALSE(tally_.empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(tally_.entries().front().odds(), 1.0 / 32), "odds");
}

TEST_F(RouteTesterTest, ACallAfterAReplyIsProved) { EXPECT_GT(Run(10), kProof); }

TEST_F(RouteTesterTest, UnrelatedDoorsHardlySlowAProof) {
  strangers_ = 80;
  EXPECT_GT(Run(14), kProof);
}

TEST_F(RouteTesterTest, ANeighbourInStepWithTheRequestIsNotTakenForTheService) {
  first_leg_stays_ = 1;
  EXPECT_LT(Run(100), kNoProof);
}

TEST_F(RouteTesterTest, NorIsOneInStepWithTheReply) {
  second_leg_stays_ = 1;
  EXPECT_LT(Run(100), kNoProof);
}

TEST_F(RouteTesterTest, NorAreBothThoughHoldsOnEachLegMoveHalfOfTheCalls) {
  first_leg_stays_ = 0.5;
  second_leg_stays_ = 1;
  strangers_ = 40;
  EXPECT_LT(Run(100), kNoProof);
}

TEST_F(RouteTesterTest, ALegThatIsNeverHeldProvesNothing) {
  replies_on_trial_ = false;
  EXPECT_EQ(Run(40), 0);
}

TEST_F(RouteTesterTest, AFewUnrecordedDoorsProveNothing) {
  through_neighbour_ = 0.99;
  EXPECT_EQ(Run(100), 0);
}

Exchanges OnOneConnection(Channel& channel, const std::vector<Offset>& calls,
                          const std::vector<Offset>& replies) {
  for (const Offset at : calls) channel.requests.push_back({.at = at});
  for (const Offset at : replies) channel.replies.push_back({.at = at});
  HostSpan span;
  return {channel, StreamMaker(span, 1)};
}

auto IsCall(uint32_t reply, bool sure) { return testing::FieldsAre(reply, sure); }

TEST(ExchangesTest, CallsThatOverlapMayHaveEitherReply) {
  Channel channel;
  const Exchanges exchanges = OnOneConnection(channel, {10, 30, 40, 70}, {20, 50, 60, 80});
  EXPECT_THAT(exchanges.calls,
              ElementsAre(IsCall(0, true), IsCall(1, false), IsCall(1, false), IsCall(3, true)));
  EXPECT_THAT(exchanges.next_replies, ElementsAre(kUnrecorded, 2, kUnrecorded, kUnrecorded));
}

TEST(ExchangesTest, AReplyWithNoCallPutsTheLaterOnesInDoubt) {
  Channel channel;
  EXPECT_THAT(OnOneConnection(channel, {10}, {5, 20}).calls, ElementsAre(IsCall(1, false)));
}

}  // namespace
}  // namespace ripplemap
