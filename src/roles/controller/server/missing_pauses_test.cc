// Pauses on a controller that is away.
#include "roles/controller/registry/backing.h"
#include "roles/controller/registry/commands.h"
#include "roles/controller/server/test_controllers.h"

namespace ripplemap::controller {
namespace {

pb::PauseFlag Flag(uint64_t id) {
  pb::PauseFlag pause;
  pause.set_id(id);
  return pause;
}

void Take(uint64_t id, pb::StoredSettings& stored) { TakePauses(std::array{Flag(id)}, stored); }

TEST(MissingPauses, AFlagThatWasTakenInLongAgoIsNoNewPauseButAnotherIs) {
  FakeMachine away;
  pb::Motion motion;
  pb::StoredSettings& stored = *motion.mutable_settings();
  Take(1, stored);
  *motion.add_pauses() = Flag(1);
  *motion.add_pauses() = Flag(2);
  const Standings standings = {away.Agree(motion)};
  for (uint64_t id = 3; id < 200; ++id) Take(id, stored);
  const auto only_the_second = testing::ElementsAre(testing::Property(&pb::PauseFlag::id, 2));
  EXPECT_THAT(PausesIn(standings, stored), only_the_second);
  pb::ReplicaRecord other;
  *other.mutable_settings() = stored;
  EXPECT_THAT(PausesToSpread({away.Describe(), other}), only_the_second);
  motion.clear_pauses();
  EXPECT_THAT(away.Agree(motion).pauses(), only_the_second);
}

TEST_F(Controllers, WithoutEtcdAPauseFromBeforeAResumeIsStillRefused) {
  const uint64_t before = Client(Role::kOperator)->ChangeSettings(Pause()).revision();
  const uint64_t after = Client(Role::kOperator)->ChangeSettings(Resume()).revision();
  ASSERT_TRUE(
      Eventually([&] { return NewestSettings(machines_[0].Describe()).settings().revision() == after; }));
  etcd_.down = true;
  Controller& controller = running_[0]->controller;
  EXPECT_THROW(controller.ChangeSettingsOn({.revision = before}, Pause()), Outdated);
  EXPECT_TRUE(controller.ChangeSettingsOn({.revision = after}, Pause()).policy().paused());
}

TEST(OldDisk, ThatHasForgottenItsPromiseBacksNoTwoLeaders) {
  const FakeMachines machines;
  Archive archive(machines.members, nullptr, [](const std::function<void()>& call) { call(); });
  pb::ReplicaRecord first;
  first.mutable_newest()->set_term(1);
  archive.Write({}, first);
  EXPECT_TRUE(archive.BackOneTerm(archive.Consult(1)));
  const auto old = machines[1].disk.files();
  machines[0].down = true;
  archive.Promise(2);
  machines[1].disk.SetFiles(old);
  for (const size_t i : {1, 2}) machines[i].Restart();
  EXPECT_TRUE(archive.BackOneTerm(archive.Consult(2)));
  machines[0].down = false;
  machines[2].down = true;
  const Standings standings = archive.Consult(1);
  EXPECT_EQ(standings[1].value_or(pb::Standing()).term(), 1);
  EXPECT_FALSE(archive.BackOneTerm(standings));
}

class OneOldAndOneAway : public Controllers, public testing::WithParamInterface<bool> {};

TEST_P(OneOldAndOneAway, APauseThatOnlyThoseTwoHadHolds) {
  BarLeaders(true);
  for (const size_t i : {1, 2}) running_[i].reset();
  machines_[2].down = true;
  etcd_.EndAllLeases();
  const auto old = machines_[0].disk.files();
  etcd_.down = GetParam();
  running_[0]->controller.ChangeSettings(Pause());
  ASSERT_TRUE(Eventually([&] {
    const pb::Watermark mark = WatermarkFile(site_.disk(0)).Raise({});
    return !mark.pauses().empty() || mark.stamp().revision() > 0;
  }));
  running_[0].reset();
  machines_[0].disk.SetFiles(old);
  machines_[0].Restart();
  machines_[1].down = true;
  machines_[2].down = false;
  etcd_.Restore({});
  etcd_.down = false;
  for (const size_t i : {0, 2}) running_[i] = std::make_unique<Running>(*this, i);
  ASSERT_TRUE(Eventually([&] { return registry_.Read().head.exists(); }));
  EXPECT_TRUE(registry_.Read().head.value.settings().settings().policy().paused());
}
INSTANTIATE_TEST_SUITE_P(WithAndWithoutEtcd, OneOldAndOneAway, testing::Bool());

TEST_F(Controllers, APauseWithTwoCopiesActsButIsConfirmedOnlyWithAThird) {
  BarLeaders(true);
  for (const size_t i : {1, 2}) running_[i].reset();
  machines_[2].down = true;
  for (size_t i = 0; i < site_.size(); ++i) site_.Crash(i);
  Controller& controller = running_[0]->controller;
  for (const bool without_etcd : {false, true}) {
    etcd_.down = without_etcd;
    EXPECT_THAT([&] { controller.ChangeSettings(Pause()); }, FailsWith("only two copies"));
  }
  for (const size_t i : {0, 1}) EXPECT_FALSE(machines_[i].Describe().pauses().empty());
  machines_[2].down = false;
  EXPECT_TRUE(controller.ChangeSettings(Pause()).policy().paused());
}

TEST_F(Controllers, APauseWaitsForSlowCollectorsWhileAControllerIsAway) {
  BarLeaders(true);
  machines_[2].down = true;
  Archive archive(machines_.members, nullptr);
  SettingsEditor editor(registry_, archive, {.announce_pause = [](const auto&, Micros patience) {
                          return patience >= 10 * kSecond;
                        }});
  EXPECT_TRUE(editor.Change({}, Pause()).policy().paused());
}

class OneEmptyAndOneAway : public Controllers {
 protected:
  void BeginTerm(const pb::Motion& last_at_the_absent) {
    // Unless most collectors know the version, the new leader rightly refuses to go on.
    for (size_t i = 0; i < site_.size(); ++i)
      ASSERT_TRUE(Eventually([&] { return WatermarkFile(site_.disk(i)).Raise({}).version() > 0; }));
    AwaitWitnesses();
    for (auto& running : running_) running.reset();
    machines_[1].Agree(last_at_the_absent);
    machines_[1].down = true;
    machines_[0].Wipe();
    etcd_.Restore({});
    for (const size_t i : {0, 2}) running_[i] = std::make_unique<Running>(*this, i);
    ASSERT_TRUE(Eventually([&] { return InForce().in_doubt(); }));
    ASSERT_TRUE(Eventually([&] {
      try {
        Controller& leader = running_[registry_.Read().leader() == "c0" ? 0 : 2]->controller;
        return leader.GetStatus().DebugString().find("may have a later pause") != std::string::npos;
      } catch (const Unavailable&) {
        return false;
      }
    }));
  }

