// The ways in which one service may wait for another that are no step of the graph. Every question takes them
// from here, so that a blast radius, a list of dependencies and a rule can't disagree.
//
// A suspect needs a path on which each link is recorded and could be real:
//
// - A call whose caller is in doubt may be that of any service that could have sent it.
// - A program that is no service may pass on the calls that it takes. It takes those at the ports where it
//   was seen to answer, and at any port of its machine whose program is unknown.
// - A server may wait for its client if it leads their connection, as formats/records/leads.h explains. A
//   rule is in doubt until the records show that it doesn't.
#pragma once

#include <span>
#include <vector>

#include "questions/query/spread.h"

namespace ripplemap::query {

// By service, the most calls a second by which it may be tied to a spread's origins in those ways.
using DoubtfulCalls = absl::flat_hash_map<ServiceId, double>;

struct Suspects {
  std::vector<ServiceId> services;  // those that the spread lacks, nearest first
  DoubtfulCalls calls;              // of those that it has
  // Pairs of a client and its server that were not followed, since nothing shows that the server waits.
  std::vector<std::pair<ServiceId, ServiceId>> unshown;
};

// Says which servers may wait for their clients unseen.
void WarnOfUnshown(const Graph& graph, const Suspects& suspects, pb::Unknowns& unknowns);

// For a blast radius, or a list of dependencies, that has its unknowns.
void ListSuspects(const Graph& graph, const Suspects& suspects, size_t limit, auto& answer) {
  answer.set_suspect_count(suspects.services.size());
  for (const ServiceId id : std::span(suspects.services).first(std::min(limit, suspects.services.size())))
    answer.add_suspects(graph.name(id));
  WarnOfUnshown(graph, suspects, *answer.mutable_unknowns());
}

// Immutable, so any thread may read it. The graph must outlive it.
class SuspectPaths {
 public:
  SuspectPaths(const Graph& graph, Towards towards);
  // The graph's own, which all questions share.
  static const SuspectPaths& Of(const Graph& graph, Towards towards);

  // The services that may have sent it. A named program may be any service of its host that has no traffic.
  absl::InlinedVector<ServiceId, 4> SendersOf(const Channel& channel) const;

  // The spread must have the same direction.
  Suspects Find(const Spread& spread) const;
  // A rule is kept only on evidence. So this also follows flows whose direction is unknown, and ways back
  // that nothing shows.
  std::vector<ServiceId> FindForRule(const Spread& spread) const;
  // Towards callers: the calls that relays may pass on as this one, through any number of them. It leaves
  // out the relays in `passed`, and adds those that it passes.
  std::vector<const Channel*> CallsBehind(const Channel& last, absl::flat_hash_set<uint32_t>& passed) const;

 private:
  // A service's ID, or after those a program that is no service, or a stand-in for unknown programs.
  using Party = uint32_t;
  using Parties = absl::InlinedVector<Party, 2>;
  // A host's ID, or after those the place of an outside server's address.
  using Machine = uint32_t;
  struct Link {
    const Channel* channel = nullptr;  // null for an edge, and between a stand-in and a program
    Parties clients;                   // besides those of SendersOf
    Parties servers;
    bool back = false;     // the servers wait for the clients
    bool unshown = false;  // nothing shows that they do, or rules it out
  };
  // What the search needs of a channel's entry. Those lie all over the memory, so several cores read them
  // first.
  struct Facts {
    pb::Lead lead;
    bool over_unix;
    bool is_link;
  };
  class Search;

  // What a machine's unknown programs take, any of its programs may have taken. What they send, any may have
  // sent.
  Party UnknownServerOn(Machine machine) const { return graph_.size() + 2 * machine; }
  Party UnknownClientOn(Machine machine) const { return UnknownServerOn(machine) + 1; }
  Party ProgramOn(HostId host, std::string_view name);
  Parties ClientsOf(const Channel& channel);
  Parties ServersOf(const Channel& channel);
  bool IsLeftOver(const Channel& channel) const;
  size_t PlaceOf(const Channel& channel) const { return &channel - first_channel_; }
  uint32_t AddLink(Link link);
  std::vector<pb::Serving> FindServing(std::span<const Facts> facts) const;  // by service
  void AddWaysBack(std::span<const Facts> facts);
  template <typename Visit>
  void ForEachAtEnd(const Link& link, bool waiting, const Visit& visit) const;

  const Graph& graph_;
  const Channel* first_channel_;
  Towards towards_;
  ServiceSet unseen_;
  std::vector<uint32_t> link_of_;  // by channel
  std::vector<Address> outside_;   // sorted
  absl::flat_hash_map<std::pair<HostId, std::string_view>, Party> programs_;
  absl::flat_hash_map<std::tuple<HostId, uint32_t, bool, std::string_view>,
                      std::vector<const pb::UnlistedServer*>>
      servers_;
  std::vector<Link> links_;
  std::vector<std::vector<uint32_t>> next_;  // by party, the links on which a search goes on from it
};

}  // namespace ripplemap::query
