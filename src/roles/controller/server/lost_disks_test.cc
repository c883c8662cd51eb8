// Whole clusters whose disks are lost or old, and the ways back.
#include <gtest/gtest-spi.h>

#include "roles/collector/testing/test_agent.h"
#include "roles/controller/server/test_controllers.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kLongAgo = -kDay;

TEST_F(Controllers, APauseAndTheVersionsOutliveARestoreOfEtcd) {
  const FakeEtcd::Contents old = etcd_.contents();
  const auto client = Client(Role::kOperator);
  client->ChangeSettings(Pause());
  ASSERT_TRUE(
      Eventually([&] { return machines_[0].Describe().newest().settings().settings().policy().paused(); }));
  const uint32_t version = Version();
  etcd_.Restore(old);
  EXPECT_TRUE(client->GetSettings().policy().paused());
  EXPECT_TRUE(Eventually([&] { return Version() > version; }));
}

TEST_F(Controllers, RestoringOverANewerClusterChangesNothing) {
  MemoryDisk backup;
  WriteBackup(running_[0]->controller.GetHead(), machines_.members, backup);
  const uint64_t lineage = registry_.Read().head.value.lineage();
  EXPECT_FALSE(running_[0]->controller.Restore(Upload(backup)).replaced());
  EXPECT_EQ(registry_.Read().head.value.lineage(), lineage);
}

// As when every server has lost its disk, and the cluster has begun again by itself.
TEST_F(Controllers, ARestoreRenumbersASoundMapThatIsBelowWhatItsClientHasSeen) {
  pb::RestoreRequest request;
  request.set_after_version(Version());
  EXPECT_FALSE(running_[0]->controller.Restore(request).replaced());
  request.set_after_version(5000);
  EXPECT_GT(running_[0]->controller.Restore(request).version(), 5000);
}

TEST_F(Controllers, ARestoreAfterATotalLossSkipsTheVersionsThatMayHaveBeenUsed) {
  Client(Role::kOperator)->ChangeSettings(Pause());
  MemoryDisk backup;
  WriteBackup(running_[0]->controller.GetHead(), machines_.members, backup);
  const uint32_t lost = Version();
  const std::string first = Client(Role::kReader)->GetMap(1)->published().DebugString();
  LoseEverything();
  const pb::RestoreReply reply = running_[1]->controller.Restore(Upload(backup));
  EXPECT_TRUE(reply.replaced());
  EXPECT_GT(reply.version(), lost + 100);
  const auto client = Client(Role::kReader);
  EXPECT_GE(client->GetMap(kNewestVersion)->version(), reply.version());
  EXPECT_EQ(client->GetMap(1)->published().DebugString(), first);
  EXPECT_TRUE(client->GetSettings().policy().paused());
  EXPECT_TRUE(Eventually([&] { return Version() > reply.version(); }));
}

TEST_F(Controllers, AfterATotalLossTheyRefuseUntilToldToStartAfresh) {
  pb::AfreshRequest afresh;
  afresh.set_after_version(80);
  EXPECT_THAT([&] { running_[0]->controller.StartAfresh(afresh); }, FailsWith("has its map"));
  Client(Role::kOperator)->ChangeSettings(Pause());
  AwaitWitnesses();
  LoseEverything();
  EXPECT_TRUE(Eventually([&] {
    return testing::Value([&] { Client(Role::kReader, {})->GetMap(kNewestVersion); },
                          FailsWith("start-afresh"));
  }));
  EXPECT_EQ(Version(), 0);
  EXPECT_EQ(running_[0]->controller.StartAfresh(afresh).version(), 81);
  ASSERT_TRUE(Eventually([&] { return Version() > 80; }));
  EXPECT_GT(Client(Role::kReader)->GetMap(kNewestVersion)->version(), 80);
  EXPECT_TRUE(Client(Role::kReader)->GetMap(kNewestVersion)->has_unread_since());
  EXPECT_TRUE(Client(Role::kReader)->GetSettings().policy().paused());
}

