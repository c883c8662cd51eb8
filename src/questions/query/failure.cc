#include "questions/query/failure.h"

#include <algorithm>

namespace ripplemap::query {
namespace {

bool MayBeInDns(const std::string& name) {
  return name.find('.') != std::string::npos && name.find_first_of(":/") == std::string::npos &&
         !Address::Parse(name);
}

class FailureFinder {
 public:
  FailureFinder(const Graph& graph, const ReverseLookup& lookup)
      : graph_(graph),
        catalog_(graph.catalog()),
        lookup_(lookup),
        failure_{.lost = std::vector<double>(graph.size())},
        hosts_(catalog_.host_count()) {}

  void Add(std::string name, std::optional<NameType> wanted) {
    const std::span<const NameType> types =
        wanted ? std::span(&*wanted, 1) : std::span<const NameType>(kNameTypes);
    for (const NameType type : types) {
      if (!TryAs(type, name)) continue;
      if (names_.insert(name).second) failure_.subjects.push_back({type, std::move(name)});
      return;
    }
    if (failure_.unfinished_lookups > 0 && MayBeInDns(name)) {
      throw Error("no server is known as {:?}, but the reverse lookups of {} of the addresses did not finish",
                  name, failure_.unfinished_lookups);
    }
    std::vector<std::string> known;
    for (const NameType type : types) std::ranges::move(NamesOf(graph_, type), std::back_inserter(known));
    throw UnknownName(wanted ? TypeName(*wanted) : "service, host, site, label or outside server", name,
                      known);
  }

  Failure Finish() && {
    for (HostId id = 0; id < hosts_.size(); ++id) {
      if (hosts_[id]) failure_.hosts.push_back(id);
    }
    if (!failure_.hosts.empty()) AddWhatHostsRun();
    std::vector<const Channel*>& calls = failure_.calls;
    std::erase_if(calls, [this](const Channel* call) { return Fails(call->host); });
    std::ranges::sort(calls);
    calls.erase(std::unique(calls.begin(), calls.end()), calls.end());
    return std::move(failure_);
  }

 private:
  bool Fails(HostId id) const { return id != kNoHost && hosts_[id]; }

  // Puts a service's or a host's name in the place of its address.
  bool TryAs(NameType type, std::string& name) {
    switch (type) {
      case NameType::kService:
        return TryService(name);
      case NameType::kHost:
        return TryHost(name);
      case NameType::kSite:
        return TrySite(name);
      case NameType::kLabel:
        return TryLabel(name);
      case NameType::kOutside:
        return TryOutside(name);
    }
    return false;
  }

  bool TryService(std::string& name) {
    graph_.RefuseFormer(name);
    ServiceId id = graph_.Find(name);
    if (id == kNoService) id = ServiceAt(catalog_, name);
    if (id == kNoService) return false;
    failure_.lost[id] = 1;
    name = graph_.name(id);
    return true;
  }

  bool TryHost(std::string& name) {
    const std::optional<Address> address = Address::Parse(name);
    HostId id = catalog_.FindHost(name);
    if (id == kNoHost && address) id = catalog_.FindHost(*address);
    if (id == kNoHost) return false;
    hosts_[id] = true;
    name = catalog_.host(id).name();
    return true;
  }

  bool TrySite(const std::string& name) {
    bool found = false;
    for (HostId id = 0; id < hosts_.size() && !name.empty(); ++id) {
      if (!catalog_.host(id).retired() && catalog_.host(id).site() == name) hosts_[id] = found = true;
    }
    return found;
  }

  bool TryLabel(const std::string& name) {
    const size_t equals = name.find('=');
    if (equals == std::string::npos) return false;
    const std::string key = name.substr(0, equals);
    const std::string value = name.substr(equals + 1);
    bool found = false;
    for (const ServiceId id : graph_.services()) {
      const auto& labels = graph_.entry(id).labels();
      if (const auto label = labels.find(key); label == labels.end() || label->second != value) continue;
      failure_.lost[id] = 1;
      found = true;
    }
    return found;
  }

  bool TryOutside(const std::string& name) {
    if (!outside_) outside_ = NameServers(graph_, graph_.outside_calls(), lookup_);
    const std::vector<const Channel*> calls = CallsTo(*outside_, name);
    failure_.calls.insert(failure_.calls.end(), calls.begin(), calls.end());
    if (std::ranges::count(graph_.map().catalog().outside(), name, &pb::Catalog::Outside::name) > 0)
      return true;
    if (MayBeInDns(name)) failure_.unfinished_lookups = CountUnfinished(*outside_);
    return !calls.empty();
  }

  void AddWhatHostsRun() {
    for (const ServiceId id : graph_.services()) {
      const std::span<const HostId> hosts = graph_.HostsOf(id);
      const double failed = std::ranges::count_if(hosts, [this](HostId host) { return Fails(host); });
      if (failed > 0) failure_.lost[id] = std::max(failure_.lost[id], failed / hosts.size());
    }
    for (const Channel& channel : graph_.unexplained()) {
      if (Fails(channel.server_host)) failure_.calls.push_back(&channel);
    }
  }

  const Graph& graph_;
  const Catalog& catalog_;
  const ReverseLookup& lookup_;
  Failure failure_;
  absl::flat_hash_set<std::string> names_;
  std::vector<bool> hosts_;
  std::optional<std::vector<NamedCall>> outside_;
};

}  // namespace

bool Failure::Cuts(const Channel& channel) const {
  return channel.to != kNoService ? lost[channel.to] > 0 : std::ranges::binary_search(calls, &channel);
}

Failure FindFailure(const Graph& graph, std::span<const std::string> names, std::optional<NameType> wanted,
                    const ReverseLookup& lookup) {
  FailureFinder finder(graph, lookup);
  for (const std::string& name : names) finder.Add(name, wanted);
  return std::move(finder).Finish();
}

}  // namespace ripplemap::query
