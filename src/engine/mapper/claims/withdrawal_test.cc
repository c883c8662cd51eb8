// What becomes of a `depends` that an earlier release proved from flow records.
#include "engine/mapper/common/timestamps.h"
#include "engine/mapper/saved_state.h"
#include "engine/mapper/test_estate.h"

namespace ripplemap {
namespace {

class DoubtedDependency : public EstateTest {
 protected:
  void Upgrade(Sensor sensor) {
    sensor_ = sensor;
    Pass(kMinute);
    google::protobuf::Arena arena;
    pb::MapperState& state = *DecodeStates({{mapper_->Save()}}, *catalog_, arena).at(0);
    pb::MapperState::Claim& claim = *state.mutable_depends()->add_claims();
    claim.set_key(ClaimOf(kFront, ClaimKind::kDepends, kStore));
    claim.set_doubted(true);
    claim.set_last_seen(SpanStart(span_));
    claim.mutable_edge()->set_kind("depends");
    *claim.mutable_edge()->mutable_last_confirmed() = StampOf(SpanStart(span_));
    mapper_->Restore({{EncodeState(state, *catalog_)}});
    Pass(5 * kMinute);
  }
};

TEST_F(DoubtedDependency, IsWithdrawnIfOnlyFlowRecordsCouldTestIt) {
  Upgrade(Sensor::kConnections);
  EXPECT_EQ(map_.edges_size(), 0);
  ASSERT_EQ(tests_.size(), 1);
  EXPECT_EQ(tests_[0].grounds(), "withdrawn");
}

TEST_F(DoubtedDependency, StaysStaleForItsRetestWhereAgentsRecord) {
  Upgrade(Sensor::kOwners);
  ASSERT_EQ(map_.edges_size(), 1);
  EXPECT_TRUE(map_.edges(0).stale());
}

// Today's rules find nothing to test, so no hold is ever asked for.
TEST_F(DoubtedDependency, LeavesAfterADayOfCallsThatLeadToNoAnswer) {
  Upgrade(Sensor::kOwners);
  pb::HostCalls::Calls& calls = *calls_.add_calls();
  calls.add_callers(kFront);
  calls.add_callees(kStore);
  calls.add_quiet_spans(0);
  pb::Evidence followed = MarksFor(ClaimOf(kFront, ClaimKind::kDepends, kStore), 0);
  followed.mutable_links()->set_calls(600);
  // Rounds are rare here, and only a few minutes count between two reviews.
  for (Micros time = 0; time < 7 * kDay; time += kMinute) {
    ASSERT_TRUE(time > kDay - kHour || map_.edges_size() == 1);
    evidence_ = {followed};
    Pass(kMinute);
  }
  EXPECT_EQ(map_.edges_size(), 0);
  EXPECT_EQ(tests_.back().grounds(), "unconfirmed");
}

}  // namespace
}  // namespace ripplemap
