#include "engine/catalog/lease_book.h"

#include <algorithm>

#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

template <typename Message>
void CopySince(uint64_t serial, const LeaseBook::Shelf<Message>& shelf,
               google::protobuf::RepeatedPtrField<Message>& list) {
  for (auto next = shelf.by_change.upper_bound(serial); next != shelf.by_change.end(); ++next)
    *list.Add() = *next->second->data;
}

}  // namespace

ServiceId ListedAtSocketOf(const pb::WorkloadInstance& instance, HostId host, const ListedCatalog& listed) {
  for (const ServiceId service : listed.ServicesOn(host)) {
    for (const ServiceSocket& socket : listed.InstanceSockets(service, host)) {
      if (std::ranges::count(instance.addresses(), socket.address, Address::Parse) > 0) return service;
      if (socket.shared || listed.IsContainers(socket.address)) continue;
      for (const pb::WorkloadPort& port : instance.host_ports()) {
        const auto other = port.udp() ? pb::Catalog::Listener::TCP : pb::Catalog::Listener::UDP;
        if (port.port() == socket.port && socket.protocol != other) return service;
      }
    }
  }
  return kNoService;
}

void LeaseBook::SetCatalog(const Catalog& catalog) {
  catalog_ = std::make_shared<const Catalog>(catalog.WithLeases(nullptr));
  if (serial_ == 0) return;
  index_ = {.sources = std::move(index_.sources), .kept_from = index_.kept_from};
  for (auto& [key, entry] : hosts_.entries) Index(entry, true);
  for (auto& [key, entry] : workloads_.entries) Index(entry, true);
  for (auto& [key, entry] : instances_.entries) {
    entry.placed = nullptr;
    Index(entry, true);
  }
  Publish();
}

void LeaseBook::Apply(const pb::Leases& changes) {
  if (changes.format() > kLeaseFormat)
    throw Error("the leases are in format {}, and this program reads {}", changes.format(), kLeaseFormat);
  ++serial_;
  if (changes.whole()) {
    hosts_ = {};
    workloads_ = {};
    instances_ = {};
    index_ = {};
    forgotten_ = serial_;
  }
  for (const pb::SourceHost& host : changes.hosts()) Put(host, hosts_);
  for (const pb::Workload& workload : changes.workloads()) Put(workload, workloads_);
  for (const pb::WorkloadInstance& instance : changes.instances()) Put(instance, instances_);
  index_.sources.clear();
  for (const pb::SourceState& source : changes.sources()) index_.sources[source.name()] = source;
  if (std::exchange(index_.kept_from, changes.kept_from_us()) != changes.kept_from_us()) {
    ForgetEnded(instances_);
    ForgetEnded(workloads_);
    ForgetEnded(hosts_);
  }
  Publish();
}

void LeaseBook::ReopenUnheard() {
  std::vector<pb::SourceHost> silent;
  for (const auto& [name, host] : hosts_.entries) {
    if (!host.data->unheard_workloads().empty() && host.data->end_us() == 0) silent.push_back(*host.data);
  }
  for (pb::SourceHost& host : silent) {
    const HostId id = catalog_->FindHost(host.name());
    if (id == kNoHost || catalog_->host(id).addresses().empty()) continue;
    for (const std::string& workload : std::exchange(*host.mutable_unheard_workloads(), {})) {
      if (std::ranges::count(catalog_->ServicesOn(id), FindLeased(workload)) > 0) continue;
      pb::WorkloadInstance instance;
      instance.set_id(fmt::format("{}//{}", host.name(), workload));
      instance.set_workload(workload);
      instance.set_host(host.name());
      instance.set_command(kReopened);
      instance.set_source(host.source());
      Put(instance, instances_);
      if (host.doubt().empty()) host.set_doubt("its agent was silent");
    }
    Put(host, hosts_);
  }
  if (!silent.empty()) Publish();
}

