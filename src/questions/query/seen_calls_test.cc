#include "questions/query/seen_calls.h"

#include <google/protobuf/arena.h>
#include <gtest/gtest.h>

#include <random>

#include "questions/query/diff.h"
#include "questions/query/test_maps.h"

namespace ripplemap::query {
namespace {

TEST(SeenCalls, VersionsThatShareTheirEntriesDifferAsTheirCopiesDo) {
  std::mt19937 random(1);
  const auto any = [&](std::vector<std::string> names) { return names[random() % names.size()]; };
  pb::Map all = ShopMap();
  for (int i = 0; i < 60; ++i) {
    pb::Unexplained& entry =
        AddSeen(all, any({"web", "admin", "gone", "left", ""}), any({"orders", "auth", "gone", ""}));
    entry.set_host(any({"app1", "app2", "lost"}));
    entry.set_requests_per_s(random() % 3);
  }
  const auto version = [&] {
    const auto arena = std::make_shared<google::protobuf::Arena>();
    auto* map = google::protobuf::Arena::CreateMessage<pb::Map>(arena.get());
    map->unsafe_arena_set_allocated_catalog(all.mutable_catalog());
    if (random() % 2 == 0) *map->mutable_edges() = all.edges();
    for (pb::Unexplained& entry : *all.mutable_unexplained()) {
      if (random() % 2 == 0) map->mutable_unexplained()->UnsafeArenaAddAllocated(&entry);
    }
    return std::shared_ptr<const pb::Map>(arena, map);
  };
  for (int round = 0; round < 50; ++round) {
    const Graph before(version());
    const Graph after(version(), &before);
    ASSERT_EQ(&before.catalog().listed(), &after.catalog().listed());
    EXPECT_EQ(FindDiff(before, after).DebugString(),
              FindDiff(GraphOf(before.map()), GraphOf(after.map())).DebugString());
  }
}

}  // namespace
}  // namespace ripplemap::query
