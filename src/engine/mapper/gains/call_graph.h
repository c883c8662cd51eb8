// Which services call which, how often and for whom, in the whole estate, as the hosts have lately told.
// Gains are worked out from it, and it shows when a chain of calls has ended. It proves no edge.
//
// Every sum fades, so what is no longer sampled becomes unknown again. Nothing is saved, since the hosts keep
// telling.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <boost/container/flat_map.hpp>
#include <optional>
#include <vector>

#include "engine/catalog/catalog.h"
#include "plumbing/base/time.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

class CallGraph {
 public:
  // No search goes through more services than this.
  static constexpr size_t kMostReached = 1024;
  // A call that is older is taken to have ended.
  static constexpr Micros kLately = kHour;
  // The sums have hardly anything that is older.
  static constexpr Micros kMemory = 2 * kHour;

  struct Link {
    float calls = 0;     // this and the next two fade together with the caller's requests
    float messages = 0;  // as in pb::HostCalls
    float waits = 0;     // the calls, each times its waiters
    float fresh = 0;     // those of the calls that have yet to fade
    // When each of these last happened, or 0.
    Micros told = 0;
    Micros made = 0;
    Micros uncounted = 0;
    Micros tried = 0;
    Micros summoned = 0;
  };
  // Some of a service's requests, as in pb::HostCalls::Sample.
  struct Sample {
    struct Calls {
      float made = 0;
      float possible = 0;
      float likely = 0;
      float sure = 0;
      float most = 0;
    };
    float requests = 0;
    float own = 0;  // about how many of them came from the client that it is kept for
    boost::container::flat_map<ServiceId, Calls> calls;
  };
  // The samples of the hosts on which a client is the service's only caller, and of those that have others.
  struct ClientSamples {
    Sample alone;
    Sample mixed;
  };
  struct Node {
    boost::container::flat_map<ServiceId, Link> callees;
    float spans = 0;  // of one host each. It is 0 if no record shows the service's requests
    float requests = 0;
    float fresh = 0;
    // As in pb::HostCalls::Instance.
    float sure_requests = 0;
    float unmetered = 0;
    float metered = 0;
    float most_queued = 0;
    float shown_queued = 0;
    Sample all;
    absl::flat_hash_map<ServiceId, ClientSamples> by_client;
    absl::flat_hash_map<HostId, Micros> clients;  // when each last sent a request
  };
  // What the whole graph shows of one service as a callee.
  struct Callee {
    double calls_per_span = 0;  // of the callers that have records
    double messages_per_span = 0;
    bool has_strangers = false;      // some of its clients are no service, or have no records
    std::vector<ServiceId> workers;  // the clients that may fetch work from it
  };

  // For each report that counts. `dated` is the end of its span.
  void Add(const pb::HostReport& report, Micros dated, Micros now);
  // Call it in each round that reads the graph.
  void Advance(const Catalog& catalog, Micros now);

  // The node of kNoService has the calls of all that is no service.
  const Node& node(ServiceId id) const;
  const Callee& callee(ServiceId id) const;
  const std::vector<ServiceId>& called_by_strangers() const { return called_by_strangers_; }
  // Gives the rate for each span of a count of the service's, over all of its hosts.
  double PerSpan(ServiceId id, double count, const Catalog& catalog) const;
  bool IsLate(Micros time) const { return time != 0 && now_ - time < kLately; }
  // When it was first advanced.
  Micros since() const { return since_.value_or(now_); }
  // Whether its latest spans were complete.
  bool IsRecorded(HostId host) const;

  enum class Chain { kMade, kNone, kUnknown };
  // Whether links that `counts` lead from one service to the other. Without them, that is unknown if they
  // lead to one whose own calls aren't all recorded.
  Chain ChainOf(ServiceId from, ServiceId to, absl::FunctionRef<bool(const Link&)> counts,
                absl::FunctionRef<bool(ServiceId)> is_recorded) const;

 private:
  struct Host {
    Micros heard = 0;     // when its last report came
    Micros complete = 0;  // and the last of a complete span
    Micros counted = 0;   // and the last with counts
    // By callee: who on it has lately called that, with their fading counts.
    absl::flat_hash_map<ServiceId, boost::container::flat_map<ServiceId, float>> callers;
  };

  void AddCalls(const pb::HostCalls::Calls& calls, bool has_counts, Micros dated, Host& host);
  void AddInstance(const pb::HostCalls::Instance& instance, uint32_t spans, Micros dated);
  void Fade();
  void SumUpCallees(const Catalog& catalog);

  absl::flat_hash_map<ServiceId, Node> nodes_;
  absl::flat_hash_map<HostId, Host> hosts_;
  absl::flat_hash_map<ServiceId, Callee> callees_;
  std::vector<ServiceId> called_by_strangers_;
  std::optional<Micros> since_;
  Micros now_ = 0;
  Micros faded_ = 0;
  Micros summed_ = 0;
};

}  // namespace ripplemap
