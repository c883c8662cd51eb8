#include <gmock/gmock.h>

#include "engine/analyzer/test_traffic.h"
#include "engine/span/pair.h"
#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

constexpr int kSpans = 40;
constexpr double kConvincing = 20;
constexpr double kUnconvincing = 3;

Micros Connect(Script& script) { return script.Between(45, 70); }

// A request that works for long and then waits for `names`. Returns when that call starts.
Micros RequestWithLookup(Script& script, Micros time) {
  const Micros start = time + script.Between(2000, 9000);
  const Micros reply =
      script.Call(kNames, start, script.Between(2000, 9000), script.Flip(Script::kReplyHold));
  script.Request(kFront, time, reply + script.Work());
  return start;
}

class BurstsTest : public testing::Test, protected Observer {
 protected:
  double InLine(ServiceId callee) {
    return MovedStatistic(Evidence(kFront, callee, pb::Evidence::SURE_COMPANION));
  }
  const pb::HostSummary::Link* Place(ServiceId callee) const {
    for (const auto& link : summary().links()) {
      if (link.callee() == callee && link.tie() == pb::HostSummary::Link::IN_LINE) return &link;
    }
    return nullptr;
  }
};

TEST_F(BurstsTest, ALineIsFollowedPastACallToANeighbour) {
  RunRequests(kSpans, [](Script& script, Micros time) {
    const Micros second = RequestWithLookup(script, time) + Connect(script);
    script.CallSide(second, second + 500);
    script.Call(kStore, second + Connect(script), 900);
  });
  EXPECT_GT(InLine(kSide), kConvincing);
  EXPECT_GT(InLine(kStore), kConvincing);
}

TEST_F(BurstsTest, AnotherProcessKeepsNoPlaceAtAnyOffset) {
  for (Micros offset = -120; offset <= 120; offset += 15) {
    Observer observer;
    observer.RunRequests(kSpans / 2, [&](Script& script, Micros time) {
      const Micros jitter = script.Between(-30, 30) + script.Between(-30, 30);
      script.Call(kStore, RequestWithLookup(script, time) + offset + jitter, 300);
    });
    EXPECT_TRUE(observer.Evidence(kFront, kStore, pb::Evidence::SURE_COMPANION).empty()) << offset;
  }
}

TEST_F(BurstsTest, AProxyThatPassesTheCallOnAtOnceKeepsNoPlace) {
  RunRequests(kSpans, [](Script& script, Micros time) {
    const Micros second = RequestWithLookup(script, time) + Connect(script);
    const Micros reply = script.Call(kStore, second + Connect(script), script.Between(300, 1500));
    script.CallSide(second, reply + script.Between(20, 60));
  });
  EXPECT_LT(InLine(kStore), kUnconvincing);
}

TEST_F(BurstsTest, ARareCallOfABusyServiceIsFoundAndNotOverrated) {
  constexpr size_t kRequests = 1500;
  constexpr size_t kOneIn = 500;
  briefing().add_vouching(PairOf(kFront, kSide));
  Observer::Run(4 * kSpans, [](Script& script) {
    size_t count = 0;
    for (const Micros time : script.RandomTimes(kRequests)) {
      const Micros lead = RequestWithLookup(script, time);
      script.Call(kSide, lead - Connect(script), 300);
      if (++count % kOneIn == 0) script.Call(kStore, lead + Connect(script), 300);
    }
  });
  EXPECT_GT(MovedStatistic(Evidence(kFront, kStore, pb::Evidence::COMPANION)), kConvincing);
  ASSERT_NE(Place(kStore), nullptr);
  EXPECT_LT(Place(kStore)->calls_per_request(), 1.3 / kOneIn);
}

TEST_F(BurstsTest, ARareCallNextToTheSeedAloneMayBeANeighbours) {
  RunRequests(kSpans, [](Script& script, Micros time) {
    const Micros lead = RequestWithLookup(script, time);
    if (script.Between(0, 9) == 0) script.Call(kStore, lead + Connect(script), 300);
  });
  EXPECT_EQ(Place(kStore), nullptr);
}

TEST_F(BurstsTest, APlaceGoesWithItsCalls) {
  RunRequests(kSpans, [](Script& script, Micros time) {
    script.Call(kStore, RequestWithLookup(script, time) + Connect(script), 300);
  });
  ASSERT_NE(Place(kStore), nullptr);
  RunRequests(kSpans, [](Script& script, Micros time) { RequestWithLookup(script, time); });
  EXPECT_EQ(Place(kStore), nullptr);
}

}  // namespace
}  // namespace ripplemap
