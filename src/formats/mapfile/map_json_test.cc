#include "formats/mapfile/map_json.h"

#include <gmock/gmock.h>

#include "plumbing/base/error.h"
#include "plumbing/base/file.h"

namespace ripplemap {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(MapJson, ReadsAMinimalMapWithUnknownFields) {
  const pb::Map map = MapFromJson(
      "\xEF\xBB\xBF"
      R"({"version": 12, "note": {"a": [1]}, "unresolved": [], "edges": [{"from": "orders", "to": "auth",
          "kind": "calls", "experiment": "e-4f1c", "statistic": 23.4, "colour": "red"}]})",
      "m.json");
  EXPECT_EQ(map.version(), 12);
  ASSERT_EQ(map.edges_size(), 1);
  EXPECT_EQ(map.edges(0).statistic(), 23.4);
}

TEST(MapJson, WritesEmptyListsAndProtoNames) {
  const std::string json = ToJson(pb::Map());
  for (const char* part : {R"("edges":[])", R"("unresolved":[])", R"("unexplained":[])", R"("untested":[])",
                           R"("version":0)", R"("false_rate":0)"}) {
    EXPECT_THAT(json, HasSubstr(part));
  }
}

TEST(MapJson, WaitsAndFromAppearOnlyWhereTheyAreKnown) {
  pb::Map map;
  map.add_edges();
  map.add_unexplained();
  EXPECT_THAT(ToJson(map), testing::Not(HasSubstr("waits")));
  EXPECT_THAT(ToJson(map.unexplained(0)), testing::Not(HasSubstr("from")));
  map.mutable_edges(0)->mutable_waits()->set_experiment("e-1");
  map.mutable_unexplained(0)->set_from("a");
  EXPECT_THAT(ToJson(map), HasSubstr(R"("waits":{"experiment":"e-1","statistic":0)"));
  EXPECT_THAT(ToJson(map), HasSubstr(R"("from":"a")"));
}

TEST(MapJson, ReadsEveryFormThatProtobufAllows) {
  const pb::Map map = MapFromJson(
      R"({"version": "12", "format": 1e0, "falseRate": "Infinity", "published": "1970-01-01T00:01:00Z",
          "edges": [], "removed": null, "requests_per_s": {"a\u00e9": 2}})",
      "m.json");
  EXPECT_EQ(map.version(), 12);
  EXPECT_EQ(map.format(), 1);
  EXPECT_EQ(map.false_rate(), std::numeric_limits<double>::infinity());
  EXPECT_EQ(map.published().seconds(), 60);
  EXPECT_EQ(map.requests_per_s().at("aé"), 2);
  EXPECT_THAT([] { MapFromJson(R"({"unexplained": [{}, {"port": -1}]})", "m.json"); },
              ThrowsMessage<Error>(HasSubstr("unexplained[1].port: must be a whole number")));
}

TEST(MapJson, AMapWithItsTestsIsStillAMap) {
  SavedMap saved;
  saved.map.set_version(3);
  saved.tests.emplace_back().set_experiment("e-1");
  const TemporaryFolder folder;
  WriteFile(folder.path() / "m.json", ToJson(saved));
  EXPECT_EQ(ReadMapFile(folder.path() / "m.json").version(), 3);
  EXPECT_EQ(ReadSavedMap(folder.path() / "m.json").tests.at(0).experiment(), "e-1");
}

TEST(MapJson, OtherJsonIsNotAnEmptyMap) {
  EXPECT_EQ(MapFromJson(R"({"edges": []})", "m.json").edges_size(), 0);
  EXPECT_THAT([] { MapFromJson(R"({"note": {"edges": []}})", "m.json"); },
              ThrowsMessage<Error>(HasSubstr(R"(m.json: not a map: it has no "edges")")));
  EXPECT_THAT([] { ReadMapFile(SOURCE_DIR "/meshes/tiny.json"); },
              ThrowsMessage<Error>(HasSubstr("tiny.json: not a map")));
}

TEST(MapJson, NoPartOfAMapPassesForTheWhole) {
  const std::string json =
      R"({"edges": [{"from": "a", "to": "b", "kind": "calls"}], "x": {"y": [1]}, "untested": [{}]})";
  for (size_t size = 0; size < json.size(); ++size)
    EXPECT_THROW(MapFromJson(json.substr(0, size), "m"), Error) << size;
  EXPECT_THROW(MapFromJson(json + json, "m"), Error);
  EXPECT_EQ(MapFromJson(json + "\n", "m").untested_size(), 1);
}

TEST(MapJson, ErrorsNameTheFileAndTheField) {
  EXPECT_THAT([] { MapFromJson("[1", "m.json"); }, ThrowsMessage<Error>(HasSubstr("m.json: not a map")));
  EXPECT_THAT([] { MapFromJson(R"({"edges": [{"from": "a", "to": "b", "kind": "likes"}]})", "m.json"); },
              ThrowsMessage<Error>(HasSubstr("edges[0].kind")));
  EXPECT_THAT([] { MapFromJson(R"({"format": 9})", "m.json"); }, ThrowsMessage<Error>(HasSubstr("newer")));
}

}  // namespace
}  // namespace ripplemap
