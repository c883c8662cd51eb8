// What a detector keeps as the hours pass.
#include "plumbing/base/test_heap.h"
#include "roles/detector/detector_fixture.h"

namespace ripplemap::detector {
namespace {

// Every second span is incomplete, and has a new client. The runs of tested spans are then as many as they
// can be: 7 KiB an hour, for a day.
TEST_F(Detecting, ItsHeapHardlyGrowsInHalfADay) {
  site("east").has_visitors = true;
  SpanId span = 0;
  const auto heap_after = [&](Micros time) {
    for (; span < time / kSpanLength; span += 2) {
      site("east").lossy = {{"h0", kStart + span - 2}, {"h0", kStart + span}};
      RunThrough(span);
      // The fixture's own lists would grow.
      for (std::vector<SpanId>& spans : counted_) {
        if (!spans.empty()) spans = {spans.back()};
      }
      late_ = {};
      site("east").catalog_versions.clear();
      Save();
    }
    return HeapInUse();
  };
  const size_t early = heap_after(kHour);
  EXPECT_LT(heap_after(13 * kHour), early + (384 << 10));
  EXPECT_THAT(counted_[1], testing::ElementsAre(span - 2));
}

}  // namespace
}  // namespace ripplemap::detector
