// A folder that holds all that real machines need to run their shares of a mesh and its cluster.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "mesh/deploy/deployment.h"

namespace ripplemesh {

// Puts the mesh's hosts, in order, at `hosts`, and deals each site's cluster nodes out among that site's
// `servers`, each given as SITE=ADDRESS. A site with no servers has its nodes on its hosts, and one with
// too few has its other collectors there. Throws Error unless the addresses are different IP addresses
// and the counts fit.
Deployment PlaceOnMachines(Mesh mesh, std::vector<std::string> hosts, const std::vector<std::string>& servers,
                           const ClusterShape& shape = {});

// Turns the promise checker on. Its clients run at `address`, and it taps `interface` on the audited hosts.
// Throws Error unless the address is one of its own.
void AddWatcher(const std::string& address, const std::string& interface, Deployment& deployment);

// The address of every machine that has a share.
std::set<std::string> MachinesOf(const Deployment& deployment);

// Both throw Error.
void WritePlan(const Deployment& deployment, const std::filesystem::path& folder);
Deployment ReadPlan(const std::filesystem::path& folder);

// Where in it InitCluster wrote.
std::filesystem::path PlanCluster(const std::filesystem::path& folder);

}  // namespace ripplemesh
