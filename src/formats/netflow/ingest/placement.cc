#include "formats/netflow/ingest/placement.h"

namespace ripplemap::netflow {

Placement::Placement(std::shared_ptr<const Catalog> catalog, const pb::FlowExports& config)
    : catalog_(std::move(catalog)), watchers_(catalog_->host_count()), seen_within_(catalog_->host_count()) {
  for (const pb::Catalog::Service& service : catalog_->data().services())
    service_ports_.set(static_cast<uint16_t>(service.port()));
  for (const pb::FlowExports::Exporter& exporter : config.exporters()) {
    const size_t position = views_.size();
    View& view = views_.emplace_back();
    HostId own = catalog_->FindHost(*Address::Parse(exporter.address()));
    const auto watch = [&](HostId host, const std::string& name) {
      if (host == kNoHost) return unknown_hosts_.push_back(name);
      watchers_[host].push_back(position);
      for (const std::string& address : catalog_->host(host).addresses())
        view.watched.emplace(*Address::Parse(address), host);
      if (host == own || exporter.sees_within_hosts()) seen_within_[host] = true;
    };
    if (exporter.hosts().empty()) watch(own, exporter.address());
    for (const std::string& name : exporter.hosts()) watch(catalog_->FindHost(name), name);
    if (own == kNoHost && exporter.hosts_size() == 1) own = catalog_->FindHost(exporter.hosts(0));
    view.own_host = own;
    view.watches_own_host = own != kNoHost && !watchers_[own].empty() && watchers_[own].back() == position;
  }
}

bool Placement::Serves(size_t exporter, const Address& address, uint16_t port) const {
  const HostId host = IsOwnLoopback(address) ? views_[exporter].own_host : catalog_->FindHost(address);
  return host != kNoHost && catalog_->FindService(host, {address, port}) != kNoService;
}

}  // namespace ripplemap::netflow
