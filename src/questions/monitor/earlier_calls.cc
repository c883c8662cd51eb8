#include "questions/monitor/earlier_calls.h"

#include <algorithm>

#include "engine/catalog/transport.h"

namespace ripplemap::monitor {
namespace {

using query::Channel;
using query::Graph;

constexpr int kAddressBits = 128;

// The other map's service of that name, unless it has left that map's catalog.
ServiceId Namesake(const Graph& graph, ServiceId id, const Graph& other) {
  const ServiceId found = other.Find(graph.name(id));
  return other.IsRetired(found) ? kNoService : found;
}

std::vector<uint16_t> PortsOf(const Graph& graph, ServiceId id) {
  return id < graph.catalog().service_count() ? graph.catalog().PortsOf(id) : std::vector<uint16_t>();
}

// Empty unless the catalog names one.
std::string ProgramOf(const Graph& graph, ServiceId id) {
  const pb::Catalog::Program& program = graph.entry(id).program();
  return program.unit() + program.container() + program.command();
}

}  // namespace

EarlierCalls::EarlierCalls(const Graph& earlier, const Graph& today)
    : today_(today), added_(today.size()), doubted_(today.size()), heirs_(earlier.size()) {
  FindHeirs(earlier);
  for (const ServiceId to : earlier.services()) {
    for (const Server& server : ServersOf(earlier, to)) {
      for (const query::Arc& arc : earlier.Incoming(to)) {
        if (arc.kind == query::Kind::kCalls) AddService(earlier, arc.other, Had::kYes, callers_[server]);
      }
      for (const Channel* channel : earlier.UnexplainedInto(to))
        AddClient(earlier, *channel, callers_[server]);
    }
  }
  for (const Channel& channel : earlier.unexplained()) {
    if (channel.to != kNoService) continue;
    for (const Server& server : ServersOf(channel)) AddClient(earlier, channel, callers_[server]);
  }
}

// A new service goes on from one that had its port or its program on the same host, unless that has moved
// away.
void EarlierCalls::FindHeirs(const Graph& earlier) {
  for (const ServiceId id : today_.services()) {
    const ServiceId same = Namesake(today_, id, earlier);
    added_[id] = same == kNoService;
    if (!added_[id]) {
      heirs_[same].push_back(id);
      continue;
    }
    const std::vector<uint16_t> ports = PortsOf(today_, id);
    const std::string program = ProgramOf(today_, id);
    for (const HostId host : today_.HostsOf(id)) {
      const HostId then = earlier.catalog().FindHost(today_.catalog().host(host).name());
      if (then == kNoHost) continue;
      for (const ServiceId old : earlier.catalog().ServicesOn(then)) {
        const ServiceId stays = Namesake(earlier, old, today_);
        if (stays != kNoService && std::ranges::count(today_.catalog().ServicesOn(host), stays) == 0)
          continue;
        const auto is_handed_over = [&](uint16_t port) {
          return std::ranges::count(ports, port) > 0 && std::ranges::count(PortsOf(today_, stays), port) == 0;
        };
        const bool goes_on = std::ranges::any_of(PortsOf(earlier, old), is_handed_over) ||
                             (stays == kNoService && !program.empty() && program == ProgramOf(earlier, old));
        if (goes_on && std::ranges::count(heirs_[old], id) == 0) heirs_[old].push_back(id);
        if (goes_on && program != ProgramOf(earlier, old)) doubted_[id] = true;
      }
    }
  }
}

EarlierCalls::Had EarlierCalls::AsHeir(ServiceId service, Had had) const {
  return service != kNoService && doubted_[service] ? std::min(had, Had::kPerhaps) : had;
}

std::vector<EarlierCalls::Server> EarlierCalls::ServersOf(const Channel& channel) const {
  const pb::Unexplained& traffic = *channel.traffic;
  std::vector<Server> servers = {{kNoService, traffic.server_address(), traffic.port()}};
  if (const std::optional<Address> address = Address::Parse(traffic.server_address())) {
    const Catalog& catalog = today_.catalog();
    const Destination socket = {*address, static_cast<uint16_t>(traffic.port()), IsUdp(traffic.transport())};
    const ServiceId listed = catalog.FindServer(catalog.FindHost(traffic.host()), socket).service;
    if (listed != kNoService) servers.emplace_back(listed, "", 0);
  }
  return servers;
}

std::vector<EarlierCalls::Server> EarlierCalls::ServersOf(const Graph& earlier, ServiceId service) const {
  std::vector<Server> servers;
  for (const ServiceId heir : heirs_[service]) servers.emplace_back(heir, "", 0);
  if (Namesake(earlier, service, today_) != kNoService) return servers;
  for (const HostId host : earlier.HostsOf(service)) {
    for (const Address& address : earlier.catalog().OwnAddresses(host)) {
      for (const uint16_t port : PortsOf(earlier, service))
        servers.emplace_back(kNoService, address.ToString(), port);
    }
  }
  return servers;
}

void EarlierCalls::AddService(const Graph& earlier, ServiceId service, Had had, Callers& callers) const {
  bool listed = false;
  for (const ServiceId heir : heirs_[service]) {
    Had& known = callers.services[heir];
    known = std::max(known, AsHeir(heir, had));
    listed = listed || !today_.IsRetired(heir);
  }
  if (listed) return;
  for (const HostId host : earlier.HostsOf(service))
    callers.programs[today_.catalog().FindHost(earlier.catalog().host(host).name())].insert("");
}

void EarlierCalls::AddClient(const Graph& earlier, const Channel& channel, Callers& callers) const {
  for (const ServiceId id : channel.clients)
    AddService(earlier, id, id == channel.from ? Had::kYes : Had::kPerhaps, callers);
  if (channel.from != kNoService) return;
  const Catalog& catalog = today_.catalog();
  if (const std::optional<Prefix> range = Prefix::Parse(channel.traffic->client_address())) {
    callers.addresses.insert(*range);
  } else if (const HostId host = catalog.FindHost(channel.traffic->host());
             host != kNoHost || channel.host == kNoHost) {
    callers.programs[host].insert(channel.traffic->owner());
  } else {
    for (const Address& address : earlier.catalog().OwnAddresses(channel.host))
      callers.addresses.insert({address});
  }
}

EarlierCalls::Had EarlierCalls::FindAddresses(const Callers& callers, const Prefix& range) {
  if (callers.addresses.empty()) return Had::kNo;
  for (int bits = range.free_bits; bits <= kAddressBits; ++bits) {
    const Prefix around = Prefix::Around(range.first, bits);
    if (around.Contains(range.first) && callers.addresses.contains(around)) return Had::kYes;
  }
  const auto within = callers.addresses.lower_bound({range.first});
  return within != callers.addresses.end() && range.Contains(within->first) ? Had::kPerhaps : Had::kNo;
}

// A machine that was known only by its address was one caller, whatever ran there.
EarlierCalls::Had EarlierCalls::FindMachine(const Callers& callers, HostId host) const {
  Had had = Had::kNo;
  if (host == kNoHost || callers.addresses.empty()) return had;
  for (const Address& address : today_.catalog().OwnAddresses(host)) {
    if (!address.IsLoopback()) had = std::max(had, FindAddresses(callers, {address}));
  }
  return had;
}

EarlierCalls::Had EarlierCalls::FindService(const Callers& callers, ServiceId service) const {
  const auto known = callers.services.find(service);
  Had had = known == callers.services.end() ? Had::kNo : known->second;
  if (!added_[service]) return had;
  const std::string program = ProgramOf(today_, service);
  for (const HostId host : today_.HostsOf(service)) {
    had = std::max(had, FindMachine(callers, host));
    if (const auto programs = callers.programs.find(host); programs != callers.programs.end())
      had = std::max(had, !program.empty() && programs->second.contains(program) ? Had::kYes : Had::kPerhaps);
  }
  return had;
}

EarlierCalls::Had EarlierCalls::Find(ServiceId from, ServiceId to) const {
  const auto found = callers_.find(Server(to, "", 0));
  return found == callers_.end() ? Had::kNo : AsHeir(to, FindService(found->second, from));
}

EarlierCalls::Had EarlierCalls::Find(const Channel& channel) const {
  const pb::Unexplained& traffic = *channel.traffic;
  const auto found =
      callers_.find(channel.to != kNoService ? Server(channel.to, "", 0)
                                             : Server(kNoService, traffic.server_address(), traffic.port()));
  return found == callers_.end() ? Had::kNo : AsHeir(channel.to, FindClient(found->second, channel));
}

EarlierCalls::Had EarlierCalls::FindClient(const Callers& callers, const Channel& channel) const {
  const pb::Unexplained& traffic = *channel.traffic;
  if (channel.from != kNoService) return FindService(callers, channel.from);
  if (const std::optional<Prefix> range = Prefix::Parse(traffic.client_address()))
    return FindAddresses(callers, *range);
  Had had = FindMachine(callers, channel.host);
  if (const auto programs = callers.programs.find(channel.host); programs != callers.programs.end()) {
    if (programs->second.contains(traffic.owner())) return Had::kYes;
    if (traffic.owner().empty() || programs->second.contains("")) had = std::max(had, Had::kPerhaps);
  }
  for (const ServiceId id : channel.clients)
    had = std::max(had, std::min(FindService(callers, id), Had::kPerhaps));
  return had;
}

}  // namespace ripplemap::monitor
