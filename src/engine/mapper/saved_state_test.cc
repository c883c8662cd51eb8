#include <fmt/format.h>
#include <xxhash.h>

#include "engine/mapper/test_clients.h"
#include "engine/stats/recompute.h"
#include "plumbing/base/file.h"
#include "plumbing/base/testing.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;

constexpr ClaimKey kSideCallsNames = ClaimOf(kSide, ClaimKind::kCalls, kNames);

pb::MapperState InFormat(uint32_t format, const std::string& saved) {
  pb::MapperState state;
  EXPECT_TRUE(state.ParseFromString(saved.substr(0, saved.size() - sizeof(XXH64_canonical_t))));
  state.set_format(format);
  for (pb::MapperState::Claim& claim : *state.mutable_claims()) claim.clear_proof_took();
  return state;
}

// One call is proved, and another half proved.
class SavedStateTest : public EstateTest {
 protected:
  SavedStateTest() {
    pb::HostSummary::Flow& outsider = flows_[kData].emplace_back(CallsBy({}, kStore));
    outsider.set_inbound(true);
    outsider.set_client_address(std::string(16, 'a'));
    evidence_ = {MarksFor(kSideCallsNames, 3)};
    Prove();
    saved_ = mapper_->Save();
  }

  std::string saved_;
};

TEST_F(SavedStateTest, SurvivesARoundTripUnchanged) {
  mapper_ = std::make_unique<Mapper>(catalog_, MapperOptions());
  mapper_->Restore(saved_);
  EXPECT_EQ(mapper_->Save(), saved_);
  const RoundResult round = mapper_->Round(SpanStart(span_ + 1));
  EXPECT_EQ(EdgesOf(round.map.value()), Edges());
  EXPECT_EQ(round.map->unexplained_size(), 1);
  EXPECT_EQ(round.plans.size(), 3);
}

TEST_F(SavedStateTest, KeepsItsOpenEvidenceWhenSplitAndJoinedAgain) {
  std::vector<std::string> parts;
  for (uint32_t shard = 0; shard < 3; ++shard) {
    Mapper mapper(catalog_, {.shard = shard, .shards = 3});
    mapper.Restore(saved_);
    parts.push_back(mapper.Save());
  }
  mapper_->Restore(std::vector<std::string_view>(parts.begin(), parts.end()));
  evidence_ = {MarksFor(kSideCallsNames, 2)};
  Pass(kMinute);
  EXPECT_THAT(Edges(), ElementsAre("front calls store", "front reaches store", "side calls names",
                                   "side reaches names"));
}

TEST_F(SavedStateTest, WaitsAndDependenciesUnderOlderRulesAreStale) {
  pb::MapperState state;
  ASSERT_TRUE(state.ParseFromString(saved_.substr(0, saved_.size() - sizeof(XXH64_canonical_t))));
  for (const ClaimKind kind : {ClaimKind::kWaits, ClaimKind::kDepends}) {
    auto& claim = kind == ClaimKind::kWaits ? *state.add_claims() : *state.mutable_depends()->add_claims();
    claim = state.claims(0);
    claim.set_key(WithKind(claim.key(), kind));
    claim.mutable_edge()->set_kind(std::string(NameOf(kind)));
  }
  const uint32_t todays = state.wait_rules();
  for (const uint32_t rules : {todays, 3U, 2U, 1U, 0U}) {
    const bool older = rules != todays;
    state.set_wait_rules(rules);
    mapper_->Restore(WithChecksum(state));
    const pb::Map map = mapper_->Round(SpanStart(span_ + 1)).map.value();
    ASSERT_EQ(map.edges_size(), 3);
    for (const pb::Edge& edge : map.edges()) {
      EXPECT_EQ(edge.stale(), older && edge.kind() == "depends");
      EXPECT_EQ(edge.waits().stale(), older && edge.kind() == "calls");
    }
  }
}

TEST_F(SavedStateTest, IsRefusedUnderAnOlderCatalog) {
  pb::Catalog older = TestCatalog();
  older.mutable_services()->RemoveLast();
  Mapper mapper(std::make_shared<const Catalog>(older), {});
  EXPECT_THAT([&] { mapper.Restore(saved_); }, FailsWith("newer catalog"));
}

