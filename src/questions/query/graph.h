#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "engine/catalog/catalog.h"
#include "plumbing/base/request_scope.h"
#include "proto/controller.pb.h"
#include "proto/map.pb.h"
#include "questions/query/call_rate.h"
#include "questions/query/made_once.h"

namespace ripplemap::query {

enum class Kind : uint8_t { kCalls, kReaches, kPrecedes, kDepends, kDrives };

// One end's view of an edge.
struct Arc {
  ServiceId other;
  Kind kind;
  const pb::Edge* edge;
};

// How much is known of a call, from most to least. A `drives` edge doesn't show that the service is the
// caller.
enum class Standing : uint8_t { kWaits, kProved, kDriven, kSeen, kDeclared };

struct StepRates {
  Interval gain;  // measured, or else what it would be if every call were waited for
  // Of the caller's requests, those that take the step. Unless it is measured, it is too high if some repeat
  // it.
  Interval share = {0, 1};
  bool share_measured = false;
  double most_share = 1;  // by the ends of the rates, or else as measured
  // If the step waits: the shares of the caller's and of the callee's requests that are surely on it. Above
  // 0.
  double of_caller = 0;
  double of_callee = 0;
};

// One end's view of a direct call that is proved or seen, or of a leap.
struct Call {
  ServiceId other;
  Standing standing;
  const pb::Edge* edge;  // null if it is only seen
  Interval calls_per_s;  // these two are as in CallRate
  Interval calls_range;
  const pb::Edge* depends = nullptr;
  bool leap = false;      // no call is known to join the two, but an edge, a trace or the operator does
  bool no_delay = false;  // links or a test have ruled out that the caller waits
  bool implied = false;   // a longer `depends` edge can only have come through it
  bool traced = false;    // the kernels' links lead from the callee's replies to the caller's answers
  bool stale = false;
  bool stopped = false;
  StepRates rates;
  const pb::Catalog::DeclaredCall* declared = nullptr;
  bool optional = false;  // it is declared so, or it is a leap that can only have come through such calls

  // Whether it is a leap over calls that may be steps too.
  bool passes_over() const { return leap && standing != Standing::kDriven && declared == nullptr; }
  bool measured() const { return standing == Standing::kWaits || depends != nullptr; }
  bool waits() const { return measured() || implied; }  // by proofs alone
};

// One end's view of a bound on a pair's gain.
struct Ceiling {
  ServiceId other;
  const pb::GainBound* bound;
};

// An entry of the map's unexplained list, with its names looked up.
struct Channel {
  const pb::Unexplained* traffic;
  HostId host;     // the client's, or kNoHost
  ServiceId to;    // or kNoService
  ServiceId from;  // or kNoService, if the caller is not known to be one service
  pb::Doubt doubt = pb::CONFIRMED;
  // The services that may have opened it: `from`, or else its candidates, or else all on its host. A named
  // program that is no service has none.
  absl::InlinedVector<ServiceId, 4> clients;
  bool to_possible_listener = false;  // its server is among the map's `possible_listeners`
  CallRate rate;
  // These two are set if it goes to an address that is no service's.
  Address server;
  HostId server_host = kNoHost;

  // Whether its caller is outside the catalog, or a program that no service is known to run.
  bool IsFromNoService() const { return clients.empty(); }
  // Of any other it isn't known who sent it, or that it is a call and arrives.
  bool IsKnownCall() const { return from != kNoService && (doubt == pb::CONFIRMED || doubt == pb::ONE_WAY); }
};

// A flag for each service.
using ServiceSet = std::vector<bool>;

// One version of the map, indexed for questions. Immutable, so any thread may read it.
// Services have their catalog IDs. Those that only the map's lists name come after them, with no hosts.
class Graph {
 public:
  // It is quicker if `earlier` has the very same catalog.
  explicit Graph(std::shared_ptr<const pb::Map> map, const Graph* earlier = nullptr);

