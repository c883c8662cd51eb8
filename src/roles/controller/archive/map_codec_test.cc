#include "roles/controller/archive/map_codec.h"

#include <google/protobuf/util/message_differencer.h>

#include <random>

#include "plumbing/base/testing.h"
#include "questions/source/packing.h"

namespace ripplemap::controller {
namespace {

constexpr int kEntries = 5000;

// The same entries each time, with other figures.
pb::Map MapWithTraffic(uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto figure = [&] { return static_cast<double>(random() % 100) / 10; };
  pb::Map map;
  for (int i = 0; i < kEntries; ++i) {
    pb::Unexplained& entry = *map.add_unexplained();
    entry.set_host(fmt::format("host-{}", i * i % 1499));
    entry.set_to(fmt::format("service-{}", i * i % 3989));
    entry.set_connections_per_s(figure());
    entry.set_share(i % 10 == 0 ? figure() : 1);
    if (i % 10 != 0) continue;
    map.add_unresolved()->set_statistic(figure());
    (*map.mutable_requests_per_s())[entry.to()] = figure();
  }
  return map;
}

TEST(MapCodec, GivesBackTheSameMap) {
  for (const pb::Map& map : {pb::Map(), MapWithTraffic(1)})
    EXPECT_TRUE(google::protobuf::util::MessageDifferencer::Equals(DecodeMap(EncodeMap(map)), map));
}

TEST(MapCodec, NewFiguresCostUnderTwoBytesAnEntry) {
  EXPECT_LT(Pack(EncodeMap(MapWithTraffic(2)), EncodeMap(MapWithTraffic(1))).size(), 2 * kEntries);
}

TEST(MapCodec, AReaderOfFormatOneFails) {
  EXPECT_FALSE(pb::Map().ParseFromString(EncodeMap(MapWithTraffic(1))));
}

TEST(MapCodec, RefusesAMapWithoutItsFigures) {
  const std::string tag = EncodeMap({}).substr(0, 2);
  const std::string one_entry_and_no_figures("\x0a\x02\x22\x00", 4);
  EXPECT_THAT([&] { DecodeMap(tag + one_entry_and_no_figures); }, FailsWith("lacks some"));
}

}  // namespace
}  // namespace ripplemap::controller
