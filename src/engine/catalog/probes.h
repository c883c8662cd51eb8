// What marks a call as a kubelet's probe.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "engine/catalog/catalog.h"

namespace ripplemap {

// The owner of a node's connection that has yet to send anything.
inline constexpr const char* kNodeOwner = "the node";

// Whether that command or unit has a kubelet in it.
inline bool IsKubelet(std::string_view program) {
  constexpr std::array kKubelets = {"kubelet", "k3s", "rke2-", "k0s", "snap.microk8s."};
  return std::ranges::any_of(kKubelets, [&](const char* name) { return program.starts_with(name); });
}

inline bool IsProbed(const Catalog& catalog, ServiceId service, uint16_t port) {
  const pb::Workload* workload = catalog.WorkloadOf(service);
  return workload != nullptr && std::ranges::count(workload->probe_ports(), port) > 0;
}

}  // namespace ripplemap