template <typename Message>
void LeaseBook::Put(const Message& message, Shelf<Message>& shelf) {
  Entry<Message>& entry = shelf.entries[KeyOf(message)];
  shelf.by_change.erase(std::exchange(entry.change, ++serial_));
  shelf.by_change[entry.change] = &entry;
  entry.data = std::make_shared<const Message>(message);
  Index(entry, true);
}

template <typename Message>
void LeaseBook::ForgetEnded(Shelf<Message>& shelf) {
  for (auto next = shelf.entries.begin(); next != shelf.entries.end();) {
    const auto current = next++;
    Entry<Message>& entry = current->second;
    if (entry.data->end_us() == 0 || entry.data->end_us() >= index_.kept_from) continue;
    Index(entry, false);
    forgotten_ = std::max(forgotten_, entry.change);
    shelf.by_change.erase(entry.change);
    shelf.entries.erase(current);
  }
}

ServiceId LeaseBook::FindLeased(const std::string& name) const {
  const ServiceId id = catalog_->FindService(name);
  return id != kNoService && catalog_->service(id).leased() ? id : kNoService;
}

void LeaseBook::Index(Entry<pb::SourceHost>& entry, bool present) {
  const HostId id = catalog_->FindHost(entry.data->name());
  if (id != kNoHost) index_.SetNode(id, present && entry.data->end_us() == 0 ? entry.data : nullptr);
}

void LeaseBook::Index(Entry<pb::Workload>& entry, bool present) {
  const ServiceId id = FindLeased(entry.data->name());
  if (id != kNoService) index_.SetWorkload(id, present ? entry.data : nullptr);
}

void LeaseBook::Index(Entry<pb::WorkloadInstance>& entry, bool present) {
  if (entry.placed) index_.Remove(std::exchange(entry.placed, nullptr));
  if (!present) return;
  InstanceLease lease{.service = FindLeased(entry.data->workload()),
                      .host = catalog_->FindHost(entry.data->host()),
                      .term = LeaseTerm::Of(*entry.data),
                      .data = *entry.data};
  for (const std::string& text : lease.data.addresses()) {
    if (const auto address = Address::Parse(text)) lease.addresses.push_back(*address);
  }
  if (lease.service == kNoService || lease.host == kNoHost ||
      ListedAtSocketOf(lease.data, lease.host, catalog_->listed()) != kNoService)
    return;
  entry.placed = std::make_shared<const InstanceLease>(std::move(lease));
  entry.data = {entry.placed, &entry.placed->data};
  index_.Add(entry.placed);
}

void LeaseBook::Publish() {
  index_.Finish(catalog_->listed());
  catalog_ =
      std::make_shared<const Catalog>(catalog_->WithLeases(std::make_shared<const LeaseIndex>(index_)));
}

pb::Leases LeaseBook::Since(uint64_t serial) const {
  if (serial < forgotten_ || serial > serial_) serial = 0;
  pb::Leases changes;
  changes.set_format(kLeaseFormat);
  changes.set_whole(serial == 0);
  changes.set_serial(serial_);
  changes.set_kept_from_us(index_.kept_from);
  CopySince(serial, hosts_, *changes.mutable_hosts());
  CopySince(serial, workloads_, *changes.mutable_workloads());
  CopySince(serial, instances_, *changes.mutable_instances());
  for (const auto& [name, source] : index_.sources) *changes.add_sources() = source;
  return changes;
}

pb::Catalog PublishedCatalog(const LeaseBook& book) {
  const Catalog& catalog = *book.catalog();
  pb::Catalog data = catalog.data();
  if (book.serial() == 0) return data;
  *data.mutable_leases() = book.Since(0);
  data.mutable_leases()->clear_serial();
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    const pb::Workload* workload = catalog.WorkloadOf(id);
    if (workload == nullptr) continue;
    pb::Catalog::Service& service = *data.mutable_services(static_cast<int>(id));
    *service.mutable_labels() = workload->labels();
    service.clear_hosts();
    for (const HostId host : catalog.HostsOf(id)) service.add_hosts(catalog.host(host).name());
  }
  return data;
}

}  // namespace ripplemap