TEST_F(Controllers, ARunningAgentTellsOfTheLossOfEveryServersDisk) {
  TestAgent agent(site_, "h0");
  ASSERT_TRUE(Eventually([&] { return agent.heard().plan.has_value(); }));
  for (auto& running : running_) running.reset();
  for (size_t i = 0; i < site_.size(); ++i) site_.Crash(i);
  for (size_t i = 0; i < site_.size(); ++i) site_.disk(i).Restore({});
  StartCollectors();
  agent.SendSpan(SpanOf(SystemClock().Now()));
  ASSERT_TRUE(Eventually([&] { return agent.AllAcknowledged(); }));
  LoseEverything();
  EXPECT_TRUE(Eventually([&] {
    return testing::Value([&] { Client(Role::kReader, {})->GetMap(kNewestVersion); },
                          FailsWith("the agent of h0"));
  }));
  EXPECT_EQ(Version(), 0);
  EXPECT_TRUE(running_[0]->controller.StartAfresh({}).replaced());
  EXPECT_TRUE(Eventually([&] { return Version() > 0; }));
}

TEST_F(Controllers, AnAgentThatComesLateToAClusterWhichLostEveryDiskPausesIt) {
  const uint64_t lost_term = registry_.Read().head.value.term();
  for (auto& running : running_) running.reset();
  for (size_t i = 0; i < site_.size(); ++i) site_.Crash(i);
  for (size_t i = 0; i < site_.size(); ++i) {
    site_.disk(i).Restore({});
    site_.clock(i).skew = kMinute;
  }
  clock_.ahead += kMinute;
  StartCollectors();
  LoseEverything();
  ASSERT_TRUE(Eventually([&] { return Version() > 0; }));
  const auto stored = [&] { return registry_.Read().settings.value; };
  EventLoop loop;
  const Uplink own(loop, "h1", site_.Dial({Role::kAgent, "h1"}), {}, stored().founded_term());
  SleepFor(2 * kSecond);
  EXPECT_FALSE(stored().settings().policy().paused());
  const Uplink late(loop, "h0", site_.Dial({Role::kAgent, "h0"}), {}, lost_term);
  ASSERT_TRUE(Eventually([&] { return stored().settings().policy().paused(); }));
  EXPECT_THAT(stored().pause_reason(), testing::HasSubstr("before this cluster began"));
  running_[0]->controller.ChangeSettings(Resume());
  SleepFor(kSecond);
  EXPECT_FALSE(stored().settings().policy().paused());
}

TEST_F(Controllers, OnDisksFromThePastTheyRefuseUntilToldToGoOn) {
  const Disks old = CopyDisks();
  for (const int services : {3, 4, 5}) {
    const uint32_t before = Version();
    Client(Role::kOperator)->ApplyCatalog(SmallCatalog(services));
    ASSERT_TRUE(Eventually([&] { return Version() > before; }));
  }
  Client(Role::kOperator)->ChangeSettings(Pause());
  const uint32_t seen = Client(Role::kReader)->GetMap(kNewestVersion)->version();
  AwaitWitnesses();
  RollBack(old);
  EXPECT_THAT([&] { Client(Role::kReader, {})->GetMap(kNewestVersion); }, FailsWith("--without-backup"));

  EXPECT_TRUE(running_[0]->controller.Restore({}).catalog_lost());
  EXPECT_GT(Client(Role::kReader)->GetMap(kNewestVersion)->version(), seen);
  EXPECT_TRUE(Client(Role::kReader)->GetSettings().policy().paused());
  EXPECT_FALSE(running_[0]->controller.Restore({}).replaced());
}

TEST_F(Controllers, NoVersionIsPublishedThatNoCollectorHasSaved) {
  AwaitWitnesses();
  for (size_t i = 0; i < site_.size(); ++i) site_.Crash(i);
  const auto client = Client(Role::kOperator);
  ASSERT_TRUE(Eventually([&] {
    return std::ranges::any_of(running_, [](const auto& running) {
      return running->controller.GetStatus().DebugString().find("no new version") != std::string::npos;
    });
  }));
  const uint32_t seen = Version();
  client->ApplyCatalog(SmallCatalog(3));
  clock_.ahead += kSecond;
  SleepFor(kSecond);
  EXPECT_EQ(Version(), seen);
  StartCollectors();
  ASSERT_TRUE(Eventually([&] { return Version() > seen; }));
  const uint32_t published = Version();
  size_t saved = 0;
  for (size_t i = 0; i < site_.size(); ++i) {
    site_.Crash(i);
    saved += WatermarkFile(site_.disk(i)).Raise({}).version() >= published ? 1 : 0;
  }
  EXPECT_GE(saved, 2);
}

