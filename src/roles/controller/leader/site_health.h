#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "clients/collector/overrun_book.h"
#include "clients/collector/site_client.h"
#include "engine/catalog/catalog.h"
#include "proto/controller.pb.h"

namespace ripplemap::controller {

// What a site's collectors last said of themselves and of their agents.
struct SiteHealth {
  std::vector<CollectorStatus> collectors;
  std::vector<pb::AgentState> agents;
  // The hosts that need a flow exporter. They stay here while an agent is on its way to another collector.
  std::set<std::string> inject_only;
  bool had_agents = false;  // which a collector forgets when it restarts
  bool has_hosts = true;

  // Asks them now.
  static SiteHealth Ask(SiteClient& collectors, OverrunBook& overruns);
  static std::vector<CollectorStatus> AskCollectors(SiteClient& collectors);

  void SetCollectors(std::vector<CollectorStatus> heard);
  void SetHosts(const std::string& site, const Catalog& catalog);
  void SetAgents(std::vector<pb::AgentState> heard);

  // Why records can't be stored twice there, or "".
  std::string WhyPaused() const;
  // The hosts that need a flow exporter, and that no collector which takes records can vouch for.
  std::set<std::string> UnexportedHosts() const;
  // The site's hosts whose records no collector is known to be storing just now.
  std::set<HostId> UnservedHosts(const std::string& site, const Catalog& catalog) const;
  // Adds the site, and its collectors' and hosts' problems. `unread` is as from the dispatcher.
  void Describe(const std::string& site, const Catalog& catalog, pb::ClusterStatus& status,
                const std::set<HostId>& unread = {}) const;
};

// Adds the count of holds over 5 ms, and a problem for the hosts that made them.
void DescribeOverruns(OverrunBook& overruns, pb::ClusterStatus& status);

// Asks and describes every site at once, for a status that no leader gives.
void DescribeSitesDirectly(std::map<std::string, SiteClient>& sites, const Catalog& catalog,
                           pb::ClusterStatus& status);

void AddProblem(const std::string& subject, const std::string& reason, pb::ClusterStatus& status);

}  // namespace ripplemap::controller
