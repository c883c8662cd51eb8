#include "roles/controller/leader/site_health.h"

#include <gmock/gmock.h>

#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

TEST(SiteHealth, PausesWithoutTwoCollectorsThatTakeRecords) {
  SiteHealth health{.collectors = {{"a"}, {"b"}, {"c", "connection refused"}}};
  EXPECT_EQ(health.WhyPaused(), "");
  health.collectors[0].state.set_refusal("the disk is full");
  EXPECT_THAT(health.WhyPaused(), testing::HasSubstr("1 of its 3 collectors"));
}

TEST(SiteHealth, PausesOnceNeitherAgentsNorExportersGetRecordsStored) {
  SiteHealth health{.collectors = {{"a"}, {"b"}, {"c"}}};
  health.collectors[0].state.set_unacknowledged_for_us(kHour);
  health.collectors[1].state.set_unacknowledged_for_us(1100 * kMillisecond);
  health.SetCollectors(health.collectors);
  EXPECT_EQ(health.WhyPaused(), "");
  health.collectors[1].state.set_unacknowledged_for_us(1101 * kMillisecond);
  EXPECT_THAT(health.WhyPaused(), testing::HasSubstr("none of its agents"));
  health.collectors[2].state.add_exported_hosts("h0");
  EXPECT_EQ(health.WhyPaused(), "");
}

TEST(SiteHealth, AHostIsUnservedUnlessACollectorThatTakesRecordsSaysOtherwise) {
  SiteHealth health{.collectors = {{"a"}, {"b", "connection refused"}}};
  const Catalog catalog(SmallCatalog(3));
  pb::CollectorState& state = health.collectors[0].state;
  EXPECT_THAT(health.UnservedHosts("east", catalog), testing::IsEmpty()) << "0.4.0 doesn't say";
  state.mutable_served_hosts()->add_names("h0");
  state.add_exported_hosts("h1");
  EXPECT_THAT(health.UnservedHosts("east", catalog), testing::ElementsAre(2));
  state.set_refusal("the disk is full");
  EXPECT_THAT(health.UnservedHosts("east", catalog), testing::ElementsAre(0, 1, 2));
}

TEST(SiteHealth, ThatPauseOutlastsACollectorsRestartButNotTheSitesLastHost) {
  SiteHealth health{.collectors = {{"a"}, {"b"}}};
  health.collectors[0].state.set_unacknowledged_for_us(kHour);
  health.SetCollectors(health.collectors);
  health.SetCollectors({{"a"}, {"b"}});
  pb::Catalog catalog = SmallCatalog(1);
  health.SetHosts("east", Catalog(catalog));
  EXPECT_THAT(health.WhyPaused(), testing::HasSubstr("none of its agents"));
  catalog.mutable_hosts(0)->set_site("west");
  health.SetHosts("east", Catalog(catalog));
  EXPECT_EQ(health.WhyPaused(), "");
}

TEST(SiteHealth, DroppedRecordsAreAProblemForTenMinutes) {
  SiteHealth health{.agents = std::vector<pb::AgentState>(1)};
  health.agents[0].set_host("h0");
  health.agents[0].mutable_health()->set_dropped_records(1);
  const auto problems_after = [&](Micros time) {
    health.agents[0].mutable_health()->set_since_drop_us(time);
    pb::ClusterStatus status;
    health.Describe("east", Catalog(SmallCatalog(1)), status);
    return status.problems_size();
  };
  EXPECT_EQ(problems_after(10 * kMinute - 1), 1);
  EXPECT_EQ(problems_after(10 * kMinute), 0);
}

TEST(SiteHealth, GroupsHostsByTheirProblem) {
  SiteHealth health{.agents = std::vector<pb::AgentState>(2)};
  health.agents[0].set_host("h0");
  health.agents[0].mutable_health()->set_refused(true);
  health.agents[0].mutable_health()->set_why_not_marking("late timers");
  health.agents[1].set_host("h1");
  health.agents[1].set_silent_for_us(kMinute);
  pb::ClusterStatus status;
  health.Describe("east", Catalog(SmallCatalog(8)), status);
  EXPECT_EQ(status.sites(0).hosts_reporting(), 1);
  ASSERT_EQ(status.problems_size(), 2);
  EXPECT_EQ(status.problems(0).subject(), "hosts h1, h2, h3, h4, h5 and 2 more");
  EXPECT_EQ(fmt::to_string(fmt::join(status.problems(0).hosts(), " ")), "h1 h2 h3 h4 h5 h6 h7");
  EXPECT_EQ(status.problems(1).reason(), "refused: late timers");
  EXPECT_TRUE(status.problems(1).stops_holds());
}

TEST(SiteHealth, SaysWhyAHostCannotFollowThreads) {
  SiteHealth health{.agents = std::vector<pb::AgentState>(1)};
  health.agents[0].set_host("h0");
  health.agents[0].mutable_health()->set_why_not_following("no hook");
  pb::ClusterStatus status;
  health.Describe("east", Catalog(SmallCatalog(1)), status);
  ASSERT_EQ(status.problems_size(), 1);
  EXPECT_EQ(status.problems(0).reason(), "can't follow threads, so no dependency is proved there: no hook");
}

TEST(SiteHealth, PausesIfTheWorkingCollectorsShareAMachine) {
  const SiteHealth health{
      .collectors = {{.place = {"a"}}, {.place = {"a"}}, {.error = "down", .place = {"b"}}}};
  EXPECT_THAT(health.WhyPaused(), testing::HasSubstr("one machine"));
}

TEST(SiteHealth, ShowsWhatACollectorHasDroppedHoweverManyOfItsExportersHaveProblems) {
  SiteHealth health{.collectors = {{"a"}}};
  health.collectors[0].state.set_caught_up(true);
  auto& problems = *health.collectors[0].state.mutable_export_problems();
  for (int i = 0; i < 100; ++i) problems[fmt::format("exporter 10.0.0.{}", i)] = "it is silent";
  problems["dropped exports"] = "36 records (loss)";
  pb::ClusterStatus status;
  health.Describe("east", Catalog(SmallCatalog(1)), status);
  EXPECT_EQ(status.problems(0).subject(), "collector a");
  EXPECT_EQ(status.problems(0).reason(), "dropped exports: 36 records (loss)");
  EXPECT_THAT(status.problems(8).reason(), testing::HasSubstr("93 more"));
}

TEST(SiteHealth, AHostThatOnlyInjectsNeedsACollectorThatTakesItsExports) {
  SiteHealth health{.collectors = {{"a"}, {"b"}}};
  pb::AgentState agent;
  agent.set_host("h0");
  agent.mutable_health()->set_inject_only(true);
  health.SetAgents({agent});
  health.collectors[0].state.add_exported_hosts("h0");
  EXPECT_THAT(health.UnexportedHosts(), testing::IsEmpty());
  health.collectors[0] = {"a", "connection refused"};
  pb::ClusterStatus status;
  health.Describe("east", Catalog(SmallCatalog(1)), status);
  EXPECT_EQ(status.problems().rbegin()->reason(),
            "no holds: its flow exports reach no collector, or lack delay_seconds");
  health.SetAgents({});
  EXPECT_THAT(health.UnexportedHosts(), testing::ElementsAre("h0"));
}

}  // namespace
}  // namespace ripplemap::controller
