#include "engine/analyzer/host_analyzer.h"

#include <gmock/gmock.h>

#include <cmath>

#include "engine/analyzer/test_traffic.h"
#include "engine/span/pair.h"
#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr int kSpansToLearn = 20;
constexpr double kConvincing = 20;
constexpr double kUnconvincing = 3;

void DirectCall(Script& script, Micros time) {
  const Coin coin = script.Flip();
  const Micros reply = script.Call(kStore, time + Script::Held(coin) + script.Work());
  script.Request(kFront, time, reply + script.Work(), coin);
}

void NoCall(Script& script, Micros time) { script.Request(kFront, time, time + 2000, script.Flip()); }

// The lookup's time varies by far more than a hold, so the second call can only be found by tracing.
void LookupThenCall(Script& script, Micros time) {
  const Coin coin = script.Flip();
  const Micros found = script.Call(kNames, time + Script::Held(coin) + script.Work(),
                                   script.Between(1000, 40000), script.Flip(Script::kReplyHold));
  const Micros reply = script.Call(kStore, found + script.Work(), 1000, script.Flip(Script::kReplyHold));
  script.Request(kFront, time, reply + script.Work(), coin);
}

// As on a host that is short of CPU: a floor, and a tail of several holds.
Micros WaitForCore(Script& script) {
  return 1000 + std::min(script.Between(0, 14000), script.Between(0, 14000));
}

class AnalyzerTest : public testing::Test, protected Observer {
 protected:
  double Ripple(pb::Evidence::Kind kind) { return RippleStatistic(Evidence(kFront, kStore, kind)); }
  double Moved(pb::Evidence::Kind kind) { return MovedStatistic(Evidence(kFront, kStore, kind)); }
  using Observer::Run;
};

TEST_F(AnalyzerTest, LinksAndProvesADirectCall) {
  RunRequests(kSpansToLearn, DirectCall);
  const auto* link = FindLink(kFront, kStore);
  ASSERT_NE(link, nullptr);
  EXPECT_TRUE(link->clear());
  EXPECT_NEAR(link->calls_per_request(), 1, 0.1);
  EXPECT_NEAR(link->lag_us(), 500, 100);
  EXPECT_GT(Ripple(pb::Evidence::START_RIPPLE), kConvincing);
  EXPECT_GT(Moved(pb::Evidence::FIRST_CALL), kConvincing);
}

TEST_F(AnalyzerTest, RequestsFromNearAndFarHostsShareOneLag) {
  RunRequests(kSpansToLearn, [](Script& script, Micros time) {
    const bool far = time % 2 == 0;
    const Micros round_trip = far ? 2250 : 250;
    const Micros reply = script.Call(kStore, time + round_trip + script.Work());
    script.Request(kFront, time, reply + script.Work() + round_trip, {}, far ? kData : kEdge);
    script.span().inbound.back().round_trip = RoundTrip::Of(round_trip);
  });
  const auto* link = FindLink(kFront, kStore);
  ASSERT_NE(link, nullptr);
  EXPECT_NEAR(link->calls_per_request(), 1, 0.1);
  EXPECT_NEAR(link->lag_us(), 750, 100);
}

TEST_F(AnalyzerTest, ProvesAndCountsCallsThatWaitForACore) {
  RunRequests(2 * kSpansToLearn, [](Script& script, Micros time) {
    const Coin coin = script.Flip();
    const Micros found =
        script.Call(kNames, time + Script::Held(coin) + WaitForCore(script), script.Between(1000, 40000));
    script.Request(kFront, time, script.Call(kStore, found + WaitForCore(script)) + script.Work(), coin);
  });
  ASSERT_NE(FindLink(kFront, kNames), nullptr);
  EXPECT_NEAR(FindLink(kFront, kNames)->calls_per_request(), 1, 0.1);
  EXPECT_GT(MovedStatistic(Evidence(kFront, kNames, pb::Evidence::FIRST_CALL)), kConvincing);
  EXPECT_GT(Moved(pb::Evidence::LATER_CALL), kConvincing);
}