TEST_F(SavedStateTest, IsRefusedInANewerFormat) {
  pb::MapperState newer;
  newer.set_format(1000);
  EXPECT_THAT([&] { mapper_->Restore(WithChecksum(newer)); }, FailsWith("format 1000"));
}

TEST_F(SavedStateTest, IsRefusedIfCutShortAnywhere) {
  for (size_t size = 0; size < saved_.size(); ++size)
    ASSERT_THROW(mapper_->Restore(saved_.substr(0, size)), Error) << size;
  EXPECT_EQ(mapper_->Save(), saved_);
}

TEST_F(SavedStateTest, IsRefusedIfAnyByteChanges) {
  for (size_t place = 0; place < saved_.size(); ++place) {
    std::string damaged = saved_;
    damaged[place] ^= 4;
    ASSERT_THROW(mapper_->Restore(damaged), Error) << place;
  }
  EXPECT_EQ(mapper_->Save(), saved_);
}

// These files were written in format 1, and must open for ever: never write them again.
std::string ReadFixture(const std::string& name) {
  return ReadFile(std::string(SOURCE_DIR) + "/src/engine/mapper/testdata/" + name);
}

using FormatOneStateTest = EstateTest;

// It has one proved call, after an hour.
TEST_F(FormatOneStateTest, OpensWithItsEdgesWhichAreTestedAgainAndGoIfFalse) {
  mapper_->Restore(ReadFixture("state-format-1.bin"));
  span_ = mapper_->LastAbsorbed(kApp);
  EXPECT_EQ(span_, kFirstSpan + kHour / kSpanLength - 1);
  flows_[kApp] = {CallsBy({kSide}, kStore)};
  Pass(kMinute);
  EXPECT_THAT(Edges(), ElementsAre("front calls store, stale", "front reaches store, stale"));
  EXPECT_THAT(briefings_[kApp].settled(), testing::IsEmpty());
  Pass(25 * kHour);
  EXPECT_THAT(Edges(), testing::IsEmpty());
}

// Hosts with exporters, after an hour. `store` has just given its port to `depot`.
class FormatThreeTraffic : public Clients {
 protected:
  FormatThreeTraffic() {
    edited_.mutable_services(kStore)->set_port(8009);
    AddService("depot", 8003);
    edited_.set_version(2);
    catalog_ = std::make_shared<const Catalog>(edited_);
    mapper_ = std::make_unique<Mapper>(catalog_, MapperOptions());
    mapper_->Restore(saved_);
    span_ = mapper_->LastAbsorbed(kApp);
    map_ = mapper_->Round(SpanStart(span_ + 1)).map.value();
    flows_[kApp].clear();
    sensor_ = Sensor::kConnections;
  }

  const std::string saved_ = ReadFixture("state-format-3.bin");
  // All that the release which wrote it listed.
  const std::vector<std::string> listed_ = {
      "app > store",      "edge > store",        "11.0.0.1 > store",   "app > depot",      "edge > depot",
      "11.0.0.1 > depot", "app > names",         "edge > names",       "11.0.0.2 > names", "11.0.0.3 > names",
      "app > 11.0.0.53",  "11.0.0.4 > 10.0.0.2", "11.0.0.5 > 10.0.0.2"};
  std::set<std::string> Listed() const {
    const std::vector<std::string> seen = Seen();
    return {seen.begin(), seen.end()};
  }
};

TEST_F(FormatThreeTraffic, OpensWithEveryClientItsDoubtAndItsRate) {
  EXPECT_THAT(Listed(), testing::UnorderedElementsAreArray(listed_));
  EXPECT_THAT(Doubts(), testing::IsSupersetOf({"app ONE_WAY", "edge UNANSWERED", "11.0.0.2 CONFIRMED",
                                               "11.0.0.3 UNANSWERED", "11.0.0.5 ONE_WAY"}));
  EXPECT_EQ(std::ranges::count(map_.unexplained(), true, &pb::Unexplained::answered), 1);
  EXPECT_EQ(map_.unlisted_listeners_size(), 1);
  EXPECT_EQ(map_.edges(0).calls_per_s(), 10);
  EXPECT_EQ(map_.edges(0).calls_per_request(), 1);
}

