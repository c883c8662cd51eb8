#include "engine/depends/tracer.h"

#include <gtest/gtest.h>

#include <deque>

namespace ripplemap {
namespace {

constexpr ServiceId kOwn = 0;
constexpr ServiceId kCache = 1;
constexpr ServiceId kStore = 2;
constexpr ServiceId kSearch = 3;
constexpr float kHoldUs = 2500;

struct Span {
  ServiceId service;
  float start;
  float end;
};

class Tracing : public testing::Test {
 protected:
  std::vector<Sequel> Trace(const std::vector<Span>& spans, bool ignored = false) {
    std::deque<Exchange> exchanges;
    std::vector<Traced> traced;
    for (const auto& [service, start, end] : spans) {
      exchanges.push_back({.start = start, .end = end});
      traced.push_back({&exchanges.back(), service, service == kOwn, ignored});
    }
    return tracer_.Trace(traced);
  }
  std::vector<Sequel> Learn(const std::vector<Span>& spans) {
    for (int i = 0; i < 50; ++i) Trace(spans);
    return Trace(spans);
  }

 private:
  Tracer tracer_;
};

TEST_F(Tracing, AReplyIsPromptHoweverLongTheLaterCallsLast) {
  const Sequel cache = Learn({{kOwn, 0, 90'000}, {kCache, 300, 1000}, {kStore, 1200, 89'500}})[1];
  EXPECT_EQ(cache.request, 0);
  EXPECT_LT(cache.hold_needed, 1500);
  EXPECT_FALSE(cache.overtaken);
}

TEST_F(Tracing, SteadyWorkAfterAReplyNeedsNoAllowanceForHaste) {
  const Sequel usual = Learn({{kOwn, 0, 3000}, {kCache, 300, 1000}})[1];
  EXPECT_LT(usual.hold_needed, kHoldUs);
  EXPECT_FALSE(usual.overtaken);
  EXPECT_TRUE(Trace({{kOwn, 0, 4000}, {kCache, 300, 1000 + kHoldUs}})[1].overtaken);
}

TEST_F(Tracing, SlowWorkSpoilsOnlyTheRepliesBeforeIt) {
  const auto sequels = Learn({{kOwn, 0, 32'000}, {kCache, 300, 1000}, {kStore, 30'000, 31'800}});
  EXPECT_GT(sequels[1].hold_needed, kHoldUs);
  EXPECT_LT(sequels[2].hold_needed, kHoldUs);
}

TEST_F(Tracing, ALaterCallIsNamedAndCarriesNothingIfItsHoldsAreIgnored) {
  const std::vector<Span> spans = {{kOwn, 0, 9000}, {kCache, 300, 1000}, {kStore, 1200, 8500}};
  EXPECT_EQ(Trace(spans)[1].later, 2);
  EXPECT_EQ(Trace(spans)[2].earlier, 1);
  EXPECT_GT(Trace(spans, true)[1].hold_needed, kHoldUs);
}

TEST_F(Tracing, HabitsTellInterleavedRequestsApart) {
  Learn({{kOwn, 0, 9000}, {kCache, 300, 1000}, {kStore, 1300, 8500}});
  const auto sequels = Trace({{kOwn, 0, 9000},
                              {kCache, 300, 1000},
                              {kStore, 1300, 8500},
                              {kOwn, 1250, 20'000},
                              {kCache, 1550, 2200},
                              {kStore, 2500, 19'500}});
  EXPECT_EQ(sequels[2].request, 0);
  EXPECT_EQ(sequels[4].request, 3);
}

TEST_F(Tracing, WorkThatGoesOnDuringAHoldShows) {
  Learn({{kOwn, 0, 9000}, {kCache, 300, 1000}, {kStore, 1200, 8500}});
  EXPECT_LT(Trace({{kOwn, 0, 9000}, {kCache, 300, 3500}, {kStore, 1200, 8500}})[1].quiet_for, kHoldUs);
  EXPECT_GT(Trace({{kOwn, 0, 11'500}, {kCache, 300, 3500}, {kStore, 3700, 11'000}})[1].quiet_for, kHoldUs);
}

TEST_F(Tracing, AHeldBackgroundChainIsOvertaken) {
  const Span own_search = {kSearch, 7200, 59'800};
  EXPECT_FALSE(
      Learn({{kOwn, 0, 60'000}, {kCache, 300, 1000}, {kStore, 1200, 7000}, own_search})[1].overtaken);
  EXPECT_TRUE(Trace({{kOwn, 0, 60'000}, {kCache, 300, 3500}, {kStore, 3700, 9500}, own_search})[1].overtaken);
  EXPECT_TRUE(Trace({{kOwn, 0, 7200}, {kCache, 300, 3500}, {kStore, 3700, 9500}})[1].overtaken);
}

TEST_F(Tracing, ACommitThatReleasesTwoCallsMakesNeitherChainPrompt) {
  const auto sequels =
      Learn({{kOwn, 0, 20'300}, {kStore, 100, 20'000}, {kCache, 600, 1200}, {kStore, 1300, 20'020}});
  EXPECT_GT(sequels[2].hold_needed, kHoldUs);
}

}  // namespace
}  // namespace ripplemap
