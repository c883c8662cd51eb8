#include "roles/collector/exports/outbox.h"

#include <gmock/gmock.h>

namespace ripplemap {
namespace {

TEST(Outbox, RetriesTheSameBytesAndKeepsToItsBound) {
  Metrics metrics;
  std::string error = "the disk is full";
  std::vector<std::string> stored;
  const auto append = [&](const std::string& batch, const auto& done) {
    if (error.empty()) stored.push_back(batch);
    done(error);
  };
  const auto outbox = std::make_shared<Outbox>(append, 8, metrics);
  outbox->Send("first");
  outbox->Send("second");
  outbox->RetryFailed();
  error.clear();
  outbox->RetryFailed();
  outbox->Send("third");
  outbox->RetryFailed();
  EXPECT_THAT(stored, testing::ElementsAre("first", "third"));
  EXPECT_THAT(metrics.Text(), testing::HasSubstr("\nripplemap_export_dropped_batches_total 1"));
}

}  // namespace
}  // namespace ripplemap
