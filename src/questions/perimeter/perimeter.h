// A boundary around a set of services: what crosses it, and what its rules must let through.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "engine/catalog/renamings.h"
#include "proto/answers.pb.h"
#include "questions/perimeter/clusters.h"
#include "questions/perimeter/doubts.h"
#include "questions/perimeter/passage.h"
#include "questions/perimeter/risks.h"
#include "questions/query/graph.h"
#include "questions/query/unknowns.h"

namespace ripplemap::perimeter {

inline constexpr char kNamespaceLabel[] = "namespace";

struct Request {
  std::vector<std::string> services;
  std::vector<std::string> labels;    // each "key=value"; a service with any of them is inside
  std::vector<std::string> around;    // services whose whole communities are inside
  bool strict = false;                // cut traffic that is neither proved nor reviewed
  bool egress = false;                // also limit what the services inside may call
  std::vector<std::string> reviewed;  // the lines of a reviewed list, which are decided in any case
  BulkDecisions doubts;
  std::vector<std::string>
      container_links;                // with egress: interfaces behind which hosts have only containers
  bool pods = false;                  // the rules know callers as Kubernetes pods, and not by host
  std::vector<std::string> accepted;  // words for risks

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
  AddressSet denied;                      // addresses of those services and hosts that the list keeps out
};

// What may be called.
struct Servers {
  std::set<ServiceId> services;
  std::set<Destination> others;
};

struct Member {
  Clients clients;
  Servers servers;
};

inline constexpr std::string_view kUnheard = "unheard";

// Traffic that crosses without proof, or that may cross unseen.
struct Unproven {
  Passage passage;
  std::string client;
  std::string server;
  std::string_view cause;
  const pb::Unexplained* traffic = nullptr;
  bool inward = false;
  bool in_doubt = false;     // `cause` is the reason
  bool pod_unknown = false;  // only if the request is for pods
  bool cut = false;          // the perimeter doesn't admit it
  bool undecided = false;    // it is in doubt, and is cut only until the operator decides
  bool reviewed = false;
};

enum class Passing { kNone, kSome, kAll };

// How much rules of some format let through of traffic that the perimeter doesn't admit. If it is empty, they
// let none through.
using Leaks = std::function<Passing(const Unproven&)>;

// Immutable. The graph must outlive it. It admits the clients that completed a call, and those that the
// operator has declared or allowed.
class Perimeter {
 public:
  // Throws UnknownName, or Error if the request names nothing or has a bad part.
  Perimeter(const query::Graph& graph, Request request);

  const query::Graph& graph() const { return graph_; }
  const Request& request() const { return request_; }
  const Clusters& clusters() const { return clusters_; }
  // Beside a watched cluster, a catalog file's service is taken for pods only if it has a namespace.
  bool MayBePods(ServiceId id) const;
  // The addresses from which it may call. A cluster's workload may move to any node and any pod's address.
  AddressSet SourcesOfService(ServiceId id) const;
  Risk RiskOfWholeCluster(ServiceId caller) const;
  // That of admitting `sources`, which are what a cluster has today, to a member. There is none if the
  // reviewed list has the networks that they are in.
  std::optional<Risk> RiskOfNewNodes(ServiceId member, const Cluster& cluster,
                                     const AddressSet& sources) const;
  // Whether the request names services that only rules of the other kind can guard.
  bool has_left_out() const { return has_left_out_; }
  bool CutsAny() const { return !unproven_.empty() && unproven_.front().cut; }
  bool IsInside(ServiceId id) const { return inside_[id]; }
  // By host, the sockets of the members that have stopped there. A member must find them guarded when it
  // starts.
  using Stopped = std::map<HostId, std::map<ServiceSocket, ServiceId>>;
  const Stopped& stopped() const { return stopped_; }
  // The members' instances that have taken a name which is not inside.
  const std::vector<Renaming>& left() const { return left_; }
  std::string Describe(const Renaming& left) const;
  // Where the member listens at its containers' own addresses, beyond what the catalog lists.
  std::set<ServiceSocket> ContainerSocketsOf(ServiceId id, HostId host) const;
  bool HostsAMember(HostId id) const { return id != kNoHost && hosts_a_member_[id]; }
  // Whether egress is limited, and the host runs only services inside.
  bool IsSealed(HostId id) const;
  // Whether sealed hosts may not call it.
  bool IsForbidden(ServiceId id) const { return !IsInside(id) && !servers_.services.contains(id); }

