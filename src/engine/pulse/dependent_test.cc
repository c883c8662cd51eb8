#include "engine/pulse/dependent.h"

#include <gtest/gtest.h>

#include <random>

#include "engine/pulse/slot_summer.h"
#include "engine/pulse/wire.h"
#include "engine/span/claim_key.h"

namespace ripplemap {
namespace {

constexpr ServiceId kCaller = 0;
constexpr ServiceId kCallee = 1;
constexpr uint16_t kOdds = 1311;
constexpr Offset kHoldUs = 2500;

// A request comes in each slot, and makes a call that may be held.
class Scene {
 public:
  explicit Scene(bool waits) : waits_(waits) {}

  // Returns the span's sums as they are shipped.
  std::string Run(Dependent& dependent) {
    Channel out{.service = kCallee, .owner = 1, .peers = {{.host = 2, .requests = kSlotsPerSpan}}};
    const uint32_t requests = (1 + sharers + more_pieces) * uint32_t{kSlotsPerSpan};
    Served served{.span = span_++,
                  .channel = {.peers = {{.host = 3, .requests = requests}}},
                  .log = {.requests = requests},
                  .calls = {&out}};
    PulseLog log{.odds = kOdds, .requests = kSlotsPerSpan};
    log.took_part.set();
    for (uint16_t slot = 0; slot < kSlotsPerSpan; ++slot) {
      Offset now = static_cast<Offset>(slot * kSlotUs) + Below(1000);
      served.channel.requests.push_back({.at = now});
      if (Flip()) {
        served.channel.trials.push_back({.at = now, .coin = {.marked = true, .held_us = kHoldUs}});
        now += kHoldUs;
      }
      for (int i = 0; i < more_pieces; ++i) served.channel.requests.push_back({.at = now += 1000});
      const Offset held = Flip() ? kHoldUs : 0;
      if (held > 0) log.marks.push_back({.slot = slot, .requests = 1, .held = 1, .held_us = kHoldUs});
      out.requests.push_back({.at = now + 200});
      out.replies.push_back({.at = now + 900 + held});
      served.channel.replies.push_back({.at = now + 1000 + Below(800) + (waits_ ? held : 0)});
      for (uint16_t i = 0; i < sharers; ++i) {
        served.channel.requests.push_back(
            {.at = now + 300, .connection = ++port_, .turn = TurnKind::kOpening});
        served.channel.replies.push_back({.at = served.channel.replies.back().at, .connection = port_});
      }
    }
    if (cached) {
      served.calls.clear();
      log = {};
    }
    std::string packed = Pack(summer_.Sum(served));
    dependent.Add(served.span, UnpackSums(packed).value(),
                  PulseBoard({{}, TrialsOf(std::array<const PulseLog*, 1>{&log})}));
    return packed;
  }

  uint16_t sharers = 0;      // more requests that wait for each call
  uint16_t more_pieces = 0;  // of each request, which pass for requests too
  bool cached = false;       // it makes no calls, so the callee has no log

 private:
  Offset Below(uint32_t limit) { return static_cast<Offset>(random_() % limit); }
  bool Flip() { return Below(kPulseOddsScale) < kOdds; }

  bool waits_;
  SpanId span_ = 0;
  uint16_t port_ = 0;
  std::mt19937 random_{1};
  SlotSummer summer_;
};

void HoldReplies(Dependent& dependent) {
  Tally tally;
  tally.Add({.odds = kOdds, .marked = true}, LevelOf(3), 4);
  pb::Evidence evidence;
  evidence.set_claim(ClaimOf(kCaller, ClaimKind::kDepends, kCallee));
  evidence.set_calls_per_request(1);
  tally.Store(*evidence.mutable_tally());
  dependent.steps().Add(evidence, 0);
}

std::optional<Dependent::Finding> FirstFinding(bool waits, bool restarts) {
  Scene scene(waits);
  Dependent dependent(kCaller);
  HoldReplies(dependent);
  for (SpanId span = 0; span < 100; ++span) {
    dependent.SetCandidates({{.service = kCallee, .via = kCallee, .steps = 1}});
    if (waits) HoldReplies(dependent);
    scene.Run(dependent);
    const auto findings =
        dependent.Review(SpanStart(span), {.to_prove = 200, .to_remove = 12, .retest_after = kDay});
    if (!findings.list.empty()) return findings.list[0];
    if (!restarts) continue;
    const std::string saved = std::exchange(dependent, Dependent(kCaller)).Save();
    EXPECT_FALSE(dependent.Load(saved.substr(0, saved.size() - 1)));
    EXPECT_TRUE(dependent.Load(saved));
  }
  return std::nullopt;
}

TEST(Dependent, ProvesAWaitWithItsGain) {
  const Gain gain = FirstFinding(true, false).value().gain.value();
  EXPECT_NEAR(gain.estimate, 1, 0.1);
  EXPECT_TRUE(gain.low < 1 && gain.high > 1);
}

TEST(Dependent, ClaimsNothingOfACallThatIsNotWaitedFor) { EXPECT_FALSE(FirstFinding(false, false)); }

class Following : public testing::Test {
 protected:
  Following() { dependent_.SetCandidates({{.service = kCallee, .via = kCallee, .steps = 1}}); }

