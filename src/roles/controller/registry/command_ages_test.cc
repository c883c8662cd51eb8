#include "roles/controller/registry/command_ages.h"

#include <gmock/gmock.h>

#include "roles/controller/registry/commands.h"

namespace ripplemap::controller {
namespace {
using testing::ElementsAre;

class Ages : public testing::Test {
 protected:
  Ages() { stored_.mutable_settings()->set_revision(1); }

  void Make(Micros dated) {
    Command command;
    command.set_made_us(dated);
    NoteCommand(pb::StoredSettings(stored_), {}, command, stored_);
  }

  std::vector<Micros> All() {
    const pb::Revision revision = ages_.Describe(stored_, clock_.Now());
    std::vector<Micros> all;
    for (const auto& command : revision.commands()) all.push_back(command.age_us());
    return all;
  }

  ManualClock clock_{kDay};
  CommandAges ages_{clock_};
  pb::StoredSettings stored_;
};

TEST_F(Ages, CountFromWhenTheControllerHeardWhateverTheDate) {
  ages_.Note(stored_);
  Make(0);
  Make(2 * kDay);
  ages_.Note(stored_);
  clock_.Advance(kSecond);
  Make(0);
  EXPECT_THAT(All(), ElementsAre(kSecond, kSecond, 0));
}

TEST_F(Ages, ThoseFromBeforeItsStartGoByTheirDatesUnlessThoseAreAhead) {
  Make(kDay - kHour);
  Make(kDay + kHour);
  ages_.Note(stored_);
  clock_.Advance(kSecond);
  EXPECT_THAT(All(), ElementsAre(kHour + kSecond, kSecond));
}

TEST_F(Ages, SoDoThoseThatARestoreBrings) {
  ages_.Note(stored_);
  Make(kDay - kHour);
  stored_.mutable_settings()->set_revision(1000);
  EXPECT_THAT(All(), ElementsAre(kHour));
}

}  // namespace
}  // namespace ripplemap::controller
