#include "roles/controller/registry/command_ages.h"

#include <gmock/gmock.h>

#include <fstream>

#include "plumbing/base/file.h"
#include "roles/controller/registry/commands.h"

namespace ripplemap::controller {
namespace {
using testing::ElementsAre;

class Ages : public testing::Test {
 protected:
  Ages() { stored_.mutable_settings()->set_revision(1); }

  void Make(uint64_t id = 0) { NoteCommand(pb::StoredSettings(stored_), {.command = id}, {}, stored_); }

  std::vector<Micros> AllBy(CommandAges& ages) {
    const pb::Revision revision = ages.Describe(stored_);
    std::vector<Micros> all;
    for (const auto& command : revision.commands()) all.push_back(command.age_us());
    return all;
  }

  ManualClock clock_{kDay};
  CommandAges ages_{clock_, "a", "kernel"};
  pb::StoredSettings stored_;
};

TEST_F(Ages, CountFromWhenTheControllerHeard) {
  Make();
  Make();
  ages_.Note(stored_);
  clock_.Advance(kSecond);
  Make();
  EXPECT_THAT(AllBy(ages_), ElementsAre(kSecond, kSecond, 0));
}

TEST_F(Ages, AForksCommandIsNewThoughItsRevisionIsOld) {
  const pb::StoredSettings old = stored_;
  Make(1);
  ages_.Note(stored_);
  clock_.Advance(kHour);
  stored_ = old;
  Make(2);
  EXPECT_THAT(AllBy(ages_), ElementsAre(0));
}

TEST_F(Ages, OutliveAControllerAndGrowMeanwhileOnlyByItsOwnKernelsClock) {
  Make();
  ages_.Note(stored_);
  clock_.Advance(kSecond);
  const SavedAges saved = {{"a", ages_.Unsaved().value_or(pb::StoredAges())}};
  clock_.Advance(kMinute);
  Make();
  CommandAges restarted(clock_, "a", "kernel");
  CommandAges rebooted(clock_, "a", "another");
  restarted.NoteSaved(saved);
  rebooted.NoteSaved(saved);
  EXPECT_THAT(AllBy(restarted), ElementsAre(kMinute + kSecond, 0));
  EXPECT_THAT(AllBy(rebooted), ElementsAre(kSecond, 0));
}

TEST_F(Ages, DoNotGrowByTheClockOfAnotherWithTheSameBootId) {
  Make();
  ages_.Note(stored_);
  const ManualClock ahead(kDay + kMinute);
  CommandAges clone(ahead, "b", "kernel");
  clone.NoteSaved({{"a", ages_.Unsaved().value_or(pb::StoredAges())}});
  EXPECT_THAT(AllBy(clone), ElementsAre(0));
}

TEST_F(Ages, GrowAcrossARestartThoughAnotherSavedThemToo) {
  Make();
  CommandAges other(clock_, "b", "another");
  other.Note(stored_);
  SavedAges saved = {{"b", other.Unsaved().value_or(pb::StoredAges())}};
  ages_.NoteSaved(saved);
  saved["a"] = ages_.Unsaved().value_or(pb::StoredAges());
  clock_.Advance(kSecond);
  CommandAges restarted(clock_, "a", "kernel");
  restarted.NoteSaved(saved);
  EXPECT_THAT(AllBy(restarted), ElementsAre(kSecond));
}

TEST_F(Ages, ThatARemovedControllerLeftAreNotSavedAgain) {
  Make();
  ages_.Note(stored_);
  SavedAges saved = {{"removed", ages_.Unsaved().value_or(pb::StoredAges())}};
  stored_.clear_commands();
  Make();
  ages_.Note(stored_);
  saved["a"] = ages_.Unsaved().value_or(pb::StoredAges());
  ages_.NoteSaved(saved);
  EXPECT_FALSE(ages_.Unsaved());
}

TEST(NameSteadyClock, TellsTimeNamespacesApart) {
  const TemporaryFolder folder;
  const std::filesystem::path offsets = folder.path() / "offsets";
  EXPECT_EQ(NameSteadyClock("boot", offsets), "boot");
  std::ofstream(offsets) << "boottime 0 0";
  const std::string first = NameSteadyClock("boot", offsets);
  std::ofstream(offsets) << "boottime 100 0";
  EXPECT_NE(NameSteadyClock("boot", offsets), first);
  EXPECT_EQ(NameSteadyClock("", offsets), "");
}

TEST_F(Ages, AreSavedAtOnceAndThenLessAndLessOften) {
  EXPECT_FALSE(ages_.Unsaved());
  Make();
  ages_.Note(stored_);
  EXPECT_TRUE(ages_.Unsaved());
  int saves = 0;
  for (; clock_.Now() < kDay + kHour; clock_.Advance(100 * kMillisecond)) {
    if (const auto unsaved = ages_.Unsaved()) {
      ages_.NoteSaved({{"a", *unsaved}});
      ++saves;
    }
  }
  EXPECT_THAT(saves, testing::AllOf(testing::Gt(20), testing::Lt(40)));
}

}  // namespace
}  // namespace ripplemap::controller
