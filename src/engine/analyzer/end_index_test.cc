#include "engine/analyzer/end_index.h"

#include <gmock/gmock.h>

#include <random>

namespace ripplemap {
namespace {

TEST(EndIndexTest, FindsWhatAScanFinds) {
  std::mt19937 random(1);
  for (const size_t size : {0, 1, 2, 50, 3000}) {
    std::uniform_int_distribution<Offset> time(-1000, size == 50 ? 20 : 100000);
    std::vector<Offset> ends(size);
    for (Offset& end : ends) end = random() % 10 == 0 ? kNever : time(random);
    EndIndex<Offset> index;
    index.Build(std::span<const Offset>(ends), [](Offset end) { return end; });
    for (int query = 0; query < 200; ++query) {
      const Offset after = time(random) - 500;
      const Offset until = after + time(random) / 10;
      std::vector<Offset> expected;
      for (const Offset end : ends) {
        if (end > after && end <= until) expected.push_back(end);
      }
      std::vector<Offset> found;
      index.ForEach(after, until, [&](Offset, Offset end) { found.push_back(end); });
      std::ranges::sort(found);
      std::ranges::sort(expected);
      ASSERT_EQ(found, expected);
    }
  }
}

}  // namespace
}  // namespace ripplemap
