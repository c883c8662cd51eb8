#pragma once

#include <map>
#include <string>
#include <vector>

#include "engine/catalog/catalog.h"
#include "proto/controller.pb.h"
#include "roles/collector/client/site_client.h"

namespace ripplemap::controller {

// What a site's collectors last said of themselves and of their agents.
struct SiteHealth {
  std::vector<CollectorStatus> collectors;
  std::vector<pb::AgentState> agents;

  // Asks them now.
  static SiteHealth Ask(SiteClient& collectors);

  // Why records can't be stored twice there, or "".
  std::string WhyPaused() const;
  // Adds the site, its overruns, and its collectors' and hosts' problems.
  void Describe(const std::string& site, const Catalog& catalog, pb::ClusterStatus& status) const;
};

// Asks and describes every site at once, for a status that no leader gives.
void DescribeSitesDirectly(std::map<std::string, SiteClient>& sites, const Catalog& catalog,
                           pb::ClusterStatus& status);

void AddProblem(const std::string& subject, const std::string& reason, pb::ClusterStatus& status);

}  // namespace ripplemap::controller
