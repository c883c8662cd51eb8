// Commands that are late, repeated, slow or at odds with others.
#include <gtest/gtest-spi.h>

#include "engine/catalog/test_leases.h"
#include "proto/controller.grpc.pb.h"
#include "roles/controller/server/test_controllers.h"

namespace ripplemap::controller {
namespace {

TEST_F(Controllers, APauseThatIsOlderThanAResumeIsRefused) {
  const auto client = Client(Role::kOperator);
  const uint64_t revision = client->ChangeSettings(Pause()).revision();
  client->ChangeSettings(Resume());
  for (const bool exact : {true, false})
    EXPECT_THROW(client->ChangeSettingsOn({.revision = revision, .exact = exact}, Pause()), Outdated);
  EXPECT_FALSE(client->GetSettings().policy().paused());
}

TEST_F(Controllers, AnOperatorRetiresAllTheNamedHostsOrNone) {
  running_[0]->controller.editor().Amend([](pb::Catalog& catalog) {
    *catalog.add_hosts() = FromText<pb::Catalog::Host>(R"(name: "joined" source: "agents")");
  });
  const auto client = Client(Role::kOperator);
  const auto is_retired = [&] { return Catalog(client->GetCatalog()).FindHost("joined") == kNoHost; };
  EXPECT_THROW(client->ChangeSettings(FromText<pb::SettingsChange>(R"(retire_hosts: ["joined", "jioned"])")),
               Error);
  EXPECT_FALSE(is_retired());
  client->ChangeSettings(FromText<pb::SettingsChange>(R"(retire_hosts: "joined")"));
  EXPECT_TRUE(is_retired());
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

TEST_F(Controllers, ACatalogThatRenamesAnExemptServiceNeedsItsHeir) {
  const auto client = Client(Role::kOperator);
  pb::SettingsChange exempt;
  (*exempt.mutable_budget_ppm())["s0"] = 0;
  client->ChangeSettings(exempt);
  pb::Catalog renamed = SmallCatalog(2);
  renamed.mutable_services(0)->set_name("ledger");
  EXPECT_THAT([&] { client->ApplyCatalog(renamed); }, FailsWith("--heir s0=NAME"));
  EXPECT_THAT(
      [&] {
        client->ApplyCatalogOn({.bequests = std::vector(100, Bequest{"s0", "ledger"})}, renamed);
      },
      FailsWith("wildcards"));
  EXPECT_EQ(client->GetCatalog().version(), 1);
  client->ApplyCatalogOn({.bequests = std::vector(65, Bequest{"s0", "ledger"})}, renamed);
  EXPECT_EQ(client->GetSettings().policy().budget_ppm().at("ledger"), 0);
}

TEST_F(Controllers, APausePassesAStuckController) {
  struct Stuck final : pb::Controller::Service {
    grpc::Status GetSettings(grpc::ServerContext* context, const pb::SettingsRequest*,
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

TEST_F(Controllers, APauseGoesPastAControllerThatIsCutOffWithAnOldRevision) {
  struct CutOff final : pb::Controller::Service {
    grpc::Status GetRevision(grpc::ServerContext*, const google::protobuf::Empty*,
                             pb::Revision* reply) override {
      reply->set_revision(1);
      return grpc::Status::OK;
    }
  } cut_off;
  Client(Role::kOperator)->ChangeSettings(Resume());
  const RpcServer server("127.0.0.1:0", authority_.Issue({Role::kController, config_.controllers(0).name()}),
                         {&cut_off});
  config_.mutable_controllers(0)->set_address(server.address());
  EXPECT_TRUE(Client(Role::kOperator)->ChangeSettings(Pause()).policy().paused());
}

// The first controllers of a client's list are frozen while another operator acts.
class SlowCommands : public Controllers {
 protected:
  static constexpr int kMoreFrozen = 10;
  static constexpr uint64_t kOwnRevision = 1000;  // so high that only the commands' ages can refuse anything

  struct Slow final : pb::Controller::Service {
    grpc::Status GetRevision(grpc::ServerContext*, const google::protobuf::Empty*, pb::Revision*) override {
      std::call_once(once, meanwhile);
      return {grpc::UNAVAILABLE, "frozen"};
    }
    grpc::Status GetSettings(grpc::ServerContext*, const pb::SettingsRequest*, pb::Settings* reply) override {
      reply->set_revision(kOwnRevision);
      return grpc::Status::OK;
    }
    std::once_flag once;
    std::function<void()> meanwhile;
  };

  std::unique_ptr<Control> SlowClient(std::function<void()> meanwhile) {
    slow_.meanwhile = std::move(meanwhile);
    config_.mutable_controllers(0)->set_address(server_.address());
    // A client waits only half a second for each, and must reach no real one before `meanwhile` has ended.
    auto& listed = *config_.mutable_controllers();
    const int real = listed.size();
    for (int i = 0; i < kMoreFrozen; ++i) listed.Add()->CopyFrom(listed.Get(0));
    std::rotate(listed.pointer_begin(), listed.pointer_begin() + real, listed.pointer_end());
    std::unique_ptr<Control> client;
    EXPECT_TRUE(Eventually([&] {  // a client passes over a controller that is slow to connect
      client = Client(Role::kOperator);
      return client->GetSettings().revision() == kOwnRevision;
    }));
    return client;
  }

  const std::unique_ptr<Control> other_ = Client(Role::kOperator);
  Slow slow_;
  const RpcServer server_{"127.0.0.1:0", authority_.Issue({Role::kController, "c0"}), {&slow_}};
};

TEST_F(SlowCommands, AResumeUndoesNoPauseMadeMeanwhile) {
  EXPECT_THROW(SlowClient([&] { other_->ChangeSettings(Pause()); })->ChangeSettings(Resume()), Outdated);
  EXPECT_TRUE(other_->GetSettings().policy().paused());
}

TEST_F(SlowCommands, AResumeEndsAPauseMadeBeforeIt) {
  other_->ChangeSettings(Pause());
  for (const auto& running : running_) running->controller.GetRevision();
  SleepFor(kCommandSpread);
  EXPECT_FALSE(SlowClient([] { SleepFor(kSecond); })->ChangeSettings(Resume()).policy().paused());
}

TEST_F(SlowCommands, ABudgetUndoesNoExemptionMadeMeanwhile) {
  pb::SettingsChange exempt;
  pb::SettingsChange full;
  (*exempt.mutable_budget_ppm())["s0"] = 0;
  (*full.mutable_budget_ppm())["s0"] = kFullBudgetPpm;
  const auto client = SlowClient([&] {
    SleepFor(kCommandSpread);
    other_->ChangeSettings(exempt);
  });
  EXPECT_THROW(client->ChangeSettings(full), Outdated);
}

// Every clock of the cluster has stepped forward by the time that the controllers are back.
TEST_F(Controllers, NoTimeOfDayMakesACommandSeemOlderThanItIs) {
  const Micros before = clock_.Steady();
  Client(Role::kOperator)->ChangeSettings(Pause());
  for (auto& running : running_) running.reset();
  clock_.wrong_by = 5 * kSecond;
  for (size_t i = 0; i < site_.size(); ++i) site_.clock(i).skew = clock_.ahead + kMinute;
  Start();
  const Micros age = running_[0]->controller.GetRevision().commands(0).age_us();
  EXPECT_LE(age, clock_.Steady() - before);
}

// As a request to the HTTP API has none.
TEST_F(Controllers, ACommandWithoutAnIdIsNotTakenForALostOneOfItsRevision) {
  const FakeEtcd::Contents old = etcd_.contents();
  Controller& controller = running_[0]->controller;
  controller.ChangeSettings(Pause());
  BarLeaders(true);
  clock_.ahead += kMinute;
  etcd_.Restore(old);
  const Micros before = clock_.Steady();
  controller.ChangeSettings(Pause());
  const Micros age = controller.GetRevision().commands(0).age_us();
  EXPECT_LE(age, clock_.Steady() - before);
}

TEST_F(Controllers, AResumeThatReachesOneWhichHasJustStartedEndsAPauseThatAnotherKnowsToBeEarlier) {
  Client(Role::kOperator)->ChangeSettings(Pause());
  running_[2]->controller.GetRevision();
  const Micros begun = SystemClock().Steady();
  SleepFor(kCommandSpread);
  for (const int i : {0, 1}) {
    running_[i].reset();
    running_[i] = std::make_unique<Running>(*this, i);
    config_.mutable_controllers(i)->set_address(running_[i]->server.address());
  }
  EXPECT_NO_THROW(ResumeBegunAt(begun + kCommandSpread));
}

using KnownIssueOfCommands = Controllers;

TEST_F(KnownIssueOfCommands, AResumeThatWaitsForEveryControllerToStartEndsAnEarlierPause) {
  Client(Role::kOperator)->ChangeSettings(Pause());
  for (auto& running : running_) running.reset();
  const Micros begun = SystemClock().Steady();
  for (size_t i = 0; i < running_.size(); ++i) {
    running_[i] = std::make_unique<Running>(*this, i);
    config_.mutable_controllers(static_cast<int>(i))->set_address(running_[i]->server.address());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(ResumeBegunAt(begun)), "too shortly before to tell");
}

TEST_F(Controllers, APauseTakesHoldEvenIfEtcdAnswersReadsFromThePast) {
  etcd_.MakeListsStale();
  Client(Role::kOperator)->ChangeSettings(Pause());
  EXPECT_TRUE(Client(Role::kReader)->GetSettings().policy().paused());
  EXPECT_TRUE(
      Eventually([&] { return registry_.Read().head.value.settings().settings().policy().paused(); }));
}

}  // namespace
}  // namespace ripplemap::controller