TEST_F(Controllers, APauseThatNoCollectorHeardOfOutlivesAnEmptiedEtcd) {
  for (auto& running : running_) running.reset();
  for (size_t i = 0; i < site_.size(); ++i) site_.Crash(i);
  Launch();
  Client(Role::kOperator)->ChangeSettings(Pause());
  for (auto& running : running_) running.reset();
  for (size_t i = 0; i < running_.size(); ++i) machines_[i].Restart();
  etcd_.Restore({});
  StartCollectors();
  Start();
  EXPECT_TRUE(Client(Role::kReader)->GetStatus().policy().paused());
}

TEST_F(Controllers, APauseNeedsNoEtcd) {
  etcd_.down = true;
  EXPECT_TRUE(Client(Role::kOperator)->ChangeSettings(Pause()).policy().paused());
  etcd_.down = false;
  EXPECT_TRUE(Eventually([&] { return registry_.Read().settings.value.settings().policy().paused(); }));
  SleepFor(2 * kCommandSpread);
  EXPECT_FALSE(Client(Role::kOperator)->ChangeSettings(Resume()).policy().paused());
}

TEST_F(Controllers, StartedWithoutCollectorsTheyTakeAPauseButServeNoMap) {
  for (auto& running : running_) running.reset();
  for (size_t i = 0; i < site_.size(); ++i) site_.Crash(i);
  Launch();
  EXPECT_TRUE(Client(Role::kOperator)->ChangeSettings(Pause()).policy().paused());
  EXPECT_THAT([&] { Client(Role::kReader, {})->GetMap(kNewestVersion); }, FailsWith("collectors"));
  StartCollectors();
  EXPECT_GT(Client(Role::kReader)->GetMap(kNewestVersion)->version(), 0);
}

class PausesOnOldDisks : public Controllers, public testing::WithParamInterface<int> {};

// Fewer pauses than the lost revisions, as many, and more.
INSTANTIATE_TEST_SUITE_P(Controllers, PausesOnOldDisks, testing::Values(1, 2, 3));

TEST_P(PausesOnOldDisks, SurviveAlongWithTheExemptionsThatTheDisksLack) {
  const Disks old = CopyDisks();
  for (const char* service : {"s0", "s1"}) {
    pb::SettingsChange exempt;
    (*exempt.mutable_budget_ppm())[service] = 0;
    Client(Role::kOperator)->ChangeSettings(exempt);
  }
  AwaitWitnesses();
  PutBack(old);
  Launch();
  for (int i = 0; i < GetParam(); ++i) Client(Role::kOperator)->ChangeSettings(Pause());
  StartCollectors();
  ASSERT_TRUE(Eventually([&] {  // a restore changes nothing unless a version was lost too
    return !testing::Value([&] { running_[0]->controller.Restore({}); }, testing::Throws<Unavailable>());
  }));
  const pb::Policy policy = Client(Role::kReader)->GetStatus().policy();
  EXPECT_TRUE(policy.paused());
  EXPECT_EQ(policy.budget_ppm().size(), 2);
  AwaitWitnesses();
}

TEST_F(Controllers, WithOneCopyAPauseActsButNoSettingIsConfirmed) {
  machines_[1].down = machines_[2].down = true;
  Controller& alone = running_[0]->controller;
  pb::SettingsChange exempt;
  (*exempt.mutable_budget_ppm())["s0"] = 0;
  EXPECT_THAT([&] { alone.ChangeSettings(exempt); }, FailsWith("too few controllers"));
  EXPECT_THAT([&] { alone.ChangeSettings(Pause()); }, FailsWith("second copy"));
  pb::SettingsRequest for_a_command;
  for_a_command.set_earlier_will_do(true);
  EXPECT_TRUE(alone.GetSettings(for_a_command).policy().paused());
  EXPECT_THAT(alone.GetSettings(for_a_command).policy().budget_ppm(), testing::IsEmpty());
  EXPECT_TRUE(alone.GetStatus().policy().paused());
  EXPECT_THAT([&] { alone.GetSettings(); }, FailsWith("too few controllers"));
}

