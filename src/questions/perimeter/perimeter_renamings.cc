// The parts of a perimeter that concern instances which have changed their names.
#include <fmt/format.h>

#include <algorithm>

#include "engine/catalog/instances.h"
#include "questions/perimeter/perimeter.h"

namespace ripplemap::perimeter {

void Perimeter::AddRenamings() {
  const Catalog& catalog = graph_.catalog();
  std::map<ServiceId, std::map<HostId, std::set<ServiceSocket>>> stopped;
  for (const Renaming& one : RenamingsIn(catalog)) {
    if (inside_[one.from] && !inside_[one.to]) left_.push_back(one);
    if (inside_[one.from] || !inside_[one.to]) continue;
    // An instance that is stopped or unheard has yet to run under its new name.
    if (!stopped.contains(one.from)) stopped[one.from] = StoppedInstances(catalog, one.from);
    const bool is_unheard = std::ranges::count(catalog.ServicesOn(one.host), one.from) > 0;
    if (!is_unheard && !stopped[one.from].contains(one.host)) continue;
    std::set<ServiceSocket> sockets = stopped[one.from][one.host];
    std::ranges::copy(catalog.InstanceSockets(one.from, one.host), std::inserter(sockets, sockets.end()));
    AddStopped(one.to, one.host, sockets);
  }
  if (left_.empty()) return;
  summary_.add_warnings(fmt::format(
      "RENAMED: {}{}.", Describe(left_.front()),
      left_.size() > 1 ? fmt::format(", like {}", query::Count(left_.size() - 1, "other instance")) : ""));
}

std::string Perimeter::Describe(const Renaming& left) const {
  return fmt::format("on {}, what ran as {} is now {}, which is not inside the perimeter",
                     graph_.catalog().host(left.host).name(), graph_.name(left.from), graph_.name(left.to));
}

}  // namespace ripplemap::perimeter
