#include "formats/netflow/ingest/placement.h"

#include "engine/catalog/unlisted.h"

namespace ripplemap::netflow {

Placement::Placement(std::shared_ptr<const Catalog> catalog, const pb::FlowExports& config)
    : catalog_(std::move(catalog)), watchers_(catalog_->host_count()), has_ipv6_(catalog_->host_count()) {
  for (ServiceId service = 0; service < catalog_->service_count(); ++service) {
    for (const HostId host : catalog_->HostsOf(service)) {
      for (const ServiceSocket& socket : catalog_->InstanceSockets(service, host))
        service_ports_.set(socket.port);
    }
  }
  for (const pb::FlowExports::Exporter& exporter : config.exporters()) {
    const size_t position = views_.size();
    View& view = views_.emplace_back();
    HostId own = catalog_->FindHost(*Address::Parse(exporter.address()));
    const auto watch = [&](HostId host, const std::string& name) {
      if (host == kNoHost) return unknown_hosts_.push_back(name);
      watchers_[host].push_back(position);
      Watch(view, host, own);
    };
    if (exporter.hosts().empty()) watch(own, exporter.address());
    for (const std::string& name : exporter.hosts()) watch(catalog_->FindHost(name), name);
    const bool within = own != kNoHost || exporter.sees_within_hosts();
    if (own == kNoHost && exporter.hosts_size() == 1) own = catalog_->FindHost(exporter.hosts(0));
    view.own_host = own;
    view.watches_own_host = own != kNoHost && !watchers_[own].empty() && watchers_[own].back() == position;
    if (within && view.watches_own_host && exporter.hosts_size() <= 1) view.resident_on = own;
  }
}

void Placement::Watch(View& view, HostId host, HostId own) {
  const auto note_family = [&](const Address& address) {
    if (!address.IsV4() && !address.IsLoopback()) has_ipv6_[host] = true;
  };
  for (const std::string& text : catalog_->host(host).addresses()) {
    const Address address = *Address::Parse(text);
    view.watched.emplace(address, host);
    note_family(address);
  }
  for (const ServiceId service : catalog_->ServicesOn(host)) {
    for (const ServiceSocket& socket : catalog_->InstanceSockets(service, host)) {
      note_family(socket.address);
      if (socket.shared) {
        view.shared_addresses.insert(socket.address);
        for (const Destination& to : DestinationsOf(socket)) view.sharers[to].push_back(host);
      } else if (!socket.address.IsLoopback() && catalog_->FindHost(socket.address, own) == host) {
        view.watched.emplace(socket.address, host);  // a container's
      }
    }
  }
}

bool Placement::AgreesOn(HostId host, const Placement& other) const {
  const auto sockets = [host](const Catalog& catalog) {
    std::vector<ServiceSocket> all;
    for (const ServiceId service : catalog.ServicesOn(host))
      std::ranges::copy(catalog.InstanceSockets(service, host), std::back_inserter(all));
    return all;
  };
  return watchers_[host] == other.watchers_[host] &&
         std::ranges::equal(catalog_->host(host).addresses(), other.catalog().host(host).addresses()) &&
         sockets(*catalog_) == sockets(other.catalog());
}

// A host's own exporter sees a shared address's traffic with other hosts only while the host has the address.
void Placement::PlaceShared(const View& view, bool udp, Placed& placed) const {
  const Endpoints& ends = placed.ends;
  const HostId resident = view.resident_on;
  if (placed.server == kNoHost && view.shared_addresses.contains(ends.server)) {
    const Destination to = {ends.server, ends.server_port, udp};
    const auto sharers = view.sharers.find(to);
    const Catalog::Server server = catalog_->FindServer(view.own_host, to);
    if (sharers != view.sharers.end() && server.host != kNoHost) {
      placed.server = server.host;
    } else if (resident == kNoHost) {
      if (sharers != view.sharers.end()) placed.possible_servers = sharers->second;
    } else if (placed.client != resident && (sharers != view.sharers.end() || server.service == kNoService)) {
      placed.server = resident;
    }
  }
  if (placed.client == kNoHost && view.shared_addresses.contains(ends.client) &&
      (placed.server != resident || ends.client == ends.server))
    placed.client = resident;
}

bool Placement::AskIfServes(size_t exporter, const Destination& socket) const {
  constexpr size_t kMostRemembered = 1 << 18;
  const bool serves = catalog_->FindServer(views_[exporter].own_host, socket).service != kNoService;
  const Address& address = socket.address;
  if (!address.IsV4() || address.IsLoopback() || catalog_->IsContainers(address)) return serves;
  if (served_.size() == kMostRemembered) served_.clear();
  return served_[KeyOf(socket)] = serves;
}

bool Placement::MayBeUnlisted(size_t exporter, const Destination& socket, const Address& client) const {
  const View& view = views_[exporter];
  return view.resident_on != kNoHost && WatchedHostAt(exporter, client) == kNoHost &&
         !view.shared_addresses.contains(client) && !view.shared_addresses.contains(socket.address) &&
         ServiceIfOwn(*catalog_, view.resident_on, socket) != kNoService;
}

bool Placement::KnowsOuterBetter(size_t exporter, const Destination& inner, const Destination& outer) const {
  if (inner == outer || Serves(exporter, inner)) return false;
  const HostId inner_host = catalog_->FindHost(inner.address, views_[exporter].own_host);
  const HostId outer_host = catalog_->FindHost(outer.address, views_[exporter].own_host);
  if (Serves(exporter, outer)) return inner_host == kNoHost || inner_host == outer_host;
  return inner_host == kNoHost && WatchedHostAt(exporter, outer.address) != kNoHost;
}

void Placement::ChooseEnds(size_t exporter, Flow& flow) const {
  const bool udp = flow.protocol == IPPROTO_UDP;
  if (KnowsOuterBetter(exporter, {flow.real_destination, flow.real_destination_port, udp},
                       {flow.destination, flow.destination_port, udp})) {
    flow.real_destination = flow.destination;
    flow.real_destination_port = flow.destination_port;
  }
  if (flow.translated_source == Address()) return;
  const uint16_t port = flow.translated_source_port != 0 ? flow.translated_source_port : flow.source_port;
  if (KnowsOuterBetter(exporter, {flow.source, flow.source_port, udp}, {flow.translated_source, port, udp})) {
    flow.source = flow.translated_source;
    flow.source_port = port;
  }
}

}  // namespace ripplemap::netflow
