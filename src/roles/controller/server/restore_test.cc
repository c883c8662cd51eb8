// Backups and restores of the settings and the catalog, with no leader but the test.
#include "roles/controller/server/restore.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "engine/catalog/timeline.h"
#include "plumbing/base/testing.h"
#include "roles/controller/archive/backup.h"
#include "roles/controller/archive/expiry.h"
#include "roles/controller/archive/history.h"
#include "roles/controller/archive/map_writer.h"
#include "roles/controller/leader/earlier_catalogs.h"
#include "roles/controller/leader/publisher.h"
#include "roles/controller/registry/settings.h"
#include "roles/controller/server/settings_editor.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// Gives every field a new value, so that one which is added later is covered too.
void Scramble(Message& message, std::mt19937& random) {
  const google::protobuf::Reflection& fields = *message.GetReflection();
  for (int i = 0; i < message.GetDescriptor()->field_count(); ++i) {
    const FieldDescriptor* field = message.GetDescriptor()->field(i);
    const uint32_t value = random() % 1000 + 1;
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE) {
      if (field->is_repeated()) fields.ClearField(&message, field);
      Scramble(field->is_repeated() ? *fields.AddMessage(&message, field)
                                    : *fields.MutableMessage(&message, field),
               random);
      continue;
    }
    const std::string text = field->cpp_type() == FieldDescriptor::CPPTYPE_STRING
                                 ? fmt::format("'s{}'", value)
                             : field->cpp_type() == FieldDescriptor::CPPTYPE_BOOL ? std::to_string(value % 2)
                                                                                  : std::to_string(value);
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFieldValueFromString(text, field, &message))
        << field->name();
  }
}

Founding First() { return {SmallCatalog(1), 1e-4}; }

class Recovery : public testing::Test {
 protected:
  Recovery() { Found(); }

  void Found() {
    etcd_.Restore({});
    for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].Wipe();
    Publish({"b"});
  }

  // A new leader's first version.
  void Publish(const std::vector<std::string>& callees) { PublishMap(MapOfCalls(callees)); }

  void PublishMap(const pb::Map& map) {
    etcd_.EndAllLeases();
    clock_.Advance(kSecond);
    Archive archive(machines_.members, nullptr);
    Publisher publisher(registry_, archive, clock_, registry_.Campaign("c").value_or(Claim()), {});
    publisher.TakeOver(First, {});
    Edition edition{
        .changes = pb::VersionSummary(), .settings = publisher.head().settings(), .time = clock_.Now()};
    std::vector<pb::Blob> blobs;
    MapWriter writer;
    writer.Set(0, map);
    writer.Commit(blobs);
    *edition.shards.emplace_back().mutable_map() = writer.part();
    edition.shards[0].set_state_catalog(edition.settings.catalog());
    archive.Write(std::move(blobs));
    edition.horizon = std::exchange(next_horizon_, std::nullopt);
    publisher.Publish(std::move(edition));
  }

  pb::StoredSettings Stored() { return registry_.Read().settings.value; }

  void Edit(const std::function<void(pb::Settings&)>& edit) {
    const Snapshot snapshot = registry_.Read();
    pb::StoredSettings stored = snapshot.settings.value;
    edit(*stored.mutable_settings());
    stored.mutable_settings()->set_revision(snapshot.settings.value.settings().revision() + 1);
    stored.mutable_settings()->set_catalog_version(snapshot.settings.value.settings().catalog_version());
    ASSERT_TRUE(registry_.ChangeSettings(snapshot.settings, stored));
  }

  void Apply(int services, const std::string& first_name = "s0") {
    const Snapshot snapshot = registry_.Read();
    pb::StoredSettings stored = snapshot.settings.value;
    Archive archive(machines_.members, nullptr);
    pb::Catalog wanted = SmallCatalog(services);
    wanted.mutable_services(0)->set_name(first_name);
    pb::Catalog catalog = MergeCatalog(ReadCatalog(archive, stored.catalog()), wanted);
    clock_.Advance(kSecond);
    catalog.mutable_applied()->set_seconds(clock_.Now() / kSecond);
    archive.Write({SetCatalog(catalog, stored)});
    NoteCommand(snapshot.settings.value, {}, CatalogCommand(), stored);
    ASSERT_TRUE(registry_.ChangeSettings(snapshot.settings, stored));
  }

  void BackUp(MemoryDisk& folder) {
    pb::Head head = registry_.Read().head.value;
    *head.mutable_settings() = Stored();
    WriteBackup(head, machines_.members, folder);
  }

  pb::RestoreReply Restore(MemoryDisk& folder, bool replace = true) {
    pb::RestoreRequest request;
    request.set_replace(replace);
    *request.mutable_head() = UploadBackup(folder, machines_.members);
    Archive archive(machines_.members, nullptr);
    return RestoreBackup(request, {registry_, archive, clock_, known_});
  }

  // The settings and the services, without the numbers that must rise.
  std::string Describe() {
    pb::Settings settings = Stored().settings();
    settings.clear_revision();
    settings.clear_catalog_version();
    Archive archive(machines_.members, nullptr);
    pb::Catalog catalog = ReadCatalog(archive, Stored().catalog());
    catalog.clear_version();
    catalog.clear_applied_as();
    return settings.DebugString() + catalog.DebugString();
  }

  ManualClock clock_{kDay};
  FakeMachines machines_;
  FakeEtcd etcd_;
  Registry registry_{etcd_};
  MemoryDisk backup_;
  Precedent known_;
  std::optional<pb::Horizon> next_horizon_;
};

