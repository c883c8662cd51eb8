#include "mesh/score/score.h"

#include <gmock/gmock.h>

#include "formats/mapfile/map_json.h"
#include "mesh/model/field.h"
#include "mesh/model/mesh_file.h"
#include "mesh/score/report.h"
#include "plumbing/base/error.h"

namespace ripplemesh {
namespace {

using ::testing::HasSubstr;

const Mesh kTiny = LoadMesh(SOURCE_DIR "/meshes/tiny.json");

const ripplemap::pb::Map kMap = ripplemap::MapFromJson(R"({"edges": [
    {"from": "orders", "to": "auth", "kind": "calls"}, {"from": "orders", "to": "auth", "kind": "calls"},
    {"from": "auth", "to": "ledger", "kind": "calls"}, {"from": "ledger", "to": "audit", "kind": "calls"},
    {"from": "auth", "to": "ledger", "kind": "precedes"}, {"from": "orders", "to": "ghost", "kind": "reaches"}],
  "unresolved": [{"from": "orders", "to": "ledger", "reason": "a neighbour may call it"}]})",
                                                       "test");

TEST(Scorer, CountsEachKindApart) {
  const MapScore score = Scorer(kTiny).Score(kMap);
  EXPECT_THAT(score.due_recall, ::testing::FieldsAre(1, 3));
  EXPECT_THAT(score.kinds[kCalls].false_claims, ::testing::FieldsAre(2, 3));
  EXPECT_THAT(score.kinds[kReaches].false_claims, ::testing::FieldsAre(1, 1));
  EXPECT_THAT(score.kinds[kPrecedes].recall, ::testing::FieldsAre(1, 2));
  EXPECT_THAT(score.decoys, ::testing::FieldsAre(1, 5));
  EXPECT_EQ(score.FalseClaims(), 3);
}

TEST(Scorer, AnEdgeIsFalseBeforeItsCallAndStaleAfter) {
  Mesh mesh = kTiny;
  Call& auth = std::get<CallsStep>(mesh.services[0].endpoints[0].steps[1]).calls[0];
  auth.from_s = 10;
  auth.until_s = 20;
  const auto at = [&](double at_s) { return Scorer(mesh, at_s).Score(kMap).kinds[kPrecedes]; };
  EXPECT_EQ(at(9).false_claims.part, 1);
  EXPECT_EQ(at(10).recall.part, 1);
  EXPECT_EQ(at(20).stale, 1);
  EXPECT_EQ(at(20).false_claims.part, 0);
  EXPECT_EQ(at(20).recall.whole, 0);
}

TEST(Scorer, WaitsIsAClaimOfItsOwn) {
  const ripplemap::pb::Map map = ripplemap::MapFromJson(R"({"edges": [
      {"from": "orders", "to": "auth", "kind": "calls", "waits": {"experiment": "e-1"}},
      {"from": "orders", "to": "audit", "kind": "calls", "waits": {"experiment": "e-2"}}]})",
                                                        "test");
  const MapScore score = Scorer(kTiny).Score(map);
  EXPECT_THAT(score.kinds[kCalls].false_claims, ::testing::FieldsAre(0, 2));
  EXPECT_THAT(score.kinds[kWaits].recall, ::testing::FieldsAre(1, 2));
  EXPECT_THAT(score.kinds[kWaits].false_claims, ::testing::FieldsAre(1, 2));
  EXPECT_EQ(score.wrong.at(0).edge.experiment(), "e-2");
}

TEST(Scorer, ABackgroundCallIsNeitherOwedNorFalseUnlessItsProcessIsShared) {
  const ripplemap::pb::Map map = ripplemap::MapFromJson(R"({"edges": [
      {"from": "auth", "to": "ledger", "kind": "calls", "waits": {}},
      {"from": "auth", "to": "ledger", "kind": "reaches"}, {"from": "orders", "to": "auth", "kind": "calls"}]})",
                                                        "test");
  Mesh mesh = kTiny;
  mesh.clients[1].process = "auth";
  MapScore score = Scorer(mesh).Score(map);
  EXPECT_THAT(score.kinds[kCalls].false_claims, ::testing::FieldsAre(0, 1));
  EXPECT_THAT(score.kinds[kCalls].own_recall, ::testing::FieldsAre(1, 3));
  EXPECT_EQ(score.kinds[kWaits].false_claims.part, 1);
  EXPECT_EQ(score.FalseClaims(), 1);

  mesh.services[0].process = "auth";
  score = Scorer(mesh).Score(map);
  EXPECT_EQ(score.FalseClaims(), 3);
  EXPECT_THAT(score.own_due_recall, ::testing::FieldsAre(0, 0));
}

TEST(Scorer, RefusesAnUnknownKind) {
  ripplemap::pb::Map map = kMap;
  map.mutable_edges(0)->set_kind("likes");
  EXPECT_THROW(Scorer(kTiny).Score(map), ripplemap::Error);
}

TEST(Report, ExplainsWrongClaimsAndMisses) {
  const Scorer scorer(kTiny);
  const MapScore score = scorer.Score(kMap);
  EXPECT_THAT(FormatScore(score), HasSubstr("1 of 3 (33.3%)"));
  const std::string details = FormatDetails(scorer, score);
  EXPECT_THAT(details, HasSubstr("[precedes; neighbour orders calls it]"));
  EXPECT_THAT(details, HasSubstr("missed orders -> audit due"));
  EXPECT_THAT(details, HasSubstr("(unresolved: a neighbour may call it)"));
  const Json json = ParseJson(FormatScoreJson(scorer, score, true));
  EXPECT_THAT(json["missing"], ::testing::Contains(ParseJson(R"({"trait": "waited for", "value": "no",
      "due_missed": 1, "due": 1, "missed": 1, "edges": 1})")));
  EXPECT_EQ(json["calls"]["false"], 2);
  EXPECT_EQ(json["missed"][0]["predecessors"], Json::array({"auth"}));
}

}  // namespace
}  // namespace ripplemesh
