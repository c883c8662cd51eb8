// The ways in which services may be tied that are no step of the graph: traffic whose caller is in doubt,
// relays that the catalog lacks, and what nobody watches. Every question takes them from here.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "questions/query/spread.h"

namespace ripplemap::query {

// By service, the calls in doubt that may tie it to a spread's origins.
using DoubtfulCalls = absl::flat_hash_map<ServiceId, Interval>;

struct Suspects {
  // Those that are hit only if some traffic in doubt is theirs, or their callee's. Nearest first.
  std::vector<ServiceId> services;
  DoubtfulCalls calls;
};

// Immutable, so any thread may read it. The graph must outlive it.
class Gaps {
 public:
  explicit Gaps(const Graph& graph);

  // The services that may have sent it. A named program may be any service of its host that has no traffic.
  absl::InlinedVector<ServiceId, 4> SendersOf(const Channel& channel) const;
  // An agent can miss the owner of a few connections, as while it starts, and their entry stays for a day.
  // Once it has stopped, a known caller on that host accounts for it.
  bool IsLeftOver(const Channel& channel) const;

  // For a spread towards callers.
  Suspects FindSuspects(const Spread& spread) const;
  // The same without the rates, and with the other ends of flows of unknown direction.
  std::vector<ServiceId> FindWhoElseMayDepend(const Spread& spread) const;
  // For one towards callees.
  DoubtfulCalls FindDoubtfulCalls(const Spread& spread) const;

  // Why a call from one of `callers` to one of `callees` might be missing from the map, in words. With
  // `from_anywhere`, so might a call from a client that is no service.
  struct Watch {
    const ServiceSet& callers;
    const ServiceSet& callees;
    bool from_anywhere = false;
    bool to_anywhere = false;
  };
  // Returns how many reasons there are, and adds the first `limit`.
  size_t FindUnwatched(const Watch& watch, size_t limit,
                       google::protobuf::RepeatedPtrField<std::string>& reasons) const;

 private:
  // A host's ID, or after those the place of an outside server's address. What a machine takes at a port that
  // is no service's, any program there that is no service may pass on.
  using Machine = size_t;
  class SuspectFinder;

  Machine ServerOf(const Channel& call) const;
  // Those on which a relay may have sent it.
  absl::InlinedVector<Machine, 1> RelaysOf(const Channel& channel) const;

  const Graph& graph_;
  ServiceSet unseen_;
  std::vector<std::pair<ServiceId, std::string>>
      unnamed_;                                          // whose traffic may not be known as theirs, and why
  std::vector<Address> servers_;                         // sorted
  std::vector<std::vector<const Channel*>> calls_into_;  // by machine
  absl::flat_hash_map<ServiceId, std::vector<ServiceId>> unresolved_into_;
};

}  // namespace ripplemap::query