TEST_F(FormatThreeTraffic, KeepsEachClientForTheRestOfItsDay) {
  Restart();
  Pass(kDay);
  EXPECT_THAT(Listed(), testing::UnorderedElementsAreArray(listed_));
  Pass(20 * kMinute);
  EXPECT_THAT(Listed(), testing::IsEmpty());
}

TEST_F(FormatThreeTraffic, OpensWholeInThreeShards) {
  map_.Clear();
  for (uint32_t shard = 0; shard < 3; ++shard) {
    Mapper mapper(catalog_, {.shard = shard, .shards = 3});
    mapper.Restore(saved_);
    map_.MergeFrom(mapper.Round(SpanStart(span_ + 1)).map.value());
  }
  EXPECT_THAT(Listed(), testing::UnorderedElementsAreArray(listed_));
}

// Format 2 differs only in what it lacks. Here kFront has an owner to itself, and kSide has not.
class FormatTwoStateTest : public EstateTest {
 protected:
  static constexpr ClaimKey kWait = WithKind(kFrontCallsStore, ClaimKind::kWaits);

  FormatTwoStateTest() {
    flows_[kApp].push_back(CallsBy({}, kNames));
    evidence_ = {MarksFor(kSideCallsNames, 10), MarksFor(kWait, 10)};
    Prove();
    pb::MapperState state = InFormat(2, mapper_->Save());
    for (pb::MapperState::Host& host : *state.mutable_hosts()) host.clear_stays();
    for (const ClaimKind kind : {ClaimKind::kReaches, ClaimKind::kPrecedes}) {
      pb::MapperState::Claim& chain = *state.add_claims() = state.claims(0);
      chain.set_key(ClaimOf(kFront, kind, kNames));
    }
    mapper_->Restore(WithChecksum(state));
    tests_.clear();
    Pass(kMinute);
  }

  // Each must have its record.
  std::vector<std::string> Removals() const {
    std::vector<std::string> removals;
    for (const pb::Removal& removal : map_.removed()) {
      const auto test = std::ranges::find(tests_, removal.experiment(), &pb::TestRecord::experiment);
      EXPECT_TRUE(test != tests_.end() && test->grounds() == removal.grounds());
      removals.push_back(
          fmt::format("{} {} {}: {}", removal.from(), removal.kind(), removal.to(), removal.grounds()));
    }
    return removals;
  }
};

TEST_F(FormatTwoStateTest, ChainsAreWithdrawnAndTheRestIsTestedAgainAtOnce) {
  EXPECT_THAT(Removals(), ElementsAre("front reaches names: withdrawn", "front precedes names: withdrawn"));
  EXPECT_THAT(briefings_[kApp].settled(), testing::IsEmpty());
  EXPECT_THAT(Edges(), ElementsAre("front calls store and waits", "front reaches store",
                                   "side calls names, stale", "side reaches names, stale"));
  EXPECT_TRUE(map_.edges(0).waits().stale());
}

TEST_F(FormatTwoStateTest, AWaitThatGetsNoHoldsStaysInDoubtForADay) {
  Pass(23 * kHour);
  EXPECT_THAT(Removals(), testing::Not(testing::Contains("front waits store: unconfirmed")));
  Pass(2 * kHour);
  EXPECT_THAT(Removals(), testing::Contains("front waits store: unconfirmed"));
}

TEST_F(FormatTwoStateTest, WhatDoesNotPassAgainGoesByARecord) {
  evidence_ = {MarksFor(kWait, 20, -4)};
  Pass(kHour + 5 * kMinute);
  EXPECT_THAT(Removals(), testing::Contains("front waits store: unconfirmed"));
  Pass(5 * kHour);
  EXPECT_THAT(Removals(),
              testing::IsSupersetOf({"side calls names: unconfirmed", "side reaches names: withdrawn"}));
  EXPECT_THAT(Edges(), ElementsAre("front calls store", "front reaches store"));
}