class UnconfirmedChange : public Controllers {
 protected:
  // As a command does before it turns to the replicas.
  void ExemptInEtcd() {
    const Snapshot before = registry_.Read();
    pb::SettingsChange exempt;
    (*exempt.mutable_budget_ppm())["s0"] = 0;
    pb::StoredSettings changed = before.settings.value;
    *changed.mutable_settings()->mutable_policy()->mutable_budget_ppm() = exempt.budget_ppm();
    NoteCommand(before.settings.value, {}, CommandFor(exempt), changed);
    ASSERT_TRUE(registry_.ChangeSettings(before.settings, changed));
  }

  Controller& controller_ = running_[0]->controller;
  const uint64_t confirmed_ = controller_.GetSettings().revision();
};

TEST_F(UnconfirmedChange, IsNotShownUntilItIsSafe) {
  for (size_t i : {1, 2}) running_[i].reset();
  machines_[1].down = machines_[2].down = true;
  ExemptInEtcd();
  const pb::ClusterStatus status = controller_.GetStatus();
  EXPECT_FALSE(status.has_settings_revision());
  EXPECT_THAT(status.policy().budget_ppm(), testing::IsEmpty());
  EXPECT_THAT(status.DebugString(), testing::HasSubstr("unconfirmed"));
  EXPECT_THAT([&] { controller_.GetSettings(); }, FailsWith("too few controllers"));

  machines_[1].down = false;
  EXPECT_EQ(controller_.GetStatus().settings_revision(), confirmed_ + 1);
  EXPECT_EQ(NewestSettings(machines_[1].replica()->Describe()).settings().revision(), confirmed_ + 1);
}

TEST_F(UnconfirmedChange, IsNotTakenBackOnceItHasBeenShown) {
  BarLeaders(true);  // so the head never gets it
  ExemptInEtcd();
  ASSERT_TRUE(Eventually([&] { return !testing::Value([&] { controller_.GetSettings(); }, FailsWith("")); }));
  for (size_t i : {1, 2}) running_[i].reset();
  machines_[1].down = machines_[2].down = true;
  const pb::ClusterStatus status = controller_.GetStatus();
  EXPECT_EQ(status.settings_revision(), confirmed_ + 1);
  EXPECT_THAT(status.policy().budget_ppm(), testing::SizeIs(1));
}

TEST_F(UnconfirmedChange, IsCalledSoUntilItHasAThirdCopy) {
  const auto is_confirmed = [&] {
    std::string status;
    EXPECT_TRUE(Eventually([&] {
      return !testing::Value([&] { status = controller_.GetStatus().DebugString(); }, FailsWith(""));
    }));
    return status.find("unconfirmed") == std::string::npos;
  };
  ASSERT_TRUE(
      Eventually([&] { return controller_.witnesses().Announce(registry_.Read().settings.value, kSecond); }));
  BarLeaders(true);
  running_[2].reset();
  machines_[2].down = true;
  for (size_t i = 0; i < site_.size(); ++i) site_.Crash(i);
  EXPECT_TRUE(is_confirmed());
  ExemptInEtcd();
  EXPECT_FALSE(is_confirmed());
  StartCollectors();
  EXPECT_TRUE(Eventually(is_confirmed));
}

TEST_F(UnconfirmedChange, IsNotShownOnceItsTermHasEnded) {
  BarLeaders(true);
  running_[0]->archive.Promise(registry_.Read().head.value.term() + 1);
  ExemptInEtcd();
  EXPECT_THAT([&] { controller_.GetSettings(); }, FailsWith("taking over"));
  EXPECT_THAT([&] { Client(Role::kOperator, {})->BeginCommand(); }, FailsWith("taking over"));
  try {
    EXPECT_FALSE(controller_.GetStatus().has_settings_revision());  // if it has just failed to lead
  } catch (const Unavailable& error) {
    EXPECT_THAT(error.what(), testing::HasSubstr("taking over"));
  }
}

TEST_F(Controllers, ASecondRestoreIsNumberedAboveTheFirst) {
  MemoryDisk older;
  MemoryDisk newer;
  WriteBackup(running_[0]->controller.GetHead(), machines_.members, older);
  clock_.ahead += kDay;
  for (size_t i = 0; i < site_.size(); ++i) site_.clock(i).skew = kDay;  // or they outvote the controllers
  const uint32_t before = Version();
  Client(Role::kOperator)->ApplyCatalog(SmallCatalog(3));
  ASSERT_TRUE(Eventually([&] { return Version() > before; }));
  WriteBackup(running_[0]->controller.GetHead(), machines_.members, newer);
  LoseEverything();
  const uint32_t first = running_[0]->controller.Restore(Upload(older)).version();
  AwaitWitnesses();
  LoseEverything();
  EXPECT_GT(running_[0]->controller.Restore(Upload(newer)).version(), first);
  EXPECT_EQ(Client(Role::kReader)->GetCatalog().services_size(), 3);
}

