#include "mesh/faults/watch/wire_spans.h"

#include <gmock/gmock.h>

namespace ripplemesh {
namespace {

using ripplemap::kSecond;
using testing::ElementsAre;

// Each span's number, with "!" if it was cut short, and else its count of connections.
std::vector<std::string> Outline(const std::vector<history::WireSpan>& spans) {
  std::vector<std::string> outline;
  outline.reserve(spans.size());
  for (const history::WireSpan& span : spans) {
    outline.push_back(std::to_string(span.span()) +
                      (span.cut_short() ? "!" : ":" + std::to_string(span.sure_size())));
  }
  return outline;
}

TEST(WireSpansTest, MarksWhatAStepForwardSkips) {
  WireSpans spans;
  spans.Add({.time = 6 * kSecond, .sequence = 1});
  spans.Add({.time = 16 * kSecond, .clock_step = 10 * kSecond, .sequence = 2});
  EXPECT_THAT(Outline(spans.Take("h", {{0, 12 * kSecond, 0}, {12 * kSecond, 21 * kSecond, 10 * kSecond}})),
              ElementsAre("1:1", "2!", "3!", "4!", "5:1"));
}

TEST(WireSpansTest, IsSureOnlyOfRequestsThatWereAnsweredAndFarFromTheEdge) {
  WireSpans spans;
  const auto ask = [&](Micros at, uint32_t sequence) {
    spans.AddRequest({.time = at, .sequence = sequence});
  };
  ask(6 * kSecond, 1);
  ask(6 * kSecond, 1);
  spans.AddReply({});
  ask(7 * kSecond, 2);
  ask(10 * kSecond - 1, 3);
  spans.AddReply({});
  const history::WireSpan span = spans.Take("h", {{0, 12 * kSecond, 0}}).at(0);
  EXPECT_EQ(span.sure_requests(), 1U);
  EXPECT_EQ(span.maybe_requests(), 2U);
}

TEST(WireSpansTest, KeepsTwoPassesThroughASpanApart) {
  WireSpans spans;
  spans.Add({.time = 6 * kSecond, .sequence = 1});
  spans.Add({.time = 16 * kSecond, .clock_step = -10 * kSecond, .sequence = 2});
  EXPECT_THAT(Outline(spans.Take("h", {{0, 12 * kSecond, 0}, {12 * kSecond, 21 * kSecond, -10 * kSecond}})),
              ElementsAre("1:1", "2!", "1:1"));
}

TEST(WireSpansTest, CancellingLeavesEveryDifference) {
  std::vector<history::WireSpan> wire(1);
  std::vector<history::CompleteSpan> recorded(1);
  for (const uint32_t key : {1, 2, 2}) wire[0].add_sure(key);
  for (const uint32_t key : {3, 4}) wire[0].add_maybe(key);
  for (const uint32_t key : {1, 1, 2, 3}) recorded[0].add_connections(key);
  CancelMatches(wire, recorded);
  EXPECT_THAT(wire[0].sure(), ElementsAre(2));
  EXPECT_THAT(wire[0].maybe(), ElementsAre(4));
  EXPECT_THAT(recorded[0].connections(), ElementsAre(1));
  EXPECT_EQ(recorded[0].matched(), 3U);
}

}  // namespace
}  // namespace ripplemesh
