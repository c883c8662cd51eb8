#include "roles/controller/leader/testimony.h"

#include <gtest/gtest-spi.h>

#include "plumbing/base/testing.h"
#include "roles/controller/registry/commands.h"

namespace ripplemap::controller {
namespace {

// The settings have taken in pauses 1 to `taken` when a collector returns with the pause `id`.
Testimony AfterAReturn(uint64_t taken, uint64_t id) {
  pb::StoredSettings settings;
  std::vector<pb::PauseFlag> pauses(taken);
  for (uint64_t i = 0; i < taken; ++i) pauses[i].set_id(i + 1);
  TakePauses(pauses, settings);
  Testimony testimony({"east"});
  testimony.NoteConfirmed(settings);
  std::vector<CollectorStatus> answers(1);
  answers[0].state.mutable_watermark()->add_pauses(id);
  testimony.Hear("east", answers, testimony.NewsFor("east"));
  return testimony;
}

TEST(Testimony, APauseThatOnlyTheCommandsStillListIsNotNew) {
  const Testimony testimony = AfterAReturn(/*taken=*/200, /*id=*/1);
  EXPECT_TRUE(testimony.Objections().empty());
  EXPECT_THAT(testimony.NewsFor("east").taken_pauses(), testing::ElementsAre(1));
}

TEST(Testimony, APauseThatWasNeverTakenInCountsHoweverOld) {
  const Testimony testimony = AfterAReturn(/*taken=*/200, /*id=*/999);
  EXPECT_EQ(testimony.Objections().size(), 1);
  EXPECT_TRUE(testimony.NewsFor("east").taken_pauses().empty());
}

TEST(Testimony, KnownIssueAPauseThatTheCommandsNoLongerListIsNotNew) {
  const Testimony testimony = AfterAReturn(/*taken=*/kCommandsKept + 1, /*id=*/1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(testimony.Objections().empty()), "Objections");
}

}  // namespace
}  // namespace ripplemap::controller
