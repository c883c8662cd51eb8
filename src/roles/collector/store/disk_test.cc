#include "roles/collector/store/disk.h"

#include <gtest/gtest.h>

#include "plumbing/base/file.h"
#include "plumbing/base/test_readdir.h"

namespace ripplemap {
namespace {

TEST(Disk, AListingThatFailsHalfWayIsAnErrorLikeAnyOther) {
  const TemporaryFolder folder;
  const std::unique_ptr<Disk> disk = OpenDisk(folder.path());
  for (const char* name : {"a", "b", "c"}) disk->Open(name);
  entries_until_failure = 3;
  EXPECT_THROW(disk->List(), Error);
  EXPECT_EQ(disk->List().size(), 3);
}

TEST(Replacing, TakesTurnsBetweenTwoFilesAndSoNeedsNoRoom) {
  const TemporaryFolder folder;
  const std::unique_ptr<Disk> disk = OpenDisk(folder.path());
  disk->Replace("version", "first");
  EXPECT_GT(file_size(folder.path() / "version.spare"), 0);
  const std::unique_ptr<DiskFile> first = disk->Open("version");
  disk->Replace("version", "2nd");
  EXPECT_EQ(first->Read(0, 100), "first") << "the file in force was overwritten";
  EXPECT_EQ(ReadFile(folder.path() / "version"), "2nd");
  disk->Replace("version", "3");
  EXPECT_EQ(first->Read(0, 100), "3");
  EXPECT_EQ(ReadFile(folder.path() / "version"), "3");
}

}  // namespace
}  // namespace ripplemap
