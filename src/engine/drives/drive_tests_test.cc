#include "engine/drives/drive_tests.h"

#include <gmock/gmock.h>

#include <random>

#include "engine/span/claim_key.h"
#include "engine/span/test_catalog.h"

namespace ripplemap {
namespace {

constexpr double kProof = 12;
constexpr double kNoSign = 4;
constexpr Offset kHold = 2500;

// kFront, on kApp, answers each request after 2 ms, and the host calls kStore once for each.
struct Scene {
  bool sequel = false;  // the call follows the answer, by way of the client; or else it follows the request
  Offset tick = kMillisecond;
  Offset clock_ahead = 0;  // the exporter's, at the start
  int drift_ppm = 0;
  double new_connections = 1;  // the share of the requests that open one
  Offset answer_gets = kHold;  // of its hold
  // The record says that, this long after the request, some of the answer got none of the hold.
  uint32_t told_unheld_after = 0;
  double in_step = 0;  // the share of the calls that a neighbour makes at that time, whatever is held
  int handshake_turns = 0;
  bool says_goodbye = false;
  Sensor sensor = Sensor::kConnections;
  pb::Briefing briefing;

  HostSpan Next() {
    HostSpan span{.host = kApp, .span = kFirstSpan + spans, .owners = {{}}};
    span.sensor = sensor;
    span.channels = {{.inbound = true, .service = kFront, .peers = {{.host = kEdge}}},
                     {.service = kStore, .peers = {{.host = kData}}}};
    for (Offset at = 50'000; at < kWholeSpan - 200'000; at += Between(5'000, 45'000)) AddRequest(at, span);
    for (int i = 0; i < 250; ++i)
      span.channels[1].requests.push_back(Stamp(Between(0, kWholeSpan - 200'000)));
    std::ranges::sort(span.channels[1].requests, {}, &Message::at);
    span.channels[0].peers[0].requests = span.channels[0].requests.size();
    ++spans;
    return span;
  }

  // The highest statistic in five minutes.
  double Run() {
    const Catalog catalog(TestCatalog());
    Tally tally;
    double highest = 0;
    while (spans < 5 * kMinute / kSpanLength) {
      HostSpan span = Next();
      pb::HostReport report;
      tests.Analyze(catalog, briefing, span, tick, report);
      for (const pb::Evidence& evidence : report.evidence()) {
        EXPECT_EQ(evidence.claim(), ClaimOf(kFront, ClaimKind::kDrives, kStore));
        tally.Add(evidence.tally());
      }
      highest = std::max(highest, RippleStatistic(tally));
    }
    bet = !tally.empty();
    return highest;
  }

  DriveTests tests;
  bool bet = false;
  SpanId spans = 0;
  std::mt19937 random{1};  // NOLINT(cert-msc51-cpp): tests must repeat

 private:
  Offset Between(Offset least, Offset most) { return std::uniform_int_distribution(least, most)(random); }
  Message Stamp(Offset at) {
    at += clock_ahead + static_cast<Offset>(drift_ppm * (spans * kSpanLength + at) / kSecond);
    const auto port = static_cast<uint16_t>(random());
    return {.at = at - at % tick, .name = port, .connection = port};
  }
  void AddRequest(Offset at, HostSpan& span) {
    Swap swap = {.service = kFront, .client = kEdge, .holder = kApp, .at = at};
    if (std::bernoulli_distribution(new_connections)(random)) {
      swap.handshake_us = 200;
      swap.connection = span.channels[0].requests.emplace_back(Stamp(at - 200)).connection;
    }
    if (random() % 50 == 0) swap.coin = {.odds = kOddsOfSwap, .hold_us = kHold, .marked = random() % 2 == 0};
    const bool on_answer = swap.coin.flipped() && !swap.coin.marked;
    if (on_answer) swap.unheld_after_us = told_unheld_after;
    const bool moves = in_step == 0 || !std::bernoulli_distribution(in_step)(random);
    const Offset read = at + (swap.coin.marked && moves ? kHold : 0);
    const Offset cause = sequel ? read + 2000 + (on_answer ? answer_gets : 0) : read;
    span.channels[1].requests.push_back(Stamp(cause + Between(300, 340)));
    for (int turn = 0; turn < handshake_turns + (says_goodbye ? 2 : 0); ++turn) {
      if (turn == handshake_turns) continue;
      const Offset from = turn < handshake_turns ? at - 400 * (handshake_turns - turn) : at + 3000;
      span.swaps.push_back(
          {.service = kFront, .holder = kApp, .at = from, .turn = static_cast<uint8_t>(turn)});
    }
    swap.turn = handshake_turns;
    span.swaps.push_back(swap);
  }
};

TEST(Drives, ACallThatFollowsTheRequestIsProved) { EXPECT_GT(Scene().Run(), kProof); }

TEST(Drives, CallsThatOnlyKeepStepProveNothingAndHideNoOthers) {
  EXPECT_LT((Scene{.in_step = 1}.Run()), kNoSign);
  EXPECT_GT((Scene{.in_step = 0.5}.Run()), kProof);
}

TEST(Drives, ConnectionsTieAWrongClockForPooledRequestsToo) {
  EXPECT_GT((Scene{.clock_ahead = -9000, .drift_ppm = 200, .new_connections = 0.05}.Run()), kProof);
  EXPECT_LT((Scene{.clock_ahead = -9000, .drift_ppm = 200, .new_connections = 0}.Run()), kProof);
}

TEST(Drives, ACallThatFollowsTheAnswerIsNotProved) {
  for (const Offset tick : {1, 1000}) {
    Scene scene{.sequel = true, .tick = tick};
    EXPECT_LT(scene.Run(), kNoSign);
    EXPECT_TRUE(scene.bet);
  }
}

TEST(Drives, AnAnswerThatMissedItsHoldCountsAgainstTheClaim) {
  EXPECT_GT((Scene{.sequel = true, .answer_gets = 0}.Run()), kProof) << "that is the danger";
  EXPECT_LT((Scene{.sequel = true, .answer_gets = 0, .told_unheld_after = 2000}.Run()), kNoSign);
}

TEST(Drives, SoDoesAnUnheldPartThatTheClientNeverWaitsFor) {
  EXPECT_LT((Scene{.sequel = true, .told_unheld_after = 6000}.Run()), kNoSign);
}

TEST(Drives, ALateAnswerCostsNothingWhileTheClockIsSure) {
  EXPECT_GT((Scene{.told_unheld_after = 400'000}.Run()), kProof);
  EXPECT_LT((Scene{.new_connections = 0, .told_unheld_after = 400'000}.Run()), kNoSign);
}

TEST(Drives, APoolsNextAnswerMayComeSoonerWhereTheHolderRecordsTheCalls) {
  EXPECT_GT((Scene{.tick = 1, .told_unheld_after = 15'000, .sensor = Sensor::kRequests}.Run()), kProof);
  EXPECT_LT((Scene{.tick = 1, .told_unheld_after = 15'000}.Run()), kNoSign);
}

TEST(Drives, NoClockCanTellTheTwoHoldsApart) {
  for (const Offset tick : {1, 1000})
    EXPECT_LT((Scene{.sequel = true, .tick = tick, .answer_gets = kHold - 125}.Run()), kNoSign);
}

TEST(Drives, HoldsAreAskedForOnlyOnceALawPromisesSomething) {
  const auto wishes_of = [](const Scene& scene) {
    pb::Wishes wishes;
    scene.tests.AddWishes(wishes);
    return wishes;
  };
  Scene fresh;
  HostSpan span = fresh.Next();
  span.swaps.clear();
  pb::HostReport report;
  fresh.tests.Analyze(Catalog(TestCatalog()), {}, span, 1, report);
  const pb::Wish first = wishes_of(fresh).list().at(0);
  EXPECT_EQ(first.kind(), pb::Wish::SWAPS);
  EXPECT_THAT(first.servers(), testing::ElementsAre(kEdge));
  EXPECT_EQ(first.rule().share(), kTrialChanceScale);
  EXPECT_EQ(first.rule().odds(), 0);
  fresh.Run();
  EXPECT_GT(wishes_of(fresh).list().at(0).rule().odds(), 0);

  Scene settled;
  settled.briefing.add_settled(ClaimOf(kFront, ClaimKind::kDrives, kStore));
  settled.Run();
  EXPECT_FALSE(settled.bet);
  EXPECT_THAT(wishes_of(settled).list(), testing::IsEmpty());
}

TEST(Drives, AShortTestGetsItsHoldsFaster) {
  const auto odds_in = [](Scene scene) {
    scene.Run();
    pb::Wishes wishes;
    scene.tests.AddWishes(wishes);
    return wishes.list().at(0).rule().odds();
  };
  const uint32_t odds = odds_in({});
  EXPECT_NEAR(40.0 * odds / int{kTrialChanceScale}, 2, 0.4) << "holds a second";
  EXPECT_LT(odds_in({.in_step = 0.7}), odds);
}

TEST(Drives, HoldsPassOverAHandshakeButNotOverTheRequestBeforeAGoodbye) {
  for (const int handshake_turns : {0, 2}) {
    for (const bool says_goodbye : {false, true}) {
      Scene scene{.handshake_turns = handshake_turns, .says_goodbye = says_goodbye};
      EXPECT_GT(scene.Run(), kProof);
      pb::Wishes wishes;
      scene.tests.AddWishes(wishes);
      EXPECT_EQ(wishes.list().at(0).rule().first_turn(), handshake_turns);
    }
  }
}

TEST(Sampling, FindsTheRateOfAPoolThatNoRecordShows) {
  constexpr size_t kInSpan = 50'000;
  Sampling sampling;
  for (int span = 0; span < 100; ++span) sampling.Add(kInSpan * sampling.share() / kTrialChanceScale, 0);
  EXPECT_NEAR(sampling.per_s(), 10'000, 100);
  EXPECT_EQ(sampling.share(), kTrialChanceScale / 256);
}

TEST(Sampling, LeavesOutTheClientsThatNoHolderReports) {
  constexpr size_t kReportable = 750;
  constexpr size_t kConnections = 1250;
  Sampling sampling;
  for (int span = 0; span < 4; ++span) sampling.Add(0, kConnections);
  EXPECT_EQ(sampling.share(), kTrialChanceScale / 4);
  sampling.Add(10, kConnections);
  sampling.Add(kReportable * sampling.share() / kTrialChanceScale, kConnections);
  EXPECT_NEAR(sampling.per_s(), 150, 1);
}

}  // namespace
}  // namespace ripplemap
