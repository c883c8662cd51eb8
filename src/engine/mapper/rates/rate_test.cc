#include "engine/mapper/rates/rate.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <random>

#include "engine/analyzer/traffic_summary.h"
#include "engine/catalog/test_leases.h"
#include "engine/mapper/common/rounding.h"
#include "engine/mapper/seen/inventory.h"

namespace ripplemap {
namespace {

constexpr int kSpansOfSummary = 9;
constexpr int kSpansOfMinute = 12;
constexpr SpanId kStart = 300'000'000;

// One call on some hosts, from their spans to its rate as last published.
class Published {
 public:
  // How many calls a host has in a span. A negative number is an incomplete span.
  using Calls = std::function<double(HostId, int span)>;

  // Each host starts `skew` spans after the one before.
  explicit Published(Calls calls, size_t hosts = 1, int skew = 0)
      : calls_(std::move(calls)), summaries_(hosts), skew_(skew) {
    inventory_.Resize(hosts);
  }

  // Returns whether it was published again.
  bool Step() {
    const Micros now = SpanStart(kStart + ++span);
    for (HostId host = 0; host < summaries_.size(); ++host) Record(host, now);
    if (inventory_.TakeMoves().empty()) return false;
    Publish();
    return true;
  }
  void Publish() {
    RateSum sum;
    for (HostId host = 0; host < summaries_.size(); ++host) {
      const SpanId until = inventory_.host(host).CountedUntil(SpanStart(kStart + span));
      sum.AddHost(until);
      for (const auto& [key, flow] : inventory_.host(host).flows()) sum.Add(flow.requests, until);
    }
    per_s = Rounded(sum.per_s());
    range = sum.range();
  }
  // The counts that it has not yet reported are lost.
  void RestartDetector() { std::ranges::fill(summaries_, TrafficSummary()); }
  void ChangeLeader() {
    pb::MapperState state;
    for (size_t host = 0; host < summaries_.size(); ++host) state.add_hosts();
    inventory_.Store(state);
    inventory_ = Inventory(Shard{});
    inventory_.Resize(summaries_.size());
    inventory_.Load(state);
  }
  void RunTo(int end) {
    while (span < end) Step();
  }
  // Whether the range leaves out all of the rates between these.
  bool Misses(double one, double other) const {
    return range && (range->low() > std::max(one, other) ||
                     (range->has_high() && range->high() < std::min(one, other)));
  }
  bool IsWrong(double truth) const { return per_s != 0 && std::abs(per_s / truth - 1) > 0.1; }

  int span = 0;
  double per_s = 0;
  std::optional<pb::RateRange> range;
  double doubtful_share = 0;  // of the calls
  uint32_t others_for_each = 0;

 private:
  void Record(HostId host, Micros now) {
    const double count = calls_(host, span - 1);
    if (count < 0 || span <= static_cast<int>(host) * skew_) return;
    HostSpan records = {.host = host, .span = kStart + span - 1, .owners = {{}, {.services = {0}}}};
    if (count > 0) {
      records.channels.push_back({.service = 1, .owner = 1});
      records.channels[0].peers.push_back({.requests = static_cast<uint32_t>(count),
                                           .doubtful = static_cast<uint32_t>(doubtful_share * count),
                                           .pings = others_for_each * static_cast<uint32_t>(count)});
    }
    summaries_[host].Add(records);
    inventory_.host(host).last_span = records.span;
    if (summaries_[host].due()) inventory_.Absorb(catalog_, host, summaries_[host].Take(), now);
  }

