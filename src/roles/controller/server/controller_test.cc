// Three controllers in one process, with real TLS between them and their clients, and fakes underneath.
#include "roles/controller/server/controller.h"

#include <gtest/gtest-spi.h>

#include "plumbing/base/file.h"
#include "plumbing/base/testing.h"
#include "plumbing/pki/authority.h"
#include "plumbing/rpc/rpc.h"
#include "proto/archive.grpc.pb.h"
#include "proto/controller.grpc.pb.h"
#include "questions/client/control_client.h"
#include "roles/collector/client/ancestry.h"
#include "roles/collector/testing/test_agent.h"
#include "roles/collector/testing/test_site.h"
#include "roles/controller/archive/backup.h"
#include "roles/controller/server/services.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

class Controllers : public testing::Test {
 protected:
  struct Running {
    Running(Controllers& test, size_t i)
        : replica(test.machines_[i].replica()),
          archive(test.machines_.members, replica.get()),
          sites(test.DialSites()),
          controller({.name = test.machines_.members[i].name,
                      .replica = *replica,
                      .leader = {test.registry_,
                                 archive,
                                 sites,
                                 test.clock_,
                                 metrics,
                                 {},
                                 [] {
                                   return Founding{SmallCatalog(2), 1e-4};
                                 }}}),
          services(controller, *replica),
          server("127.0.0.1:0", test.authority_.Issue({Role::kController, test.machines_.members[i].name}),
                 services.All()) {}

    std::shared_ptr<LocalReplica> replica;
    Archive archive;
    std::map<std::string, SiteClient> sites;
    Metrics metrics;
    Controller controller;
    ControllerServices services;
    RpcServer server;
  };

  Controllers() {
    Start();
    EXPECT_TRUE(Eventually([&] { return Version() > 0; }));
    SiteClient collectors(site_.Dial({Role::kController, "c0"}));
    EXPECT_TRUE(Eventually([&] { return collectors.Collectors().front().state.fence() > 0; }));
  }

  std::map<std::string, SiteClient> DialSites() {
    std::map<std::string, SiteClient> sites;
    sites.try_emplace("east", site_.Dial({Role::kController, "c0"}));
    return sites;
  }

  void Launch() {
    config_.Clear();
    for (size_t i = 0; i < running_.size(); ++i) {
      running_[i] = std::make_unique<Running>(*this, i);
      pb::Peer& peer = *config_.add_controllers();
      peer.set_name(machines_.members[i].name);
      peer.set_address(running_[i]->server.address());
    }
    SleepFor(100 * kMillisecond);  // for a first look at the lease, whose wait is then cut short
    clock_.ahead += LeaseWatch::kLife;
  }

  void Start() {
    Launch();
    for (auto& running : running_) {
      EXPECT_TRUE(Eventually([&] {
        return !testing::Value([&] { running->controller.GetHead(); }, FailsWith("just started"));
      }));
    }
  }

  void LoseEverything() {
    for (auto& running : running_) running.reset();
    for (size_t i = 0; i < running_.size(); ++i) machines_[i].Wipe();
    etcd_.Restore({});
    Start();
  }

  // The disks of all controllers and of etcd.
  struct Disks {
    std::vector<std::map<std::string, std::string>> files;
    FakeEtcd::Contents etcd;
  };

  Disks CopyDisks() {
    for (auto& running : running_) running.reset();
    Disks disks{.etcd = etcd_.contents()};
    for (size_t i = 0; i < running_.size(); ++i) disks.files.push_back(machines_[i].disk.files());
    Start();
    return disks;
  }

  // Leaves the controllers and the collectors stopped.
  void PutBack(const Disks& disks) {
    for (auto& running : running_) running.reset();
    for (size_t i = 0; i < running_.size(); ++i) {
      machines_[i].disk.SetFiles(disks.files[i]);
      machines_[i].Restart();
      site_.Crash(i);
    }
    etcd_.Restore(disks.etcd);
  }

  void StartCollectors() {
    for (size_t i = 0; i < site_.size(); ++i) site_.Start(i);
  }

  void RollBack(const Disks& disks) {
    PutBack(disks);
    StartCollectors();
    Start();
  }

