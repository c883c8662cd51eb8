#include "roles/collector/store/disk.h"

#include <dlfcn.h>
#include <gtest/gtest.h>

#include <cerrno>

#include "plumbing/base/file.h"

namespace {
int entries_until_failure = -1;
}  // namespace

// It stands in for the C library's, throughout this program.
extern "C" void* FailingReaddir(void* folder) asm("readdir");
extern "C" void* FailingReaddir(void* folder) {
  if (entries_until_failure >= 0 && entries_until_failure-- == 0) {
    errno = EIO;
    return nullptr;
  }
  return reinterpret_cast<decltype(&FailingReaddir)>(dlsym(RTLD_NEXT, "readdir"))(folder);
}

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

}  // namespace
}  // namespace ripplemap
