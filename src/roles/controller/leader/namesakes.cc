#include "roles/controller/leader/namesakes.h"

#include <utility>

namespace ripplemap::controller {

std::set<std::string> Namesakes::Note(const std::string& host, const pb::AgentHealth& health) {
  std::vector<Command> commands;
  for (const pb::AgentHealth::Command& command : health.commands())
    commands.push_back({command.service(), command.whole(), command.stem()});
  if (commands == by_host_[host]) return {};

  const auto leave = [&](Hosts& index, uint64_t hash, ServiceId service) {
    auto& services = index[hash];
    services[service].erase(host);
    if (services[service].empty()) services.erase(service);
    if (services.empty()) index.erase(hash);
  };
  for (const auto& [service, whole, stem] : std::exchange(by_host_[host], commands)) {
    leave(by_whole_, whole, service);
    leave(by_stem_, stem, service);
  }
  // A service that isn't alone with its line has been told already.
  std::set<std::string> changed = {host};
  const auto tell = [&](const Hosts& index, uint64_t hash, ServiceId newcomer, size_t most_services) {
    const auto found = index.find(hash);
    if (found == index.end() || found->second.size() > most_services) return;
    for (const auto& [service, hosts] : found->second) {
      if (service != newcomer) changed.insert(hosts.begin(), hosts.end());
    }
  };
  for (const auto& [service, whole, stem] : commands) {
    tell(by_whole_, whole, service, 1);
    tell(by_whole_, stem, service, 1);
    if (by_whole_[whole].size() < 2) tell(by_stem_, whole, service, SIZE_MAX);
    by_whole_[whole][service].insert(host);
    by_stem_[stem][service].insert(host);
  }
  return changed;
}

std::set<ServiceId> Namesakes::On(const std::string& host) const {
  const auto has_other = [](const Hosts& index, uint64_t hash, ServiceId service) {
    const auto found = index.find(hash);
    return found != index.end() && found->second.size() > found->second.count(service);
  };
  std::set<ServiceId> services;
  const auto commands = by_host_.find(host);
  if (commands == by_host_.end()) return services;
  for (const auto& [service, whole, stem] : commands->second) {
    if (has_other(by_whole_, whole, service) || has_other(by_whole_, stem, service) ||
        has_other(by_stem_, whole, service))
      services.insert(service);
  }
  return services;
}

}  // namespace ripplemap::controller