TEST_F(Recovery, ABackupWhoseVersionsHaveExpiredReplacesNothingOfItsOwnCluster) {
  BackUp(backup_);
  Publish({"b", "c"});
  Publish({"b", "c", "d"});
  Archive archive(machines_.members, nullptr);
  next_horizon_ = PlanHorizon(archive, registry_.Read().head.value, /*retention=*/0);
  Publish({"e"});
  ASSERT_EQ(registry_.Read().head.value.horizon().version(), 3);
  EXPECT_FALSE(Restore(backup_).replaced());
  MemoryDisk later;
  BackUp(later);
  Found();
  const pb::RestoreReply reply = Restore(later);
  EXPECT_EQ(reply.restored_version(), 4);
  EXPECT_EQ(reply.files_lost(), 0);
}

TEST_F(Recovery, AFolderKeepsItsVersionsWhenTheyExpireInTheCluster) {
  MemoryDisk outlived;
  BackUp(outlived);
  Publish({"b", "c"});
  BackUp(backup_);
  Archive archive(machines_.members, nullptr);
  next_horizon_ = PlanHorizon(archive, registry_.Read().head.value, /*retention=*/0);
  Publish({"d"});
  ASSERT_EQ(registry_.Read().head.value.horizon().version(), 2);
  EXPECT_THAT([&] { BackUp(outlived); }, FailsWith("use a new folder"));
  BackUp(backup_);
  Found();
  EXPECT_EQ(Restore(backup_).restored_version(), 3);
  EXPECT_TRUE(History(archive).FindVersion(registry_.Read().head.value, 1));
}

TEST_F(Recovery, AFileLostSinceTheBackupCostsNoLaterVersion) {
  BackUp(backup_);
  Publish({"b", "c"});
  const std::string lost = registry_.Read().head.value.release();
  Publish({"d"});
  for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].disk.Remove(lost);
  const pb::RestoreReply reply = Restore(backup_, /*replace=*/false);
  EXPECT_EQ(reply.restored_version(), 3);
  EXPECT_EQ(reply.files_lost(), 1);
}

