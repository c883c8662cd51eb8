#include "plumbing/base/durable_file.h"

#include <gtest/gtest.h>

#include "plumbing/base/file.h"

namespace ripplemap {
namespace {

class DurableFileTest : public testing::Test {
 protected:
  TemporaryFolder folder_;
  DurableFile file_{folder_.path() / "file"};
};

TEST_F(DurableFileTest, IsAbsentUntilItIsSavedAndThenHasItsLastContent) {
  EXPECT_EQ(file_.Load(), std::nullopt);
  for (const char* content : {"a long content", "short", ""}) {
    file_.Save(content);
    EXPECT_EQ(file_.Load(), content);
  }
}

TEST_F(DurableFileTest, AFailedReadIsNoAbsence) {
  create_directory(file_.path());
  EXPECT_THROW(file_.Load(), Unreadable);
}

TEST_F(DurableFileTest, AFailedLookupIsNoAbsence) {
  create_symlink(file_.path(), file_.path());
  EXPECT_THROW(file_.Load(), Unreadable);
}

TEST_F(DurableFileTest, EveryChangedByteAndEveryCutIsDamage) {
  const std::string whole = Framed("content");
  for (size_t at = 0; at < whole.size(); ++at) {
    std::string changed = whole;
    changed[at] ^= 1;
    for (const std::string& bytes : {changed, whole.substr(0, at)}) {
      WriteFile(file_.path(), bytes);
      EXPECT_THROW(file_.Load(), Damaged) << at;
    }
  }
}

TEST_F(DurableFileTest, OpensWhatEarlierReleasesStored) {
  const std::string fence(10, '\xff');
  WriteFile(file_.path(), fence + "RMX178af5f94892f3950abc" + fence);
  EXPECT_EQ(file_.Load(), "abc");
  WriteFile(file_.path(), "RMF1 0000000000000003 78af5f94892f3950\nabc, and the rest of a longer file");
  EXPECT_EQ(file_.Load(), "abc");
}

}  // namespace
}  // namespace ripplemap