  // Returns the last gain that was published.
  std::optional<Gain> Pass(Micros time) {
    for (const Micros end = now_ + time; now_ < end; now_ += kSpanLength) {
      scene_.Run(dependent_);
      for (const auto& finding : dependent_.Review(now_, {.to_prove = 9, .retest_after = kDay}).list)
        gain_ = finding.gain;
    }
    return gain_;
  }

  Scene scene_{true};
  Dependent dependent_{kCaller};
  Micros now_ = 0;
  std::optional<Gain> gain_;
};

TEST_F(Following, OnlyHeldRepliesProveAnEdge) {
  EXPECT_FALSE(Pass(5 * kMinute));
  HoldReplies(dependent_);
  EXPECT_TRUE(Pass(kMinute));
  EXPECT_EQ(dependent_.Settled(), std::vector{kCallee});
}

TEST_F(Following, TheGainFallsWhenTheLastCallsEndAndRisesWhenTheyReturn) {
  HoldReplies(dependent_);
  EXPECT_NEAR(Pass(2 * kMinute).value().estimate, 1, 0.2);
  scene_.cached = true;
  EXPECT_LT(Pass(2 * kMinute).value().estimate, 0.05);
  scene_.cached = false;
  EXPECT_NEAR(Pass(2 * kMinute).value().estimate, 1, 0.2);
}

TEST_F(Following, TheGainFallsWhereverInAStretchTheCallsEnd) {
  for (int spans = 3; spans < 16; ++spans) {
    dependent_.Forget(kCallee);
    HoldReplies(dependent_);
    scene_.cached = false;
    Pass(spans * kSpanLength);
    scene_.cached = true;
    EXPECT_LT(Pass(2 * kMinute).value().estimate, 0.05) << spans;
  }
}

TEST_F(Following, TheIntervalHoldsWhenRequestsShareACall) {
  scene_.sharers = 3;
  HoldReplies(dependent_);
  EXPECT_GT(Pass(30 * kSecond).value().high, 1);
  const Gain gain = Pass(5 * kMinute).value();
  EXPECT_TRUE(gain.high > 1 && gain.high < 1.5) << gain.high;
  EXPECT_NEAR(gain.estimate, 1, 0.25);
}

TEST_F(Following, TheGainStaysWhenRequestsBeginToComeInPieces) {
  HoldReplies(dependent_);
  Pass(2 * kMinute);
  scene_.more_pieces = 2;
  const Gain gain = Pass(10 * kMinute).value();
  EXPECT_TRUE(gain.low < 1 && gain.high > 1) << gain.high;
  EXPECT_NEAR(gain.estimate, 1, 0.25);
}

TEST(Dependent, LosesNothingBySavingAndLoading) {
  const Dependent::Finding steady = FirstFinding(true, false).value();
  const Dependent::Finding restarted = FirstFinding(true, true).value();
  EXPECT_EQ(restarted.record.DebugString(), steady.record.DebugString());
  EXPECT_EQ(restarted.gain.value().high, steady.gain.value().high);
}

TEST(PackedSums, AreRefusedIfAStreamIsCutShort) {
  Scene scene(true);
  Dependent dependent(kCaller);
  scene.Run(dependent);
  const std::string packed = scene.Run(dependent);
  EXPECT_EQ(Pack(UnpackSums(packed).value()), packed);
  EXPECT_FALSE(UnpackSums(packed.substr(0, packed.size() - 1)));
}

}  // namespace
}  // namespace ripplemap
