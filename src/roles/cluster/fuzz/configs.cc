// A node's config, a cluster's description and a join token.
#include "plumbing/base/fuzzing.h"
#include "plumbing/config/config.h"
#include "roles/cluster/join.h"
#include "roles/cluster/layout.h"
#include "roles/cluster/setup.h"

void ripplemap::Fuzz(std::string_view input) {
  const std::filesystem::path file = FileWith(input);
  MayRefuse([&] { LoadConfig(file); });
  MayRefuse([&] {
    pb::Cluster cluster = LoadCluster(file);
    CompleteCluster(cluster, {});
    for (const pb::Cluster::Node& node : cluster.nodes()) NewNodeConfig(cluster, node);
  });
  MayRefuse([&] { ParseJoinToken(std::string(input)); });
}
