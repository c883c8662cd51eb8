#include "mesh/faults/inflict/disk.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include "plumbing/base/error.h"
#include "plumbing/base/file.h"

namespace ripplemesh {
namespace {

namespace fs = std::filesystem;
using ripplemap::ReadFile;
using ripplemap::WriteFile;
using ripplemap::WriteFileDurably;

// Runs in a mount namespace of its own, which takes the disk with it.
class DiskTest : public testing::Test {
 protected:
  DiskTest() {
    ripplemap::CheckSystem(unshare(CLONE_NEWNS), "cannot make a mount namespace");
    ripplemap::CheckSystem(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr),
                           "cannot keep mounts private");
    disk_.emplace(folder_.path() / "disk", data_);
  }
  ~DiskTest() override { umount((folder_.path() / "disk/root").c_str()); }

  const ripplemap::TemporaryFolder folder_;
  const fs::path data_ = folder_.path() / "data";
  std::optional<Disk> disk_;
};

TEST_F(DiskTest, APowerLossKeepsOnlyWhatWasSynced) {
  WriteFileDurably(data_ / "synced", "kept");
  WriteFile(data_ / "unsynced", "lost");
  disk_->LosePower();
  EXPECT_EQ(ReadFile(data_ / "synced"), "kept");
  EXPECT_TRUE(!fs::exists(data_ / "unsynced") || fs::is_empty(data_ / "unsynced"));
}

TEST_F(DiskTest, GoesBackAndFillsUp) {
  WriteFileDurably(data_ / "file", "old");
  disk_->Remember();
  WriteFileDurably(data_ / "file", "new");
  disk_->RollBack();
  EXPECT_EQ(ReadFile(data_ / "file"), "old");
  disk_->Fill();
  const std::string large(ripplemap::kMebibyte, 'x');
  EXPECT_THROW(WriteFileDurably(data_ / "file", large), ripplemap::Error);
  disk_->Unfill();
  EXPECT_NO_THROW(WriteFileDurably(data_ / "file", large));
}

}  // namespace
}  // namespace ripplemesh
