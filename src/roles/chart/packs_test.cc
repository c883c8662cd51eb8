#include "roles/chart/packs.h"

#include <random>

#include "plumbing/base/file.h"
#include "plumbing/base/process.h"
#include "plumbing/base/testing.h"
#include "roles/chart/testing/fake_cluster.h"

namespace ripplemap::chart {
namespace {
namespace fs = std::filesystem;

void Fill(const fs::path& folder, const Files& files) {
  for (const char* role : {"collector", "controller", "detector"}) fs::create_directories(folder / role);
  for (const auto& [name, content] : files) WriteFile(folder / name, content);
}

class PacksTest : public testing::Test {
 protected:
  // As 0.4.0 does, for the second server.
  void Pack(const Files& files) {
    constexpr size_t kPiece = 960 << 10;
    const TemporaryFolder work;
    Fill(work.path(), files);
    RunProgram(
        {"tar", "-C", work.path(), "-czf", work.path() / "pack", "collector", "controller", "detector"});
    const std::string archive = ReadFile(work.path() / "pack");
    for (size_t i = 0; i * kPiece < archive.size(); ++i)
      release_.WriteSecret(fmt::format("ripplemap-pack-2-{}", i + 1),
                           {{"piece", archive.substr(i * kPiece, kPiece)}});
  }
  void Commit(const std::string& servers) {
    release_.WriteSecret("ripplemap-packs", {{"version", "1"}, {"servers", servers}});
  }
  Files InFolder() const {
    Files files;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder_.path())) {
      if (entry.is_regular_file()) files[entry.path().lexically_relative(folder_.path())] = ReadFile(entry);
    }
    return files;
  }

  FakeCluster cluster_;
  Release release_{cluster_, "ripplemap"};
  const TemporaryFolder folder_;
  const std::function<void()> unpack_ = [this] { Unpack(release_, 2, folder_.path()); };
};

TEST_F(PacksTest, AFolderComesBackWholeOrIsLeftAlone) {
  std::string content(2 * kMebibyte, 0);
  std::ranges::generate(content, std::minstd_rand(1));
  const Files files = {{"collector/log", content}};
  Pack(files);
  unpack_();
  for (const char* piece : {"ripplemap-pack-2-3", "ripplemap-pack-2-1"}) {
    release_.Delete(release_.Path("secrets", piece));
    EXPECT_THAT(unpack_, FailsWith(piece));
  }
  EXPECT_TRUE(InFolder() == files);
}

TEST_F(PacksTest, AFolderThatWasHalfSweptOrHalfUnpackedIsCompleted) {
  const Files files = {{"collector/log", "records"}, {"controller/head", "7"}};
  Pack(files);
  Fill(folder_.path(), {*files.begin()});
  Fill(folder_.path() / "unpacking", {{"controller/head", ""}});
  unpack_();
  EXPECT_EQ(InFolder(), files);
}

TEST_F(PacksTest, NoneGoesOverOtherData) {
  Pack({{"collector/log", "records"}, {"controller/head", "7"}});
  for (const Files& files :
       {Files{{"controller/head", "8"}}, Files{{"controller/head", "7"}, {"detector/new", "1"}}}) {
    Fill(folder_.path(), files);
    EXPECT_THAT(unpack_, FailsWith("other data than its pack"));
    EXPECT_EQ(InFolder(), files);
  }
}

TEST_F(PacksTest, ThatOfAWrongFolderNeedsTheRightOne) {
  Pack({});
  EXPECT_THAT(unpack_, FailsWith("set servers.nodeFolder"));
  const Files files = {{"collector/log", "records"}};
  Fill(folder_.path(), files);
  unpack_();
  EXPECT_EQ(InFolder(), files);
}

TEST_F(PacksTest, TheyStayUntilAnInstallHasUnpackedThemAll) {
  Commit("4");
  EXPECT_THAT([&] { cluster_.Deploy(); }, FailsWith("servers.count=4"));
  Commit("3");
  EXPECT_THAT([&] { cluster_.Deploy({.storage_class = "fast"}); }, FailsWith("no storage class"));
  cluster_.StopNode("node2");
  EXPECT_THAT([&] { cluster_.Deploy(); },
              FailsWith("can't unpack /var/lib/servers/ripplemap-server-2 on node2"));
  cluster_.StartNode("node2");
  cluster_.Uninstall();
  cluster_.TakeErrands();
  cluster_.Deploy({.folder = "/a/b"});
  EXPECT_THAT(cluster_.TakeErrands(), testing::ElementsAre("unpack node1:/a/b/ripplemap-server-1",
                                                           "unpack node2:/a/b/ripplemap-server-2",
                                                           "unpack node3:/a/b/ripplemap-server-3"));
  EXPECT_EQ(CountPacks(release_), 0U);
}

}  // namespace
}  // namespace ripplemap::chart