  const pb::Map& map() const { return *map_; }
  // With the listeners that only traffic has shown.
  const Catalog& catalog() const { return catalog_; }
  // Computed on first use.
  const pb::ClusterStatus::MapSummary& summary() const;
  size_t size() const { return nodes_.size(); }
  // Every service that Find finds, by name.
  std::span<const ServiceId> services() const { return Walked(services_); }

  const std::string& name(ServiceId id) const { return nodes_[id].entry->name(); }
  const pb::Catalog::Service& entry(ServiceId id) const { return *nodes_[id].entry; }
  // As the map gives it, for showing and sorting: 0 if it is unknown.
  double requests_per_s(ServiceId id) const { return RequestsTo(id).low; }
  Interval RequestsTo(ServiceId id) const { return nodes_[id].requests_per_s; }
  // That is the best guess, and this holds the true rate.
  Interval RangeOfRequestsTo(ServiceId id) const { return nodes_[id].requests_range; }
  // False for a worker, of which the map has no rate and no client.
  bool TakesRequests(ServiceId id) const {
    return RequestsTo(id).bounded() || !StepsInto(id).empty() || !UnexplainedInto(id).empty();
  }
  std::span<const Arc> Incoming(ServiceId id) const { return Walked(nodes_[id].incoming); }
  std::span<const Arc> Outgoing(ServiceId id) const { return Walked(nodes_[id].outgoing); }
  std::span<const Call> Callers(ServiceId id) const { return StepsInto(id).first(nodes_[id].caller_count); }
  std::span<const Call> Callees(ServiceId id) const { return StepsFrom(id).first(nodes_[id].callee_count); }
  // The calls, and then the leaps.
  std::span<const Call> StepsInto(ServiceId id) const { return Walked(nodes_[id].steps_into); }
  std::span<const Call> StepsFrom(ServiceId id) const { return Walked(nodes_[id].steps_from); }
  std::span<const Ceiling> CeilingsInto(ServiceId id) const { return Walked(nodes_[id].ceilings_into); }
  std::span<const Ceiling> CeilingsFrom(ServiceId id) const { return Walked(nodes_[id].ceilings_from); }
  // Whether a good part of its requests come from clients that are no service, or may.
  bool IsEntryPoint(ServiceId id) const { return nodes_[id].entry_point; }
  // The rate of those.
  Interval UsersRequestsTo(ServiceId id) const { return nodes_[id].users_per_s; }
  // Sorted.
  std::span<const std::string> label_keys() const { return label_keys_; }
  std::span<const HostId> HostsOf(ServiceId id) const;
  bool IsUntested(ServiceId id) const { return nodes_[id].untested; }
  // Whether it has left the catalog or been replaced, though the map's lists may still name it. False for
  // kNoService.
  bool IsRetired(ServiceId id) const {
    return id != kNoService && id >= catalog_.service_count() && IsRetired(name(id));
  }
  bool IsRetired(const std::string& name) const { return retired_.contains(name); }
  bool IsUnheard(HostId id) const { return unheard_[id]; }
  // Whether no complete records come from it now. An unheard host is silent too.
  bool IsSilent(HostId id) const { return silent_[id] || unheard_[id]; }
  bool SeesUnixSockets(HostId id) const { return sees_unix_[id]; }
  bool IsPartlyWatched(HostId id) const { return partly_watched_[id]; }
  // Whether each of its hosts has an agent that reports the datagrams that arrive.
  bool IsWatched(ServiceId id) const;
  // The busiest first.
  std::span<const Channel> unexplained() const { return Walked(unexplained_); }
  std::span<const Channel* const> UnexplainedInto(ServiceId id) const {
    return Walked(nodes_[id].unexplained);
  }
  // To servers that are no service, without the cluster's own traffic. The busiest first.
  std::span<const Channel* const> outside_calls() const { return Walked(outside_calls_); }
  // Traffic to one of the service's ports, at a private address that the catalog lacks, or has only as a
  // container's elsewhere. It may be a floating one.
  // A public address counts too if it is one of the service's possible listeners.
  std::vector<const Channel*> MaybeInto(std::span<const ServiceId> ids) const;
  std::vector<const Channel*> MaybeInto(ServiceId id) const { return MaybeInto({&id, 1}); }