  // Waits until the version in force, and the settings, would outlive a collector's crash.
  void AwaitWitnesses() {
    const Snapshot now = registry_.Read();
    ASSERT_TRUE(Eventually([&] {
      const pb::Watermark mark = WatermarkFile(site_.disk(0)).Raise({});
      return mark.version() >= now.head.value.version() &&
             Covers(mark.ancestry(), AncestryOf(now.settings.value));
    }));
    SleepFor(100 * kMillisecond);  // for the sync
  }

  uint32_t Version() { return registry_.Read().head.value.version(); }

  std::unique_ptr<Control> Client(Role role, const ClientOptions& options = {.patience = kMinute}) {
    return ConnectToControllers(config_, authority_.Issue({role, "client"}), options);
  }

  std::shared_ptr<grpc::Channel> Channel(Role role) {
    return Dial(config_.controllers(0), Role::kController, authority_.Issue({role, "client"}));
  }

  static pb::SettingsChange Pause() {
    pb::SettingsChange change;
    change.set_paused(true);
    return change;
  }

  static pb::SettingsChange Resume() {
    pb::SettingsChange change;
    change.set_paused(false);
    return change;
  }

  pb::RestoreRequest Upload(MemoryDisk& backup) const {
    pb::RestoreRequest request;
    *request.mutable_head() = UploadBackup(backup, machines_.members);
    return request;
  }

  HurriedClock clock_;
  Authority authority_;
  TestSite site_{authority_, 3, "east"};
  FakeMachines machines_;
  FakeEtcd etcd_;
  Registry registry_{etcd_};
  pb::Config config_;
  std::array<std::unique_ptr<Running>, 3> running_;
};

constexpr std::array kRoles = {Role::kAgent, Role::kCollector, Role::kDetector, Role::kController,
                               Role::kEtcd,  Role::kReader,    Role::kOperator};

// As docs/security.md says. A service's row is for those of its calls that have none.
const std::map<std::string, std::set<Role>> kAllowed = {
    {"Collector.Report", {Role::kAgent}},
    {"Collector.Store", {Role::kCollector}},
    {"Collector.PushPlans", {Role::kController}},
    {"Collector.RenewPlans", {Role::kController}},
    {"Collector.GetState", {Role::kCollector, Role::kDetector, Role::kController, Role::kOperator}},
    {"Collector.GetAgents", {Role::kCollector, Role::kDetector, Role::kController, Role::kOperator}},
    {"Collector", {Role::kCollector, Role::kDetector, Role::kOperator}},
    {"Controller.ChangeSettings", {Role::kOperator}},
    {"Controller.ApplyCatalog", {Role::kOperator}},
    {"Controller.GetCatalog", {Role::kReader, Role::kOperator, Role::kCollector}},
    {"Controller", {Role::kReader, Role::kOperator}},
    {"Leader.Sync", {Role::kDetector}},
    {"Leader", {Role::kController}},
    {"Shards", {Role::kController}},
    {"Replica", {Role::kController, Role::kOperator}},
    {"Backup", {Role::kOperator}}};

// Makes the call with one empty message, whatever its kind.
bool IsDenied(const std::shared_ptr<grpc::Channel>& channel,
              const google::protobuf::MethodDescriptor& method) {
  using google::protobuf::Empty;
  const std::string path = fmt::format("/{}/{}", method.service()->full_name(), method.name());
  const auto context = Within(kMinute);
  const std::unique_ptr<grpc::ClientReader<Empty>> call(grpc::internal::ClientReaderFactory<Empty>::Create(
      channel.get(), {path.c_str(), grpc::internal::RpcMethod::SERVER_STREAMING}, context.get(), Empty()));
  for (Empty reply; call->Read(&reply);) {
  }
  return call->Finish().error_code() == grpc::PERMISSION_DENIED;
}

TEST_F(Controllers, EachRoleCanDoOnlyItsOwnWork) {
  for (const Role role : kRoles) {
    for (const std::string name : {"Collector", "Controller", "Leader", "Shards", "Replica", "Backup"}) {
      const auto channel = name == "Collector" ? site_.Dial({role, "client"})[0].channel : Channel(role);
      const auto& service =
          *google::protobuf::DescriptorPool::generated_pool()->FindServiceByName("ripplemap.pb." + name);
      for (int i = 0; i < service.method_count(); ++i) {
        const std::string call = name + "." + service.method(i)->name();
        EXPECT_EQ(IsDenied(channel, *service.method(i)),
                  !kAllowed.at(kAllowed.contains(call) ? call : name).contains(role))
            << RoleName(role) << " calls " << call;
      }
    }
  }
  google::protobuf::Empty nothing;
  pb::ReplicaWrite proposal;
  proposal.mutable_proposal();
  for (const Role role : kRoles) {
    const grpc::Status status =
        pb::Replica::Stub(Channel(role)).Store(Within(kMinute).get(), proposal, &nothing);
    EXPECT_EQ(status.error_code() == grpc::PERMISSION_DENIED, role != Role::kController) << RoleName(role);
  }
}