  pb::StoredSettings InForce() { return registry_.Read().settings.value; }

  bool IsPausedOnceItIsBack() {
    machines_[1].down = false;
    running_[1] = std::make_unique<Running>(*this, 1);
    EXPECT_TRUE(Eventually([&] { return !InForce().in_doubt() || InForce().settings().policy().paused(); }));
    return InForce().settings().policy().paused();
  }
};

TEST_F(OneEmptyAndOneAway, ExperimentsWaitForItAndThenGoOn) {
  BeginTerm({});
  EXPECT_FALSE(IsPausedOnceItIsBack());
}

TEST_F(OneEmptyAndOneAway, ItsPauseHolds) {
  pb::Motion motion;
  *motion.add_pauses() = Flag(1);
  BeginTerm(motion);
  EXPECT_TRUE(IsPausedOnceItIsBack());
}

TEST_F(OneEmptyAndOneAway, ItsLastExemptionPauses) {
  pb::Motion motion;
  pb::StoredSettings& stored = *motion.mutable_settings() = InForce();
  (*stored.mutable_settings()->mutable_policy()->mutable_budget_ppm())["s0"] = 0;
  NoteCommand(InForce(), {}, {}, stored);
  BeginTerm(motion);
  EXPECT_TRUE(IsPausedOnceItIsBack());
}

}  // namespace
}  // namespace ripplemap::controller
