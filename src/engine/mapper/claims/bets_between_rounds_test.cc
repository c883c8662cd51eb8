#include <gtest/gtest.h>

#include "engine/mapper/mapper.h"
#include "engine/pulse/wire.h"
#include "engine/span/test_catalog.h"

namespace ripplemap {
namespace {

uint32_t ShedInTenRounds(bool with_lulls) {
  Mapper mapper(std::make_shared<const Catalog>(TestCatalog()), {.sums_apart = true});
  mapper.Decide(SpanStart(kFirstSpan));
  uint32_t shed = 0;
  for (SpanId span = kFirstSpan; span < kFirstSpan + 10; ++span) {
    pb::HostReport report;
    report.set_host(kApp);
    report.set_span(span);
    report.mutable_pulses()->set_clock_ahead_us(0);
    mapper.Absorb(report);
    shed += mapper.Decide(SpanStart(span + 1)).shed_spans;
    mapper.AddSums(span, kApp, kFront, Pack(SlotSums()));
    if (with_lulls) mapper.BetBetweenRounds();
  }
  return shed;
}

TEST(BetsBetweenRounds, LoseNoSpan) { EXPECT_EQ(ShedInTenRounds(true), 0); }

// The last two are not overdue yet.
TEST(BetsBetweenRounds, WithoutLullsOneSpanInFourStillCounts) { EXPECT_EQ(ShedInTenRounds(false), 6); }

}  // namespace
}  // namespace ripplemap