  // A further index, which is made from the graph on first use and then shared. The graph must not be moved
  // afterwards.
  template <typename Index>
  const Index& Derived() const {
    const auto make = [this] { return std::make_shared<const Index>(*this); };
    return *static_cast<const Index*>(derived_->Get(typeid(Index), make));
  }

  // Returns kNoService if there is none.
  ServiceId Find(const std::string& name) const;
  // Throws UnknownName, and as RefuseFormer does.
  ServiceId Require(const std::string& name) const;
  // Throws NotFound, which names the heirs, if a service has been renamed from this. Call it for each name
  // that an operator gives.
  void RefuseFormer(const std::string& name) const;
  // The catalog's, with their heirs in the place of former names.
  const google::protobuf::RepeatedPtrField<pb::Catalog::DeclaredCall>& declared() const { return declared_; }
  bool Contains(const ServiceSet& set, const std::string& name) const;

 private:
  struct Node {
    const pb::Catalog::Service* entry;
    Interval requests_per_s;
    Interval requests_range;
    Interval users_per_s;
    std::vector<Arc> incoming;
    std::vector<Arc> outgoing;
    std::vector<Call> steps_into;
    std::vector<Call> steps_from;
    size_t caller_count = 0;
    size_t callee_count = 0;
    std::vector<std::pair<ServiceId, const pb::Trace*>> traces_into;  // with where each is from
    std::vector<Ceiling> ceilings_into;
    std::vector<Ceiling> ceilings_from;
    std::vector<const Channel*> unexplained;
    std::vector<std::pair<ServiceId, const pb::Catalog::DeclaredCall*>> declared_callers;
    bool untested = false;
    bool entry_point = false;
  };

  // Every question walks these lists, so this is where one that is abandoned ends.
  template <typename Entry>
  static std::span<const Entry> Walked(const std::vector<Entry>& list) {
    RequestScope::Check();
    return list;
  }

  ServiceId Intern(const std::string& name);
  void IndexEdges();
  void IndexDeclared();
  void NameChannel(Channel& channel) const;
  void IndexUnexplained();
  void IndexUnlisted();
  void IndexCeilings();
  void IndexTraces();
  void IndexSteps();
  void MarkCallbacks();
  void MarkImpliedWaits();
  void MarkOptionalLeaps();
  void SortNames(const Graph* earlier);
  // `places` has each caller's position among the node's steps.
  void AddSteps(ServiceId to, std::vector<size_t>& places);
  void AddCalls(ServiceId to, std::vector<size_t>& places);
  void AddLeaps(Node& node, std::vector<size_t>& places);
  void AddRates(Node& node);

  std::shared_ptr<const pb::Map> map_;
  Catalog catalog_;
  pb::Catalog unlisted_;
  std::vector<Node> nodes_;
  std::vector<ServiceId> services_;
  std::vector<Channel> unexplained_;
  std::vector<const Channel*> outside_calls_;
  std::vector<std::string> label_keys_;
  absl::flat_hash_map<uint32_t, std::vector<const Channel*>> unlisted_by_port_;
  absl::flat_hash_map<ServiceId, std::vector<const Channel*>> public_by_service_;
  // These four are by host.
  std::vector<bool> unheard_;
  std::vector<bool> silent_;
  std::vector<bool> watched_;
  std::vector<bool> sees_unix_;
  std::vector<bool> partly_watched_;
  absl::flat_hash_map<std::string, ServiceId> by_name_;
  absl::flat_hash_set<std::string> retired_;
  absl::flat_hash_map<std::string, ServiceId>
      former_;  // the names that have heirs, with their IDs in the catalog
  google::protobuf::RepeatedPtrField<pb::Catalog::DeclaredCall> declared_;
  std::unique_ptr<MadeOnce> derived_ = std::make_unique<MadeOnce>();
};

}  // namespace ripplemap::query
