// Three controllers in one process, with real TLS between them and their clients, and fakes underneath.
#pragma once

#include "clients/collector/watermark.h"
#include "plumbing/base/testing.h"
#include "plumbing/pki/authority.h"
#include "plumbing/rpc/rpc.h"
#include "questions/client/control_client.h"
#include "questions/client/revision_before.h"
#include "roles/collector/testing/test_site.h"
#include "roles/controller/archive/backup.h"
#include "roles/controller/archive/watched_disk.h"
#include "roles/controller/server/services.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {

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
                                 },
                                 {},
                                 0,
                                 {},
                                 test.sources_}}),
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

  // Every controller's clock is then ahead of the collectors' by that much.
  void RestartWithClocksAhead(Micros error) {
    for (auto& running : running_) running.reset();
    for (size_t i = 0; i < site_.size(); ++i) site_.clock(i).skew = -error;
    const uint64_t term = registry_.Read().head.value.term();
    Start();
    EXPECT_TRUE(Eventually([&] { return registry_.Read().head.value.term() > term; }));
  }

  // From the collectors' time.
  Micros Distance(int64_t seconds) { return std::abs(seconds * kSecond - site_.clock(0).Now()); }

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
             mark.stamp().revision() >= now.settings.value.settings().revision();
    }));
    SleepFor(100 * kMillisecond);  // for the sync
  }

  // No controller stands for election, so that none mends etcd, while all go on storing what they are sent.
  void BarLeaders(bool barred) {
    for (auto& running : running_) running->metrics.SetProblem(kDiskPart, barred ? "barred" : "");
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

  // A resume that reaches a controller only now. `moment` is by the system's steady clock.
  void ResumeBegunAt(Micros moment) {
    Failover controllers(config_.controllers(), authority_.Issue({Role::kOperator, "client"}), kMinute);
    Client(Role::kOperator)->ChangeSettingsOn({.revision = RevisionBefore(controllers, moment)}, Resume());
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
  std::vector<LeaseSource> sources_;  // from the next start
  std::array<std::unique_ptr<Running>, 3> running_;
};

}  // namespace ripplemap::controller
