#include "cli/check_sites.h"

#include <algorithm>

#include "plumbing/base/error.h"
#include "plumbing/config/config.h"
#include "questions/client/command_credentials.h"
#include "questions/client/control_client.h"

namespace ripplemap {

std::vector<std::string> CheckSites(const pb::Config& config, bool partial) {
  if (config.controllers().empty()) return {};
  pb::ClusterStatus status;
  try {
    status = ConnectToControllers(config, CommandCredentials(config))->GetStatus();
  } catch (const Error&) {
    return {"No controller tells which sites there are, so those in this config were read."};
  }
  std::vector<std::string> notes;
  for (const pb::ClusterStatus::Site& site : status.sites()) {
    if (site.collectors() == 0 || std::ranges::count(config.collectors(), site.name(), &pb::Peer::site) > 0)
      continue;
    const std::string why = fmt::format(
        "this config lacks site {}, whose records would be missed; use the one that `ripplemap init` last "
        "wrote",
        site.name());
    if (!partial) throw Error("{}", why);
    notes.push_back(why);
  }
  return notes;
}

}  // namespace ripplemap
