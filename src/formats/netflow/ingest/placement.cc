#include "formats/netflow/ingest/placement.h"

namespace ripplemap::netflow {

Placement::Placement(std::shared_ptr<const Catalog> catalog, const pb::FlowExports& config)
    : catalog_(std::move(catalog)), watchers_(catalog_->host_count()), seen_within_(catalog_->host_count()) {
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
      for (const std::string& address : catalog_->host(host).addresses())
        view.watched.emplace(*Address::Parse(address), host);
      for (const ServiceId service : catalog_->ServicesOn(host)) {  // for its containers
        for (const ServiceSocket& socket : catalog_->InstanceSockets(service, host)) {
          if (!socket.shared && !socket.address.IsLoopback() &&
              catalog_->FindHost(socket.address, own) == host)
            view.watched.emplace(socket.address, host);
        }
      }
      if (host == own || exporter.sees_within_hosts()) seen_within_[host] = true;
    };
    if (exporter.hosts().empty()) watch(own, exporter.address());
    for (const std::string& name : exporter.hosts()) watch(catalog_->FindHost(name), name);
    if (own == kNoHost && exporter.hosts_size() == 1) own = catalog_->FindHost(exporter.hosts(0));
    view.own_host = own;
    view.watches_own_host = own != kNoHost && !watchers_[own].empty() && watchers_[own].back() == position;
  }
}

}  // namespace ripplemap::netflow
