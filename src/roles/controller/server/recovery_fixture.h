// For tests only.
#pragma once

#include "plumbing/base/testing.h"
#include "roles/controller/archive/backup.h"
#include "roles/controller/archive/map_writer.h"
#include "roles/controller/leader/publisher.h"
#include "roles/controller/registry/commands.h"
#include "roles/controller/registry/settings.h"
#include "roles/controller/server/restore.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {

class Recovery : public testing::Test {
 protected:
  Recovery() { Found(); }

  static Founding First() { return {SmallCatalog(1), 1e-4}; }

  void Found() {
    etcd_.Restore({});
    for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].Wipe();
    Publish({"b"});
  }

  // A new leader's first version.
  void Publish(const std::vector<std::string>& callees) { PublishMap(MapOfCalls(callees)); }

  void PublishMap(const pb::Map& map) {
    etcd_.EndAllLeases();
    clock_.Advance(kSecond);
    Archive archive(machines_.members, nullptr);
    Publisher publisher(registry_, archive, clock_, registry_.Campaign("c").value_or(Claim()), {});
    publisher.TakeOver(First, {});
    Edition edition{
        .changes = pb::VersionSummary(), .settings = publisher.head().settings(), .time = clock_.Now()};
    std::vector<pb::Blob> blobs;
    MapWriter writer;
    writer.Set(0, map);
    writer.Commit(blobs);
    *edition.shards.emplace_back().mutable_map() = writer.part();
    edition.shards[0].set_state_catalog(edition.settings.catalog());
    archive.Write(std::move(blobs));
    edition.horizon = std::exchange(next_horizon_, std::nullopt);
    publisher.Publish(std::move(edition));
  }

  pb::StoredSettings Stored() { return registry_.Read().settings.value; }

  void Edit(const std::function<void(pb::Settings&)>& edit) {
    const Snapshot snapshot = registry_.Read();
    pb::StoredSettings stored = snapshot.settings.value;
    edit(*stored.mutable_settings());
    stored.mutable_settings()->set_revision(snapshot.settings.value.settings().revision() + 1);
    stored.mutable_settings()->set_catalog_version(snapshot.settings.value.settings().catalog_version());
    ASSERT_TRUE(registry_.ChangeSettings(snapshot.settings, stored));
  }

  void Apply(int services, const std::string& first_name = "s0") {
    const Snapshot snapshot = registry_.Read();
    pb::StoredSettings stored = snapshot.settings.value;
    Archive archive(machines_.members, nullptr);
    pb::Catalog wanted = SmallCatalog(services);
    wanted.mutable_services(0)->set_name(first_name);
    pb::Catalog catalog = MergeCatalog(ReadCatalog(archive, stored.catalog()), wanted);
    clock_.Advance(kSecond);
    catalog.mutable_applied()->set_seconds(clock_.Now() / kSecond);
    archive.Write({SetCatalog(catalog, stored)});
    NoteCommand(snapshot.settings.value, {}, CatalogCommand(), stored);
    ASSERT_TRUE(registry_.ChangeSettings(snapshot.settings, stored));
  }

  void BackUp(MemoryDisk& folder) {
    pb::Head head = registry_.Read().head.value;
    *head.mutable_settings() = Stored();
    WriteBackup(head, machines_.members, folder);
  }

  pb::RestoreReply Restore(MemoryDisk& folder, bool replace = true) {
    pb::RestoreRequest request;
    request.set_replace(replace);
    *request.mutable_head() = UploadBackup(folder, machines_.members);
    Archive archive(machines_.members, nullptr);
    return RestoreBackup(request, {registry_, archive, clock_, known_});
  }

  // The settings and the services, without the numbers that must rise.
  std::string Describe() {
    pb::Settings settings = Stored().settings();
    settings.clear_revision();
    settings.clear_catalog_version();
    Archive archive(machines_.members, nullptr);
    pb::Catalog catalog = ReadCatalog(archive, Stored().catalog());
    catalog.clear_version();
    catalog.clear_applied_as();
    return settings.DebugString() + catalog.DebugString();
  }

  ManualClock clock_{kDay};
  FakeMachines machines_;
  FakeEtcd etcd_;
  Registry registry_{etcd_};
  MemoryDisk backup_;
  Precedent known_;
  std::optional<pb::Horizon> next_horizon_;
};

}  // namespace ripplemap::controller
