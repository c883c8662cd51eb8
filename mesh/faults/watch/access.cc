#include "mesh/faults/watch/access.h"

#include "plumbing/base/file.h"
#include "plumbing/config/config.h"
#include "plumbing/pki/authority.h"
#include "roles/cluster/setup.h"

namespace ripplemesh {

using ripplemap::CollectorSet;
using ripplemap::ReadFile;

Access::Access(std::filesystem::path cluster_folder)
    : folder(std::move(cluster_folder)),
      config(ripplemap::LoadConfig(ripplemap::ClientConfigFile(folder, "operator"))),
      credentials(ripplemap::LoadCredentials(config.tls())) {}

std::map<std::string, CollectorSet> Access::Collectors() const {
  return ripplemap::DialCollectors(config, credentials);
}

std::map<std::string, CollectorSet> Access::CollectorsOfAgent(const std::string& host) const {
  const ripplemap::Authority authority(ReadFile(folder / "authority/ripplemap.pem"),
                                       ReadFile(folder / "authority/ripplemap.key"));
  return ripplemap::DialCollectors(config, authority.Issue({ripplemap::Role::kAgent, host}));
}

}  // namespace ripplemesh
