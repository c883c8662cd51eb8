#include "roles/controller/leader/testimony.h"

#include "clients/collector/watermark.h"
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
  *answers[0].state.mutable_watermark()->mutable_stamp() = testimony.NewsFor("east").stamp();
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

// The collectors in `up`, by their bits, answer. Those in `told` have version 2, and the others version 1.
Testimony AfterAsking(const std::vector<std::string>& sites, size_t each, uint32_t up, uint32_t told,
                      bool has_tiebreaker = false) {
  Testimony testimony(sites, has_tiebreaker);
  uint32_t bit = 1;
  for (const std::string& site : sites) {
    std::vector<CollectorStatus> answers(each);
    for (CollectorStatus& answer : answers) {
      if ((up & bit) == 0) answer.error = "down";
      answer.state.mutable_watermark()->set_version(1);
      answer.state.mutable_watermark()->set_next_version((told & bit) != 0 ? 2 : 1);
      bit <<= 1;
    }
    testimony.Hear(site, answers, {});
  }
  return testimony;
}

TEST(Testimony, WhateverWasWitnessedIsKnownToAnyoneWhoHasHeardEnough) {
  using Names = std::vector<std::string>;
  for (const Names& sites : {Names{"a"}, Names{"a", "b"}, Names{"a", "b", "c"}}) {
    for (const size_t each : {2, 3}) {
      const uint32_t all = (1U << (sites.size() * each)) - 1;
      std::vector<uint32_t> enough;
      for (uint32_t up = 0; up <= all; ++up) {
        const std::optional<Precedent> known = AfterAsking(sites, each, up, 0).Find();
        if (known && (known->most_remember || !known->witnesses_unheard)) enough.push_back(up);
      }
      if (sites.size() > 1) {
        EXPECT_THAT(enough, testing::Contains(all >> each)) << "a site may be lost";
      }
      for (uint32_t told = 0; told <= all; ++told) {
        if (!AfterAsking(sites, each, all, told).HaveSynced(2)) continue;
        ASSERT_TRUE(std::ranges::all_of(enough, [&](uint32_t up) { return (up & told) != 0; })) << told;
      }
    }
  }
}

TEST(Testimony, WithAThirdSiteThatOnlyBreaksTiesEitherOfTwoMayBeLost) {
  const auto after = [](uint32_t up) {
    return AfterAsking({"a", "b"}, 3, up, 0b000111, /*has_tiebreaker=*/true);
  };
  EXPECT_TRUE(after(0b000111).HaveSynced(2));
  EXPECT_TRUE(after(0b111000).Find().value().witnesses_unheard);
  EXPECT_FALSE(after(0b110110).Find().value().witnesses_unheard);
}

// A collector dies with pause 1, which the settings have yet to take in.
class ReturningCollector : public testing::Test {
 protected:
  ReturningCollector() {
    settings_.set_term(1);
    Command();
    Testimony first = Controller();
    first.NotePause(Flag(1));
    Exchange(first);
  }

  static pb::PauseFlag Flag(uint64_t id) {
    pb::PauseFlag pause;
    pause.set_id(id);
    return pause;
  }
  void Command(int times = 1) {
    for (int i = 0; i < times; ++i) NoteCommand(settings_, {}, {}, settings_);
  }
  // So many that only the commands still list the first.
  void PauseAndResume() {
    for (uint64_t id = 1; id < 200; ++id) TakePauses(std::array{Flag(id)}, settings_);
    Command();
    settings_.mutable_settings()->set_resumed_revision(settings_.settings().revision());
  }
  Testimony Controller() const {
    Testimony testimony({"east"});
    testimony.NoteConfirmed(settings_);
    return testimony;
  }
  // Returns how many pauses the controller then finds.
  size_t Exchange(Testimony& testimony) {
    const pb::Watermark news = testimony.NewsFor("east");
    std::vector<CollectorStatus> answers(1);
    *answers[0].state.mutable_watermark() = RaiseWatermark(news, collector_);
    testimony.Hear("east", answers, news);
    return testimony.Objections().size();
  }
  size_t PausesThatAControllerFinds() {
    Testimony testimony = Controller();
    return Exchange(testimony);
  }

  pb::StoredSettings settings_;
  pb::Watermark collector_;
};

TEST_F(ReturningCollector, APauseThatTheCommandsNoLongerListIsNotNew) {
  PauseAndResume();
  Command(kCommandsKept);
  Testimony starting({"east"});
  Exchange(starting);
  starting.NoteConfirmed(settings_);
  EXPECT_THAT(starting.Objections(), testing::IsEmpty());
  EXPECT_EQ(PausesThatAControllerFinds(), 0);
  EXPECT_THAT(collector_.pauses(), testing::IsEmpty());
}

TEST_F(ReturningCollector, NorIsItAfterAReturnForOneMessage) {
  PauseAndResume();
  EXPECT_EQ(PausesThatAControllerFinds(), 0);
  Command(kCommandsKept);
  EXPECT_EQ(PausesThatAControllerFinds(), 0);
}

TEST_F(ReturningCollector, NorDoesAControllerThatIsCutFromTheOthersKeepItAlive) {
  Testimony cut_off = Controller();
  cut_off.NotePause(Flag(1));
  PauseAndResume();
  for (const int commands : {1, 1, kCommandsKept}) {
    EXPECT_EQ(PausesThatAControllerFinds(), 0);
    Exchange(cut_off);
    Command(commands);
  }
  EXPECT_EQ(PausesThatAControllerFinds(), 0);
}

TEST_F(ReturningCollector, APauseThatNoResumeHasFollowedCountsHoweverOld) {
  Command(kCommandsKept + 1);
  EXPECT_EQ(PausesThatAControllerFinds(), 1);
}

TEST_F(ReturningCollector, ANewPauseCountsThoughItComesWithTheFirstMessage) {
  PauseAndResume();
  Command(kCommandsKept);
  Testimony pausing = Controller();
  pausing.NotePause(Flag(999));
  Exchange(pausing);
  EXPECT_EQ(PausesThatAControllerFinds(), 1);
  EXPECT_THAT(collector_.pauses(), testing::ElementsAre(999));
}

}  // namespace
}  // namespace ripplemap::controller
