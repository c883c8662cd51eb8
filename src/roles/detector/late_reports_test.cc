#include "roles/detector/late_reports.h"

#include <gtest/gtest.h>

#include <functional>

namespace ripplemap::detector {
namespace {

// Whether the next leader gets a report that was taken an hour ago.
bool IsSentAgain(bool leader_saves) {
  LateReports late;
  late.Add(0, 1, {});
  pb::SyncReply reply;
  reply.set_late_serial(1);
  pb::SyncReply::Assignment& assignment = *reply.add_assignments();
  for (Micros now = kDay; now < kDay + kHour; now += kMinute / 2) {
    assignment.set_received(SpanOf(now));
    assignment.set_saved(SpanOf(leader_saves ? now : kDay));
    late.Follow(reply, /*new_term=*/false, now);
  }
  late.Follow({}, /*new_term=*/true, kDay + kHour);
  pb::SyncRequest request;
  late.AddTo(request, 1);
  return request.late_reports_size() == 1;
}

TEST(LateReports, AreKeptForAsLongAsTheirLeaderSavesNothing) {
  EXPECT_TRUE(IsSentAgain(/*leader_saves=*/false));
  EXPECT_FALSE(IsSentAgain(/*leader_saves=*/true));
}

TEST(LateReports, LargeOnesMakeItFullUntilTheyAreSaved) {
  LateReports late;
  pb::HostSummary crowd;
  crowd.add_flows()->set_path(std::string(LateReports::kMostBytes / 8, 'x'));
  int added = 0;
  for (; !late.full() && added < 20; ++added) late.Add(0, 1, crowd);
  EXPECT_EQ(added, 8);
  pb::SyncReply reply;
  reply.set_late_serial(added);
  reply.add_assignments()->set_received(1);
  late.Follow(reply, /*new_term=*/false, kDay);
  EXPECT_TRUE(late.full());
  reply.mutable_assignments(0)->set_saved(2);
  late.Follow(reply, /*new_term=*/false, kDay + kSecond);
  EXPECT_FALSE(late.full());
}

// A report comes each minute for three hours, and each leader lasts five minutes. Returns how many the next
// one gets. `saved` gives the saved position from the time.
int KeptThroughShortTerms(const std::function<void(LateReports&)>& add,
                          const std::function<SpanId(Micros)>& saved) {
  LateReports late;
  pb::SyncReply reply;
  pb::SyncReply::Assignment& assignment = *reply.add_assignments();
  Micros now = kDay;
  for (; now < kDay + 3 * kHour; now += kMinute) {
    add(late);
    reply.set_late_serial(reply.late_serial() + 1);
    assignment.set_received(SpanOf(now));
    assignment.set_saved(saved(now));
    late.Follow(reply, /*new_term=*/now % (5 * kMinute) == 0, now);
  }
  late.Follow({}, /*new_term=*/true, now);
  pb::SyncRequest request;
  late.AddTo(request, 1);
  return request.late_reports_size();
}

void AddSightings(LateReports& late) { late.Add(0, 1, {}); }

TEST(LateReports, DoNotPileUpWhileLeadersChangeOften) {
  EXPECT_LE(KeptThroughShortTerms(AddSightings, [](Micros now) { return SpanOf(now) - 1; }), 20);
}

TEST(LateReports, AreKeptWhileLeadersSaveOnlyWhatCameBeforeThem) {
  EXPECT_EQ(KeptThroughShortTerms(AddSightings, [](Micros now) { return SpanOf(now - 5 * kMinute); }), 180);
}

TEST(LateReports, SweepsDoNotPileUpWhileNothingIsSaved) {
  const auto sweep = [](LateReports& late) { late.EndSweep(0, "east", kDay); };
  EXPECT_LE(KeptThroughShortTerms(sweep, [](Micros) { return 0; }), 20);
}

TEST(LateReports, TooManyUnsavedOnesPauseTheReadingUntilTheyAreSaved) {
  constexpr int kMany = 100'000;
  LateReports late;
  for (int i = 0; i < kMany; ++i) AddSightings(late);
  pb::SyncReply reply;
  reply.set_late_serial(kMany);
  pb::SyncReply::Assignment& assignment = *reply.add_assignments();
  assignment.set_received(SpanOf(kDay));
  late.Follow(reply, /*new_term=*/false, kDay);
  EXPECT_TRUE(late.full());
  assignment.set_saved(SpanOf(kDay) + 1);
  late.Follow(reply, /*new_term=*/false, kDay + kMinute);
  EXPECT_FALSE(late.full());
}

}  // namespace
}  // namespace ripplemap::detector
