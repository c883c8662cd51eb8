// Keeps each edge's past, and judges each new window against it as engine/health/change.h describes.
//
// Invariants:
// - The past is made of calm windows only, so an incident doesn't hide the next one. A change that lasts
//   becomes the edge's new past, unless its server still answers nothing.
// - A steady edge's failure ends with an answer or a new request that fares well. Mere silence doesn't end it
//   for ten minutes, since a client may have backed off or have no connection left. If requests were still
//   waiting it lasts an hour, as those would have if a detector had not forgotten them.
// - An edge's shares and waits are judged from whichever of its hosts report. It has stopped only if all do.
// - Late records may still show a change, but they never show that there is none.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <string>

#include "engine/health/exchanges.h"

namespace ripplemap {

// Not thread-safe.
class ChangeBook {
 public:
  // `heard` is the window's end by the shard's clock.
  void Add(HostId host, const pb::Window& window, Micros heard);
  // Judges the edges whose hosts have all reported another window.
  void Advance(Micros now);

  // Null if the edge is unknown, or is late and had no change.
  const pb::Change* Find(ServiceId caller, ServiceId callee) const;
  // Adds the edges that a request with `changed` or `around` asks for.
  void Read(const pb::HealthRequest& request, pb::HealthCounts& counts) const;

  // As pb::SavedHealth::usual.
  std::string Save() const;
  // Takes one shard's edges. Throws Error if they are damaged.
  void Load(const std::string& saved, uint32_t shard, uint32_t shards);

 private:
  struct Host {
    Micros until = 0;  // by its own clock
    Micros heard = 0;
  };
  struct Edge {
    pb::Change change;
    std::map<Micros, pb::Exchanges> pending;                    // by the ends of their windows
    absl::InlinedVector<std::pair<HostId, Micros>, 2> callers;  // each with when it last called
    Micros called = 0;
    Micros heard = 0;  // from the newest of its hosts
    Micros judged_until = 0;
    uint32_t seen_windows = 0;
    uint32_t idle_windows = 0;     // in a row
    uint32_t silent_failures = 0;  // windows in a row in which a failure has been carried over
    uint32_t settling = 0;         // windows that are not yet calm, since a change has only just ended
    bool left_waiting = false;     // nothing has shown the end of its last open requests
  };

  bool IsLate(const Edge& edge) const;
  void JudgeIfDue(Edge& edge);
  static void Judge(pb::Exchanges now, Micros until, bool all_heard, Edge& edge);
  static void Learn(Edge& edge);

  Micros now_ = 0;
  Micros newest_ = 0;  // of all that was heard
  absl::flat_hash_map<HostId, Host> hosts_;
  absl::flat_hash_map<std::pair<ServiceId, ServiceId>, Edge> edges_;
};

}  // namespace ripplemap
