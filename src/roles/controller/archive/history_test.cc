#include "roles/controller/archive/history.h"

#include "questions/source/packing.h"
#include "roles/controller/archive/backup.h"
#include "roles/controller/archive/chain_fixture.h"

namespace ripplemap::controller {
namespace {
using namespace chain_fixture;

TEST_F(Chain, EveryVersionStaysReadable) {
  ReleaseVersions(40);
  for (uint32_t version = 1; version <= 40; ++version) {
    const pb::StoredMap stored = history_.FindVersion(head_, version).value_or(pb::StoredMap());
    const pb::Map map = ReadMap(archive_, stored);
    EXPECT_EQ(map.version(), version);
    EXPECT_EQ(map.edges_size(), version);
  }
  EXPECT_FALSE(history_.FindVersion(head_, 41));
}

TEST_F(Chain, ListsVersionsWithTheirChanges) {
  Release(MapOfCalls({"b", "c"}));
  Release(std::nullopt, {TestOf("e-d", "d")});
  Release(MapOfCalls({"c", "d", "e"}));
  const pb::VersionList list = history_.ListVersions(head_, kNewestVersion, 10);
  ASSERT_EQ(list.versions_size(), 2);
  EXPECT_EQ(list.versions(0).version(), 2);
  EXPECT_EQ(list.versions(0).added(), 2);
  EXPECT_EQ(list.versions(0).removed(), 1);
  EXPECT_EQ(history_.ListVersions(head_, 2, 10).versions(0).version(), 1);
  EXPECT_EQ(history_.ListVersions(head_, kNewestVersion, 1).versions_size(), 1);
}

TEST_F(Chain, MapsInFormatOneStayReadable) {
  const std::string first = MapOfCalls({"b"}).SerializeAsString();
  const std::string second = MapOfCalls({"b", "c"}).SerializeAsString();
  const std::vector blobs = {MakeBlob(kMapBlob, first), MakeBlob(kMapBlob, second, first)};
  archive_.Write(blobs);
  pb::StoredMap stored;
  stored.set_blob(blobs[0].id());
  EXPECT_EQ(ReadMap(archive_, stored).SerializeAsString(), first);
  stored.set_base(blobs[0].id());
  stored.set_blob(blobs[1].id());
  EXPECT_EQ(ReadMap(archive_, stored).SerializeAsString(), second);
}

TEST_F(Chain, AVersionMayHaveLayersThatNoEarlierOneLists) {
  Draft draft;
  writer_.Set(0, MapOfCalls({"b", "c"}));
  writer_.Commit(draft.blobs);
  writer_.Set(1, MapOfCalls({"d"}));
  writer_.Commit(draft.blobs);
  pb::StoredMap& stored = *draft.head.mutable_map();
  *stored.add_parts() = writer_.part();
  ASSERT_EQ(stored.parts(0).layers_size(), 2);
  stored.set_catalog(draft.blobs.emplace_back(MakeBlob(kMapBlob, SmallCatalog(2).SerializeAsString())).id());
  AppendRelease(pb::VersionSummary(), {}, draft);
  archive_.Write(draft.blobs);
  MemoryDisk backup;
  WriteBackup(draft.head, machines_.members, backup);
  LocalReplica copy(backup);
  Archive alone({}, &copy);
  const pb::Map map = ReadNewestMap(alone, draft.head);
  EXPECT_EQ(map.version(), 1);
  EXPECT_EQ(map.edges_size(), 3);
  EXPECT_EQ(map.catalog().services_size(), 2);
}

TEST_F(Chain, FindsTestsByIdAndByPair) {
  std::vector<pb::TestRecord> many(1000);
  for (size_t i = 0; i < many.size(); ++i) many[i] = TestOf(fmt::format("e-{}", i), std::to_string(i));
  Release(std::nullopt, many);
  Release(std::nullopt, {TestOf("e-again", "700")});
  const std::vector<std::string> wanted = {"e-999", "e-none", "e-3", "e-3"};
  const auto to = [](const char* callee) { return testing::Property(&pb::TestRecord::to, callee); };
  const auto id = [](const char* name) { return testing::Property(&pb::TestRecord::experiment, name); };
  EXPECT_THAT(history_.GetTests(head_, wanted), testing::UnorderedElementsAre(to("3"), to("999")));
  EXPECT_THAT(history_.GetHistory(head_, "a", "700"), testing::ElementsAre(id("e-700"), id("e-again")));
}

TEST_F(Chain, APartOfTheChainGivesNoAnswer) {
  machines_[0].down = true;
  ReleaseVersions(2);
  machines_[0].down = false;
  ReleaseVersions(1);
  machines_[1].down = machines_[2].down = true;
  EXPECT_THROW(history_.ListVersions(head_, kNewestVersion, 10), Unavailable);
}

TEST_F(Chain, ARestartReadsOnlyTheOpenVolumeAndStillFindsEverything) {
  ReleaseVersions(41);
  Release(std::nullopt, {TestOf("e-again", "2")});
  history_.Measure(head_);
  History restarted(archive_, &index_, kPerVolume);
  machines_[0].fetches = 0;
  EXPECT_EQ(restarted.ListVersions(head_, kNewestVersion, 100).versions_size(), 41);
  EXPECT_LE(machines_[0].fetches, 2 * kPerVolume);
  EXPECT_EQ(restarted.ListVersions(head_, 9, 3).versions(2).version(), 6);
  EXPECT_THAT(
      Experiments(restarted.GetTests(head_, std::vector<std::string>{"e-0", "e-none", "e-17", "e-40"})),
      testing::UnorderedElementsAre("e-0", "e-17", "e-40"));
  EXPECT_THAT(Experiments(restarted.GetHistory(head_, "a", "2")), testing::ElementsAre("e-2", "e-again"));
}

TEST_F(Chain, ADamagedIndexGivesNoAnswerAndIsMadeAgain) {
  ReleaseVersions(10);
  history_.Measure(head_);
  index_.DamageAll();
  EXPECT_THROW(history_.GetHistory(head_, "a", "2"), Unavailable);
  EXPECT_EQ(history_.GetHistory(head_, "a", "2").size(), 1);
  index_.DamageAll();
  index_.full = true;
  EXPECT_EQ(History(archive_, &index_, kPerVolume).GetHistory(head_, "a", "2").size(), 1);
}

TEST_F(Chain, TheIndexGivesAllOrNothingWhicheverCallsToTheDiskFail) {
  ReleaseVersions(kPerVolume + 1);
  const std::vector<std::string> all = History(archive_).Blobs(head_);
  for (const uint64_t failing : {1, 1000}) {
    for (uint64_t sound = 0, unused = 0; unused < failing; ++sound) {
      index_.SetFiles({});
      index_.FailCalls(sound, failing);
      for (int run = 0; run < 2; ++run) {
        const auto ask = [&] {
          EXPECT_THAT(History(archive_, &index_, kPerVolume).Blobs(head_), testing::IsSupersetOf(all));
        };
        testing::Value(ask, FailsWith(""));
      }
      unused = index_.FailCalls(0, 0);
      ASSERT_EQ(History(archive_, &index_, kPerVolume).GetHistory(head_, "a", "1").size(), 1) << sound;
    }
  }
}

}  // namespace
}  // namespace ripplemap::controller
