#pragma once

#include <absl/synchronization/mutex.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "plumbing/node/certificates.h"
#include "proto/leader.grpc.pb.h"
#include "questions/source/control.h"
#include "roles/controller/archive/keeper.h"
#include "roles/controller/archive/reaper.h"
#include "roles/controller/leader/elector.h"
#include "roles/controller/server/map_cache.h"
#include "roles/controller/server/restore.h"
#include "roles/controller/server/settings_editor.h"
#include "roles/controller/shard/local_shards.h"

namespace ripplemap::controller {

// The part of a controller's health that says whether it can answer, and has all that it should.
inline constexpr const char* kArchivePart = "archive";

// One controller: it answers from its own replica, keeps that whole, and leads when elected.
class Controller final : public Control {
 public:
  // All must outlive the controller. `replica` is the archive's local one. The leader's links are made from
  // `peers`.
  struct Parts {
    std::string name;
    LocalReplica& replica;
    LeaderParts leader;
    std::map<std::string, std::shared_ptr<WatchedChannel>> peers;  // the controllers, by name
    OwnTraffic own_traffic;
    std::function<Expiries()> certificates = [] { return Expiries(); };
  };

  explicit Controller(Parts parts);

  std::shared_ptr<const pb::Map> GetMap(uint32_t version) override;
  std::shared_ptr<const pb::Map> GetCurrentMap() override { return FindCurrentMap()->Parsed(); }
  pb::VersionList ListVersions(uint32_t before, uint32_t limit) override;
  std::vector<pb::TestRecord> GetTests(std::span<const std::string> experiments) override;
  std::vector<pb::TestRecord> GetHistory(const std::string& from, const std::string& to) override;
  pb::ClusterStatus GetStatus() override;
  pb::ExperimentList GetExperiments() override;
  pb::HealthCounts GetHealth(const pb::HealthRequest& request) override;
  pb::Settings GetSettings() override { return GetSettings({}); }
  pb::Settings GetSettings(const pb::SettingsRequest& request);
  pb::Catalog GetCatalog() override;
  pb::CatalogList GetRecentCatalogs() override;
  uint64_t PeekRevision() override;
  pb::Settings ChangeSettingsOn(const Basis& basis, const pb::SettingsChange& change) override;
  pb::Catalog ApplyCatalogOn(const Basis& basis, const pb::Catalog& wanted) override {
    return editor_.Apply(basis, wanted);
  }

  pb::Revision GetRevision();
  std::shared_ptr<ServedMap> FindMap(uint32_t version);
  std::shared_ptr<ServedMap> FindCurrentMap();
  pb::Head GetHead();
  pb::RestoreReply Restore(const pb::RestoreRequest& request);
  pb::RestoreReply StartAfresh(const pb::AfreshRequest& request);
  // Throws Unavailable unless this controller leads.
  std::shared_ptr<Leader> leader() const { return elector_.leader(); }
  std::shared_ptr<Leader> LeaderWithLease() const { return elector_.LeaderWithLease(); }
  SettingsEditor& editor() { return editor_; }
  Witnesses& witnesses() { return elector_.witnesses(); }
  // Those on this controller's own disk, which may be old.
  pb::StoredSettings SavedSettings() const { return NewestSettings(parts_.replica.Describe()); }
  auto Problems() const { return parts_.leader.metrics.Problems(); }
  LocalShards& shards() { return *shards_; }

 private:
  template <typename Reply>
  using LeaderCall = grpc::Status (pb::Leader::Stub::*)(grpc::ClientContext*, const google::protobuf::Empty&,
                                                        Reply*);

  // Checks what `read` gives against the collectors, and adds why no leader has founded the cluster, if
  // none has.
  Snapshot Explained(const std::function<Snapshot()>& read);
  RestoreParts PartsForRestore();
  Snapshot Current();
  // etcd's, or else the replica's own, since a pause must work without etcd.
  pb::StoredSettings LastSettings(Snapshot (Registry::*read)());
  pb::Head ConfirmedHead();
  // As SecureSettings, and it remembers the newest that were.
  bool Secure(Snapshot& snapshot);
  bool WasSecured(const pb::StoredSettings& settings);
  pb::StoredSettings SettingsWithSafeCatalog();
  template <typename Reply>
  Reply AskLeader(const Snapshot& snapshot, Reply (Leader::*here)() const, LeaderCall<Reply> there);
  pb::ClusterStatus StatusWithoutLeader(const Snapshot& snapshot, const std::string& why);
  void DescribeControllers(std::span<const std::optional<pb::ReplicaRecord>> records,
                           pb::ClusterStatus& status);
  void KeepReplica();
  void DeleteExpired();

  const Parts parts_;
  Registry& registry_;
  Archive& archive_;
  SettingsEditor editor_;
  absl::Mutex mutex_;
  pb::StoredSettings secured_ ABSL_GUARDED_BY(mutex_);
  History history_;
  MapCache maps_;
  Keeper keeper_;
  Reaper reaper_{parts_.replica, history_, parts_.leader.clock};
  const std::shared_ptr<LocalShards> shards_;
  Elector elector_;
  Repeater keeper_thread_;
  Repeater reaper_thread_{kMinute, [this](const std::stop_token&) { DeleteExpired(); }};
};

}  // namespace ripplemap::controller
