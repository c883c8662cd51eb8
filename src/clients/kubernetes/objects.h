// Reads the little that Ripplemap needs of Kubernetes's objects.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "clients/kubernetes/json.h"

namespace ripplemap::kubernetes {

// Ends the name of a pod that its controller has let go.
inline constexpr const char* kReleased = "-released";

// The label of one revision of an Argo Rollout.
inline constexpr const char* kRolloutHash = "rollouts-pod-template-hash";

struct Port {
  uint32_t number = 0;
  bool udp = false;
  friend auto operator<=>(const Port&, const Port&) = default;
};

// What annotations ask for.
struct Limits {
  std::optional<uint32_t> budget_ppm;
  uint32_t longest_request_ms = 0;
  std::string mistake;            // why one can't be read. The budget is then 0
  bool has_custom_owner = false;  // whose annotations can't be read

  // Keeps the stricter of each.
  void Tighten(const Limits& other);
  friend bool operator==(const Limits&, const Limits&) = default;
};

// What the pods that are made from one template have in common.
struct Traits {
  Labels labels;  // without those of one pod, revision or run
  Limits limits;
  std::set<Port> ports;
  std::set<uint32_t> probe_ports;
  bool host_network = false;
  friend bool operator==(const Traits&, const Traits&) = default;
};

// The object that made another, within its namespace.
struct Maker {
  std::string kind;
  std::string name;
};

// The port in that field of a container's, a Service's or an EndpointSlice's entry.
Port PortIn(const Json& entry, std::string_view field);
Limits LimitsOf(const Json& object);
// Of a pod or a pod's template, of the workload that has this name in its namespace.
Traits TraitsOf(const Json& pod, std::string_view workload);
// The object's controller, or the Deployment behind that. An object that has none stands for itself, under
// the prefix of its name if the server chose the rest.
Maker MakerOf(const Json& object, std::string_view kind);

// Its workload's name. That is without the date, number or hash with which a tool ends the name of each run.
std::string LastingName(const Maker& maker);

// Of a pod or a node.
bool IsReady(const Json& object);
Json ConditionOf(const Json& object, std::string_view type);

// As its containers have it. Empty if that is its node's.
std::string HostNameOf(const Json& pod);
// Whether it is to get a new sandbox. It shows the last one's addresses until it has started again.
bool AwaitsSandbox(const Json& pod);
std::vector<std::string> OwnAddressesOf(const Json& pod);
std::set<Port> HostPortsOf(const Json& pod);
// No later than its first packet.
Micros StartOf(const Json& pod);
// No earlier than its last, or 0 if it has not finished.
Micros EndOf(const Json& pod, Micros now);

}  // namespace ripplemap::kubernetes
