#include "engine/pulse/gain_sums.h"

#include <gtest/gtest.h>

#include <random>

namespace ripplemap {
namespace {

constexpr ServiceId kDependency = 1;
constexpr uint16_t kOdds = 1311;
constexpr float kRequests = kSlotsPerSpan;

// A request comes in each slot, and calls each callee once.
struct Scene {
  std::vector<ServiceId> callees = {kDependency};
  float passed = 1;   // what the answer gains for each millisecond that a call does
  float awaited = 1;  // the share of the calls that end before the answer
  float held = 1;     // the share of a hold that the calls meet
  float logged_at_dependency = kRequests;
  Ways ways = {.unlisted = false};

  CallStream StreamOf(ServiceId callee, const PulseTrials& trials) const {
    // No time is known to be whole, so only counts bound the ways through others.
    CallStream stream{.callee = callee,
                      .totals = {.turns = kRequests, .most_waits = kRequests, .shown_requests = kRequests}};
    if (callee == kNoService) return stream;
    StreamTotals& totals = stream.totals;
    totals.weight = totals.full_shift = totals.sure = totals.focused = totals.unshared = kRequests;
    totals.in_time = awaited * kRequests;
    for (const PulseTrials::Slot& trial : trials.slots) {
      stream.slots.emplace_back(
          trial.slot,
          SlotSum{.weight = 1, .excess = passed * held * trial.held_ms, .slower = held * trial.held_ms});
    }
    return stream;
  }

  pb::TestRecord::Gain Measure() const {
    std::mt19937 random(1);
    GainSums sums;
    std::map<ServiceId, StreamPast> pasts;
    for (int span = 0; span < 400; ++span) {
      PulseLog log{.odds = kOdds, .requests = static_cast<uint32_t>(logged_at_dependency)};
      log.took_part.set();
      for (uint16_t slot = 0; slot < kSlotsPerSpan; ++slot) {
        if (random() % kPulseOddsScale < kOdds)
          log.marks.push_back({.slot = slot, .requests = 1, .held = 1, .held_us = 2500});
      }
      const PulseTrials trials = TrialsOf(std::array<const PulseLog*, 1>{&log});
      SlotSums at_a{.requests = kRequests, .timed = kRequests};
      for (const ServiceId callee : callees) at_a.streams.push_back(StreamOf(callee, trials));
      at_a.streams.push_back(StreamOf(kNoService, trials));
      std::map<ServiceId, StreamView> views;
      for (const CallStream& stream : at_a.streams)
        views.try_emplace(stream.callee, stream, pasts[stream.callee]);
      sums.Add({.dependency = kDependency,
                .at_d = trials,
                .at_a = at_a,
                .logged_at_a = kRequests,
                .views = views,
                .is_route = [](ServiceId) { return true; },
                .ways = ways});
    }
    return sums.Measure(ways, 1);
  }
};

TEST(GainSums, BoundAPlainWaitClosely) {
  const pb::TestRecord::Gain gain = Scene().Measure();
  EXPECT_TRUE(0.8 < gain.low() && gain.low() <= 1 && 1 <= gain.high() && gain.high() < 1.1)
      << gain.DebugString();
}

TEST(GainSums, CountCallsThatTheDependencysLogsLeaveOut) {
  const Scene from_its_own_process{
      .callees = {2}, .logged_at_dependency = kRequests / 4, .ways = {.for_each_call = 1, .unlisted = false}};
  EXPECT_GE(from_its_own_process.Measure().high(), 1);
}

TEST(GainSums, CountTheRequestsOfUnrecordedHosts) {
  const Scene scene{
      .callees = {2}, .logged_at_dependency = kRequests / 2, .ways = {.recorded = 0.5, .unlisted = false}};
  EXPECT_GE(scene.Measure().high(), 1);
}

TEST(GainSums, AllowForADirectDelayThatGrows) { EXPECT_GE(Scene{.passed = 1.5}.Measure().high(), 1.5); }

TEST(GainSums, CountNoCallThatOutlastsItsAnswer) {
  // Half of the slots' holds are missing from the calls, so only the share that is passed on could show more.
  const Scene scene{.awaited = 0.5, .held = 0.5};
  EXPECT_LE(scene.Measure().low(), 0.5);
  EXPECT_GT(Scene{.held = 0.5}.Measure().low(), 0.8);
}

TEST(GainSums, DoNotAddStreamsThatShowOneHold) {
  const pb::TestRecord::Gain gain = Scene{.callees = {kDependency, 2, 3}}.Measure();
  EXPECT_TRUE(0.5 < gain.low() && gain.low() <= 1) << gain.low();
}

}  // namespace
}  // namespace ripplemap