TEST_F(Controllers, ARestoreRevivesAClusterThatHasLostAllButEtcd) {
  MemoryDisk backup;
  WriteBackup(running_[0]->controller.GetHead(), machines_.members, backup);
  Client(Role::kOperator)->ApplyCatalog(SmallCatalog(3));
  ASSERT_TRUE(Eventually([&] { return Version() > 1; }));
  for (auto& running : running_) running.reset();
  for (size_t i = 0; i < running_.size(); ++i) machines_[i].Wipe();
  Start();
  const auto client = Client(Role::kReader);
  EXPECT_TRUE(Eventually([&] {
    return client->GetStatus().DebugString().find("could not lead: no intact copy") != std::string::npos;
  }));
  const pb::RestoreReply reply = running_[1]->controller.Restore(Upload(backup));
  EXPECT_TRUE(Eventually([&] { return client->GetMap(kNewestVersion)->version() > reply.version(); }));
}

TEST_F(Controllers, AFastClockDatesNoRestoredVersionInTheFuture) {
  MemoryDisk backup;
  WriteBackup(running_[0]->controller.GetHead(), machines_.members, backup);
  for (auto& running : running_) running.reset();
  clock_.ahead += kDay;
  LoseEverything();
  const uint32_t version = running_[0]->controller.Restore(Upload(backup)).version();
  EXPECT_LT(Distance(Client(Role::kReader)->GetMap(version)->published().seconds()), 10 * kMinute);
}

TEST_F(Controllers, ASlowClockDoesNotLetARestoreUseVersionsOrTermsAgain) {
  MemoryDisk backup;
  WriteBackup(running_[0]->controller.GetHead(), machines_.members, backup);
  for (size_t i = 0; i < site_.size(); ++i) site_.clock(i).skew = kDay;
  LoseEverything();
  EXPECT_GT(running_[0]->controller.Restore(Upload(backup)).version(), 2 * kDay / kSecond);
  EXPECT_LT(Distance(static_cast<int64_t>(registry_.Read().head.value.term())), 10 * kMinute);
}

TEST_F(Controllers, APauseWhileTheyWaitForARestoreOutlivesIt) {
  MemoryDisk backup;
  WriteBackup(running_[0]->controller.GetHead(), machines_.members, backup);
  Client(Role::kOperator)->ChangeSettings(Resume());
  AwaitWitnesses();
  LoseEverything();
  Control& controller = running_[0]->controller;
  EXPECT_TRUE(
      controller.ChangeSettingsOn({.revision = controller.PeekRevision()}, Pause()).policy().paused());
  EXPECT_THAT([&] { Client(Role::kReader, {})->GetMap(kNewestVersion); }, FailsWith("restore"));
  const pb::RestoreReply reply = running_[1]->controller.Restore(Upload(backup));
  EXPECT_TRUE(reply.replaced());
  EXPECT_FALSE(reply.settings_lost());
  EXPECT_TRUE(Client(Role::kReader)->GetSettings().policy().paused());
}

// No server has any settings, and the collectors are off so that none founds a cluster meanwhile.
class PauseWithNoSettings : public Controllers {
 protected:
  void LoseAllAndPause() {
    PutBack({.files = {{}, {}, {}}});
    for (size_t i = 0; i < site_.size(); ++i) site_.disk(i).Restore({});
    Launch();
    EXPECT_TRUE(
        Client(Role::kOperator, {.patience = 5 * kSecond})->ChangeSettings(Pause()).policy().paused());
  }

  // Controllers that stand still, so that only a restore can put settings in force.
  RestoreParts Stop() {
    for (auto& running : running_) running.reset();
    return {registry_, archive_, clock_, {}};
  }

