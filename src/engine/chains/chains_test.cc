#include <gmock/gmock.h>

#include "engine/chains/host_chains.h"
#include "engine/core/test_traffic.h"
#include "engine/span/claim_key.h"
#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

TEST(Timeline, ARequestOnAnothersHeelsIsNotLone) {
  HostSpan span = TestTraffic().Next();
  const StreamMaker maker(span, 1);
  TimelineMaker timelines;
  const auto draw = [&](SpanId id, const Channel& channel) {
    return timelines.Make(id, std::array{&channel}, std::array{maker.Make(channel)});
  };
  draw(kFirstSpan - 1, span.channels[0]);
  const Timeline timeline =
      draw(kFirstSpan, {.inbound = true,
                        .service = kFront,
                        .peers = {{.host = kEdge}},
                        .requests = {{.at = 2'000'000, .name = 5}, {.at = 2'000'600}},
                        .replies = {{.at = 1000, .connection = 7}, {.at = 2'000'500}, {.at = 2'009'000}}});
  EXPECT_THAT(timeline.idle, ElementsAre(FieldsAre(1000, 2'000'000), FieldsAre(2'000'500, 2'000'600),
                                         FieldsAre(2'009'000, kWholeSpan)));
  ASSERT_EQ(timeline.lone.size(), 1);
  EXPECT_EQ(timeline.lone[0].name, 5);
  EXPECT_EQ(timeline.lone[0].end, 2'000'500);
}

TEST(TimerWatch, FindsTwoTimersOnOneHost) {
  Channel channel = TestTraffic().Next().channels[0];
  TimerWatch timers;
  EXPECT_THAT(timers.Add(kFirstSpan, channel), ElementsAre(false));
  channel.requests.clear();
  for (Offset at = 0; at < kWholeSpan; at += 100'000)
    channel.requests.insert(channel.requests.end(), {{.at = at}, {.at = at + 7000}});
  EXPECT_THAT(timers.Add(kFirstSpan + 1, channel), ElementsAre(true));
}

TEST(Tracer, GivesUpOnAKindOfCallThatIsMadeWhileIdle) {
  constexpr Offset kIdle = 500;
  constexpr Offset kLone = 1500;
  constexpr Offset kCrowded = 2500;
  Tracer tracer;
  tracer.Add(kFirstSpan, {.idle = {{.start = 0, .end = 1000}}, .lone = {{{.start = 1000, .end = 2000}}}}, {});
  EXPECT_NE(tracer.Trace(kLone, kStore, kNames), nullptr);
  EXPECT_EQ(tracer.Trace(kCrowded, kStore, kNames), nullptr);
  for (int i = 0; i < 8; ++i) EXPECT_EQ(tracer.Trace(kIdle, kStore, kNames), nullptr);
  EXPECT_EQ(tracer.Trace(kLone, kStore, kNames), nullptr);
  EXPECT_NE(tracer.Trace(kLone, kStore, kSide), nullptr);
}

// One host's kFront takes requests from kData's host, and calls kStore.
class Chaining : public testing::Test {
 protected:
  pb::HostReport Analyze(HostSpan span) {
    span.channels[0].peers[0].host = kData;
    pb::HostReport report;
    chains_.Analyze(catalog_, span, StreamMaker(span, 1), briefing_, report);
    return report;
  }
  double StatisticOfProbes(int spans) {
    Tally tally;
    for (int i = 0; i < spans; ++i) {
      const pb::HostReport report = Analyze(traffic_.Next());
      for (const pb::Probe& probe : report.probes()) tally.Add(probe.bet().tally());
    }
    return RippleStatistic(tally);
  }
  // Asks about each of a span's calls, for trials on kStore's calls to kNames. Returns the next report.
  pb::HostReport AskAboutCalls(const std::vector<ServiceId>& path) {
    HostSpan span = traffic_.Next();
    briefing_.clear_probes();
    for (const Message& call : span.channels[1].requests) {
      pb::Probe& probe = *briefing_.add_probes();
      probe.mutable_bet()->set_output(KeyOf(kNames, false));
      probe.set_span(span.span);
      probe.mutable_path()->Assign(path.begin(), path.end());
      probe.set_name(call.name);
    }
    pb::HostReport report = Analyze(std::move(span));
    for (size_t hop = 0; hop < path.size(); ++hop) report = Analyze(traffic_.Next());
    return report;
  }

  const Catalog catalog_{TestCatalog()};
  TestTraffic traffic_;
  pb::Briefing briefing_;
  HostChains chains_;
};

TEST_F(Chaining, SendsItsBetsToTheClientsHost) { EXPECT_GT(StatisticOfProbes(30), 20); }

TEST_F(Chaining, ProvesNothingIfMarksHoldNothing) {
  traffic_.holds_work = false;
  EXPECT_LT(StatisticOfProbes(100), 5);
}

TEST_F(Chaining, CountsAProbeOnceAndPassesItOn) {
  StatisticOfProbes(10);
  AskAboutCalls({kStore});
  const pb::HostReport report = AskAboutCalls({kStore});
  ASSERT_GT(report.evidence_size(), briefing_.probes_size() / 2);
  EXPECT_EQ(report.evidence(0).claim(), ClaimOf(kFront, ClaimKind::kReaches, kNames));
  EXPECT_THAT(report.probes().rbegin()->path(), ElementsAre(kStore, kFront));
  EXPECT_THAT(Analyze(traffic_.Next()).evidence(), IsEmpty());
}

TEST_F(Chaining, DropsAProbeIfHoldsOnRequestsDoNotMoveItsCallee) {
  traffic_.calls_follow_requests = false;
  StatisticOfProbes(10);
  AskAboutCalls({kStore});
  EXPECT_THAT(AskAboutCalls({kStore}).evidence(), IsEmpty());
}

TEST_F(Chaining, DropsAProbeThatHasPassedTheSameService) {
  StatisticOfProbes(10);
  AskAboutCalls({kSide, kStore});
  EXPECT_THAT(AskAboutCalls({kSide, kStore}).evidence(), testing::Not(IsEmpty()));
  EXPECT_THAT(AskAboutCalls({kFront, kStore}).evidence(), IsEmpty());
}

}  // namespace
}  // namespace ripplemap