TEST_F(FormatTwoStateTest, WhatPassesAgainStays) {
  evidence_ = {MarksFor(kWait, 10)};
  Prove(kSideCallsNames);
  Pass(8 * kHour);
  EXPECT_THAT(Edges(), ElementsAre("front calls store and waits", "front reaches store", "side calls names",
                                   "side reaches names"));
}

TEST_F(FormatTwoStateTest, NoTestFailsDuringAPauseOrWithoutRecords) {
  pb::Policy policy;
  policy.set_paused(true);
  mapper_->SetPolicy(policy);
  Pass(8 * kHour);
  mapper_->SetPolicy({});
  flows_.erase(kApp);
  Pass(8 * kHour);
  EXPECT_EQ(Removals().size(), 2);
}

// Timing named kSide as the caller of kNames, and had half named it as the caller of kStore.
class FormatThreeStateTest : public EstateTest {
 protected:
  static constexpr ClaimKey kSideCallsStore = ClaimOf(kSide, ClaimKind::kCalls, kStore);

  FormatThreeStateTest() {
    flows_[kApp].push_back(CallsBy({}, kNames));
    evidence_ = {MarksFor(kSideCallsNames, 10), MarksFor(kSideCallsStore, 3),
                 MarksFor(WithKind(kSideCallsNames, ClaimKind::kWaits), 10),
                 MarksFor(WithKind(kFrontCallsStore, ClaimKind::kWaits), 10)};
    Prove();
    mapper_->Restore(WithChecksum(InFormat(3, mapper_->Save())));
    tests_.clear();
    Pass(kMinute);
  }
};

TEST_F(FormatThreeStateTest, WhatTimingNamedIsStaleAtOnceAndGoesByARecord) {
  EXPECT_THAT(Edges(), ElementsAre("front calls store and waits", "front reaches store",
                                   "side calls names and waits, stale", "side reaches names, stale"));
  EXPECT_FALSE(map_.edges(0).waits().stale());
  EXPECT_TRUE(map_.edges(2).waits().stale());
  Pass(6 * kHour + 5 * kMinute);
  EXPECT_THAT(Edges(), ElementsAre("front calls store and waits", "front reaches store"));
  ASSERT_EQ(tests_.size(), 3);
  EXPECT_EQ(tests_[0].grounds(), kUnconfirmed);
  EXPECT_EQ(tests_[0].experiment(), map_.removed(0).experiment());
}

TEST_F(FormatThreeStateTest, ACallStaysOnceTheKernelNamesItsCaller) {
  flows_[kApp].back() = CallsBy({kSide}, kNames);
  Pass(8 * kHour);
  EXPECT_THAT(Edges(), testing::Contains("side calls names and waits"));
}

TEST_F(FormatThreeStateTest, WhatOnlyARedirectNamedGoesToo) {
  doubts_[kApp].set_kind(pb::IdentityDoubt::UNNAMED);
  doubts_[kApp].set_service(kFront);
  flows_[kApp] = {CallsBy({}, kStore)};
  Pass(kMinute);
  EXPECT_THAT(Edges(), testing::Contains("front calls store and waits, stale"));
  Pass(6 * kHour + 5 * kMinute);
  EXPECT_THAT(Edges(), testing::IsEmpty());
}

TEST_F(FormatThreeStateTest, EvidenceThatTimingNamedIsDropped) {
  evidence_ = {MarksFor(kSideCallsStore, 2)};
  Pass(kMinute);
  EXPECT_THAT(tests_, testing::IsEmpty());
}

TEST(FormatOneTest, RecordsStillGiveTheirStatistics) {
  for (const char* name : {"confirmed-format-1.bin", "removed-format-1.bin"}) {
    pb::TestRecord record;
    ASSERT_TRUE(record.ParseFromString(ReadFixture(name)));
    EXPECT_EQ(record.from() + " " + record.kind() + " " + record.to(), "front calls store");
    EXPECT_GT(record.statistic(), 10);
    EXPECT_NEAR(RecomputeStatistic(record), record.statistic(), 1e-9);
  }
}

}  // namespace
}  // namespace ripplemap
