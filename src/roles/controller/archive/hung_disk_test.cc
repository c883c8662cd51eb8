// An archive whose own replica has a disk on which no write returns, or no call at all.
#include <absl/synchronization/notification.h>

#include "plumbing/base/testing.h"
#include "roles/controller/archive/archive.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

class FrozenDisk final : public Disk {
 public:
  std::optional<std::string> Read(const std::string& name) override {
    Has(name);
    return std::nullopt;
  }
  bool Has(const std::string& /*name*/) override {
    ++reads;
    if (reads_hang) Hang();
    return false;
  }
  void Write(const std::string& /*name*/, std::string_view /*content*/) override { Hang(); }
  void Remove(const std::string& /*name*/) override {}
  std::vector<std::string> List(std::string_view /*folder*/) override { return {}; }

  absl::Notification thawed;
  std::atomic<bool> reads_hang = false;
  std::atomic<int> reads = 0;

 private:
  void Hang() const {
    if (!thawed.WaitForNotificationWithTimeout(absl::Minutes(1)))
      ADD_FAILURE() << "a caller waits for the disk";
  }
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

TEST_F(HungDisk, NorDoesItIfReadsHangToo) {
  const pb::Blob blob = MakeBlob(kMapBlob, "sample");
  Archive(machines_.members, nullptr).Write({blob});
  disk_.reads = 0;
  disk_.reads_hang = true;
  for (int i = 0; i < 10; ++i) {
    EXPECT_EQ(archive_.Read(blob.id()).data(), blob.data());
    EXPECT_EQ(archive_.Prefetch({&blob.id(), 1}), 0);
  }
  EXPECT_LE(disk_.reads, 1) << "each waiting read keeps a thread";
}

}  // namespace
}  // namespace ripplemap::controller