  const std::map<ServiceId, Member>& members() const { return members_; }
  // Those that run a member, in order.
  const std::vector<HostId>& hosts() const { return hosts_; }
  // Of those hosts and their listed containers.
  const AddressSet& inside_addresses() const { return inside_addresses_; }
  const std::set<std::pair<ServiceId, ServiceSocket>>& shared_sockets() const { return shared_sockets_; }
  // The addresses that may call a member, beside those inside.
  AddressSet AdmittedTo(ServiceId id) const;
  // Those of a host's listed containers, and the unlisted ones from which its agent has seen it call.
  AddressSet OtherAddressesOf(HostId id) const;
  // The recorded or reviewed clients of sockets that the catalog lacks, but that may be a member's.
  const std::map<Destination, AddressSet>& unlisted_sockets() const { return unlisted_sockets_; }

  // Those that the rules cut come first.
  const std::vector<Unproven>& unproven() const { return unproven_; }
  // Each with its direction.
  const std::vector<std::pair<const char*, const pb::Edge*>>& crossing() const { return crossing_; }
  // The answer, less those two lists.
  const pb::Perimeter& summary() const { return summary_; }
  // Those that it has whatever its verdicts.
  const std::set<Risk>& risks() const { return risks_; }

  // A service that the rules must name but the catalog lacks, or kNoService.
  ServiceId Uncatalogued() const;
  // Throws Error if there is one, or if all the services have been left out.
  void RequireCatalog() const;

  // All unproven traffic that the rules touch, and what a trial has noted, as a list to review.
  std::string ToReview(const pb::Perimeter::Trial& trial = {}) const;

 private:
  // Policies guard only pods, and rules on addresses can't follow them. The rest count as outside.
  void LeaveOutUnguardable();
  void WarnOfCallingPods();
  // Warns of an edge whose other end is retired.
  bool IsGone(const query::Call& call);
  void AddMember(ServiceId id);
  void AddStopped(ServiceId id, HostId host, const std::set<ServiceSocket>& sockets);
  void AddRenamings();
  void AddHosts();
  void AddReviewed(const Passage& passage);
  void AddChannel(const query::Channel& channel);
  void AddUnresolved(const pb::Unresolved& ripple);
  void AddDeclared();
  void AddUnlistedSources();
  void ApplyDenials();
  // Returns whether the line has its whole effect.
  bool Deny(const Passage& line, const AddressSet& undeniable);
  // The addresses that may call a member whatever the list denies.
  AddressSet Undeniable(ServiceId id) const;
  // With the unlisted ones that are admitted. The server must be a member.
  AddressSet AllSourcesOf(const Passage& passage) const;
  void AddUnheard();
  void AddNeighbours();
  void AddUnlistedSockets();
  void WarnOfContainers();
  void WarnOfMissingClients();
  void AddWarnings();
  // Lists the traffic, and opens its passage unless it is cut. Returns whether it was opened.
  bool Settle(Unproven traffic, std::span<const ServiceId> candidates = {});
  void Open(const Passage& passage, std::span<const ServiceId> candidates = {});
  // Whether the caller may be a pod that the policies don't admit already.
  bool IsPodUnknown(const query::Channel& channel, const Passage& passage) const;
  // Whether a service called from a host that the catalog no longer gives it.
  bool IsFromFormerHost(const Passage& passage) const;
  // Whether its client is a member, or may be taken for one.
  bool IsOutward(const Passage& passage) const;

  const query::Graph& graph_;
  const Request request_;
  const Clusters clusters_;
  query::ServiceSet inside_;
  bool has_left_out_ = false;
  const ReviewedList list_;
  const Passages allowed_;
  const Passages denied_;
  std::vector<bool> hosts_a_member_;  // by host
  Stopped stopped_;
  std::vector<Renaming> left_;
  std::vector<HostId> hosts_;
  AddressSet inside_addresses_;
  std::set<std::pair<ServiceId, ServiceSocket>> shared_sockets_;
  std::vector<Address> host_addresses_;  // sorted; filled only if a prefix needs it
  std::map<HostId, AddressSet> unlisted_sources_;
  std::map<ServiceId, Member> members_;
  Servers servers_;  // what any program on a member's host may call
  std::map<Destination, AddressSet> unlisted_sockets_;
  std::vector<Passage> maybe_served_;  // the calls to possible listeners
  std::vector<Passage> undelivered_;
  std::vector<std::pair<const char*, const pb::Edge*>> crossing_;
  std::vector<Unproven> unproven_;
  pb::Perimeter summary_;
  std::set<Risk> risks_;
};

}  // namespace ripplemap::perimeter
