#include "questions/query/moment.h"

#include <gtest/gtest.h>

#include "questions/query/saved_maps.h"

namespace ripplemap::query {
namespace {

TEST(VersionAt, IsTheNewestPublishedByThenWhateverTheGaps) {
  const std::vector<uint32_t> versions = {3, 4, 5, 90, 91, 1000, 4'000'000'000};
  std::vector<pb::Map> maps;
  for (const uint32_t version : versions) {
    maps.emplace_back().set_version(version);
    maps.back().mutable_published()->set_seconds(10 * std::ssize(maps));
  }
  SavedMaps saved(maps, {});
  for (int second = 0; second < 90; ++second) {
    const size_t published = std::min<size_t>(second / 10, versions.size());
    EXPECT_EQ(VersionAt(saved, "1h", kHour + second * kSecond), published == 0 ? 0 : versions[published - 1]);
  }
  EXPECT_EQ(VersionAt(saved, "90", 0), 90);
  EXPECT_THROW(PublishedVersionAt(saved, "now", 0), NotFound);
}

TEST(VersionAt, RefusesATimeWhoseVersionHasExpired) {
  struct Expired final : SavedMaps {
    using SavedMaps::SavedMaps;
    pb::VersionList ListVersions(uint32_t before, uint32_t limit) override {
      pb::VersionList list = SavedMaps::ListVersions(before, limit);
      list.set_expired_before(7);
      for (pb::VersionSummary& summary : *list.mutable_versions()) {
        if (summary.version() == 2) summary.mutable_replaced()->set_seconds(5);
      }
      return list;
    }
  };
  pb::Map map;
  map.set_version(7);
  map.mutable_published()->set_seconds(10);
  pb::Map of_a_rule;
  of_a_rule.set_version(2);
  of_a_rule.mutable_published()->set_seconds(3);
  Expired kept({of_a_rule, map}, {});
  EXPECT_THROW(VersionAt(kept, "now", 2 * kSecond), NotFound);
  EXPECT_EQ(VersionAt(kept, "now", 4 * kSecond), 2);
  EXPECT_THROW(VersionAt(kept, "now", 5 * kSecond), NotFound);
  EXPECT_EQ(VersionAt(kept, "now", 10 * kSecond), 7);
  EXPECT_THROW(VersionAt(kept, "1h", kHour + 9 * kSecond), NotFound);
}

TEST(VersionAt, IsNotExactBetweenABackupAndItsRestore) {
  std::vector<pb::Map> maps(2);
  maps[0].set_version(3);
  maps[0].mutable_published()->set_seconds(10);
  maps[1].set_version(1050);
  maps[1].mutable_published()->set_seconds(30);
  maps[1].mutable_unread_since()->set_seconds(20);
  SavedMaps saved(maps, {});
  EXPECT_EQ(ExactVersionAt(saved, "now", 20 * kSecond), 3);
  EXPECT_THROW(ExactVersionAt(saved, "now", 21 * kSecond), NotFound);
  EXPECT_EQ(PublishedVersionAt(saved, "now", 21 * kSecond), 3);
  EXPECT_EQ(ExactVersionAt(saved, "now", 30 * kSecond), 1050);
}

TEST(VersionAt, RefusesAMapWithNoTime) {
  pb::Map map;
  map.set_version(1);
  SavedMaps saved({map}, {});
  EXPECT_THROW(VersionAt(saved, "1h", kDay), Error);
}

TEST(VersionAt, IsNotExactWhereAVersionWasGivenUp) {
  std::vector<pb::Map> maps;
  for (const int64_t version : {1, 2, 4}) {
    maps.emplace_back().set_version(version);
    maps.back().mutable_published()->set_seconds(10 * version);
  }
  SavedMaps saved(maps, {});
  EXPECT_EQ(ExactVersionAt(saved, "now", 15 * kSecond), 1);
  EXPECT_THROW(ExactVersionAt(saved, "now", 35 * kSecond), NotFound);
}

}  // namespace
}  // namespace ripplemap::query
