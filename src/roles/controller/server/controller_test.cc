// What controllers publish and answer, while others are in reach or not.
#include "roles/controller/server/controller.h"

#include "plumbing/base/file.h"
#include "proto/archive.grpc.pb.h"
#include "roles/controller/server/test_controllers.h"

namespace ripplemap::controller {
namespace {

TEST_F(Controllers, ALeaderWithoutEtcdIsNotShownAsLeading) {
  const auto shown = [&] {
    return std::ranges::any_of(running_, [](const auto& running) {
      return running->metrics.Text().find("\nripplemap_controller_leading 1") != std::string::npos;
    });
  };
  EXPECT_TRUE(Eventually(shown));
  etcd_.down = true;
  EXPECT_TRUE(Eventually([&] { return !shown(); }));
}

TEST_F(Controllers, ALeaderWithoutEtcdSendsTheDetectorsAway) {
  const auto one_answers = [&] {
    return std::ranges::any_of(config_.controllers(), [&](const pb::Peer& peer) {
      const auto channel = Dial(peer, Role::kController, authority_.Issue({Role::kDetector, "d1"}));
      pb::SyncReply reply;
      return pb::Leader::NewStub(channel)->Sync(Within(kMinute).get(), {}, &reply).ok();
    });
  };
  EXPECT_TRUE(Eventually(one_answers));
  etcd_.down = true;
  clock_.ahead += LeaseWatch::kLife;
  EXPECT_TRUE(Eventually([&] { return !one_answers(); }));
  etcd_.down = false;
  EXPECT_TRUE(Eventually(one_answers));
}

TEST_F(Controllers, EachTellsTheOthersOfItsProblems) {
  for (auto& running : running_) running->metrics.SetProblem(kDiskPart, "its disk hangs");
  pb::ReplicaRecord record;
  ASSERT_TRUE(
      pb::Replica::Stub(Channel(Role::kController)).Describe(Within(kMinute).get(), {}, &record).ok());
  EXPECT_THAT(record.problems(), testing::Contains("its disk hangs"));
}

TEST_F(Controllers, WithoutEtcdTheyRefuse) {
  etcd_.down = true;
  EXPECT_THROW(Client(Role::kReader, {})->GetMap(kNewestVersion), Unavailable);
}

TEST_F(Controllers, AloneOneGivesItsStatusButNotTheNewestVersion) {
  Controller& alone = running_[0]->controller;
  machines_[1].down = true;
  EXPECT_THAT(alone.GetStatus().DebugString(), testing::Not(testing::HasSubstr("unconfirmed")));
  machines_[2].down = true;
  EXPECT_THAT(alone.GetStatus().DebugString(), testing::HasSubstr("unconfirmed"));
  EXPECT_THAT(alone.GetStatus().DebugString(), testing::HasSubstr("out of reach"));
  EXPECT_THAT([&] { alone.GetMap(kNewestVersion); }, FailsWith("too few"));
  EXPECT_THAT([&] { alone.GetMap(1'000'000); }, FailsWith("too few"));
  EXPECT_THAT([&] { alone.ListVersions(kNewestVersion, 1); }, FailsWith("too few"));
}

TEST_F(Controllers, TheLastOneInReachIsNotHealthy) {
  const Metrics& metrics = running_[0]->metrics;
  machines_[1].down = machines_[2].down = true;
  EXPECT_TRUE(Eventually([&] { return metrics.Problems().contains("controllers"); }));
  machines_[1].down = false;
  EXPECT_TRUE(Eventually([&] { return metrics.Problems().empty(); }));
}

TEST_F(Controllers, AnUnknownVersionOrTestIsNotFound) {
  EXPECT_THROW(Client(Role::kReader)->GetMap(1'000'000), NotFound);
  EXPECT_THROW(Client(Role::kReader)->GetTest("e-none"), NotFound);
}

TEST_F(Controllers, ANewCatalogGetsIntoTheMap) {
  const auto client = Client(Role::kOperator);
  EXPECT_EQ(client->ApplyCatalog(SmallCatalog(3)).version(), 2);
  EXPECT_TRUE(Eventually([&] { return client->GetMap(kNewestVersion)->catalog().services_size() == 3; }));
  EXPECT_EQ(client->GetMap(1)->catalog().services_size(), 2);
}

TEST_F(Controllers, AControllerWhoseClockIsFastDatesNoCatalogInTheFuture) {
  RestartWithClocksAhead(kHour);
  const pb::Catalog catalog = Client(Role::kOperator)->ApplyCatalog(SmallCatalog(3));
  EXPECT_LT(Distance(catalog.applied().seconds()), 10 * kMinute);
}

TEST_F(Controllers, ACatalogIsDatedWithoutAskingTheCollectors) {
  RestartWithClocksAhead(kHour);
  for (size_t i = 0; i < site_.size(); ++i) site_.Crash(i);
  EXPECT_LT(Distance(running_[0]->controller.ApplyCatalog(SmallCatalog(3)).applied().seconds()),
            10 * kMinute);
}

TEST_F(Controllers, ACatalogNeedNotListAnyService) {
  pb::Catalog hosts_only = SmallCatalog(2);
  hosts_only.clear_services();
  const auto client = Client(Role::kOperator);
  client->ApplyCatalog(hosts_only);
  EXPECT_TRUE(Eventually([&] { return client->GetStatus().map().services() == 0; }));
}

TEST_F(Controllers, ANewFalseRateGetsIntoTheMap) {
  pb::SettingsChange change;
  change.set_false_rate(1e-6);
  const auto client = Client(Role::kOperator);
  client->ChangeSettings(change);
  EXPECT_TRUE(Eventually([&] { return client->GetMap(kNewestVersion)->false_rate() == 1e-6; }));
}

TEST_F(Controllers, AClientMovesOnFromADeadController) {
  const auto client = Client(Role::kReader);
  const uint32_t version = client->GetMap(kNewestVersion)->version();
  running_[0].reset();
  EXPECT_GE(client->GetMap(kNewestVersion)->version(), version);
}

TEST_F(Controllers, AClientRefusesAVersionBelowOneThatItHasSeen) {
  const TemporaryFolder folder;
  const ClientOptions options{.highest_version_file = folder.path() / "state/highest"};
  const uint32_t version = Client(Role::kReader, options)->GetMap(kNewestVersion)->version();
  EXPECT_EQ(ReadFile(options.highest_version_file), fmt::format("{}\n", version));
  WriteFile(options.highest_version_file, "1000000");
  EXPECT_THAT([&] { Client(Role::kReader, options)->GetMap(kNewestVersion); },
              FailsWith("1000000 has been seen"));
}

// These controllers have no links to each other's status.
TEST_F(Controllers, OneThatCannotAskTheLeaderDoesNotSayThatExperimentsArePaused) {
  const size_t follower = registry_.Read().leader() == machines_.members[0].name ? 1 : 0;
  const pb::ClusterStatus status = running_[follower]->controller.GetStatus();
  EXPECT_THAT(status.DebugString(), testing::Not(testing::HasSubstr("experiments paused")));
  EXPECT_TRUE(status.sites(0).running_unknown());
}

}  // namespace
}  // namespace ripplemap::controller
