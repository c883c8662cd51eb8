#include "engine/mapper/gains/pulse_spans.h"

#include <gmock/gmock.h>

#include "engine/pulse/wire.h"
#include "engine/span/test_catalog.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

pb::Catalog StoreOnTwoHosts() {
  pb::Catalog catalog = TestCatalog();
  catalog.mutable_services(kStore)->add_hosts("edge");
  return catalog;
}

// kApp has the sums of kFront, and the two other hosts have logs of kStore. Spans count from kFirstSpan.
class PulseSpansTest : public testing::Test {
 protected:
  PulseSpansTest() {
    for (const HostId host : {kApp, kData, kEdge}) spans_.Await(host, kFirstSpan - 1, now_);
  }

  void Report(std::initializer_list<HostId> hosts, SpanId span, Micros clock_error = 0,
              bool untested = false) {
    for (const HostId host : hosts) {
      pb::HostReport report;
      report.set_host(host);
      report.set_span(kFirstSpan + span);
      report.set_untested(untested);
      report.mutable_pulses()->set_clock_ahead_us(kHour + clock_error);
      pb::HostPulses::Instance& instance = *report.mutable_pulses()->add_instances();
      instance.set_service(host == kApp ? kFront : kStore);
      host == kApp ? instance.set_sums("sums") : instance.set_log(Pack(PulseLog{.odds = 600, .coin_id = 7}));
      spans_.Add(report, now_);
      for (PulseSpans& other : others_) other.Add(report, now_);
    }
  }

  std::vector<std::string> Taken() {
    std::vector<std::string> taken;
    spans_.Close(catalog_, now_);
    const auto trusts = [&](ServiceId id, SpanId) { return id != misnamed_; };
    while (const auto span =
               spans_.Take(catalog_, now_, {closed_for_, trusts, [](ServiceId) { return true; }})) {
      taken.push_back(std::to_string(span->span - kFirstSpan) + (span->sums.contains(kFront) ? " sums" : "") +
                      (span->trials[kStore].odds != 0 ? " trials" : ""));
    }
    return taken;
  }

  Catalog catalog_{StoreOnTwoHosts()};
  PulseSpans spans_{Shard{}};
  Micros now_ = SpanStart(kFirstSpan + 3);
  std::vector<PulseSpans> others_;  // shards
  Micros closed_for_ = 0;
  ServiceId misnamed_ = kNoService;
};

TEST_F(PulseSpansTest, WaitsForAHostThatReportsLate) {
  for (const SpanId span : {0, 1, 2}) Report({kApp, kData}, span);
  now_ += kMinute;
  EXPECT_THAT(Taken(), IsEmpty());
  for (const SpanId span : {0, 1}) Report({kEdge}, span);
  EXPECT_THAT(Taken(), ElementsAre("0 sums trials", "1 sums trials"));
}

TEST_F(PulseSpansTest, GivesNoSpanTwiceAfterARestart) {
  spans_.RestartAfter(kFirstSpan);
  for (const SpanId span : {0, 1}) Report({kApp, kData, kEdge}, span);
  EXPECT_THAT(Taken(), ElementsAre("1 sums trials"));
  Report({kApp, kData, kEdge}, 1);
  EXPECT_THAT(Taken(), IsEmpty());
}

TEST_F(PulseSpansTest, OneIncompleteSpanVoidsTheTrialsOfAllInstances) {
  Report({kApp, kData}, 0);
  Report({kEdge}, 0, 0, /*untested=*/true);
  EXPECT_THAT(Taken(), ElementsAre("0 sums"));
}

TEST_F(PulseSpansTest, ADeadHostVoidsTrialsOnlyWhileItMayStillHold) {
  Report({kApp, kData}, 0);
  now_ += 3 * kMinute;
  Report({kApp, kData}, 36);
  EXPECT_THAT(Taken(), ElementsAre("0 sums", "36 sums trials"));
}

TEST_F(PulseSpansTest, LeavesOutAHostWhoseClockDiffersFromMost) {
  Report({kApp}, 0, 11 * kMillisecond);
  Report({kData, kEdge}, 0);
  Report({kApp, kData}, 1);
  Report({kEdge}, 1, -11 * kMillisecond);
  Report({kApp, kData}, 2);
  Report({kEdge}, 2, 9 * kMillisecond);
  EXPECT_THAT(Taken(), ElementsAre("0 trials", "1 sums", "2 sums trials"));
}

TEST_F(PulseSpansTest, LeavesOutAServiceWhoseNameIsInDoubt) {
  for (const SpanId span : {0, 1}) {
    misnamed_ = span == 0 ? kFront : kStore;
    Report({kApp, kData, kEdge}, span);
    EXPECT_THAT(Taken(), ElementsAre(span == 0 ? "0 trials" : "1 sums"));
  }
}

TEST_F(PulseSpansTest, AServiceThatHasLostAHostHasNoTrialsForAWhile) {
  spans_.Void(kStore, kFirstSpan);
  for (const SpanId span : {0, 1}) Report({kApp, kData, kEdge}, span);
  EXPECT_THAT(Taken(), ElementsAre("0 sums", "1 sums trials"));
}

TEST_F(PulseSpansTest, SumsThatComeApartCountOnceAndOnlyWithTheirHostsReport) {
  closed_for_ = kSecond;
  spans_.AddSums(kFirstSpan, kData, kStore, "early", now_);
  Report({kApp, kData}, 0);
  Report({kEdge}, 0, 0, /*untested=*/true);
  EXPECT_THAT(Taken(), IsEmpty());
  for (const HostId host : {kApp, kData, kEdge}) spans_.AddSums(kFirstSpan, host, kStore, "late", now_);

  const auto yes = [](auto...) { return true; };
  EXPECT_THAT(spans_.Take(catalog_, now_ + kSecond, {kSecond, yes, yes}).value().sums.at(kStore),
              testing::UnorderedElementsAre("early", "late"));
}

class PulseSpansOfThreeShards : public PulseSpansTest {
 protected:
  PulseSpansOfThreeShards() {
    spans_ = PulseSpans({kFront, 3});
    others_ = {PulseSpans({kSide, 3}), PulseSpans({kStore, 3})};
  }
  void Relay() {
    for (PulseSpans& other : others_) {
      for (const std::string& trials : other.Close(catalog_, now_)) spans_.AddTrials(trials, now_);
    }
  }
};

TEST_F(PulseSpansOfThreeShards, BetsWaitForTheTrialsThatTheOthersHaveJoined) {
  Report({kApp, kData, kEdge}, 0);
  EXPECT_THAT(Taken(), IsEmpty());
  Relay();
  EXPECT_THAT(Taken(), ElementsAre("0 sums trials"));
}

TEST_F(PulseSpansOfThreeShards, OneThatHasStoppedHoldsTheOtherUpOnlyForAWhile) {
  Report({kApp, kData, kEdge}, 0);
  Taken();
  now_ += kMinute;
  EXPECT_THAT(Taken(), ElementsAre("0 sums"));
  Relay();
  EXPECT_THAT(Taken(), IsEmpty());
}

}  // namespace
}  // namespace ripplemap
