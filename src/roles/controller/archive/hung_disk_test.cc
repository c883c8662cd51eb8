// An archive whose own replica has a disk on which no write returns.
#include <absl/synchronization/notification.h>
#include <gtest/gtest-spi.h>

#include <thread>

#include "plumbing/base/testing.h"
#include "roles/controller/archive/archive.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

class FrozenDisk final : public Disk {
 public:
  std::optional<std::string> Read(const std::string& /*name*/) override {
    last_reader = std::this_thread::get_id();
    return std::nullopt;
  }
  bool Has(const std::string& /*name*/) override { return false; }
  void Write(const std::string& /*name*/, std::string_view /*content*/) override {
    if (!thawed.WaitForNotificationWithTimeout(absl::Minutes(1)))
      ADD_FAILURE() << "a caller waits for the disk";
  }
  void Remove(const std::string& /*name*/) override {}
  std::vector<std::string> List(std::string_view /*folder*/) override { return {}; }

  absl::Notification thawed;
  std::atomic<std::thread::id> last_reader;
};

class HungDisk : public testing::Test {
 protected:
  ~HungDisk() override { disk_.thawed.Notify(); }

  std::vector<ArchiveMember> Members() const {
    std::vector<ArchiveMember> members = machines_.members;
    members[0].link = own_;
    return members;
  }

  const FakeMachines machines_;
  FrozenDisk disk_;
  const std::shared_ptr<LocalReplica> own_ = std::make_shared<LocalReplica>(disk_, SystemClock());
  Archive archive_{Members(), own_.get()};
};

TEST_F(HungDisk, HoldsUpNoReadOfWhatOthersHave) {
  const pb::Blob blob = MakeBlob(kMapBlob, "sample");
  Archive(machines_.members, nullptr).Write({blob});
  EXPECT_EQ(archive_.Read(blob.id()).data(), blob.data());
  EXPECT_EQ(archive_.Prefetch({&blob.id(), 1}), 0);
}

TEST_F(HungDisk, IsNotAwaitedForEverWhileAnotherControllerIsDown) {
  machines_[1].down = true;
  EXPECT_THAT([&] { archive_.Promise(1); }, FailsWith("own disk"));
}

// A thread that calls the disk itself can't give up.
TEST_F(HungDisk, KnownIssueAReadWaitsForItThoughOthersHaveTheBlob) {
  const pb::Blob blob = MakeBlob(kMapBlob, "sample");
  Archive(machines_.members, nullptr).Write({blob});
  disk_.last_reader = std::thread::id();
  archive_.Read(blob.id());
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(disk_.last_reader.load(), std::this_thread::get_id()), "");
}

}  // namespace
}  // namespace ripplemap::controller
