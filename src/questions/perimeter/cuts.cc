#include "questions/perimeter/cuts.h"

#include <algorithm>

namespace ripplemap::perimeter {

void AddCut(const Catalog& catalog, const Cut& cut, pb::Perimeter::DryRun& run) {
  if (cut.certain) {
    run.set_blocked_connections(run.blocked_connections() + cut.connections);
  } else {
    run.set_unknown_connections(run.unknown_connections() + cut.connections);
  }
  pb::Perimeter::DryRun::Blocked& out = cut.certain ? *run.add_blocked() : *run.add_unknown();
  out.set_connections(cut.connections);
  if (cut.service != kNoService) out.set_service(catalog.service(cut.service).name());
  if (cut.client != kNoHost) out.set_client(catalog.host(cut.client).name());
  if (cut.caller != kNoService) out.set_client(catalog.service(cut.caller).name());
  out.set_client_address(cut.channel.client.ToString());
  out.set_server_address(cut.channel.server.ToString());
  out.set_port(cut.channel.port);
  out.set_pooled(cut.channel.pooled);
  out.set_udp(cut.channel.udp);
}

void SortCuts(pb::Perimeter::DryRun& run) {
  for (auto* rows : {run.mutable_blocked(), run.mutable_unknown()}) {
    std::stable_sort(rows->begin(), rows->end(),
                     [](const auto& a, const auto& b) { return a.connections() > b.connections(); });
  }
}

}  // namespace ripplemap::perimeter
