#include "formats/records/merge_by_time.h"

#include <random>

#include "formats/records/test_records.h"

namespace ripplemap::test_records {
namespace {

TEST(MergeByTime, AgreesWithAStableSortOnBurstsAndOnTimesOutsideTheSpan) {
  std::mt19937 random(1);
  for (const uint32_t range : {1, 100, 5'000'000, 20'000'000}) {
    std::vector<Message> all(1000);
    for (uint32_t i = 0; i < all.size(); ++i)
      all[i] = {.at = static_cast<Offset>(random() % range) - 50, .name = i};
    const PeerRun<Message> runs[] = {{std::span(all).first(300)}, {std::span(all).subspan(300)}};
    const std::vector<Message> merged = MergeByTime<Message>(runs);
    std::ranges::stable_sort(all, {}, &Message::at);
    EXPECT_TRUE(std::ranges::equal(all, merged, {}, &Message::name, &Message::name)) << range;
  }
}

TEST(SortByKey, GivesWhatAStableSortGivesHoweverTheKeysAreSpread) {
  using Item = std::tuple<int32_t, int, int>;
  const auto order = [](const Item& item) { return std::pair(std::get<0>(item), std::get<1>(item)); };
  std::mt19937 random(1);
  for (const uint32_t mask : {0U, 7U, 0xffffU, 0x8000000fU, UINT32_MAX}) {
    std::vector<Item> items;
    for (int i = 0; i < 3000; ++i) items.emplace_back(static_cast<int32_t>(random() & mask), random() % 3, i);
    std::vector<Item> expected = items;
    std::ranges::stable_sort(expected, {}, order);
    SortByKey(
        items, [](const Item& item) { return std::get<0>(item); }, order);
    EXPECT_EQ(items, expected) << mask;
  }
}

}  // namespace
}  // namespace ripplemap::test_records
