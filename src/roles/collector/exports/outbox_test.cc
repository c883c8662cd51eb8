#include "roles/collector/exports/outbox.h"

#include <gmock/gmock.h>

namespace ripplemap {
namespace {

std::shared_ptr<const std::string> Shared(std::string batch) {
  return std::make_shared<const std::string>(std::move(batch));
}

TEST(Outbox, RetriesTheSameBytesUntilTheyAreStoredButOnlyOneWhileThatFails) {
  Metrics metrics;
  std::string error = "the disk is full";
  std::vector<std::string> tried;
  const auto append = [&](const std::string& batch, const auto& done, const auto&) {
    tried.push_back(batch);
    done(error);
  };
  const auto outbox = std::make_shared<Outbox>(append, metrics, "part");
  for (const char* batch : {"a", "b", "c"}) outbox->Send(Shared(batch));
  outbox->RetryFailed();
  EXPECT_THAT(metrics.Problems()["part"], testing::HasSubstr(error));
  EXPECT_EQ(outbox->on_disk(), 0);
  error.clear();
  for (int i = 0; i < 2; ++i) outbox->RetryFailed();
  EXPECT_THAT(tried, testing::ElementsAre("a", "b", "c", "a", "a", "b", "c"));
  EXPECT_TRUE(outbox->empty());
  EXPECT_THAT(metrics.Problems(), testing::IsEmpty());
}

TEST(Outbox, CountsASpanOnlyOnceAllOfItIsStored) {
  Metrics metrics;
  std::string refused = "first";
  const auto append = [&](const std::string& batch, const auto& done, const auto&) {
    done(batch == refused ? "no peer" : "");
  };
  const auto outbox = std::make_shared<Outbox>(append, metrics, "part");
  outbox->Send(Shared("first"));
  outbox->Send(Shared("last"), Seal{});
  EXPECT_THAT(metrics.Text(), testing::Not(testing::HasSubstr("export_spans_total")));
  refused.clear();
  outbox->RetryFailed();
  EXPECT_THAT(metrics.Text(), testing::HasSubstr("export_spans_total{complete=\"yes\"} 1"));
  EXPECT_TRUE(outbox->empty());
}

TEST(Outbox, MakesRoomOnlyByForgettingWhatTheOwnDiskHas) {
  for (const bool disk_works : {false, true}) {
    Metrics metrics;
    const auto append = [&](const std::string&, const auto& done, const auto& on_own_disk) {
      if (disk_works) on_own_disk();
      done("no peer");
    };
    const auto outbox = std::make_shared<Outbox>(append, metrics, "part", Outbox::Sole::kForget);
    const auto batch = Shared(std::string(kMebibyte, 'a'));
    while (!outbox->full()) outbox->Send(batch);
    outbox->RetryFailed();
    EXPECT_EQ(outbox->full(), !disk_works);
    EXPECT_EQ(outbox->on_disk(), disk_works ? outbox->sent() : 0);
  }
}

}  // namespace
}  // namespace ripplemap
