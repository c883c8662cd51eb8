// A cluster's folder, as `ripplemap init` writes it:
//   cluster.yaml       where the nodes live
//   authority/         the keys that sign certificates, the API's tokens, the cluster's ID, and the removed
//   keys nodes/NAME/  agents/HOST/  clients/reader/  clients/operator/
// Each of the last four holds config.yaml and all that it names, and works from any place.
#pragma once

#include <filesystem>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "proto/catalog.pb.h"
#include "proto/cluster.pb.h"

namespace ripplemap {

// What the operator has ordered for existing nodes, by name.
struct Changes {
  std::set<std::string> moving;   // only these may have a new address
  std::set<std::string> removed;  // a node with one of these names is a new one
};

// Writes the folder, or brings it up to date: keys, and settings edited in the configs, are kept.
// The keys of nodes that have left or moved are revoked once the folders are rolled out.
// Returns the folders whose content changed, also in earlier runs that failed, in an order to restart them
// in. Throws Error; a bad description changes nothing. `prepare` is called once the description has passed,
// before anything is written.
std::vector<std::filesystem::path> WriteCluster(
    pb::Cluster cluster, const pb::Catalog& catalog, const std::filesystem::path& folder,
    const Changes& changes = {}, const std::function<void()>& prepare = [] {});

// Has the next WriteCluster give new keys to a node, an agent or a client. Throws Error if there is none.
void DiscardKeys(const std::filesystem::path& folder, const std::string& name);

pb::Cluster LoadCluster(const std::filesystem::path& file);

std::filesystem::path ClusterFile(const std::filesystem::path& folder);
std::filesystem::path CatalogCopy(const std::filesystem::path& folder);
std::filesystem::path NodeConfigFile(const std::filesystem::path& folder, const std::string& name);
std::filesystem::path AgentConfigFile(const std::filesystem::path& folder, const std::string& host);
// `role` is "reader" or "operator".
std::filesystem::path ClientConfigFile(const std::filesystem::path& folder, const std::string& role);

}  // namespace ripplemap
