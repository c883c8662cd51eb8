// A boundary around a set of services: what crosses it, and what its rules must let through.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "proto/answers.pb.h"
#include "questions/query/graph.h"
#include "questions/query/unknowns.h"

namespace ripplemap::perimeter {

struct Request {
  std::vector<std::string> services;
  std::vector<std::string> labels;  // each "key=value"; a service with any of them is inside
  std::vector<std::string> around;  // services whose whole communities are inside
  bool strict = false;              // cut TCP traffic that no edge proves
  bool egress = false;              // also limit what the services inside may call

  bool empty() const { return services.empty() && labels.empty() && around.empty(); }
};

// Who may connect to one service, besides the services inside.
struct Clients {
  std::set<ServiceId> services;
  std::set<Address> addresses;
  std::set<HostId> hosts;  // those that have some of `addresses`, for rules that name services
};

// Immutable. The graph must outlive it. Rules limit only new TCP connections.
class Perimeter {
 public:
  // Throws UnknownName, or Error if the request names nothing.
  Perimeter(const query::Graph& graph, Request request);

  const query::Graph& graph() const { return graph_; }
  const Request& request() const { return request_; }
  // With at most `limit` crossing edges and as many unproven channels.
  pb::Perimeter Answer(size_t limit = query::kNoLimit) const;
  bool IsInside(ServiceId id) const { return inside_[id]; }

  // For each service inside.
  const std::map<ServiceId, Clients>& ingress() const { return ingress_; }
  // What the services inside may call outside: services, and servers that the catalog lacks.
  const std::set<ServiceId>& callees() const { return callees_; }
  const std::set<std::pair<Address, uint16_t>>& other_servers() const { return other_servers_; }

  // Throws Error if the catalog lacks a service that the rules must name.
  void RequireCatalog() const;

  // Lines for the head of a rule file: its origin, all unproven traffic, and what the map doesn't know.
  std::vector<std::string> Preamble() const;

 private:
  // Traffic that crosses without proof. It has one of the three entries.
  struct Doubt {
    const pb::Unresolved* ripple = nullptr;
    const pb::Unexplained* traffic = nullptr;
    const std::string* unheard_host = nullptr;  // which may call anything
    bool from_strangers = false;                // or, instead, be called from outside the catalog
    bool inward = false;
    bool udp = false;
    bool blocked = false;
  };

  static pb::Perimeter::Doubt Describe(const Doubt& doubt);
  void AddEdges(ServiceId id);
  void Admit(HostId host, Clients& clients) const;
  void AddUnresolved(const pb::Unresolved& ripple);
  void AddUnexplained(const query::Channel& channel);
  void AddUnheard(const std::string& host_name);
  void AddNeighbours();
  // Returns whether the rules should allow it.
  bool AddDoubt(Doubt doubt);

  const query::Graph& graph_;
  const Request request_;
  query::ServiceSet inside_;
  std::vector<bool> hosts_a_member_;  // by host
  std::map<ServiceId, Clients> ingress_;
  std::set<ServiceId> callees_;
  std::set<std::pair<Address, uint16_t>> other_servers_;
  std::vector<std::pair<const char*, const pb::Edge*>> crossing_;  // each with its direction
  std::vector<Doubt> unproven_;
  pb::Perimeter summary_;  // the answer, less those two lists
};

std::set<Address> AddressesOf(const Catalog& catalog, std::span<const HostId> hosts);

}  // namespace ripplemap::perimeter
