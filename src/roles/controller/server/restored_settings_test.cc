// Backups and restores of the settings and the catalog, with no leader but the test.
#include <google/protobuf/text_format.h>

#include <random>

#include "engine/catalog/timeline.h"
#include "roles/controller/leader/earlier_catalogs.h"
#include "roles/controller/server/recovery_fixture.h"
#include "roles/controller/server/settings_editor.h"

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
