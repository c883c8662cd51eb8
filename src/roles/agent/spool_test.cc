#include "roles/agent/spool.h"

#include <gtest/gtest.h>

#include "clients/collector/site_client.h"
#include "formats/records/codec.h"
#include "plumbing/base/file.h"
#include "roles/collector/testing/test_site.h"

namespace ripplemap {
namespace {

class Spooling : public testing::Test {
 protected:
  void StartAgent() {
    spool_.emplace("h0", "east", site_.Dial({Role::kAgent, "h0"}), kMebibyte, mark_,
                   folder_.path() / "receipt");
    ASSERT_TRUE(Eventually([&] { return spool_->TakeNews().acknowledged_send.has_value(); }));
  }

  void RestartBesideEmptyCollectors() {
    spool_.reset();
    for (size_t i = 0; i < site_.size(); ++i) site_.Crash(i);
    for (size_t i = 0; i < site_.size(); ++i) site_.disk(i).Restore({});
    for (size_t i = 0; i < site_.size(); ++i) site_.Start(i);
    StartAgent();
  }

  bool TellsOfALeader() {
    return std::ranges::any_of(controller_.Collectors(),
                               [](const CollectorStatus& one) { return one.state.led_host() == "h0"; });
  }

  TemporaryFolder folder_;
  const std::filesystem::path mark_ = folder_.path() / "led";
  Authority authority_;
  TestSite site_{authority_, 3, "east"};
  SiteClient controller_{site_.Dial({Role::kController, "c0"})};
  std::optional<Spool> spool_;
};

TEST_F(Spooling, AnAgentThatHasMetOnlyCollectorsTellsOfNoLeader) {
  StartAgent();
  StartAgent();
  EXPECT_FALSE(TellsOfALeader());
}

TEST_F(Spooling, ARestartedAgentTellsEmptyCollectorsThatThereHasBeenALeader) {
  StartAgent();
  pb::PlanPush push;
  push.set_fence(1);
  push.set_serial(1);
  ASSERT_TRUE(Eventually([&] {
    controller_.PushPlans(push, SystemClock().Steady());
    return std::filesystem::exists(mark_);
  }));
  RestartBesideEmptyCollectors();
  EXPECT_TRUE(Eventually([&] { return TellsOfALeader(); }));
}

TEST_F(Spooling, ARestartedAgentTellsThemWhatTheyHadAcknowledged) {
  const SpanId span = SpanOf(SystemClock().Now());
  StartAgent();
  spool_->Send(EncodeBatch({.header = {{span, "h0", 1}}}));
  ASSERT_TRUE(spool_->WaitUntilEmpty(kMinute));
  RestartBesideEmptyCollectors();
  SiteClient reader(site_.Dial({Role::kDetector, "d0"}));
  EXPECT_TRUE(Eventually([&] { return reader.List(span, span + 1).site_batches.contains(span); }));
}

TEST(ReceiptFile, CountsOnlyForItsOwnHostAndSiteAndOnlyOfThePast) {
  const TemporaryFolder folder;
  const std::filesystem::path path = folder.path() / "receipt";
  const SpanId now = SpanOf(SystemClock().Now());
  ReceiptFile(path, "h0", "far east").Note({now, now + SpanOf(kHour)});
  EXPECT_EQ(ReceiptFile(path, "h0", "far east").spans().end, 0);
  ReceiptFile(path, "h0", "east").Note({now - 9, now});
  EXPECT_EQ(ReceiptFile(path, "h0", "west").spans().end, 0);
  EXPECT_EQ(ReceiptFile(path, "clone", "east").spans().end, 0);
  EXPECT_EQ(ReceiptFile(path, "h0", "east").spans(), (Uplink::Spans{now - 9, now}));
}

}  // namespace
}  // namespace ripplemap