// Nor do the releases of 0.4.0 have a link past the lost one.
TEST_F(Recovery, TheIndexLeadsPastMoreLostReleasesThanTheLinksDo) {
  std::vector<std::string> lost;
  for (int i = 0; i < 6; ++i) {
    Publish({"c"});
    lost.push_back(registry_.Read().head.value.release());
  }
  Publish({"d"});
  Archive archive(machines_.members, nullptr);
  History index(archive);
  index.Measure(registry_.Read().head.value);
  for (const std::string& id : lost) {
    for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].disk.Remove(id);
  }
  RestoreParts parts{registry_, archive, clock_, known_};
  parts.recall_before = [&](const std::string& id) { return index.RecallBefore(id); };
  EXPECT_EQ(RestoreBackup({}, parts).files_lost(), lost.size());
  BackUp(backup_);
  Found();
  Restore(backup_);
  EXPECT_TRUE(History(archive).FindVersion(registry_.Read().head.value, 1));
}

TEST_F(Recovery, ANewClusterGetsExactlyWhatTheLastWholeBackupHad) {
  std::mt19937 random(1);
  for (int round = 0; round < 20; ++round) {
    MemoryDisk folder;
    BackUp(folder);
    std::string saved = Describe();
    for (int step = 0; step < 10; ++step) {
      const auto choice = random() % 5;
      if (choice == 0) Edit([&](pb::Settings& settings) { Scramble(settings, random); });
      if (choice == 1) Apply(static_cast<int>(random() % 5) + 1);
      if (choice == 2) Publish({std::to_string(step)});
      if (choice < 3) continue;
      folder.full = choice == 3;
      try {
        BackUp(folder);
        saved = Describe();
      } catch (const Error&) {
        ASSERT_TRUE(folder.full);
      }
    }
    const uint64_t revision = Stored().settings().revision();
    const uint32_t version = registry_.Read().head.value.version();
    Found();
    EXPECT_GT(Restore(folder).version(), version);
    EXPECT_GT(Stored().settings().revision(), revision);
    ASSERT_TRUE(Stored().settings().policy().paused()) << "a later exemption may have been lost";
    const bool was_paused = saved.find("paused: true") != std::string::npos;
    Edit([&](pb::Settings& settings) { settings.mutable_policy()->set_paused(was_paused); });
    ASSERT_EQ(Describe(), saved) << round;
    clock_.Advance(kHour);
  }
}

TEST_F(Recovery, ABackupsPauseComesBackThoughNoSettingWasLost) {
  Edit([](pb::Settings& settings) { settings.mutable_policy()->set_paused(true); });
  BackUp(backup_);
  known_.settings = std::make_shared<pb::StoredSettings>(Stored());
  etcd_.Restore({});
  for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].Wipe();
  EXPECT_FALSE(Restore(backup_).settings_lost());
  EXPECT_TRUE(Stored().settings().policy().paused());
  EXPECT_TRUE(LocalReplica(backup_).Describe().newest().settings().settings().policy().paused());
}

TEST_F(Recovery, LaterSettingsThatEtcdStillHasAreKeptWhole) {
  std::mt19937 random(1);
  Edit([&](pb::Settings& settings) { Scramble(settings, random); });
  BackUp(backup_);
  Edit([&](pb::Settings& settings) { Scramble(settings, random); });
  const std::string latest = Describe();
  Publish({"c"});
  for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].Wipe();
  EXPECT_TRUE(Restore(backup_).replaced());
  EXPECT_EQ(Describe(), latest);
}

TEST_F(Recovery, WhatWasSetOnANewClusterCanOnlyAddAndTighten) {
  Apply(2);
  Edit([](pb::Settings& settings) { (*settings.mutable_policy()->mutable_budget_ppm())["s0"] = 0; });
  BackUp(backup_);
  Found();
  Apply(3);
  Edit([](pb::Settings& settings) {
    settings.mutable_policy()->set_paused(true);
    (*settings.mutable_policy()->mutable_budget_ppm())["s0"] = 5;
  });
  Restore(backup_);
  EXPECT_TRUE(Stored().settings().policy().paused());
  EXPECT_EQ(Stored().settings().policy().budget_ppm().at("s0"), 0);
  EXPECT_THAT(Describe(), testing::HasSubstr("\"s2\""));
}

