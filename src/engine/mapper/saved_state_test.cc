#include <xxhash.h>

#include "engine/mapper/test_estate.h"
#include "engine/stats/recompute.h"
#include "plumbing/base/file.h"
#include "plumbing/base/testing.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;

constexpr ClaimKey kSideCallsNames = ClaimOf(kSide, ClaimKind::kCalls, kNames);

// One call is proved, and another half proved.
class SavedStateTest : public EstateTest {
 protected:
  SavedStateTest() {
    pb::HostSummary::Flow& outsider = flows_[kData].emplace_back(CallsBy({}, kStore));
    outsider.set_inbound(true);
    outsider.set_address(std::string(16, 'a'));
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

TEST_F(SavedStateTest, IsRefusedUnderAnOlderCatalog) {
  pb::Catalog older = TestCatalog();
  older.mutable_services()->RemoveLast();
  Mapper mapper(std::make_shared<const Catalog>(older), {});
  EXPECT_THAT([&] { mapper.Restore(saved_); }, FailsWith("newer catalog"));
}

TEST_F(SavedStateTest, IsRefusedInANewerFormat) {
  pb::MapperState newer;
  newer.set_format(1000);
  std::string bytes = newer.SerializeAsString();
  XXH64_canonical_t sum;
  XXH64_canonicalFromHash(&sum, XXH3_64bits(bytes.data(), bytes.size()));
  bytes.append(std::begin(sum.digest), std::end(sum.digest));
  EXPECT_THAT([&] { mapper_->Restore(bytes); }, FailsWith("format 1000"));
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
  EXPECT_THAT(Edges(), ElementsAre("front calls store", "front reaches store"));
  EXPECT_THAT(briefings_[kApp].settled(), testing::IsEmpty());
  Pass(25 * kHour);
  EXPECT_THAT(Edges(), testing::IsEmpty());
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
