// Each test writes `front`'s requests, and asks which bets would find its call to `store` absent.
#include "engine/analyzer/absence.h"

#include <gtest/gtest.h>

#include "engine/analyzer/test_traffic.h"
#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

class AbsenceTest : public testing::Test {
 protected:
  using Serve = std::function<void(Script&, Micros start)>;

  // 40 requests a second, at random unless `period` is set, beside 10 calls a second by others.
  void Run(const Serve& serve, Micros period = 0) {
    pb::Briefing::Watch& watch = *briefing_.add_watches();
    watch.set_caller(kFront);
    watch.set_callee(kStore);
    watch.add_neighbours(kSide);
    book_.emplace(briefing_);
    HostFacts facts;
    for (const ServiceId service : {kFront, kSide}) facts.services.Of(service);
    for (int span = 0; span < kSpans; ++span) {
      Script script(kFirstSpan + span);
      std::vector<Micros> starts = script.RandomTimes(200);
      if (period != 0) {
        starts.clear();
        for (Micros start = 0; start < kSpanLength; start += period) starts.push_back(start);
      }
      for (const Micros start : starts) serve(script, start);
      for (const Micros start : script.RandomTimes(50)) script.Call(kStore, start);
      StudyWatch(watch,
                 Timeline(
                     script.span(), [](HostId) { return Micros{0}; }, facts),
                 facts, *book_);
    }
  }
  bool Absent(pb::Evidence::Kind kind, double margin = 0.2) {
    return AbsentStatistic(book_->TallyOf({kFront, kStore, kind}), margin) > 12;
  }

  // Returns when `side` begins its work.
  static Micros CallSide(Script& script, Micros start) {
    const Coin coin = script.Flip();
    script.Request(kSide, start, start + Script::Held(coin) + 2000, coin, kApp);
    return start + Script::Held(coin);
  }

 private:
  static constexpr int kSpans = 300;

  pb::Briefing briefing_;
  std::optional<EvidenceBook> book_;
};

TEST_F(AbsenceTest, AVanishedCallIsAbsent) {
  Run([](Script& script, Micros start) { script.Request(kFront, start, start + 3000); });
  EXPECT_TRUE(Absent(pb::Evidence::ABSENCE));
  EXPECT_TRUE(Absent(pb::Evidence::ABSENCE_BY_EARLIER));
}

TEST_F(AbsenceTest, ACallAtTheEndOfALongRequestIsNot) {
  Run([](Script& script, Micros start) {
    script.Request(kFront, start, script.Call(kStore, start + 60'000));
  });
  EXPECT_FALSE(Absent(pb::Evidence::ABSENCE));
}

TEST_F(AbsenceTest, RequestsLikeClockworkDoNotCancelEachOther) {
  Run([](Script& script, Micros start) { script.Request(kFront, start, script.Call(kStore, start + 500)); },
      2000);
  EXPECT_FALSE(Absent(pb::Evidence::ABSENCE));
}

TEST_F(AbsenceTest, TheClientsCallJustBeforeCancelsOnlyTheNearCount) {
  Run([](Script& script, Micros start) {
    const Micros arrives = script.Call(kStore, start) + 100;
    script.Request(kFront, arrives, script.Call(kStore, arrives + 500));
  });
  EXPECT_TRUE(Absent(pb::Evidence::ABSENCE, 0.5));
  EXPECT_FALSE(Absent(pb::Evidence::ABSENCE_BY_EARLIER, 0.5));
}

TEST_F(AbsenceTest, ACallThatMovedBehindANeighbourIsAbsentButForIt) {
  Run([](Script& script, Micros start) {
    script.Request(kFront, start, script.Call(kStore, CallSide(script, start + 500) + 500) + 1000);
  });
  EXPECT_FALSE(Absent(pb::Evidence::ABSENCE));
  EXPECT_TRUE(Absent(pb::Evidence::ABSENCE_BUT_FOR_NEIGHBOURS));
  EXPECT_TRUE(Absent(pb::Evidence::ABSENCE_BUT_FOR_NEIGHBOURS_BY_EARLIER));
  EXPECT_TRUE(Absent(pb::Evidence::ABSENCE_IN_HOLDS));
}

TEST_F(AbsenceTest, ACallBesideTheNeighboursIsLeftOver) {
  Run([](Script& script, Micros start) {
    script.Call(kStore, start + 1200);
    script.Request(kFront, start, script.Call(kStore, CallSide(script, start + 500) + 500) + 1000);
  });
  EXPECT_FALSE(Absent(pb::Evidence::ABSENCE_BUT_FOR_NEIGHBOURS));
}

TEST_F(AbsenceTest, ACallBesideAnIdleNeighbourGoesAheadOfItsHolds) {
  Run([](Script& script, Micros start) {
    script.Call(kStore, start + 600);
    script.Request(kFront, start, CallSide(script, start + 500) + 2500);
  });
  EXPECT_FALSE(Absent(pb::Evidence::ABSENCE_IN_HOLDS));
}

}  // namespace
}  // namespace ripplemap
