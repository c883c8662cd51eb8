#include "formats/netflow/ingest/starts.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>
#include <tuple>

namespace ripplemap::netflow {
namespace {

constexpr SpanId kSpan = 340'000'000;
using Seen = std::tuple<Endpoints, Direction, Micros>;

// The plain way: in order of time, drop what repeats a kept start or lies before the span.
std::set<Seen> WithoutRepeats(const std::set<Seen>& starts) {
  std::set<Seen> kept;
  std::map<std::pair<Endpoints, Direction>, Micros> last;
  for (const auto& [ends, direction, time] : starts) {
    const auto [entry, added] = last.try_emplace({ends, direction}, time);
    if (!added && time - entry->second <= kSameStart) continue;
    entry->second = time;
    if (time >= SpanStart(kSpan)) kept.emplace(ends, direction, time);
  }
  return kept;
}

TEST(StartSorter, AgreesWithThePlainWayOnRandomListsOfBothFamilies) {
  const std::array addresses = {Address::FromV4(0), Address::FromV4(1), Address::FromV4(0xfffffffe),
                                *Address::Parse("fd00::1")};
  std::mt19937 random(1);
  const auto port = [&] { return static_cast<uint16_t>(random() % 3 * 32767); };
  StartSorter sorter;
  StartList list;
  for (int round = 0; round < 200; ++round, list.Clear()) {
    std::set<Seen> added;
    for (size_t left = random() % 2000; left > 0; --left) {
      const Endpoints ends = {addresses[random() % 4], addresses[random() % 4], port(), port()};
      const auto direction = static_cast<Direction>(random() % 3);
      const Micros offset = static_cast<Micros>(random() % (kSpanLength + kSameStart)) - kSameStart;
      list.Add(ends, direction, offset, FlowRecord::kStillOpen);
      added.emplace(ends, direction, SpanStart(kSpan) + offset);
    }
    std::multiset<Seen> sorted;
    for (const FlowChannel& channel : sorter.Sort(list, kSpan)) {
      ASSERT_TRUE(std::ranges::is_sorted(channel.starts, {}, &FlowChannel::Start::time));
      for (const FlowChannel::Start& start : channel.starts) {
        sorted.emplace(Endpoints{channel.client, channel.server, start.client_port, channel.server_port},
                       channel.direction, start.time);
      }
    }
    ASSERT_TRUE(std::ranges::equal(sorted, WithoutRepeats(added))) << round;
  }
}

TEST(StartSorter, AConnectionEndsWhereItsWholeRecordSays) {
  StartList list;
  list.Add({}, Direction::kInbound, 1300, 700);
  list.Add({}, Direction::kInbound, 1000, FlowRecord::kStillOpen);
  StartSorter sorter;
  EXPECT_EQ(sorter.Sort(list, kSpan)[0].starts[0].duration_us, 1000);
}

}  // namespace
}  // namespace ripplemap::netflow