// A collector that was off has the lost cluster's settings. Either cluster's revision may be the higher.
TEST_F(Recovery, WhatWasSetOnANewClusterAndOnTheLostOneIsKept) {
  for (const int edits : {1, 9}) {
    for (const bool afresh : {false, true}) {
      SCOPED_TRACE(fmt::format("{} edits, afresh: {}", edits, afresh));
      MemoryDisk folder;
      Found();
      BackUp(folder);
      for (int i = 0; i < 5; ++i)
        Edit([](pb::Settings& settings) { (*settings.mutable_policy()->mutable_budget_ppm())["s0"] = 5; });
      known_ = {.version = 50, .settings = std::make_shared<pb::StoredSettings>(Stored())};
      Found();
      Apply(2);
      for (int i = 0; i < edits; ++i) {
        Edit([](pb::Settings& settings) {
          settings.mutable_policy()->set_paused(true);
          (*settings.mutable_policy()->mutable_budget_ppm())["s1"] = 0;
        });
      }
      Archive archive(machines_.members, nullptr);
      const pb::RestoreReply reply =
          afresh ? StartAfresh({}, First(), {registry_, archive, clock_, known_}) : Restore(folder);
      EXPECT_FALSE(reply.settings_lost());
      EXPECT_TRUE(Stored().settings().policy().paused());
      EXPECT_EQ(BudgetOf(Stored().settings().policy(), "s0"), 5);
      EXPECT_EQ(BudgetOf(Stored().settings().policy(), "s1"), 0);
      EXPECT_THAT(Describe(), testing::HasSubstr("name: \"s1\""));
      EXPECT_NO_THROW(CheckNotBehind(registry_.Read(), known_));
    }
  }
}

TEST_F(Recovery, ARenameOfAnExemptServiceThatOnlyTheBackupKnowsOfPauses) {
  MemoryDisk older;
  BackUp(older);
  Apply(1, "ledger");
  Publish({"c"});
  BackUp(backup_);
  for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].Wipe();
  ASSERT_TRUE(Restore(older).catalog_lost());
  Edit([](pb::Settings& settings) {
    settings.mutable_policy()->set_paused(false);
    (*settings.mutable_policy()->mutable_budget_ppm())["s0"] = 0;
  });
  Restore(backup_);
  ASSERT_THAT(Describe(), testing::HasSubstr("name: \"ledger\""));
  EXPECT_TRUE(Stored().settings().policy().paused());
  EXPECT_THAT(Stored().pause_reason(), testing::HasSubstr("s0"));
}

TEST_F(Recovery, AnExemptionThatWasLiftedAfterARenameStaysLifted) {
  Edit([](pb::Settings& settings) { (*settings.mutable_policy()->mutable_budget_ppm())["s0"] = 0; });
  BackUp(backup_);
  Apply(1, "ledger");
  known_.version = 50;
  ASSERT_TRUE(Restore(backup_).replaced());
  EXPECT_EQ(BudgetOf(Stored().settings().policy(), "ledger"), kFullBudgetPpm);
}

TEST_F(Recovery, ARestoredMapSaysFromWhenItMayLackCalls) {
  const google::protobuf::Timestamp saved = registry_.Read().head.value.written();
  for (int restores = 0; restores < 2; ++restores) {
    MemoryDisk folder;
    BackUp(folder);
    Found();
    Restore(folder);
    Publish({"b"});
    Archive archive(machines_.members, nullptr);
    EXPECT_EQ(ReadNewestMap(archive, registry_.Read().head.value).unread_since().seconds(), saved.seconds());
  }
}

TEST_F(Recovery, ASecondRestorePassesTheFirstThoughNothingRemembersIt) {
  MemoryDisk newer;
  BackUp(backup_);
  clock_.Advance(kDay);
  Publish({"c"});
  BackUp(newer);
  Found();
  const uint32_t first = Restore(backup_).version();
  Found();
  EXPECT_GT(Restore(newer).version(), first);
}

