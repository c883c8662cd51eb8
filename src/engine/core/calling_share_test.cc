#include "engine/core/calling_share.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "engine/span/test_catalog.h"

namespace ripplemap {
namespace {

// A share of the requests make some calls, one after the other, and take that much longer.
struct Load {
  double requests_per_s = 100;
  double share = 0;
  int calls = 1;
  bool one_at_a_time = false;
  Offset poll = kSpanLength;  // between calls that no request makes
  uint32_t extra_turns_in_100 = 0;
};

double Estimate(const Load& load) {
  constexpr Offset kCall = 700;
  std::mt19937 random(1);
  std::exponential_distribution<> gap(load.requests_per_s / kSecond);
  CallingShare estimate;
  for (int spans = 0; spans < 40; ++spans) {
    HostSpan span{.channels = {{.inbound = true, .service = kFront}, {.service = kStore}}};
    Channel& in = span.channels[0];
    Channel& out = span.channels[1];
    uint16_t connection = 0;
    for (auto at = static_cast<Offset>(gap(random)); at < kSpanLength;
         at += static_cast<Offset>(gap(random))) {
      const int calls = std::bernoulli_distribution(load.share)(random) ? load.calls : 0;
      const Offset answered = at + calls * kCall + std::uniform_int_distribution<Offset>(500, 3000)(random);
      in.requests.push_back({.at = at, .connection = ++connection});
      for (int i = 0; i < calls; ++i) out.requests.push_back({.at = at + 100 + i * kCall});
      in.replies.push_back({.at = answered, .connection = connection});
      if (load.one_at_a_time) at = answered + 1;
    }
    for (Offset at = load.poll; at < kSpanLength; at += load.poll) out.requests.push_back({.at = at});
    in.peers = {{.requests = 100, .extra_turns = load.extra_turns_in_100}};
    std::ranges::sort(in.replies, {}, &Message::at);
    std::ranges::sort(out.requests, {}, &Message::at);
    const StreamMaker maker(span, 1);
    estimate.Learn(maker.Make(out), maker.Make(in), SIZE_MAX);
  }
  return estimate.Estimate();
}

TEST(CallingShare, TellsAFewRequestsWithManyCallsFromManyWithOne) {
  for (const double requests_per_s : {20, 200}) {
    EXPECT_NEAR(Estimate({.requests_per_s = requests_per_s, .share = 0.05, .calls = 10}), 0.05, 0.01);
    EXPECT_NEAR(Estimate({.requests_per_s = requests_per_s, .share = 0.5}), 0.5, 0.03);
    EXPECT_NEAR(Estimate({.requests_per_s = requests_per_s, .share = 1, .calls = 2}), 1, 0.001);
  }
}

TEST(CallingShare, OneClientThatNeverRestsIsEnough) {
  EXPECT_NEAR(Estimate({.requests_per_s = 10'000, .share = 0.3, .calls = 3, .one_at_a_time = true}), 0.3,
              0.02);
}

TEST(CallingShare, IsUnknownIfTheRequestsThatCallAreNeverAlone) {
  EXPECT_EQ(Estimate({.requests_per_s = 200, .share = 0.01, .calls = 100}), 0);
  EXPECT_EQ(Estimate({.requests_per_s = 5000, .share = 0.5}), 0);
}

TEST(CallingShare, IsUnknownIfCallsOfNoRequestCouldMakeUpMuchOfIt) {
  EXPECT_EQ(Estimate({.share = 0.05, .poll = 10 * kMillisecond}), 0);
  EXPECT_NEAR(Estimate({.share = 0.5, .poll = kSecond}), 0.5, 0.03);
}

TEST(CallingShare, IsUnknownIfManyExchangesMayBeHandshakesOrRequests) {
  EXPECT_EQ(Estimate({.share = 0.25, .extra_turns_in_100 = 75}), 0);
  EXPECT_NEAR(Estimate({.share = 0.25, .extra_turns_in_100 = 5}), 0.25, 0.03);
}

}  // namespace
}  // namespace ripplemap