TEST_F(Controllers, APauseThatIsOlderThanAResumeIsRefused) {
  const auto client = Client(Role::kOperator);
  const uint64_t revision = client->ChangeSettings(Pause()).revision();
  client->ChangeSettings(Resume());
  for (const bool exact : {true, false})
    EXPECT_THROW(client->ChangeSettingsOn({.revision = revision, .exact = exact}, Pause()), Outdated);
  EXPECT_FALSE(client->GetSettings().policy().paused());
}

// As 0.3.0's clients send it.
TEST_F(Controllers, ARequestWithOnlyARevisionIsRefusedAfterAnyChange) {
  const auto client = Client(Role::kOperator);
  const uint64_t revision = client->GetSettings().revision();
  client->ChangeSettings(Pause());
  pb::SettingsChange change;
  change.set_false_rate(1e-6);
  const auto context = Within(kMinute);
  context->AddMetadata(kRevisionHeader, std::to_string(revision));
  pb::Settings reply;
  EXPECT_EQ(pb::Controller::Stub(Channel(Role::kOperator))
                .ChangeSettings(context.get(), change, &reply)
                .error_code(),
            grpc::ABORTED);
  EXPECT_EQ(client->GetSettings().false_rate(), 1e-4);
}

TEST_F(Controllers, ARequestThatArrivesLateUndoesNoLaterChange) {
  const uint64_t revision = Client(Role::kOperator)->GetSettings().revision();
  Client(Role::kOperator)->ChangeSettings(Pause());
  for (const bool exact : {true, false}) {
    EXPECT_THROW(Client(Role::kOperator)->ChangeSettingsOn({.revision = revision, .exact = exact}, Resume()),
                 Outdated);
  }
  const pb::ClusterStatus status = Client(Role::kReader)->GetStatus();
  EXPECT_TRUE(status.policy().paused());
  EXPECT_FALSE(Client(Role::kOperator)
                   ->ChangeSettingsOn({.revision = status.settings_revision(), .exact = true}, Resume())
                   .policy()
                   .paused());
}

TEST_F(Controllers, ACommandThatIsSentAgainTakesEffectOnce) {
  const Basis basis = {.revision = Client(Role::kOperator)->ChangeSettings(Pause()).revision(), .command = 7};
  EXPECT_FALSE(running_[0]->controller.ChangeSettingsOn(basis, Resume()).policy().paused());
  const uint64_t revision = Client(Role::kOperator)->ChangeSettings(Pause()).revision();
  const pb::Settings after = running_[1]->controller.ChangeSettingsOn(basis, Resume());
  EXPECT_TRUE(after.policy().paused());
  EXPECT_EQ(after.revision(), revision);
}

TEST_F(Controllers, ACommandIsRefusedOnlyIfItsOwnSubjectHasChanged) {
  const auto client = Client(Role::kOperator);
  const Basis old = {.revision = client->GetSettings().revision()};
  pb::SettingsChange budget;
  (*budget.mutable_budget_ppm())["s0"] = 0;
  client->ChangeSettings(budget);
  client->ApplyCatalog(SmallCatalog(2));  // the one in force
  EXPECT_TRUE(client->ChangeSettingsOn(old, Pause()).policy().paused());
  EXPECT_NO_THROW(client->ChangeSettingsOn(old, budget));
  (*budget.mutable_budget_ppm())["s0"] = kFullBudgetPpm;
  EXPECT_THROW(client->ChangeSettingsOn(old, budget), Outdated);
  EXPECT_THROW(client->ApplyCatalogOn(old, SmallCatalog(1)), Outdated);
  budget.Clear();
  (*budget.mutable_budget_ppm())["s1"] = 0;
  EXPECT_EQ(client->ChangeSettingsOn(old, budget).policy().budget_ppm().size(), 2);
  EXPECT_EQ(client->GetCatalog().version(), 1);
}