TEST_F(AnalyzerTest, CreditsNoSlowCallToARequestThatOnlyCameWithIt) {
  RunRequests(2 * kSpansToLearn, [](Script& script, Micros time) {
    const Coin coin = script.Flip();
    script.Call(kStore, time + WaitForCore(script));
    script.Request(kFront, time, time + Script::Held(coin) + 30000, coin);
  });
  EXPECT_LT(Ripple(pb::Evidence::START_RIPPLE), kUnconvincing);
  EXPECT_LT(Moved(pb::Evidence::FIRST_CALL), kUnconvincing);
}

TEST_F(AnalyzerTest, NeverScoresASpanWithWhatThatSpanTaught) {
  Run(1, [](Script& script) {
    for (const Micros time : script.RandomTimes(5000)) DirectCall(script, time);
  });
  EXPECT_THAT(report().evidence(), IsEmpty());
}

TEST_F(AnalyzerTest, FindsNoLinkInUnrelatedTraffic) {
  RunRequests(kSpansToLearn, [](Script& script, Micros time) {
    NoCall(script, time);
    script.Call(kStore, script.Between(0, kSpanLength));
  });
  EXPECT_THAT(summary().links(), IsEmpty());
}

TEST_F(AnalyzerTest, BlamesTheDoorWhenANeighbourMakesTheCall) {
  RunRequests(kSpansToLearn, [](Script& script, Micros time) {
    const Coin coin = script.Flip();
    const Micros entered = time + Script::Held(coin) + script.Work();
    const Micros answered = script.Call(kStore, entered + script.Work()) + script.Work();
    script.Request(kFront, time, script.CallSide(entered, answered) + script.Work(), coin);
  });
  const auto* link = FindLink(kFront, kStore);
  ASSERT_NE(link, nullptr);
  EXPECT_FALSE(link->clear());
  EXPECT_THAT(link->doors(), ElementsAre(kSide));
  EXPECT_GT(Ripple(pb::Evidence::START_RIPPLE), kConvincing);
  EXPECT_LT(Moved(pb::Evidence::FIRST_CALL), kUnconvincing);
}

TEST_F(AnalyzerTest, IgnoresADoorOnlyWhileTheBriefingShutsIt) {
  const auto neighbour_then_call = [](Script& script, Micros time) {
    const Micros entered = time + script.Work();
    script.CallSide(entered, entered + 3000);
    script.Request(kFront, time, script.Call(kStore, entered + script.Work(), 3000) + script.Work());
  };
  const auto clear_after_learning = [&] {
    RunRequests(kSpansToLearn, neighbour_then_call);
    const auto* link = FindLink(kFront, kStore);
    return link != nullptr && link->clear();
  };
  EXPECT_FALSE(clear_after_learning());
  pb::Briefing::ShutDoor& door = *briefing().add_shut_doors();
  door.set_caller(kFront);
  door.set_after(kNoService);
  door.set_callee(kStore);
  door.set_neighbour(kSide);
  EXPECT_TRUE(clear_after_learning());
  briefing().clear_shut_doors();
  EXPECT_FALSE(clear_after_learning());
}

TEST_F(AnalyzerTest, ProvesACallBesideABusyNeighbour) {
  RunRequests(kSpansToLearn, [](Script& script, Micros time) {
    DirectCall(script, time);
    for (const Micros other : script.RandomTimes(20)) script.Request(kSide, other, other + 1000);
  });
  EXPECT_GT(Moved(pb::Evidence::FIRST_CALL), kConvincing);
}

TEST_F(AnalyzerTest, DoesNotCreditAServiceWithItsCallersNextCall) {
  RunRequests(kSpansToLearn, [](Script& script, Micros time) {
    const Coin coin = script.Flip();
    const Micros end = time + Script::Held(coin) + script.Work();
    script.Request(kFront, time, end, coin);
    script.Call(kStore, end + script.Between(0, 50));
  });
  EXPECT_GT(Ripple(pb::Evidence::START_RIPPLE), kConvincing);
  EXPECT_LT(Moved(pb::Evidence::FIRST_CALL), kUnconvincing);
}

