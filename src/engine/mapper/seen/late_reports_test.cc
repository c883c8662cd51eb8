// Reports that are incomplete, late or read again list their clients, and count nothing.
#include "engine/mapper/shards.h"
#include "engine/mapper/test_clients.h"

namespace ripplemap {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

TEST_F(Clients, OfAnIncompleteSpanAreListedButNotCounted) {
  pb::HostReport report;
  report.set_host(kData);
  report.set_span(span_);
  report.set_untested(true);
  *report.mutable_sightings()->add_flows() = VisitTo(kStore);
  (*report.mutable_sightings()->add_flows() = RequestsTo(kStore)).add_clients(kEdge);
  mapper_->Absorb(SplitReport(report, 1)[0]);
  Pass(kMinute);
  EXPECT_THAT(Seen(), UnorderedElementsAre("app > store", "edge > store", "11.0.0.1 > store"));
  EXPECT_EQ(map_.requests_per_s().at("store"), 0);
}

TEST_F(Clients, OfALateReportAreListedAndShutOutNoOther) {
  pb::HostReport late;
  late.set_host(kData);
  late.set_span(span_ + 1);
  late.set_late(true);
  *late.mutable_sightings()->add_flows() = VisitTo(kStore);
  mapper_->Absorb(SplitReport(late, 1)[0]);
  EXPECT_TRUE(mapper_->Absorb(ReportOf(kData)));
  Pass(kMinute);
  EXPECT_THAT(Seen(), Contains("11.0.0.1 > store"));
}

TEST_F(Clients, OneThatAClockOverADaySlowHasRecordedIsListed) {
  Pass(2 * kDay);
  pb::HostReport late;
  late.set_host(kData);
  late.set_span(span_ - 25 * kHour / kSpanLength);
  late.set_late(true);
  *late.mutable_sightings()->add_flows() = VisitTo(kStore);
  mapper_->Absorb(SplitReport(late, 1)[0]);
  Pass(kDay);
  EXPECT_THAT(Seen(), Contains("11.0.0.1 > store"));
}

// `health` takes a report for news of now only if this date is recent.
TEST_F(Clients, AHostIsLastHeardAtItsSpansEndUntilItsLatenessIsUsual) {
  constexpr Micros kLateness = 7 * kMinute;
  const auto age_of_next_report = [&] {
    const Micros now = SpanStart(++span_ + 1) + kLateness;
    mapper_->Round(now);
    EXPECT_TRUE(mapper_->Absorb(ReportOf(kData)));
    return now - mapper_->LastHeard(kData);
  };
  Pass(kMinute);
  EXPECT_EQ(mapper_->LastHeard(kData), SpanStart(span_ + 1));
  for (Micros age = kLateness - kSpanLength; age >= 0; age -= kSpanLength)
    ASSERT_EQ(age_of_next_report(), age);
  EXPECT_EQ(age_of_next_report(), 0);
  EXPECT_LT(mapper_->LastHeard(kApp), mapper_->LastHeard(kData) - kLateness);
}

TEST_F(Clients, WhoseOnlyReportWasLateOutlastARestart) {
  pb::HostReport late;
  late.set_host(kEdge);
  late.set_span(span_);
  late.set_late(true);
  *late.mutable_sightings()->add_flows() = CallsBy({}, kStore);
  mapper_->Absorb(late);
  Pass(kMinute);
  ASSERT_THAT(Seen(), Contains("edge > store"));
  Restart();
  Pass(kMinute);
  EXPECT_THAT(Seen(), Contains("edge > store"));
}

TEST_F(Clients, ThatRecordedTheirCallAreNotListedAgainWhenTheServersRecordIsReadAgain) {
  pb::HostReport again;
  again.set_host(kData);
  again.set_span(span_);
  again.set_late(true);
  (*again.mutable_sightings()->add_flows() = RequestsTo(kStore)).add_clients(kApp);
  flows_[kApp] = {CallsBy({kFront}, kStore)};
  Pass(kMinute);
  flows_[kApp] = {};
  Pass(10 * kMinute);
  const int listed = map_.unexplained_size();
  mapper_->Absorb(SplitReport(again, 1)[0]);
  Pass(kMinute);
  EXPECT_EQ(map_.unexplained_size(), listed);
}

class StoppedCall : public Clients {
 protected:
  StoppedCall() {
    Pass(kMinute);
    Prove();
    last_call_ = span_;
    flows_[kApp].clear();
    Pass(kHour);
    Restart();
  }
  void TellLate(SpanId span) {
    pb::HostReport late;
    late.set_host(kApp);
    late.set_span(span);
    late.set_late(true);
    *late.mutable_sightings()->add_flows() = CallsBy({kFront}, kStore, 1);
    mapper_->Absorb(late);
    Pass(5 * kMinute);
  }

  SpanId last_call_ = 0;
};

TEST_F(StoppedCall, StaysStaleAndGoesOnTimeThoughItsRecordIsReadAgain) {
  TellLate(last_call_ - 1);
  EXPECT_THAT(Edges(), Contains("front calls store, stale"));
  Pass(kDay - 30 * kMinute);
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(StoppedCall, IsRenewedByALateRecordOfALaterCall) {
  TellLate(span_ - 100);
  Pass(kDay - 30 * kMinute);
  EXPECT_THAT(Edges(), Contains(testing::StartsWith("front calls store")));
}

TEST_F(Clients, ThatALaggingShardMissedAreListedAfterANewSplit) {
  const std::string lagging = mapper_->Save();
  Pass(kMinute);
  const std::string ahead = mapper_->Save();
  mapper_->Restore(std::vector<std::string_view>{lagging, ahead});
  pb::HostReport again = ReportOf(kData);
  *again.mutable_summary()->add_flows() = VisitTo(kStore);
  EXPECT_FALSE(mapper_->Absorb(again));
  Pass(kMinute);
  EXPECT_THAT(Seen(), Contains("11.0.0.1 > store"));
}

}  // namespace
}  // namespace ripplemap
