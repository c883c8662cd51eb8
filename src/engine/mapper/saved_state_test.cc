#include <xxhash.h>

#include "engine/mapper/test_estate.h"
#include "plumbing/base/file.h"
#include "plumbing/base/testing.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {
namespace {

void FailOver(Estate& estate) {
  const std::string saved = estate.mapper().Save();
  estate.NewMapper(TestCatalog());
  estate.mapper().Restore(saved);
}

// A call is proved little by little, gains an order, vanishes and is removed.
std::vector<std::string> LifeOfAnEdge(void (*between)(Estate&)) {
  Estate estate;
  const auto pass = [&](Micros duration) {
    estate.Pass(duration);
    between(estate);
  };
  for (int span = 0; span < Estate::kEnoughMarks; ++span) {
    estate.AddProofOfCall(1);
    pass(kSpanLength);
  }
  estate.AddProofOfSequence();
  pass(20 * kMinute);
  estate.traffic(kApp).clear_links();
  estate.traffic(kApp).clear_flows();
  for (int step = 0; step < 6; ++step) pass(10 * kMinute);
  std::vector<std::string> story;
  for (const pb::TestRecord& record : estate.tests()) {
    // The minute in which a removal is looked at counts from the mapper's start.
    story.push_back(record.outcome() == "removed" ? "removed " + record.kind() : record.DebugString());
  }
  for (const std::string& edge : estate.Edges()) story.push_back(edge);
  return story;
}

TEST(FailoverTest, ChangesNoResult) {
  const std::vector<std::string> undisturbed = LifeOfAnEdge([](Estate&) {});
  EXPECT_THAT(undisturbed, testing::Contains("removed calls"));
  EXPECT_EQ(LifeOfAnEdge(FailOver), undisturbed);
}

class SavedStateTest : public EstateTest {
 protected:
  SavedStateTest() {
    AddPool(kEdge, kSide, kApp);
    Prove();
    AddEvidence(pb::Evidence::SEQUENCE, 3, 2, kNames);
    Pass(kSpanLength);
    saved_ = mapper().Save();
  }

  std::string saved_;
};

TEST_F(SavedStateTest, SurvivesARoundTripUnchanged) {
  const SpanId last = mapper().LastAbsorbed(kApp);
  FailOver(*this);
  EXPECT_EQ(mapper().Save(), saved_);
  EXPECT_EQ(mapper().LastAbsorbed(kApp), last);
  const RoundResult round = mapper().Round(SpanStart(last + 1));
  EXPECT_EQ(round.map.value_or(pb::Map()).edges_size(), 2);
  EXPECT_EQ(round.plans.size(), 3);
}

TEST_F(SavedStateTest, OpensUnderANewerCatalogAndAnotherFalseRate) {
  pb::Catalog catalog = TestCatalog();
  catalog.add_hosts()->set_name("new");
  catalog.mutable_hosts(3)->add_addresses("10.0.0.4");
  NewMapper(catalog, {.false_rate = 1e-6});
  mapper().Restore(saved_);
  Pass(kSpanLength);
  EXPECT_EQ(Edges(), kProved);
  EXPECT_EQ(map().false_rate(), 1e-6);
  EXPECT_EQ(mapper().LastAbsorbed(3), -1);
}

TEST_F(SavedStateTest, IsRefusedUnderAnOlderCatalog) {
  pb::Catalog catalog = TestCatalog();
  catalog.mutable_services()->RemoveLast();
  NewMapper(catalog);
  EXPECT_THAT([&] { mapper().Restore(saved_); }, FailsWith("newer catalog"));
}

TEST_F(SavedStateTest, IsRefusedInANewerFormat) {
  pb::MapperState newer;
  newer.set_format(1000);
  std::string bytes = newer.SerializeAsString();
  XXH64_canonical_t sum;
  XXH64_canonicalFromHash(&sum, XXH3_64bits(bytes.data(), bytes.size()));
  bytes.append(std::begin(sum.digest), std::end(sum.digest));
  EXPECT_THAT([&] { mapper().Restore(bytes); }, FailsWith("format 1000"));
}

TEST_F(SavedStateTest, IsRefusedIfCutShortAnywhere) {
  for (size_t size = 0; size < saved_.size(); ++size)
    ASSERT_THROW(mapper().Restore(saved_.substr(0, size)), Error) << size;
  EXPECT_EQ(mapper().Save(), saved_);
}

TEST_F(SavedStateTest, IsRefusedIfAnyByteChanges) {
  for (size_t place = 0; place < saved_.size(); ++place) {
    std::string damaged = saved_;
    damaged[place] ^= 4;
    ASSERT_THROW(mapper().Restore(damaged), Error) << place;
  }
  EXPECT_EQ(mapper().Save(), saved_);
}

// These files were written in format 1, and must open for ever: never write them again.
std::string ReadFixture(const std::string& name) {
  return ReadFile(std::string(SOURCE_DIR) + "/src/engine/mapper/testdata/" + name);
}

// It has the first hour of an Estate in which the call was proved, and then half of a proof of its order.
TEST(FormatOneTest, SavedStateStillOpensWithItsClaimsAndItsOpenEvidence) {
  Estate estate;
  estate.Pass(kHour);
  estate.mapper().Restore(ReadFixture("state-format-1.bin"));
  EXPECT_EQ(estate.mapper().LastAbsorbed(kApp), kFirstSpan + kHour / kSpanLength - 1);
  estate.Pass(kSpanLength);
  EXPECT_EQ(estate.Edges(), kProved);
  estate.AddEvidence(pb::Evidence::SEQUENCE, Estate::kEnoughMarks, 2, kNames);
  estate.Pass();
  EXPECT_THAT(estate.Edges(), testing::Contains("names precedes store"));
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
