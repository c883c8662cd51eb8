#include "roles/collector/server/site_folder.h"

#include "plumbing/base/file.h"
#include "plumbing/base/testing.h"

namespace ripplemap {
namespace {

class SiteFolder : public testing::Test {
 protected:
  SiteFolder() { OpenSiteFolder(flows_, "east", {{"a"}, {"b"}})->Open("ledger"); }

  bool KeepsItsRecordsIn(const std::string& site, const CollectorSet& peers) {
    OpenSiteFolder(flows_, site, peers);
    return std::filesystem::exists(flows_ / "ledger");
  }

  TemporaryFolder folder_;
  const std::filesystem::path flows_ = folder_.path() / "flows";
};

TEST_F(SiteFolder, AMovedCollectorSetsTheOldSitesRecordsAside) {
  EXPECT_FALSE(KeepsItsRecordsIn("west", {{"c"}, {"d"}}));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder_.path()), {}), 2);
}

TEST_F(SiteFolder, OtherPeersOrANewNameChangeNothing) {
  EXPECT_TRUE(KeepsItsRecordsIn("east", {{"c"}, {"d"}}));
  EXPECT_TRUE(KeepsItsRecordsIn("orient", {{"d"}, {"c"}}));
}

TEST_F(SiteFolder, RefusesWhereItCannotTell) {
  EXPECT_THAT([&] { KeepsItsRecordsIn("west", {{"a"}, {"c"}}); }, FailsWith("only some of its peers"));
}

}  // namespace
}  // namespace ripplemap
