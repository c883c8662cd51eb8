#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <absl/synchronization/mutex.h>

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "engine/catalog/catalog.h"
#include "engine/health/change_book.h"
#include "engine/span/message.h"
#include "plumbing/base/time.h"
#include "proto/health.pb.h"

namespace ripplemap {

// Puts the edges in the request's order, and drops those past its limit.
void RankEdges(const pb::HealthRequest& request, pb::HealthCounts& counts);

// One shard's counts of calls: each host's latest, and the sums of the last day. The day moves on in blocks,
// so it has from 20 to 24 hours. Thread-safe.
//
// An edge is covered while all hosts that may make its calls go on reporting. Only then has it a rate of now,
// and only that time is in its day.
class HealthBook {
 public:
  static constexpr Micros kBlock = 4 * kHour;

  HealthBook(uint32_t shard, uint32_t shards) : shard_(shard), shards_(shards) {}

  uint32_t shards() const { return shards_; }
  // Call it once a span. `last_span` gives a host's newest that was ever read, by any shard before this too.
  void Advance(Micros now, std::shared_ptr<const Catalog> catalog,
               absl::FunctionRef<SpanId(HostId)> last_span);
  // Takes this shard's edges. `heard` is the period's end by the shard's clock, as Mapper::LastHeard gives
  // it.
  void Add(HostId id, const pb::HealthPeriod& period, Micros heard);
  void Add(HostId id, const pb::Window& window, Micros heard);
  // An agent's windows come without a pause, so its rates end soon after they do. An exporter's come in
  // bursts.
  void SetSensor(HostId id, Sensor sensor);
  pb::HealthCounts Read(const pb::HealthRequest& request) const;

  // The day's sums, and each edge's past.
  std::string Save() const;
  // Adds this shard's part of what any shard has saved. Throws Error if it is damaged or in a newer format.
  void Load(const std::string& saved);

 private:
  using Pair = std::pair<ServiceId, ServiceId>;
  // Counts, with the time that they are of.
  struct Sum {
    pb::CallCounts counts;
    Micros covered = 0;
  };
  struct Edge {
    Sum block;
    Sum day;
    pb::CallCounts total;
    std::map<HostId, Micros> callers;  // each with its Host::until as of its last call
    // These counts join the day once every host has reported again, which shows that none is missing.
    pb::CallCounts pending;
    Micros pending_from = 0;     // by the hosts' clocks; 0 while the edge is not covered
    uint64_t pending_after = 0;  // a Host::report
  };
  // Serialized, a period takes a tenth of the memory.
  struct Block {
    std::map<HostId, Micros> covered;
    std::string period;  // with what is not in Edge::block
  };
  struct Host {
    Micros heard = 0;
    Micros until = 0;                       // the end of its last period
    uint64_t report = 0;                    // the number of its last, among all hosts'
    uint64_t resumed = 0;                   // and of its first after a silence
    uint64_t blind = 0;                     // and of its last that misses timeouts
    std::map<Micros, std::string> periods;  // by their ends: the last few that were mostly counted
  };
  struct Pulse {
    bool steady = false;  // its windows don't come in bursts
    Micros heard = 0;     // its last window
  };
  // How far all of an edge's hosts have reported.
  struct Cover {
    std::vector<HostId> silent;
    std::vector<HostId> current;
    Micros until = 0;
    uint64_t report = UINT64_MAX;
    uint64_t resumed = 0;
    uint64_t blind = 0;
  };

  bool IsCurrent(const Host& host) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool HasPaused(HostId host) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool IsListed(HostId host) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Cover CoverOf(Pair pair, const Edge& edge) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Settle(Pair pair, Edge& edge) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Edge& NewEdge(Pair pair, HostId host) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::string OpenBlock() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ReadCounts(const pb::HealthRequest& request, pb::HealthCounts& counts) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Forget(const Block& block) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const uint32_t shard_;
  const uint32_t shards_;
  mutable absl::Mutex mutex_;
  Micros now_ ABSL_GUARDED_BY(mutex_) = 0;
  Micros opened_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::flat_hash_map<Pair, Edge> edges_ ABSL_GUARDED_BY(mutex_);
  ChangeBook changes_ ABSL_GUARDED_BY(mutex_);
  std::map<Micros, Block> blocks_ ABSL_GUARDED_BY(mutex_);  // by start
  absl::flat_hash_map<HostId, Host> hosts_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<HostId, Pulse> pulses_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const Catalog> catalog_ ABSL_GUARDED_BY(mutex_);
  uint64_t reports_ ABSL_GUARDED_BY(mutex_) = 0;
  Micros saved_at_ ABSL_GUARDED_BY(mutex_) = 0;
  // They have reported since then, but not to this book, so nothing tells whom their programs call.
  std::set<HostId> unheard_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace ripplemap
