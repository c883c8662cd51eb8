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

}  // namespace
}  // namespace ripplemap::test_records
