#include "roles/controller/registry/forks.h"

#include <gmock/gmock.h>

#include "roles/controller/registry/commands.h"
#include "roles/controller/registry/settings.h"

namespace ripplemap::controller {
namespace {
using Stored = pb::StoredSettings;
using testing::Pair;
using testing::UnorderedElementsAre;

// As 0.3.0 left them, with no ancestry.
Stored Unsigned(uint64_t revision) {
  Stored stored;
  stored.mutable_settings()->set_revision(revision);
  stored.set_catalog("first");
  return stored;
}

Stored Next(const Stored& before, const pb::Ancestry::Author& author = DrawAuthor()) {
  Stored after = before;
  after.mutable_settings()->set_revision(before.settings().revision() + 1);
  Sign(AncestryOf(before), author, after);
  return after;
}

Stored Paused(const Stored& before, const pb::Ancestry::Author& author = DrawAuthor(/*only_pauses=*/true)) {
  Stored after = Next(before, author);
  after.mutable_settings()->mutable_policy()->set_paused(true);
  return after;
}

Stored WithBudget(const Stored& before, const std::string& service, uint32_t ppm) {
  Stored after = Next(before);
  (*after.mutable_settings()->mutable_policy()->mutable_budget_ppm())[service] = ppm;
  return after;
}

Stored WithCatalog(const Stored& before, const std::string& blob) {
  Stored after = before;
  PointAtCatalog(blob, before.settings().catalog_version() + 1, after);
  Sign(AncestryOf(before), DrawAuthor(), after);
  return after;
}

TEST(Forks, AResumeIsNotUndoneByThePauseBeforeIt) {
  const Stored paused = Paused(Unsigned(1));
  Stored resumed = Next(paused);
  resumed.mutable_settings()->mutable_policy()->set_paused(false);
  EXPECT_FALSE(Join(paused, resumed).settings().policy().paused());
  EXPECT_FALSE(Join(resumed, paused).settings().policy().paused());
}

TEST(Forks, NoNumberOfPausesMakesUpForALostChange) {
  const Stored old = WithBudget(Unsigned(1), "a", 0);
  const Stored lost = WithBudget(WithBudget(old, "a", 500), "b", 0);
  const pb::Ancestry::Author pauser = DrawAuthor(/*only_pauses=*/true);
  Stored fork = old;
  for (int i = 0; i < 1000; ++i) fork = Paused(fork, pauser);
  EXPECT_FALSE(Includes(fork, lost));
  EXPECT_FALSE(Includes(fork, Unsigned(3)));
  for (const Stored& joined : {Join(fork, lost), Join(lost, fork)}) {
    EXPECT_TRUE(Includes(joined, fork) && Includes(joined, lost));
    EXPECT_TRUE(joined.settings().policy().paused());
    EXPECT_THAT(joined.settings().policy().budget_ppm(), UnorderedElementsAre(Pair("a", 500), Pair("b", 0)));
  }
}

// A client ties a command to the revision before the first listed one that may be younger.
TEST(Forks, AJoinIsListedAndStopsACommandThatBeganBeforeIt) {
  const Stored joined = Join(WithBudget(Unsigned(1), "a", 0), Paused(Unsigned(1)));
  ASSERT_EQ(joined.commands_size(), 1);
  Command resume;
  resume.set_resumes(true);
  const uint64_t revision = joined.commands(0).revision();
  EXPECT_THROW(RequireNothingUndone(joined, {.revision = revision - 1}, resume), Outdated);
  EXPECT_NO_THROW(RequireNothingUndone(joined, {.revision = revision}, resume));
}

TEST(Forks, WhereBothHaveChangedTheStricterHolds) {
  const Stored one = WithBudget(WithBudget(Unsigned(1), "a", 0), "b", 900);
  const Stored other = WithBudget(WithBudget(Unsigned(1), "b", 100), "c", 0);
  EXPECT_THAT(Join(one, other).settings().policy().budget_ppm(),
              UnorderedElementsAre(Pair("a", 0), Pair("b", 100), Pair("c", 0)));
}

TEST(Forks, ACatalogThatOnlyOneHasAppliedIsKept) {
  const Stored applied = WithCatalog(Unsigned(1), "second");
  const Stored exempt = WithBudget(Unsigned(1), "a", 0);
  EXPECT_EQ(Join(applied, exempt).catalog(), "second");
  EXPECT_EQ(Join(exempt, applied).catalog(), "second");
  EXPECT_FALSE(CatalogsHaveForked(applied, exempt));
  EXPECT_TRUE(CatalogsHaveForked(applied, WithCatalog(exempt, "third")));
}

TEST(Forks, ForgottenAuthorsAreNoFork) {
  const Stored first = Next(Unsigned(1));
  Stored last = first;
  for (int i = 0; i < 300; ++i) last = Next(last);
  EXPECT_EQ(last.ancestry().authors_size(), 100);
  EXPECT_TRUE(Includes(last, first));
  EXPECT_FALSE(Includes(first, last));
}

}  // namespace
}  // namespace ripplemap::controller
