#include "roles/controller/archive/map_codec.h"

#include <google/protobuf/text_format.h>

#include "plumbing/base/testing.h"
#include "proto/archive.pb.h"

namespace ripplemap::controller {
namespace {

std::string InFormatTwo(const std::string& text) {
  pb::MapParts parts;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &parts));
  return std::string("\0\2", 2) + parts.SerializeAsString();
}

TEST(MapCodec, PutsTheFiguresOfFormatTwoBack) {
  const pb::Map map = DecodeMap(InFormatTwo(R"(
      map { unexplained { to: "x" } unexplained { to: "y" } unresolved {}
            requests_per_s { key: "y" } requests_per_s { key: "x" } }
      values: [1, 20, 30, 0.5, 40, 50, 60]
      picks: [1, 2, 0, 3, 4, 5, 6])"));
  EXPECT_EQ(map.unexplained(0).connections_per_s(), 20);
  EXPECT_EQ(map.unexplained(1).connections_per_s(), 30);
  EXPECT_EQ(map.unexplained(0).share(), 1);
  EXPECT_EQ(map.unexplained(1).share(), 0.5);
  EXPECT_EQ(map.unresolved(0).statistic(), 40);
  EXPECT_EQ(map.requests_per_s().at("x"), 50);
  EXPECT_EQ(map.requests_per_s().at("y"), 60);
}

TEST(MapCodec, RefusesAMapWithoutItsFigures) {
  EXPECT_THAT([&] { DecodeMap(InFormatTwo("map { unexplained {} }")); }, FailsWith("lacks some"));
}

}  // namespace
}  // namespace ripplemap::controller
