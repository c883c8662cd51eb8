#pragma once

#include <absl/synchronization/mutex.h>

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "plumbing/base/clock.h"
#include "proto/archive.pb.h"
#include "roles/controller/archive/disk.h"

namespace ripplemap::controller {

inline constexpr uint32_t kHeadFormat = 5;
inline constexpr const char* kRecordFile = "head";
inline constexpr int kBlobsPerFetch = 64;
// No plan is fresh for longer after the renewal that backed it.
inline constexpr Micros kRenewalLife = 2 * kSecond;

// Whether `a` comes before `b`.
bool IsOlder(const pb::Head& a, const pb::Head& b);
// The highest that the replica has promised or stored.
uint64_t TermOf(const pb::ReplicaRecord& record);

// Throws Error if this program is too old for it.
void CheckFormat(const pb::Head& head);
// A head in an older format has one shard, and a new cluster's has none.
std::vector<pb::SavedShard> ShardsOf(const pb::Head& head);
// Whether the blob is known to be lost for good.
bool IsGivenUp(const pb::Head& head, const std::string& id);
// The blobs that a leader needs to start from a head: its state and its catalogs.
std::vector<std::string> WorkingBlobsOf(const pb::Head& head);

// One controller's store, here or across the network. Thread-safe. Each method throws Error if it fails.
class ReplicaLink {
 public:
  virtual ~ReplicaLink() = default;
  // Durable once it returns, blobs before the proposal. Refuses a proposal from a term that has ended.
  virtual void Store(const pb::ReplicaWrite& write) = 0;
  // Nothing unless the blob is there and intact.
  virtual std::optional<pb::Blob> Fetch(const std::string& id) = 0;
  // As BlobsRequest says. It only saves round trips, so it may give none.
  virtual pb::ReplicaWrite FetchSome(const pb::BlobsRequest& /*request*/) { return {}; }
  virtual pb::ReplicaRecord Describe() = 0;
  // Durable once it returns. Refuses a promise or settings of a term that has ended, and settings that have
  // parted from its own within one term. A pause shows in its answers at once, even while its disk hangs.
  virtual pb::Standing Agree(const pb::Motion& motion) = 0;
  // Quicker than Fetch, but blind to damage.
  virtual bool Has(const std::string& id) { return Fetch(id).has_value(); }
};

class LocalReplica final : public ReplicaLink {
 public:
  // The arguments must outlive it. A damaged record counts as none, like an empty disk.
  explicit LocalReplica(Disk& disk, const Clock& clock = SystemClock());

  void Store(const pb::ReplicaWrite& write) override;
  std::optional<pb::Blob> Fetch(const std::string& id) override;
  pb::ReplicaWrite FetchSome(const pb::BlobsRequest& request) override;
  pb::ReplicaRecord Describe() override;
  pb::Standing Agree(const pb::Motion& motion) override;
  bool Has(const std::string& id) override { return disk_.Has(id); }

  // Remembers that `head` has been in force, also if the record's file has vanished.
  void NoteInForce(const pb::Head& head);
  // Deletes the states or the catalogs that are not `in_use`, nor the newest head's, and that were found
  // unused `grace` or longer before `now`. The grace covers those whose head or settings are still on their
  // way.
  void DropUnused(std::string_view kind, const std::vector<std::string>& in_use, Micros now, Micros grace);
  // The same in two steps, for any blob. The second deletes it if it is `still_unused` and has not been
  // stored again in between, and returns whether it did.
  void NoteUnused(const std::string& id);
  bool EndUnused(const std::string& id, bool still_unused);

  Disk& disk() { return disk_; }

 private:
  void Hear(const pb::Motion& motion);
  // Syncs the record after `change`, which returns whether it changed anything, and may refuse by throwing.
  void Update(const std::function<bool(pb::ReplicaRecord&)>& change);

  Disk& disk_;
  const Clock& clock_;
  std::mutex write_mutex_;  // held while the record is written, so that Describe need not wait
  absl::Mutex mutex_;
  pb::ReplicaRecord record_ ABSL_GUARDED_BY(mutex_);            // as on the disk
  std::vector<pb::PauseFlag> unsaved_ ABSL_GUARDED_BY(mutex_);  // the pauses that it lacks
  Micros renewed_at_ ABSL_GUARDED_BY(mutex_);
  uint64_t renewed_term_ ABSL_GUARDED_BY(mutex_) = 0;
  Micros rival_renewed_at_ ABSL_GUARDED_BY(mutex_) = 0;  // any other term, or the start of this process
  std::mutex unused_mutex_;                              // held while a blob is removed
  std::map<std::string, Micros> unused_since_;
};

}  // namespace ripplemap::controller
