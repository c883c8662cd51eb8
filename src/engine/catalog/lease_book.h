#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>

#include "engine/catalog/lease_index.h"

namespace ripplemap {

inline constexpr uint32_t kLeaseFormat = 1;
// It fits no process, since a command with a space has at most 15 bytes.
inline constexpr const char* kReopened = "(as its host fell silent)";

// One process's copy of the leases. They go by names, so they may come before the catalog that has those.
// Its work grows with what changes, but for a new version of the catalog. Not thread-safe.
class LeaseBook {
 public:
  template <typename Message>
  struct Entry {
    std::shared_ptr<const Message> data;
    uint64_t change = 0;
    std::shared_ptr<const InstanceLease> placed;  // an instance's, if the catalog has room for it
  };
  template <typename Message>
  struct Shelf {
    std::map<std::string, Entry<Message>> entries;
    absl::btree_map<uint64_t, const Entry<Message>*> by_change;

    // Null if there is none.
    const Message* Find(const std::string& key) const {
      const auto found = entries.find(key);
      return found == entries.end() ? nullptr : found->second.data.get();
    }
  };

  static const std::string& KeyOf(const pb::SourceHost& host) { return host.name(); }
  static const std::string& KeyOf(const pb::Workload& workload) { return workload.name(); }
  static std::string KeyOf(const pb::WorkloadInstance& instance) {
    return instance.source() + '\n' + instance.id();
  }

  explicit LeaseBook(const Catalog& catalog = Catalog({})) { SetCatalog(catalog); }
  LeaseBook(LeaseBook&&) = default;
  LeaseBook& operator=(LeaseBook&&) = default;

  // Takes its version, and not its leases.
  void SetCatalog(const Catalog& catalog);
  // Throws Error if they are in a newer format.
  void Apply(const pb::Leases& changes);
  // Release 0.5.0 ended the instances of a silent host, and listed their workloads with it. This gives each
  // of those an open lease again, with the command kReopened. Call it once all stored changes are applied.
  void ReopenUnheard();

  // The same object until something changes.
  const std::shared_ptr<const Catalog>& catalog() const { return catalog_; }
  // 0 until the first Apply.
  uint64_t serial() const { return serial_; }
  // What brings a copy that had that serial up to date. 0 gives it all.
  pb::Leases Since(uint64_t serial) const;

  const Shelf<pb::SourceHost>& hosts() const { return hosts_; }
  const Shelf<pb::Workload>& workloads() const { return workloads_; }
  const Shelf<pb::WorkloadInstance>& instances() const { return instances_; }
  const std::map<std::string, pb::SourceState>& sources() const { return index_.sources; }
  Micros kept_from() const { return index_.kept_from; }

 private:
  template <typename Message>
  void Put(const Message& message, Shelf<Message>& shelf);
  template <typename Message>
  void ForgetEnded(Shelf<Message>& shelf);
  void Index(Entry<pb::SourceHost>& entry, bool present);
  void Index(Entry<pb::Workload>& entry, bool present);
  void Index(Entry<pb::WorkloadInstance>& entry, bool present);
  ServiceId FindLeased(const std::string& name) const;
  void Publish();

  Shelf<pb::SourceHost> hosts_;
  Shelf<pb::Workload> workloads_;
  Shelf<pb::WorkloadInstance> instances_;
  uint64_t serial_ = 0;
  uint64_t forgotten_ = 0;  // a copy from before this may have an entry whose end it can no longer be told
  LeaseIndex index_;
  std::shared_ptr<const Catalog> catalog_;
};

// The service to which the operator's file gives one of the instance's sockets on the host, or kNoService.
ServiceId ListedAtSocketOf(const pb::WorkloadInstance& instance, HostId host, const ListedCatalog& listed);

// The catalog as a published map has it.
pb::Catalog PublishedCatalog(const LeaseBook& book);

}  // namespace ripplemap