  void ExpectPausedUntilResumed() {
    StartCollectors();
    const auto client = Client(Role::kOperator);
    EXPECT_TRUE(client->GetStatus().policy().paused());
    EXPECT_THROW(ResumeBegunAt(kLongAgo), Outdated);
    SleepFor(kCommandSpread);
    EXPECT_FALSE(client->ChangeSettings(Resume()).policy().paused());
  }

  Archive archive_{machines_.members, nullptr};
};

TEST_F(PauseWithNoSettings, OutlivesAFounding) {
  LoseAllAndPause();
  ExpectPausedUntilResumed();
}

TEST_F(PauseWithNoSettings, OutlivesARestore) {
  MemoryDisk backup;
  WriteBackup(running_[0]->controller.GetHead(), machines_.members, backup);
  LoseAllAndPause();
  EXPECT_TRUE(RestoreBackup(Upload(backup), Stop()).settings_lost());
  Launch();
  ExpectPausedUntilResumed();
}

TEST_F(PauseWithNoSettings, OutlivesAFreshStart) {
  LoseAllAndPause();
  EXPECT_TRUE(StartAfresh({}, {SmallCatalog(2), 1e-4}, Stop()).replaced());
  Launch();
  ExpectPausedUntilResumed();
}

// Etcd's old disk takes a pause, under a revision that the controllers' disks have passed.
TEST_F(Controllers, AResumeUndoesNoPauseThatATakeoverHasTakenInSince) {
  const FakeEtcd::Contents old = etcd_.contents();
  pb::SettingsChange exempt;
  (*exempt.mutable_budget_ppm())["s0"] = 0;
  Controller& controller = running_[0]->controller;
  controller.ChangeSettings(exempt);
  const uint64_t seen = controller.ChangeSettings(exempt).revision();
  ASSERT_TRUE(
      Eventually([&] { return registry_.Read().head.value.settings().settings().revision() == seen; }));
  for (size_t i = 0; i < site_.size(); ++i) site_.Crash(i);
  BarLeaders(true);
  etcd_.Restore(old);
  EXPECT_EQ(controller.ChangeSettings(Pause()).revision(), 0) << "its revision has been used before";
  ASSERT_EQ(registry_.Read().settings.value.settings().revision(), 2) << "it builds on the first settings";
  BarLeaders(false);
  for (auto& running : running_) running.reset();
  StartCollectors();
  Start();
  const auto client = Client(Role::kOperator);
  ASSERT_TRUE(client->GetStatus().policy().paused());
  for (const bool exact : {true, false})
    EXPECT_THROW(client->ChangeSettingsOn({.revision = seen, .exact = exact}, Resume()), Outdated);
}

TEST_F(Controllers, AResumeUndoesNoPauseThatARestoreHasTakenFromANewCluster) {
  MemoryDisk backup;
  WriteBackup(running_[0]->controller.GetHead(), machines_.members, backup);
  PutBack({.files = {{}, {}, {}}});
  for (size_t i = 0; i < site_.size(); ++i) site_.disk(i).Restore({});
  StartCollectors();
  Start();
  ASSERT_TRUE(Eventually([&] { return Version() > 0; }));
  Client(Role::kOperator)->ChangeSettings(Pause());
  ASSERT_TRUE(running_[0]->controller.Restore(Upload(backup)).replaced());
  EXPECT_THROW(ResumeBegunAt(kLongAgo), Outdated);
}

// The controller's own earlier pauses are among what etcd has lost.
TEST_F(Controllers, APauseOnOldSettingsOutlivesTheReturnOfTheNewest) {
  const FakeEtcd::Contents old = etcd_.contents();
  Controller& controller = running_[0]->controller;
  pb::SettingsChange exempt;
  (*exempt.mutable_budget_ppm())["s0"] = 0;
  for (const auto& change : {Pause(), Pause(), exempt, Resume()}) controller.ChangeSettings(change);
  AwaitWitnesses();
  BarLeaders(true);
  etcd_.Restore(old);
  EXPECT_EQ(controller.ChangeSettings(Pause()).revision(), 0) << "its revision has been used before";
  ASSERT_EQ(registry_.Read().settings.value.settings().revision(), 2) << "it builds on the first settings";
  BarLeaders(false);
  const pb::Policy policy = Client(Role::kReader)->GetSettings().policy();
  EXPECT_TRUE(policy.paused());
  EXPECT_EQ(policy.budget_ppm().size(), 1);
}

}  // namespace
}  // namespace ripplemap::controller
