// Proofs that need no mark on the caller: from its answer backwards, and by calls made together.
#include <gmock/gmock.h>

#include "engine/analyzer/test_traffic.h"
#include "engine/span/pair.h"
#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

constexpr int kSpans = 40;
constexpr double kConvincing = 20;
constexpr double kUnconvincing = 3;
constexpr Micros kConnect = 55;

Micros SlowWork(Script& script) { return script.Between(5000, 60000); }
Micros UnevenWork(Script& script) { return script.Between(200, 1100); }

// A call whose reply is a trial.
Micros Lookup(Script& script, Micros start, ServiceId service = kNames) {
  return script.Call(service, start, script.Between(2000, 20000), script.Flip(Script::kReplyHold));
}

class AnswerStudyTest : public testing::Test, protected Observer {
 protected:
  double Moved(ServiceId callee, pb::Evidence::Kind kind) {
    return MovedStatistic(Evidence(kFront, callee, kind));
  }
  double Together() {
    Tally both = Evidence(kFront, kStore, pb::Evidence::COMPANION);
    both.Add(Evidence(kFront, kStore, pb::Evidence::SURE_COMPANION));
    return MovedStatistic(both);
  }
};

TEST_F(AnswerStudyTest, ProvesEachAwaitedCallAfterSlowWork) {
  RunRequests(kSpans, [](Script& script, Micros time) {
    const Micros found = Lookup(script, time + SlowWork(script));
    script.Request(kFront, time, Lookup(script, found + script.Work(), kStore) + script.Work());
  });
  EXPECT_GT(Moved(kStore, pb::Evidence::AWAITED_CALL), kConvincing);
  EXPECT_GT(Moved(kNames, pb::Evidence::AWAITED_CALL), kConvincing);
  EXPECT_GT(RippleStatistic(Evidence(kFront, kNames, pb::Evidence::ANSWER_RIPPLE)), kConvincing);
}

TEST_F(AnswerStudyTest, DoesNotCreditACallThatANeighbourWaitsFor) {
  RunRequests(kSpans, [](Script& script, Micros time) {
    const Micros start = time + SlowWork(script);
    const Micros answered = script.CallSide(start, Lookup(script, start + script.Work()) + script.Work());
    script.Request(kFront, time, answered + script.Work());
  });
  EXPECT_LT(Moved(kNames, pb::Evidence::AWAITED_CALL), kUnconvincing);
}

TEST_F(AnswerStudyTest, DoesNotCreditTheCallersEarlierCall) {
  RunRequests(kSpans, [](Script& script, Micros time) {
    const Micros arrival = Lookup(script, time) + script.Work();
    script.Request(kFront, arrival, arrival + script.Work());
  });
  EXPECT_LT(Moved(kNames, pb::Evidence::AWAITED_CALL), kUnconvincing);
}

TEST_F(AnswerStudyTest, DoesNotCreditAReplyThatAHoldBringsInLineWithTheAnswer) {
  RunRequests(kSpans, [](Script& script, Micros time) {
    script.Call(kNames, time + 1000, script.Between(1000, 5000), script.Flip(Script::kReplyHold));
    script.Request(kFront, time, time + script.Between(7000, 12000));
  });
  EXPECT_LT(Moved(kNames, pb::Evidence::AWAITED_CALL), kUnconvincing);
}

TEST_F(AnswerStudyTest, ACallMadeTogetherWithAnAwaitedOneIsItsCompanion) {
  RunRequests(kSpans, [](Script& script, Micros time) {
    const Micros start = time + UnevenWork(script);
    script.Call(kStore, start, 300);
    script.Request(kFront, time, Lookup(script, start + kConnect) + script.Work());
  });
  EXPECT_GT(Moved(kStore, pb::Evidence::SURE_COMPANION), kConvincing);
  EXPECT_LT(Moved(kStore, pb::Evidence::AWAITED_CALL), kUnconvincing);
}

TEST_F(AnswerStudyTest, ACallThatOnlyFollowsTheSameArrivalIsNoCompanion) {
  RunRequests(kSpans, [](Script& script, Micros time) {
    script.Call(kStore, time + UnevenWork(script), 300);
    script.Request(kFront, time, Lookup(script, time + UnevenWork(script)) + script.Work());
  });
  EXPECT_GT(Moved(kNames, pb::Evidence::AWAITED_CALL), kConvincing);
  EXPECT_LT(Together(), kUnconvincing);
}

TEST_F(AnswerStudyTest, ACallOnTheSameTickOfATimerIsNoCompanion) {
  constexpr Micros kTick = 10 * kMillisecond;
  RunRequests(kSpans, [](Script& script, Micros time) {
    const Micros tick = (time / kTick + 2) * kTick;
    script.Call(kStore, tick + script.Between(0, 60), 300);
    script.Request(kFront, time, Lookup(script, tick + script.Between(60, 120)) + script.Work());
  });
  EXPECT_GT(Moved(kNames, pb::Evidence::AWAITED_CALL), kConvincing);
  EXPECT_LT(Together(), kUnconvincing);
}

TEST_F(AnswerStudyTest, ACallOfANeighbourInTheGroupIsNoCompanion) {
  RunRequests(kSpans, [](Script& script, Micros time) {
    const Micros start = time + UnevenWork(script);
    script.CallSide(start, script.Call(kStore, start + script.Between(300, 400), 300) + script.Work());
    script.Request(kFront, time, Lookup(script, start + kConnect) + script.Work());
  });
  EXPECT_GT(Moved(kNames, pb::Evidence::AWAITED_CALL), kConvincing);
  EXPECT_LT(Together(), kUnconvincing);
}

// `store` is too quiet to hold, and the call to `names` is proved.
class CallBetweenTest : public AnswerStudyTest {
 protected:
  // `goes_on(start, reply)` is when the request makes its second call.
  void Play(const std::function<Micros(Script&, Micros, Micros)>& goes_on) {
    constexpr size_t kQuiet = 5;
    briefing().add_vouching(PairOf(kFront, kNames));
    Observer::Run(3 * kSpans, [&](Script& script) {
      for (const Micros time : script.RandomTimes(kQuiet)) {
        const Micros start = time + script.Work();
        const Micros reply = script.Call(kStore, start, script.Between(1000, 3000));
        script.Request(kFront, time, Lookup(script, goes_on(script, start, reply)) + script.Work());
      }
    });
  }
};

TEST_F(CallBetweenTest, RestsOnALaterCallThatWaitsForIt) {
  Play([](Script& script, Micros, Micros reply) { return reply + script.Work(); });
  EXPECT_GT(Together(), kConvincing);
}

TEST_F(CallBetweenTest, IsNotTheRequestsIfThatOnlyTakesAsLong) {
  Play([](Script& script, Micros start, Micros) { return start + script.Between(3000, 3600); });
  EXPECT_LT(Together(), kUnconvincing);
}

TEST_F(AnswerStudyTest, NothingIsACompanionOfALeadWhoseHoldsMoveNothing) {
  RunRequests(kSpans, [](Script& script, Micros time) {
    const Micros start = time + UnevenWork(script);
    const Coin coin = script.Flip(Script::kReplyHold);
    script.Call(kStore, start, 300);
    const Micros reply = script.Call(kNames, start + kConnect, script.Between(2000, 20000), coin);
    script.Request(kFront, time, reply - Script::Held(coin) + script.Work());
  });
  EXPECT_LT(Moved(kNames, pb::Evidence::AWAITED_CALL), kUnconvincing);
  EXPECT_LT(Together(), kUnconvincing);
}

}  // namespace
}  // namespace ripplemap
