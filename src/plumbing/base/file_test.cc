#include "plumbing/base/file.h"

#include <gmock/gmock.h>

#include "plumbing/base/testing.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

TEST(File, DurableWriteReplacesAndLeavesNothingElse) {
  const TemporaryFolder folder;
  CreateFolderDurably(folder.path() / "a/b");
  const fs::path file = folder.path() / "a/b/key";
  WriteFileDurably(file, "a longer first value");
  WriteFileDurably(file, "second", kSecretFile);
  EXPECT_EQ(ReadFile(file), "second");
  EXPECT_EQ(fs::status(file).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_EQ(std::distance(fs::directory_iterator(file.parent_path()), {}), 1);
}

TEST(File, ReadNamesThePathAndKeepsToItsLimit) {
  const TemporaryFolder folder;
  EXPECT_THAT([&] { ReadFile(folder.path() / "none"); }, FailsWith("none: No such file"));
  WriteFile(folder.path() / "four", "1234");
  EXPECT_EQ(ReadFile(folder.path() / "four", 4), "1234");
  EXPECT_THAT([&] { ReadFile(folder.path() / "four", 3); }, FailsWith("limit of 3 bytes"));
}

TEST(File, AFolderHasOneLock) {
  const TemporaryFolder folder;
  Descriptor lock = LockFolder(folder.path());
  EXPECT_THAT([&] { lock = LockFolder(folder.path()); }, FailsWith("in use"));
  lock = Descriptor();
  EXPECT_TRUE(LockFolder(folder.path()));
}

}  // namespace
}  // namespace ripplemap