TEST_F(Recovery, ARestorePassesAVersionThatOnlyItsClientRemembers) {
  BackUp(backup_);
  Found();
  pb::RestoreRequest request;
  request.set_replace(true);
  request.set_after_version(1000000);
  *request.mutable_head() = UploadBackup(backup_, machines_.members);
  Archive archive(machines_.members, nullptr);
  EXPECT_GT(RestoreBackup(request, {registry_, archive, clock_, known_}).version(), 1000000);
}

TEST_F(Recovery, TheTermPassesOneFromAClockThatWasAhead) {
  BackUp(backup_);
  Found();
  known_.term = 100 * kDay / kSecond;
  Restore(backup_);
  EXPECT_GT(registry_.Read().head.value.term(), known_.term);
}

TEST_F(Recovery, ARestoreGivesUpAFileOfThePastThatNeitherTheBackupNorAControllerHas) {
  const std::string id = registry_.Read().head.value.map().parts(0).layers(0);
  Publish({"c"});
  for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].disk.Remove(id);
  BackUp(backup_);
  EXPECT_EQ(Restore(backup_, /*replace=*/false).files_lost(), 1);
  EXPECT_TRUE(IsGivenUp(registry_.Read().head.value, id));
  EXPECT_FALSE(Restore(backup_, /*replace=*/false).replaced());
}

TEST_F(Recovery, ALiveClusterGivesUpAnOldReleaseAndKeepsWhatCameAfterTheBackup) {
  const std::string id = registry_.Read().head.value.release();
  Publish({"c"});
  for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].disk.Remove(id);
  BackUp(backup_);
  Publish({"c", "d"});
  EXPECT_EQ(Restore(backup_, /*replace=*/false).files_lost(), 1);
  Archive archive(machines_.members, nullptr);
  EXPECT_EQ(ReadNewestMap(archive, registry_.Read().head.value).edges_size(), 2);
}

TEST_F(Recovery, AnIntactBackupBringsBackWhatADamagedOneGaveUp) {
  const pb::Head first = registry_.Read().head.value;
  Publish({"c"});
  BackUp(backup_);
  for (const std::string& id : {first.release(), first.map().parts(0).layers(0)}) {
    MemoryDisk damaged;
    damaged.SetFiles(backup_.files());
    damaged.Remove(id);
    etcd_.Restore({});
    for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].Wipe();
    EXPECT_EQ(Restore(damaged).files_lost(), 1);
    Archive archive(machines_.members, nullptr);
    History history(archive);
    history.Blobs(registry_.Read().head.value);
    EXPECT_EQ(Restore(backup_, /*replace=*/false).files_lost(), 0);
    EXPECT_THAT(registry_.Read().head.value.given_up(), testing::IsEmpty());
    EXPECT_THAT(history.Blobs(registry_.Read().head.value), testing::Contains(id));
  }
}

TEST_F(Recovery, ExperimentsPauseIfTheLastCatalogIsLost) {
  for (const bool exempts : {false, true}) {
    MemoryDisk folder;
    BackUp(folder);
    Apply(exempts ? 3 : 2);
    Edit([&](pb::Settings& settings) {
      if (exempts) (*settings.mutable_policy()->mutable_budget_ppm())["s2"] = 0;
    });
    for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].Wipe();
    EXPECT_TRUE(Restore(folder).catalog_lost());
    EXPECT_TRUE(Stored().settings().policy().paused());
    const Micros restored_at = clock_.Now();
    Apply(4);
    Archive archive(machines_.members, nullptr);
    EXPECT_EQ(ReadCatalog(archive, Stored().catalog()).recovered().seconds(), restored_at / kSecond);
    Edit([](pb::Settings& settings) { settings.mutable_policy()->set_paused(false); });
  }
}

TEST_F(Recovery, ABackupDoesNotReplaceAMapWhoseCallsAreOnlySeen) {
  BackUp(backup_);
  Found();
  pb::Map seen;
  seen.add_unexplained()->set_to("s0");
  PublishMap(seen);
  EXPECT_THAT([&] { Restore(backup_, /*replace=*/false); }, FailsWith("--replace"));
  PublishMap({});
  EXPECT_TRUE(Restore(backup_, /*replace=*/false).replaced());
}

