// A boundary around a set of services: what crosses it, and what its rules must let through.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "proto/answers.pb.h"
#include "questions/perimeter/passage.h"
#include "questions/query/graph.h"
#include "questions/query/unknowns.h"

namespace ripplemap::perimeter {

struct Request {
  std::vector<std::string> services;
  std::vector<std::string> labels;    // each "key=value"; a service with any of them is inside
  std::vector<std::string> around;    // services whose whole communities are inside
  bool strict = false;                // cut traffic that is neither proved nor reviewed
  bool egress = false;                // also limit what the services inside may call
  std::vector<std::string> reviewed;  // the lines of a reviewed list, which are allowed in any case

  bool empty() const { return services.empty() && labels.empty() && around.empty(); }
};

// Who may call one service.
struct Clients {
  std::set<ServiceId> services;
  std::set<HostId> hosts;
  std::set<ServiceId> candidates;  // the services that may be behind the calls of `hosts`
  std::set<HostId>
      former_hosts;  // from which `services` have called, though the catalog has moved them since
  AddressSet outsiders;
  std::map<HostId, AddressSet> unlisted;  // other addresses from which admitted hosts have called
};

// What may be called.
struct Servers {
  std::set<ServiceId> services;
  std::set<Destination> others;
};

struct Member {
  Clients clients;
  Clients one_way;    // whose datagrams may or may not arrive. They may send those, and nothing else
  Clients to_groups;  // whose datagrams get no reply. They may send only to its listed groups
  Servers servers;
};

inline constexpr std::string_view kPrefix = "prefix";
inline constexpr std::string_view kUnheard = "unheard";

// Traffic that crosses without proof, or that may cross unseen.
struct Doubt {
  Passage passage;
  std::string client;
  std::string server;
  std::string_view cause;
  const pb::Unexplained* traffic = nullptr;
  bool inward = false;
  bool cut = false;  // the perimeter doesn't admit it
  bool reviewed = false;

  bool Has(std::string_view transport) const {
    return traffic != nullptr && traffic->transport() == transport;
  }
};

// Whether rules of some format let through traffic that should be cut. If it is empty, they never do.
using Leaks = std::function<bool(const Doubt&)>;

// Immutable. The graph must outlive it. It admits clients that completed a call or were reviewed, and with a
// warning, datagrams of which that can't be known.
class Perimeter {
 public:
  // Throws UnknownName, or Error if the request names nothing or has a bad reviewed line.
  Perimeter(const query::Graph& graph, Request request);

  const query::Graph& graph() const { return graph_; }
  const Request& request() const { return request_; }
  // With at most `limit` crossing edges and as many unproven channels.
  pb::Perimeter Answer(size_t limit = query::kNoLimit, const Leaks& leaks = {}) const;
  bool CutsAny() const { return !unproven_.empty() && unproven_.front().cut; }
  bool IsInside(ServiceId id) const { return inside_[id]; }
  bool HostsAMember(HostId id) const { return id != kNoHost && hosts_a_member_[id]; }
  // Whether egress is limited, and the host runs only services inside.
  bool IsSealed(HostId id) const;
  // Whether sealed hosts may not call it.
  bool IsForbidden(ServiceId id) const { return !IsInside(id) && !servers_.services.contains(id); }
  // The addresses from which other hosts see its calls.
  AddressSet SourcesOf(HostId id) const;

  const std::map<ServiceId, Member>& members() const { return members_; }
  // What any program on a member's host may call.
  const Servers& servers() const { return servers_; }
  // The recorded or reviewed clients of sockets that the catalog lacks, but that may be a member's.
  const std::map<Destination, AddressSet>& unlisted_sockets() const { return unlisted_sockets_; }

  // Each service's clients that egress limits must spare, since a limited host may only forward their calls.
  const std::map<ServiceId, AddressSet>& other_machines() const { return other_machines_; }
  // Whether some recorded calls are not spared, since they may be those of a limited host's container.
  bool MayCutForwarded() const { return request_.strict && !maybe_forwarded_.empty(); }

  // The service's shared UDP addresses that are a group's, or may be a subnet's broadcast address.
  std::set<Address> GroupsOf(ServiceId id) const;

  // A service that the rules must name but the catalog lacks, or kNoService.
  ServiceId Uncatalogued() const;
  // Throws Error if there is one.
  void RequireCatalog() const;

  // The comment at the head of a rule file: its origin, `limits`, what the map doesn't know, and all
  // unproven traffic.
  std::string Preamble(const std::vector<std::string>& limits, const Leaks& leaks = {}) const;

  // All unproven traffic that the rules touch, as a list to review.
  std::string ToReview() const;

 private:
  enum class Verdict { kAllowed, kBlocked, kUnguarded };

  // One for each doubt.
  std::vector<Verdict> Judge(const Leaks& leaks) const;
  std::vector<std::string> Warnings(const std::vector<Verdict>& verdicts) const;
  // Warns of an edge whose other end is retired.
  bool IsGone(const query::Call& call);
  void AddMember(ServiceId id);
  void AddReviewed(const Passage& passage);
  void AddUnexplained(const query::Channel& channel);
  void AddUnresolved(const pb::Unresolved& ripple);
  void AddUnlistedSources();
  void AddUnheard();
  void AddOtherMachines();
  void AddNeighbours();
  void AddUnlistedSockets();
  void AddWarnings();
  // Lists the doubt, and opens its passage unless the request is strict about it.
  void Settle(Doubt doubt, std::span<const ServiceId> candidates = {});
  void Open(const Passage& passage, std::span<const ServiceId> candidates = {},
            Clients Member::*list = &Member::clients);
  // The passage, or its host's part of it, if the reviewed list has that.
  std::optional<Passage> ReviewedPart(const Passage& passage) const;
  AddressSet SourcesOf(const Passage& passage) const;
  // Whether a service called from a host that the catalog no longer gives it.
  bool IsFromFormerHost(const Passage& passage) const;
  // Whether its client is a member, or may be taken for one.
  bool IsOutward(const Passage& passage) const;
  // Whether a service inside answers or reports others, but not this sender outside.
  bool SeemsRefused(const Doubt& doubt) const;

  const query::Graph& graph_;
  const Request request_;
  query::ServiceSet inside_;
  std::vector<bool> hosts_a_member_;     // by host
  std::vector<Address> host_addresses_;  // sorted; filled only if a prefix needs it
  std::set<std::string> reviewed_lines_;
  std::map<ServiceId, AddressSet> reviewed_addresses_;
  std::map<ServiceId, Member> members_;
  Servers servers_;
  std::map<Destination, AddressSet> unlisted_sockets_;
  std::map<ServiceId, AddressSet> other_machines_;
  std::vector<Passage> maybe_forwarded_;
  // The calls to possible listeners, each with whether it seems refused.
  std::vector<std::pair<Passage, bool>> maybe_served_;
  size_t group_senders_ = 0;
  std::vector<std::pair<const char*, const pb::Edge*>> crossing_;  // each with its direction
  std::vector<Doubt> unproven_;
  pb::Perimeter summary_;  // the answer, less those two lists
};

}  // namespace ripplemap::perimeter
