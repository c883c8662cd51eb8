#include "roles/detector/late_reports.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace ripplemap::detector