  const Catalog catalog_{PodCatalog()};
  Calls calls_;
  std::vector<TrafficSummary> summaries_;
  int skew_;
  Inventory inventory_{Shard{}};
};

double Arrivals(double per_s, std::mt19937& random) {
  return per_s > 0 ? std::poisson_distribution(per_s * kSpanSeconds)(random) : 0;
}

// The shares of 5,000 summaries after which each was so.
struct Shares {
  double published = 0;
  double wrong = 0;
  double unknown = 0;
};

Shares Watch(Published rate, double truth) {
  constexpr int kSummaries = 5000;
  Shares shares;
  rate.RunTo(10 * kSpansOfMinute);
  for (int span = 0; span < kSummaries * kSpansOfSummary; ++span) {
    shares.published += rate.Step() / double{kSummaries};
    shares.wrong += rate.IsWrong(truth) / double{kSummaries * kSpansOfSummary};
    shares.unknown += (rate.per_s == 0) / double{kSummaries * kSpansOfSummary};
  }
  std::cout << truth << " a second: published " << shares.published << ", wrong " << shares.wrong
            << ", unknown " << shares.unknown << '\n';
  return shares;
}

TEST(RateRange, HoldsRandomArrivalsThroughStepsOutagesAndNewLeaders) {
  for (const auto& [base, burst, widest] :
       {std::tuple(0.05, 1, 100.0), {0.5, 1, 3.0}, {6, 1, 1.6}, {200, 1, 1.3}, {20, 10, 2.2}}) {
    std::mt19937 random(1);
    constexpr int kSpansOfStep = 20 * kSpansOfMinute;
    const auto truth = [base = base](int span) { return base * (span / kSpansOfStep % 2 == 0 ? 1 : 1.2); };
    Published rate([&, burst = burst](HostId, int span) {
      return span % 500 > 470 ? -1 : burst * Arrivals(truth(span) / burst, random);
    });
    std::vector<double> widths;
    double misses = 0;
    for (; rate.span < 50'000; rate.Step()) {
      if (rate.span % 500 == 499) rate.RestartDetector();
      if (rate.span % 777 == 0) rate.ChangeLeader();
      if (!rate.range || !rate.range->has_high()) continue;
      misses += rate.Misses(truth(rate.span), truth(std::max(rate.span - 3 * kSpansOfMinute, 0))) ? 1 : 0;
      widths.push_back(rate.range->high() / std::max(rate.range->low(), base / 10));
    }
    ASSERT_GT(widths.size(), 45'000) << base;
    std::ranges::sort(widths);
    std::cout << base << " a second: misses " << misses << ", width " << widths[widths.size() / 2] << '\n';
    EXPECT_LT(misses / static_cast<double>(widths.size()), 0.002) << base;
    EXPECT_LT(widths[widths.size() / 2], widest) << base;
  }
}

TEST(RateRange, ReachesFromTheSureRequestsToAllMessagesAndFollowsThem) {
  Published rate([](HostId, int) { return 500; });
  rate.RunTo(10 * kSpansOfMinute);
  EXPECT_GT(rate.range.value().low(), 90);
  EXPECT_LT(rate.range.value().high(), 125);
  rate.doubtful_share = 0.5;
  rate.others_for_each = 3;
  rate.RunTo(13 * kSpansOfMinute);
  EXPECT_EQ(rate.per_s, 100);
  EXPECT_NEAR(rate.range.value().low(), 47, 3);
  EXPECT_NEAR(rate.range.value().high(), 425, 25);
}

TEST(RateRange, IsOnlyALowerEndIfSomeRequestsAreNotCounted) {
  pb::MapperState::Average stored;
  stored.set_count(6000);
  stored.set_seconds(600);
  stored.set_stage(2);
  stored.set_requests_per_s(10);
  const Rate rate = Rate::In(stored);
  for (const int gap : {0, 1, 2}) {
    RateSum sum;
    sum.Add(rate, kStart);
    if (gap == 1) sum.AddUncounted();
    if (gap == 2) sum.AddHost(RateSum::kNotCurrent);
    EXPECT_NEAR(sum.range().value().low(), 8.5, 1.5);
    EXPECT_EQ(sum.range().value().has_high(), gap == 0);
  }
}

TEST(Rate, OfATimerIsKnownAndRightTwoSummariesAfterAnyChange) {
  std::mt19937 random(1);
  std::uniform_real_distribution<double> uniform;
  for (int trial = 0; trial < 5000; ++trial) {
    const double before = std::pow(1000, uniform(random));
    const double after = std::pow(1000, uniform(random));
    const double change = (20 + uniform(random)) * kSpansOfSummary;
    const auto calls = [&](double span) {
      return std::floor(kSpanSeconds *
                        (before * std::min(span, change) + after * std::max(span - change, 0.0)));
    };
    Published rate([&](HostId, int span) { return span < trial % 3 ? -1 : calls(span + 1) - calls(span); });
    for (rate.RunTo(static_cast<int>(change) + 2 * kSpansOfSummary); rate.span < 40 * kSpansOfSummary;
         rate.Step()) {
      EXPECT_NEAR(rate.per_s, after, 0.1 * after) << "from " << before << " after " << rate.span - change;
    }
  }
}

TEST(Rate, OfRandomArrivalsIsSeldomPublishedAgainAndMostlyRight) {
  std::mt19937 random(2);
  for (const double per_s : {0.5, 3.0, 30.0, 1000.0}) {
    const Shares shares = Watch(Published([&](HostId, int) { return Arrivals(per_s, random); }), per_s);
    EXPECT_LT(shares.published, 0.1) << per_s;
    EXPECT_LT(shares.wrong, per_s < 1 ? 0.2 : 0.05) << per_s;
    EXPECT_LT(shares.unknown, 0.01) << per_s;
  }
}

TEST(Rate, OfUnevenTrafficIsItsAverageOrUnknown) {
  std::mt19937 random(3);
  for (const double swing : {0.2, 0.5, 1.0}) {
    std::uniform_real_distribution level(100 * (1 - swing), 100 * (1 + swing));
    const Shares shares = Watch(Published([&](HostId, int) { return Arrivals(level(random), random); }), 100);
    EXPECT_LT(shares.wrong, 0.05) << swing;
    EXPECT_LT(shares.unknown, swing < 1 ? 0.05 : 0.9) << swing;
  }
}

TEST(Rate, OfRareCallsIsUnknownUntilEnoughAreCountedAndOnceTheyStop) {
  constexpr int kApart = 90;
  Published rate([](HostId, int span) { return span % kApart == kApart - 1 && span < 100 * kApart; });
  rate.RunTo(20 * kApart);
  EXPECT_EQ(rate.per_s, 0);
  rate.RunTo(100 * kApart);
  EXPECT_NEAR(rate.per_s * kApart * kSpanSeconds, 1, 0.1);
  rate.RunTo(108 * kApart);
  EXPECT_EQ(rate.per_s, 0);
}

TEST(Rate, StaysExactWhileAPodMoves) {
  for (int skew = 0; skew < kSpansOfSummary; ++skew) {
    for (int move = 100; move < 100 + kSpansOfSummary; ++move) {
      Published rate([&](HostId host, int span) { return (host == 0) == (span < move) ? 200 : 0; }, 2, skew);
      for (rate.RunTo(90); rate.span < 200; rate.Step())
        ASSERT_EQ(rate.per_s, 40) << skew << " " << move << " " << rate.span;
    }
  }
}

TEST(Rate, IsRightWhileAConnectionGoesFromOneReplicaToAnother) {
  std::mt19937 random(4);
  HostId serving = 0;
  const auto calls = [&](HostId host, int) {
    if (host == 0 && random() % 4 == 0) serving = random() % 3;
    return Arrivals(host == serving ? 40 : 0, random);
  };
  const Shares shares = Watch(Published(calls, 3, 4), 40);
  EXPECT_LT(shares.wrong, 0.001);
  EXPECT_LT(shares.unknown, 0.05);
}

// The old hosts' counts are too uneven to show that they have lost a part to the new one.
TEST(Rate, DoesNotAddANewHostsShareToTheOthersOlderAverages) {
  std::mt19937 random(6);
  int readings = 0;
  int high = 0;
  int low = 0;
  for (int trial = 0; trial < 300; ++trial) {
    HostId serving = 0;
    double level = 0;
    const auto calls = [&](HostId host, int span) {
      if (host == 0) {
        serving = random() % (span < 200 ? 2 : 3);
        level = std::uniform_real_distribution(25.0, 55.0)(random);
      }
      return Arrivals(host == serving ? level : 0, random);
    };
    Published rate(calls, 3, 4);
    for (rate.RunTo(200); rate.span < 300; rate.Step(), ++readings) {
      high += rate.per_s > 44;
      low += rate.per_s > 0 && rate.per_s < 36;
    }
  }
  std::cout << high << " of " << readings << " were too high, and " << low << " too low\n";
  EXPECT_LT(high, 2 * low) << "chance errs both ways";
  EXPECT_LT(high + low, readings / 50);
}

TEST(Rate, IsNotLowAfterAnOutage) {
  std::mt19937 random(5);
  for (int trial = 0; trial < 500; ++trial) {
    const int start = 200 + trial % 10;
    const int end = start + 1 + trial % 24;
    // Its pods are elsewhere afterwards.
    const auto calls = [&](HostId host, int span) {
      return Arrivals((host == 0 ? span < start : span >= end) ? 40 : 0, random);
    };
    Published rate(calls, 2, trial % kSpansOfSummary);
    for (rate.RunTo(start); rate.span < end + 5 * kSpansOfMinute; rate.Step()) {
      ASSERT_FALSE(rate.IsWrong(40)) << rate.per_s << " in trial " << trial << " at " << rate.span - end;
      ASSERT_TRUE(rate.per_s > 0 || rate.span < end + 3 * kSpansOfMinute)
          << trial << " at " << rate.span - end;
    }
  }
}

TEST(Rate, AHiccupInAShortSummaryIsNotTheRate) {
  for (SpanId phase = 0; phase < kSpansOfBeat; ++phase) {
    Rate rate;
    SpanId until = kStart + phase;
    for (const auto& [spans, count] : {std::pair(9, 1800), {9, 1800}, {9, 1800}, {1, 100}}) {
      pb::HostSummary summary;
      summary.set_spans(spans);
      until += spans;
      rate.Add(CountedBeats(summary, until - spans, until), count, {}, {});
    }
    RateSum sum;
    sum.Add(rate, until);
    EXPECT_NEAR(sum.per_s(), 40, 1) << phase;
  }
}

TEST(Rate, IncompleteSpansDoNotLowerIt) {
  for (int missed = 1; missed < 30; ++missed) {
    Published rate(
        [&](HostId host, int span) { return host == 0 && span >= 100 && span < 100 + missed ? -1 : 100; }, 2,
        4);
    for (rate.RunTo(90); rate.span < 200; rate.Step()) ASSERT_FALSE(rate.IsWrong(40)) << missed;
    EXPECT_EQ(rate.per_s, 40);
  }
}

TEST(Rate, FollowsAChangeOnAllHosts) {
  for (int skew = 0; skew < kSpansOfSummary; ++skew) {
    Published rate([](HostId, int span) { return span < 100 ? 100 : 300; }, 2, skew);
    rate.RunTo(100 + 3 * kSpansOfSummary);
    EXPECT_EQ(rate.per_s, 120);
  }
}

TEST(Rate, AfterAnOutageHasNoCountsFromBeforeIt) {
  for (int down = 120; down < 120 + kSpansOfSummary; ++down) {
    Published rate([&](HostId, int span) { return span < down ? 100 : span < down + 30 ? -1 : 10; });
    for (rate.RunTo(down + 30 + kSpansOfSummary); rate.span < down + 90; rate.Step())
      ASSERT_FALSE(rate.IsWrong(2)) << rate.per_s << " at " << rate.span - down;
    EXPECT_EQ(rate.per_s, 2);
  }
}

TEST(Rate, IsNotKeptCurrentByTheFirstSummariesOfADetectorThatKeepsRestarting) {
  for (const bool leaders_change : {false, true}) {
    for (int every = 1; every < 3 * kSpansOfSummary; ++every) {
      for (int change = 100; change < 100 + kSpansOfSummary; ++change) {
        SCOPED_TRACE(testing::Message() << leaders_change << " " << every << " " << change);
        Published rate([&](HostId, int span) { return span < change ? 60 : 120; });
        for (rate.RunTo(change); rate.span < 200; rate.Step()) {
          if ((rate.span - change) % every == 0) {
            rate.RestartDetector();
            if (leaders_change) rate.ChangeLeader();
          }
          rate.Publish();
          ASSERT_FALSE(rate.span >= change + 2 * kSpansOfMinute && rate.IsWrong(24)) << rate.span - change;
        }
        rate.RunTo(200 + 2 * kSpansOfMinute);
        rate.Publish();
        ASSERT_EQ(rate.per_s, 24);
      }
    }
  }
}

TEST(Rate, StaysKnownThroughOneRestartOfItsDetector) {
  for (int restart = 100; restart < 100 + kSpansOfSummary; ++restart) {
    Published rate([](HostId, int) { return 60; });
    rate.RunTo(restart);
    for (rate.RestartDetector(); rate.span < 150; rate.Step()) {
      rate.Publish();
      ASSERT_EQ(rate.per_s, 12) << restart << " " << rate.span;
    }
  }
}

TEST(HostTraffic, ReportsThatWereHeldUpAreNotNewButThoseOfASlowClockBecomeSo) {
  HostTraffic host;
  const auto age = [&](SpanId span, Micros now) {
    host.heard = host.DateOf(span, now);
    host.arrived = now;
    host.last_span = span;
    return now - host.heard;
  };
  EXPECT_EQ(age(kStart, SpanStart(kStart + 1)), 0);
  for (SpanId span = kStart + 1; span < kStart + 9; ++span)
    EXPECT_GT(age(span, SpanStart(kStart + 39)), 2 * kMinute);
  for (SpanId span = kStart + 9; span < kStart + 50; ++span) age(span, SpanStart(span + 31));
  EXPECT_EQ(host.heard, host.arrived);
}

}  // namespace
}  // namespace ripplemap
