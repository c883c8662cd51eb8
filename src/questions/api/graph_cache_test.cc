#include "questions/api/graph_cache.h"

#include <gtest/gtest.h>

#include <future>

#include "questions/query/saved_maps.h"

namespace ripplemap::api {
namespace {

TEST(GraphCache, LoadsNoMoreOldVersionsWhileQuestionsHoldTooMany) {
  std::vector<pb::Map> maps(9);
  for (size_t i = 0; i < maps.size(); ++i) maps[i].set_version(i + 1);
  query::SavedMaps saved(maps, {});
  GraphCache cache(saved);
  std::vector<std::shared_ptr<const query::Graph>> held;
  for (uint32_t version = 1; version <= 6; ++version) held.push_back(cache.GetAnother(version));
  auto waiting = std::async(std::launch::async, [&] { return cache.Get(7)->map().version(); });
  EXPECT_EQ(waiting.wait_for(std::chrono::milliseconds(100)), std::future_status::timeout);
  EXPECT_EQ(cache.Get(kNewestVersion)->map().version(), 9);
  held.clear();
  EXPECT_EQ(waiting.get(), 7);
}

TEST(GraphCache, KeepsTheVersionThatNewOnesAreComparedWith) {
  std::vector<pb::Map> maps(9);
  for (size_t i = 0; i < maps.size(); ++i) maps[i].set_version(i + 1);
  query::SavedMaps saved(maps, {});
  GraphCache cache(saved);
  const std::weak_ptr<const query::Graph> compared = cache.GetAnother(1);
  const std::weak_ptr<const query::Graph> other = cache.Get(2);
  for (uint32_t version = 3; version <= 9; ++version) cache.Get(version);
  EXPECT_FALSE(compared.expired());
  EXPECT_TRUE(other.expired());
}

}  // namespace
}  // namespace ripplemap::api