TEST_F(Recovery, TheDefaultFalseRateTightensABackupsOnlyIfItWasChosen) {
  Edit([](pb::Settings& settings) { settings.set_false_rate(1e-3); });
  BackUp(backup_);
  Found();
  Restore(backup_);
  EXPECT_EQ(Stored().settings().false_rate(), 1e-3);

  Found();
  Archive archive(machines_.members, nullptr);
  pb::SettingsChange change;
  change.set_false_rate(1e-4);
  SettingsEditor(registry_, archive,
                 {.current = [&] { return registry_.Read(); },
                  .announce = [](const auto&, Micros) { return true; },
                  .agreed_time = [&] { return clock_.Now(); }})
      .Change({}, change);
  Restore(backup_);
  EXPECT_EQ(Stored().settings().false_rate(), 1e-4);
}

// Readers take a skipped version for a catalog that is not on record, and name no record of its time.
TEST_F(Recovery, ACatalogThatARestoreLeavesAsItWasKeepsItsVersion) {
  Apply(2);
  BackUp(backup_);
  const pb::StoredSettings before = Stored();
  Publish({"c"});
  for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].Wipe();
  ASSERT_TRUE(Restore(backup_).replaced());
  EXPECT_EQ(Stored().settings().catalog_version(), before.settings().catalog_version());

  Found();
  Apply(3);  // another catalog under the same version
  Restore(backup_);
  EXPECT_GT(Stored().settings().catalog_version(), before.settings().catalog_version());
}

TEST_F(Recovery, ACatalogThatARestoreRenumbersStillFollowsTheOneThatItReplaced) {
  const auto in_force = [&] {
    Archive archive(machines_.members, nullptr);
    return ReadCatalog(archive, Stored().catalog());
  };
  Apply(2);
  BackUp(backup_);
  const uint32_t version = in_force().version();
  Apply(3);
  Publish({"c"});
  for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].Wipe();
  ASSERT_TRUE(Restore(backup_).catalog_lost());
  EXPECT_GT(in_force().version(), version + 1);
  EXPECT_EQ(in_force().applied_as(), version);
  Apply(3);
  EXPECT_EQ(in_force().applied_as(), 0);
}

TEST_F(Recovery, ATakeoverGoesByTheVoteOfClocks) {
  etcd_.EndAllLeases();
  const Micros truth = clock_.Now() + kMinute;
  clock_.Advance(kMinute + kDay);
  Archive archive(machines_.members, nullptr);
  Publisher publisher(registry_, archive, clock_, registry_.Campaign("c").value_or(Claim()), {});
  const int64_t written = registry_.Read().head.value.written().seconds();
  publisher.TakeOver(nullptr, {.correction = -kDay});
  EXPECT_EQ(publisher.head().written().seconds(), written);
  EXPECT_EQ(publisher.head().term(), truth / kSecond);
}

// The leader publishes whenever the restore reads the oldest release.
TEST_F(Recovery, ARestoreEndsThoughTheHeadMovesWhileItReadsTheHistory) {
  struct Slow final : ReplicaLink {
    void Store(const pb::ReplicaWrite& write) override { link->Store(write); }
    pb::ReplicaRecord Describe() override { return link->Describe(); }
    pb::Standing Agree(const pb::Motion& motion) override { return link->Agree(motion); }
    std::optional<pb::Blob> Fetch(const std::string& id) override {
      before_fetch(id);
      return link->Fetch(id);
    }
    std::shared_ptr<ReplicaLink> link;
    std::function<void(const std::string&)> before_fetch;
  };
  const pb::Head first = registry_.Read().head.value;
  Publish({"c"});
  for (size_t i = 0; i < machines_.members.size(); ++i)
    machines_[i].disk.Remove(first.map().parts(0).layers(0));
  BackUp(backup_);
  pb::RestoreRequest request;
  *request.mutable_head() = UploadBackup(backup_, machines_.members);
  int reads = 0;
  const auto slow = std::make_shared<Slow>();
  std::vector<ArchiveMember> members = machines_.members;
  slow->link = std::exchange(members[0].link, slow);
  slow->before_fetch = [&](const std::string& id) {
    if (id == first.release()) Publish({std::to_string(++reads)});
  };
  Archive archive(members, nullptr);
  EXPECT_TRUE(RestoreBackup(request, {registry_, archive, clock_, known_}).replaced());
  EXPECT_EQ(reads, 1);
}

