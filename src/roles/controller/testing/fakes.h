// Stand-ins for a controller's disk, its network and etcd.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "plumbing/base/clock.h"
#include "proto/map.pb.h"
#include "roles/controller/archive/archive.h"
#include "roles/controller/registry/key_store.h"

namespace ripplemap::controller {

// The system's clock, which a test can move on.
struct HurriedClock final : Clock {
  Micros Now() const override { return SystemClock().Now() + ahead + wrong_by; }
  Micros Steady() const override { return SystemClock().Steady() + ahead; }
  std::atomic<Micros> ahead = 0;
  std::atomic<Micros> wrong_by = 0;  // the time of day alone
};

class MemoryDisk final : public Disk {
 public:
  std::optional<std::string> Read(const std::string& name) override;
  bool Has(const std::string& name) override { return Read(name).has_value(); }
  void Write(const std::string& name, std::string_view content) override;
  void Remove(const std::string& name) override;
  std::vector<std::string> List(std::string_view folder) override;

  std::map<std::string, std::string> files() const;
  void SetFiles(std::map<std::string, std::string> files);
  void DamageAll();

  // After `sound` more calls of any kind, the next `failing` ones fail. Returns how many of those that were
  // last ordered had yet to fail. A write counts twice, since it can fail after it has replaced the file.
  uint64_t FailCalls(uint64_t sound, uint64_t failing);

  std::atomic<bool> full = false;
  std::string unreadable;  // a file's name

 private:
  bool Fails();

  uint64_t sound_calls_ = 0;
  uint64_t failing_calls_ = 0;
  mutable std::mutex mutex_;
  std::map<std::string, std::string> files_;
};

// A controller's machine as the others see it.
class FakeMachine final : public ReplicaLink {
 public:
  FakeMachine() { Restart(); }
  void Store(const pb::ReplicaWrite& write) override { Reach()->Store(write); }
  std::optional<pb::Blob> Fetch(const std::string& id) override {
    ++fetches;
    return Reach()->Fetch(id);
  }
  pb::ReplicaWrite FetchSome(const pb::BlobsRequest& request) override {
    ++fetches;
    return Reach()->FetchSome(request);
  }
  pb::ReplicaRecord Describe() override { return Reach()->Describe(); }
  pb::Standing Agree(const pb::Motion& motion) override { return Reach()->Agree(motion); }

  // Forgets all but the disk, and is then up for a minute.
  void Restart();
  void Wipe();
  std::shared_ptr<LocalReplica> replica() const;

  MemoryDisk disk;
  std::atomic<bool> down = false;
  std::atomic<int> fetches = 0;

 private:
  std::shared_ptr<LocalReplica> Reach() const;

  HurriedClock clock_;
  mutable std::mutex mutex_;
  std::shared_ptr<LocalReplica> replica_;
};

// Machines c0, c1 and so on, in the given sites.
struct FakeMachines {
  explicit FakeMachines(const std::vector<std::string>& sites = {"east", "west", "north"});
  FakeMachine& operator[](size_t i) const { return static_cast<FakeMachine&>(*members[i].link); }

  std::vector<ArchiveMember> members;
};

class FakeEtcd final : public KeyStore {
 public:
  using Contents = std::map<std::string, EtcdEntry>;

  std::vector<EtcdEntry> List(const std::string& prefix) override;
  std::vector<EtcdEntry> ListThroughLog(const std::string& prefix, const Transaction& first) override;
  bool Commit(const Transaction& transaction) override;

  // Leaves the leader's place vacant.
  void EndAllLeases();
  Contents contents() const;
  void Restore(Contents contents);
  // From now on, List answers with the present contents.
  void MakeListsStale();

  std::atomic<bool> down = false;
  std::atomic<bool> lose_next_answer = false;  // of a transaction, which still takes effect
  std::function<void()> before_commit;

 private:
  void CheckUp() const;
  bool Apply(const Transaction& transaction);  // needs the lock

  mutable std::mutex mutex_;
  Contents contents_;
  std::optional<Contents> stale_;
};

// Hosts h0, h1 and so on, in site east, each with one service s0, s1 and so on.
pb::Catalog SmallCatalog(int hosts);

// A map in which "a" calls each of `callees`, by experiments named e-CALLEE.
pb::Map MapOfCalls(const std::vector<std::string>& callees);
pb::TestRecord TestOf(const std::string& experiment, const std::string& callee);

}  // namespace ripplemap::controller
