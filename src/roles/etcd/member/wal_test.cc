#include "roles/etcd/member/wal.h"

#include <gtest/gtest.h>

#include "plumbing/base/file.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

// A link to itself can't be opened even by root.
TEST(Wal, ALogThatCannotBeOpenedIsNotTakenForAnEmptyOne) {
  const TemporaryFolder folder;
  EXPECT_EQ(LastPosition(folder.path() / "missing"), LogPosition());
  const fs::path loop = folder.path() / "0.wal";
  fs::create_symlink(loop, loop);
  EXPECT_THROW(LastPosition(loop), Error);
  EXPECT_THROW(LastPosition(folder.path()), Error);
}

}  // namespace
}  // namespace ripplemap