using KnownIssue = Recovery;

// Nothing is left that differs from a new cluster's.
TEST_F(KnownIssue, VersionsGoOnAfterEveryServerHasLostItsDisk) {
  Publish({"c"});
  const uint32_t seen = registry_.Read().head.value.version();
  Found();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(registry_.Read().head.value.version(), seen), "seen");
}

class RenamedPort : public Recovery {
 protected:
  RenamedPort() {
    clock_.Advance(kMinute);
    Apply(1, "idle");
  }

  void LoseDisks() {
    known_.version = 9;
    for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].Wipe();
  }

  // As a detector has it.
  std::string NameAtFirst() {
    Archive archive(machines_.members, nullptr);
    const Catalog newest(ReadCatalog(archive, Stored().catalog()));
    std::vector<pb::Catalog> catalogs = ReadEarlierCatalogs(archive, Stored(), newest, clock_.Now());
    catalogs.push_back(newest.data());
    const CatalogTimeline timeline(catalogs, clock_.Now());
    if (!timeline.Knows(SpanOf(kDay))) return "in doubt";
    return newest.service(timeline.At(SpanOf(kDay))->ServicesOn(0).front()).name();
  }

  // The collectors have an exemption that was made before the rename, on other disks.
  void Fork() {
    pb::StoredSettings fork = registry_.Read().head.value.settings();
    (*fork.mutable_settings()->mutable_policy()->mutable_budget_ppm())["s0"] = 0;
    NoteCommand(pb::StoredSettings(fork), {}, {}, fork);
    known_.settings = std::make_shared<pb::StoredSettings>(fork);
  }

  void TakeOver() {
    etcd_.EndAllLeases();
    Archive archive(machines_.members, nullptr);
    Publisher(registry_, archive, clock_, registry_.Campaign("c").value_or(Claim()), {})
        .TakeOver(First, known_);
  }
};

TEST_F(RenamedPort, KeepsItsEarlierNameThroughABackup) {
  BackUp(backup_);
  LoseDisks();
  Restore(backup_);
  EXPECT_EQ(NameAtFirst(), "s0");
}

TEST_F(RenamedPort, IsNotHeldWhenAnExemptionOfItsOldNameTurnsUpAtATakeover) {
  Fork();
  Publish({"b"});
  TakeOver();
  EXPECT_TRUE(Stored().settings().policy().paused());
  EXPECT_THAT(ReasonForPause(Stored()), testing::HasSubstr("s0 0%"));
  Edit([](pb::Settings& settings) { settings.mutable_policy()->set_paused(false); });
  TakeOver();
  EXPECT_FALSE(Stored().settings().policy().paused()) << "once is enough";
}

TEST_F(RenamedPort, IsNotHeldWhenAnExemptionOfItsOldNameTurnsUpInARestore) {
  Fork();
  BackUp(backup_);
  LoseDisks();
  Restore(backup_);
  EXPECT_TRUE(Stored().settings().policy().paused());
  EXPECT_THAT(Stored().pause_reason(), testing::HasSubstr("s0"));
}

TEST_F(RenamedPort, HasNoSureNameWhereABackupLacksTheEarlier) {
  Publish({"b"});
  BackUp(backup_);
  backup_.Remove(Stored().earlier_catalogs(0));
  LoseDisks();
  Restore(backup_);
  EXPECT_EQ(NameAtFirst(), "in doubt");
}

}  // namespace
}  // namespace ripplemap::controller