TEST_F(AnalyzerTest, TracesACallThatFollowsASlowReply) {
  RunRequests(kSpansToLearn, LookupThenCall);
  const auto* link = FindLink(kFront, kStore, kNames);
  ASSERT_NE(link, nullptr);
  EXPECT_TRUE(link->trusted());

  EXPECT_GT(Moved(pb::Evidence::LATER_CALL), kConvincing);
  EXPECT_GT(Moved(pb::Evidence::SEQUENCE), kConvincing);
  EXPECT_GT(Moved(pb::Evidence::AWAITED_CALL), kConvincing);
}

TEST_F(AnalyzerTest, DoesNotTraceThroughAReplyThatNothingWaitsFor) {
  RunRequests(kSpansToLearn, [](Script& script, Micros time) {
    const Coin coin = script.Flip(Script::kReplyHold);
    const Micros reply = script.Call(kNames, time + script.Work(), script.Between(1000, 40000), coin);
    script.Call(kStore, reply - Script::Held(coin) + script.Work());
    script.Request(kFront, time, time + 60000);
  });
  const auto* link = FindLink(kFront, kStore, kNames);
  ASSERT_NE(link, nullptr);
  EXPECT_TRUE(link->refuted());
  EXPECT_LT(Moved(pb::Evidence::SEQUENCE), kUnconvincing);
}

TEST_F(AnalyzerTest, DropsALinkWhoseCallsHaveStoppedAndFindsItAgain) {
  RunRequests(kSpansToLearn, DirectCall);
  RunRequests(kSpansToLearn, NoCall);
  EXPECT_EQ(FindLink(kFront, kStore), nullptr);
  RunRequests(kSpansToLearn, DirectCall);
  EXPECT_NE(FindLink(kFront, kStore), nullptr);
}

TEST_F(AnalyzerTest, SendsNoEvidenceOnASettledPair) {
  briefing().add_settled(PairOf(kFront, kStore));
  RunRequests(kSpansToLearn, DirectCall);
  EXPECT_NE(FindLink(kFront, kStore), nullptr);
  EXPECT_THAT(report().evidence(), IsEmpty());
}

TEST_F(AnalyzerTest, ReportsHopsOnlyWhenAskedAndSignsThemByWhereTheCallWas) {
  RunRequests(kSpansToLearn, DirectCall);
  EXPECT_THAT(report().hops().tags(), IsEmpty());
  briefing().set_hops(100);
  RunRequests(1, DirectCall);
  const pb::Hops& hops = report().hops();
  int trials = 0;
  int right = 0;
  for (int request = 0, call = 0; request < hops.tags_size(); ++request) {
    int weight = 0;
    for (uint32_t i = 0; i < hops.call_counts(request); ++i) weight += hops.weights(call++);
    if (hops.coins(request) == 0) continue;
    ++trials;
    right += (weight > 0) == (hops.coins(request) % 2 == 1) ? 1 : 0;
  }
  EXPECT_GT(right, 0.8 * trials);
  EXPECT_THAT(hops.callees(), testing::Each(kStore));
}

TEST_F(AnalyzerTest, ReportsNoHopThroughRequestsThatShareAPort) {
  RunRequests(kSpansToLearn, DirectCall);
  briefing().set_hops(1000);
  RunRequests(1, DirectCall);
  EXPECT_THAT(report().hops().coins(), testing::Contains(0));
  RunRequests(1, [](Script& script, Micros time) {
    DirectCall(script, time);
    script.span().inbound.back().client_port = 1;
  });
  EXPECT_THAT(report().hops().coins(), testing::Not(testing::Contains(0)));
}

TEST_F(AnalyzerTest, ShowsAWatchedCallAbsentOnlyOnceItIs) {
  pb::Briefing::Watch& watch = *briefing().add_watches();
  watch.set_caller(kFront);
  watch.set_callee(kStore);
  const auto absent = [&] { return AbsentStatistic(Evidence(kFront, kStore, pb::Evidence::ABSENCE), 0.5); };
  RunRequests(kSpansToLearn, DirectCall);
  EXPECT_LT(absent(), 0);
  ClearEvidence();
  RunRequests(kSpansToLearn, NoCall);
  EXPECT_GT(absent(), kConvincing);
}

