#include "roles/detector/sums_post.h"

#include <gtest/gtest.h>

namespace ripplemap::detector {
namespace {

class SumsPostTest : public testing::Test {
 protected:
  SumsPostTest() {
    for (const char* controller : {"east", "", "west"}) reply_.add_controllers(controller);
    post_.Follow(reply_);
    report_.mutable_pulses()->add_instances()->set_log("log");
    for (const uint32_t service : {0, 1, 2, 3}) {
      pb::HostPulses::Instance& instance = *report_.mutable_pulses()->add_instances();
      instance.set_service(service);
      instance.set_sums("sums");
    }
    post_.Collect(report_);
  }

  ManualClock clock_{kHour};
  SumsPost post_{clock_};
  pb::SyncReply reply_;
  pb::HostReport report_;
};

TEST_F(SumsPostTest, SumsLeaveTheReportAndGoWhereTheirShardsRunByThen) {
  EXPECT_EQ(report_.pulses().ShortDebugString(), R"(instances { log: "log" })");
  EXPECT_TRUE(post_.Take().empty());
  reply_.set_controllers(2, "north");
  post_.Follow(reply_);
  clock_.Advance(SumsPost::kDelay);

  const std::vector<SumsPost::Letter> letters = post_.Take();
  ASSERT_EQ(letters.size(), 2);
  EXPECT_EQ(letters[0].controller, "east");
  EXPECT_EQ(letters[0].parcel.instances_size(), 2);
  EXPECT_EQ(letters[1].controller, "north");
  EXPECT_EQ(letters[1].parcel.shard(), 2);
}

TEST_F(SumsPostTest, NoneOutlivesTheMeaningOfItsIds) {
  reply_.set_lineage(1);
  post_.Follow(reply_);
  clock_.Advance(SumsPost::kDelay);
  EXPECT_TRUE(post_.Take().empty());
}

}  // namespace
}  // namespace ripplemap::detector
