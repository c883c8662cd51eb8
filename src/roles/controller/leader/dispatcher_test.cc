#include "roles/controller/leader/dispatcher.h"

#include <gtest/gtest.h>

#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

constexpr uint64_t kTerm = 7;

class Dispatching : public testing::Test {
 protected:
  static pb::SyncRequest Holding(std::initializer_list<HostId> hosts,
                                 std::initializer_list<SpanId> spans = {}) {
    pb::SyncRequest request;
    request.set_term(kTerm);
    for (const HostId host : hosts) {
      request.add_held()->set_host(host);
      for (const SpanId span : spans) {
        pb::DividedReport& report = *request.add_reports();
        report.set_host(host);
        report.set_span(span);
        report.mutable_shares()->add_sizes(0);
      }
    }
    return request;
  }

  ManualClock clock_;
  Dispatcher dispatcher_{clock_, kTerm, 1, std::make_shared<const Catalog>(SmallCatalog(2)), {10, 10}};
};

TEST_F(Dispatching, DetectorsKeepTheirHostsUnderANewLeader) {
  EXPECT_EQ(dispatcher_.Sync("d1", Holding({1})).assignments(0).host(), 1);
  dispatcher_.Rebalance();
  EXPECT_EQ(dispatcher_.Sync("d2", Holding({0})).assignments(0).host(), 0);
}

TEST_F(Dispatching, ASpanIsTakenOnceAndOnlyFromItsHostsDetector) {
  EXPECT_EQ(dispatcher_.Sync("d1", Holding({0}, {10, 11})).assignments(0).received(), 11);
  dispatcher_.Sync("d1", Holding({0, 99}, {11}));
  dispatcher_.Sync("d2", Holding({0}, {12}));
  EXPECT_EQ(dispatcher_.TakeReports().size(), 1);
}

TEST_F(Dispatching, AReportFromTheFarFutureShutsOutNoOthers) {
  const SpanId now = SpanOf(clock_.Now());
  pb::SyncRequest request = Holding({0}, {now + SpanOf(kHour), now + 11});
  request.set_clock_us(clock_.Now());
  EXPECT_EQ(dispatcher_.Sync("d1", request).assignments(0).received(), now + 11);
  EXPECT_EQ(dispatcher_.TakeReports().size(), 1);
}

TEST_F(Dispatching, ReportsMeantForAnotherLeaderWait) {
  pb::SyncRequest request = Holding({0}, {15});
  request.set_term(kTerm - 1);
  const pb::SyncReply reply = dispatcher_.Sync("d1", request);
  EXPECT_TRUE(reply.has_catalog());
  EXPECT_EQ(reply.assignments(0).received(), 10);
  EXPECT_TRUE(dispatcher_.TakeReports().empty());
}

TEST_F(Dispatching, ASilentDetectorsHostsMoveWithTheirBriefings) {
  dispatcher_.AddBriefings({{0, "first"}, {1, "second"}});
  dispatcher_.Sync("d1", Holding({0}, {11}));
  pb::SyncRequest request = Holding({1});
  request.set_briefing_serial(dispatcher_.Sync("d2", request).briefing_serial());
  clock_.Advance(Dispatcher::kDetectorTimeout + 1);
  EXPECT_TRUE(dispatcher_.Sync("d2", request).briefings().empty());
  dispatcher_.Rebalance();
  const pb::SyncReply reply = dispatcher_.Sync("d2", request);
  ASSERT_EQ(reply.assignments_size(), 2);
  EXPECT_EQ(reply.assignments(0).received(), 11);
  EXPECT_EQ(reply.assignments(0).saved(), 10);
  ASSERT_EQ(reply.briefings_size(), 1);
  EXPECT_EQ(reply.briefings(0), "first");
}

TEST_F(Dispatching, ASpanIsWholeWithoutAHostThatHasFallenSilent) {
  dispatcher_.Sync("d1", Holding({0}, {11}));
  EXPECT_FALSE(dispatcher_.HasWholeSpan(11));
  dispatcher_.Sync("d1", Holding({0}, {12}));
  EXPECT_TRUE(dispatcher_.HasWholeSpan(12));
}

TEST_F(Dispatching, AClockThatIsFarOffIsOutvoted) {
  const auto correction = [&](const std::string& detector, Micros clock) {
    pb::SyncRequest request;
    request.set_clock_us(clock);
    return dispatcher_.Sync(detector, request).clock_correction_us();
  };
  EXPECT_EQ(correction("d1", kHour), 0);
  EXPECT_EQ(correction("d2", 0), 0);
  EXPECT_EQ(correction("d1", kHour), -kHour);
  EXPECT_EQ(dispatcher_.Now(), 0);
  EXPECT_EQ(correction("d2", kHour), 0);
  EXPECT_EQ(dispatcher_.Now(), kHour);
}

TEST_F(Dispatching, NoticesThatNoDetectorIsLeft) {
  EXPECT_TRUE(dispatcher_.HasDetectors());
  clock_.Advance(Dispatcher::kRollCall);
  EXPECT_FALSE(dispatcher_.HasDetectors());
}

}  // namespace
}  // namespace ripplemap::controller