TEST_F(AnalyzerTest, CountsTrafficButScoresNothingOnACoarseClock) {
  constexpr Micros kTick = 10 * kMillisecond;
  RunRequests(kSpansToLearn, [](Script& script, Micros time) {
    script.Request(kFront, time / kTick * kTick, time + kTick, script.Flip());
    script.Call(kStore, time / kTick * kTick);
  });
  EXPECT_EQ(summary().tick_us(), kTick);
  ASSERT_EQ(summary().instances_size(), 1);
  EXPECT_EQ(summary().instances(0).requests(), summary().spans() * kRequestsInSpan);
  EXPECT_THAT(report().evidence(), IsEmpty());
}

TEST_F(AnalyzerTest, TellsOfANewPoolInTheSameSpan) {
  RunRequests(kSpansToLearn, NoCall);
  Run(1, [](Script& script) {
    script.span().other.push_back({.inbound = true, .service = kSide, .peer = kData, .count = 2});
  });
  ASSERT_EQ(report().summary().other_size(), 1);
  EXPECT_EQ(report().summary().other(0).count(), 2);
}

TEST_F(AnalyzerTest, GivesTheSameReportsForRecordsInAnyOrder) {
  Observer shuffled;
  std::mt19937 random(1);
  for (int span = 0; span < kSpansToLearn; ++span) {
    RunRequests(1, LookupThenCall);
    shuffled.Run(1, [&](Script& script) {
      for (const Micros time : script.RandomTimes(kRequestsInSpan)) LookupThenCall(script, time);
      std::ranges::shuffle(script.span().inbound, random);
      std::ranges::shuffle(script.span().outbound, random);
      std::ranges::shuffle(script.span().reply_trials, random);
    });
    ASSERT_EQ(shuffled.report().SerializeAsString(), report().SerializeAsString());
  }
}

// Adds records with the oddest figures that a faulty agent or clock could give.
void AddOddRecords(Script& script) {
  const auto any = [&](std::initializer_list<Micros> values) {
    return values.begin()[script.Between(0, static_cast<Micros>(values.size()) - 1)];
  };
  for (int i = 0; i < 400; ++i) {
    const Micros start = any({0, 0, 0, 0, -2 * kMinute, 2 * kMinute, -SpanStart(kFirstSpan), 3650 * kDay}) +
                         any({0, script.Between(0, kSpanLength)});
    const Micros duration =
        any({0, 1, 1000, 2 * kMinute, Connection::kStillOpen - 1, Connection::kStillOpen});
    const Coin coin = script.Flip(any({0, 1, 4000, 65535}));
    const auto service = static_cast<ServiceId>(any({kFront, kStore, script.Between(0, 300)}));
    script.Request(service, start, start + duration, coin, any({kApp, kEdge, kNoHost}));
    script.Call(service, start + any({0, 500}), duration - Script::kPath, coin);
  }
}

TEST_F(AnalyzerTest, KeepsWorkingThroughEmptySpansAndOddRecords) {
  pb::Briefing::RoundTrip& round_trip = *briefing().add_round_trips();
  briefing().set_hops(100);
  round_trip.set_site("west");
  round_trip.set_us(500 * kMillisecond);
  for (int round = 0; round < 10; ++round) {
    Run(1, [](Script&) {});
    RunRequests(1, LookupThenCall);
    Run(1, AddOddRecords);
    for (const auto& link : summary().links()) {
      EXPECT_TRUE(std::isfinite(link.calls_per_request()) && std::isfinite(link.information()))
          << link.DebugString();
    }
  }
  briefing().Clear();
  ClearEvidence();
  RunRequests(5 * kSpansToLearn, DirectCall);
  EXPECT_GT(Moved(pb::Evidence::FIRST_CALL), kConvincing);
}

TEST(ChannelLoadTest, CountsEveryonesCallsForEachRequestSinceTheyBegan) {
  Observer observer;
  observer.RunRequests(20, [](Script& script, Micros time) { script.Request(kFront, time, time + 3000); });
  observer.RunRequests(12, [](Script& script, Micros time) {
    script.Request(kFront, time, script.Call(kStore, time + script.Work()) + script.Work());
    script.Call(kStore, script.Between(0, kSpanLength - 1));
  });
  ASSERT_NE(observer.FindLink(kFront, kStore), nullptr);
  EXPECT_FLOAT_EQ(observer.FindLink(kFront, kStore)->channel_load(), 2);
}

}  // namespace
}  // namespace ripplemap