TEST_F(Controllers, APausePassesAStuckController) {
  struct Stuck final : pb::Controller::Service {
    grpc::Status GetSettings(grpc::ServerContext* context, const google::protobuf::Empty*,
                             pb::Settings*) override {
      given = context->deadline() - std::chrono::system_clock::now();
      while (!context->IsCancelled()) SleepFor(10 * kMillisecond);
      return grpc::Status::CANCELLED;
    }
    std::atomic<std::chrono::nanoseconds> given{};
  } stuck;
  const RpcServer server("127.0.0.1:0", authority_.Issue({Role::kController, config_.controllers(0).name()}),
                         {&stuck});
  config_.mutable_controllers(0)->set_address(server.address());
  EXPECT_TRUE(Client(Role::kOperator)->ChangeSettings(Pause()).policy().paused());
  EXPECT_LT(stuck.given.load(), std::chrono::seconds(5));
}

using KnownIssueOfCommands = Controllers;

TEST_F(KnownIssueOfCommands, AResumeThatIsSlowToReadTheSettingsUndoesNoPauseMadeMeanwhile) {
  struct Slow final : pb::Controller::Service {
    grpc::Status GetSettings(grpc::ServerContext*, const google::protobuf::Empty*, pb::Settings*) override {
      std::call_once(once, meanwhile);
      return {grpc::UNAVAILABLE, "frozen"};
    }
    std::once_flag once;
    std::function<void()> meanwhile;
  } slow;
  const auto other = Client(Role::kOperator);
  slow.meanwhile = [&] { other->ChangeSettings(Pause()); };
  const RpcServer server("127.0.0.1:0", authority_.Issue({Role::kController, config_.controllers(0).name()}),
                         {&slow});
  config_.mutable_controllers(0)->set_address(server.address());
  const bool paused = Client(Role::kOperator)->ChangeSettings(Resume()).policy().paused();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(paused), "paused");
}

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
  for (size_t i = 0; i < site_.size(); ++i) site_.clock(i).skew = -kHour;
  const pb::Catalog catalog = Client(Role::kOperator)->ApplyCatalog(SmallCatalog(3));
  EXPECT_LT(std::abs(catalog.applied().seconds() * kSecond - site_.clock(0).Now()), 10 * kMinute);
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

TEST_F(Controllers, RestoringOverANewerClusterChangesNothing) {
  MemoryDisk backup;
  WriteBackup(running_[0]->controller.GetHead(), machines_.members, backup);
  const uint64_t lineage = registry_.Read().head.value.lineage();
  EXPECT_FALSE(running_[0]->controller.Restore(Upload(backup)).replaced());
  EXPECT_EQ(registry_.Read().head.value.lineage(), lineage);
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

TEST_F(Controllers, APauseThatOnlyEtcdHadOutlivesItsDisks) {
  machines_[1].down = machines_[2].down = machines_[0].disk.full = true;
  running_[1].reset();
  running_[2].reset();
  running_[0]->controller.ChangeSettings(Pause());
  AwaitWitnesses();
  running_[0].reset();
  etcd_.Restore({});
  machines_[1].down = machines_[2].down = machines_[0].disk.full = false;
  Start();
  EXPECT_TRUE(Client(Role::kReader)->GetSettings().policy().paused());
}

TEST_F(Controllers, ASecondRestoreIsNumberedAboveTheFirst) {
  MemoryDisk older;
  MemoryDisk newer;
  WriteBackup(running_[0]->controller.GetHead(), machines_.members, older);
  clock_.ahead += kDay;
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

TEST_F(Controllers, APauseTakesHoldEvenIfEtcdAnswersReadsFromThePast) {
  etcd_.MakeListsStale();
  Client(Role::kOperator)->ChangeSettings(Pause());
  EXPECT_TRUE(Client(Role::kReader)->GetSettings().policy().paused());
  EXPECT_TRUE(
      Eventually([&] { return registry_.Read().head.value.settings().settings().policy().paused(); }));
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

// These controllers have no links to each other's status.
TEST_F(Controllers, OneThatCannotAskTheLeaderDoesNotSayThatExperimentsArePaused) {
  const size_t follower = registry_.Read().leader() == machines_.members[0].name ? 1 : 0;
  const pb::ClusterStatus status = running_[follower]->controller.GetStatus();
  EXPECT_THAT(status.DebugString(), testing::Not(testing::HasSubstr("experiments paused")));
  EXPECT_TRUE(status.sites(0).running_unknown());
}

}  // namespace
}  // namespace ripplemap::controller
