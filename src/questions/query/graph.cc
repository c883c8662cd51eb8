#include "questions/query/graph.h"

#include <algorithm>
#include <cmath>
#include <iterator>

#include "questions/query/names.h"

namespace ripplemap::query {
namespace {

Kind KindOf(const pb::Edge& edge) {
  if (edge.kind() == "calls") return Kind::kCalls;
  return edge.kind() == "reaches" ? Kind::kReaches : Kind::kPrecedes;
}

}  // namespace

Graph::Graph(std::shared_ptr<const pb::Map> map) : map_(std::move(map)), catalog_(map_->catalog()) {
  for (const pb::Catalog::Service& service : map_->catalog().services()) {
    if (!service.retired()) by_name_.emplace(service.name(), nodes_.size());
    nodes_.push_back({&service});
  }
  for (const pb::Edge& edge : map_->edges()) {
    const ServiceId from = Intern(edge.from());
    const ServiceId to = Intern(edge.to());
    nodes_[from].outgoing.push_back({to, KindOf(edge), &edge});
    nodes_[to].incoming.push_back({from, KindOf(edge), &edge});
  }
  const auto intern_ends = [this](const auto& pairs) {
    for (const auto& pair : pairs) {
      Intern(pair.from());
      Intern(pair.to());
    }
  };
  intern_ends(map_->unresolved());
  intern_ends(map_->removed());
  for (const pb::Untested& untested : map_->untested()) Intern(untested.service());
  IndexUnexplained();
  for (const auto& [name, rate] : map_->requests_per_s()) {
    if (const ServiceId id = Find(name); id != kNoService) nodes_[id].requests_per_s = rate;
  }
  for (const auto& [name, id] : by_name_) services_.push_back(id);
  std::ranges::sort(services_, {}, [this](ServiceId id) -> const std::string& { return name(id); });
}

void Graph::IndexUnexplained() {
  std::vector<std::pair<double, int>> ranked;
  for (const pb::Unexplained& traffic : map_->unexplained()) {
    Intern(traffic.to());
    const double rate = traffic.connections_per_s();
    ranked.emplace_back(std::isnan(rate) ? 0 : -rate, ranked.size());
  }
  std::ranges::sort(ranked);
  for (const auto& [rank, position] : ranked) {
    const pb::Unexplained& traffic = map_->unexplained(position);
    Channel channel{&traffic, catalog_.FindHost(traffic.host()), Find(traffic.to())};
    channel.clients.reserve(traffic.candidates_size());
    for (const std::string& name : traffic.candidates()) {
      if (const ServiceId id = Find(name); id != kNoService) channel.clients.push_back(id);
    }
    if (channel.clients.empty() && channel.host != kNoHost) {
      std::ranges::copy(catalog_.ServicesOn(channel.host), std::back_inserter(channel.clients));
    }
    unexplained_.push_back(std::move(channel));
  }
}

ServiceId Graph::Intern(const std::string& name) {
  if (name.empty()) return kNoService;
  const auto [found, added] = by_name_.try_emplace(name, nodes_.size());
  if (added) {
    pb::Catalog::Service* entry = unlisted_.add_services();
    entry->set_name(name);
    nodes_.push_back({entry});
  }
  return found->second;
}

std::span<const HostId> Graph::HostsOf(ServiceId id) const {
  return id < catalog_.service_count() ? catalog_.HostsOf(id) : std::span<const HostId>();
}

ServiceId Graph::Find(const std::string& name) const {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? kNoService : found->second;
}

ServiceId Graph::Require(const std::string& name) const {
  const ServiceId id = Find(name);
  if (id == kNoService) throw UnknownName("service", name, NamesOf(*this, NameType::kService));
  return id;
}

bool Graph::Contains(const ServiceSet& set, const std::string& name) const {
  const ServiceId id = Find(name);
  return id != kNoService && set[id];
}

}  // namespace ripplemap::query
