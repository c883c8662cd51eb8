#include "roles/controller/sources/adoption.h"

#include <algorithm>

namespace ripplemap::controller {
namespace {

// For a host's last records to be read.
constexpr Micros kTimeToRetire = 2 * kMinute;

// As long as versions of the map are kept by default.
constexpr Micros kTimeToForget = 90 * kDay;
constexpr Micros kTimeForEdgesToGo = kDay + kHour;

std::string Canonical(const std::string& address) {
  return Address::Parse(address).value_or(Address()).ToString();
}

// Whether a host that goes on has it, or a listed container.
bool IsTaken(const std::string& address, const pb::SourceHost& taker, const LeaseBook& book) {
  const ListedCatalog& listed = book.catalog()->listed();
  const Address parsed = Address::Parse(address).value_or(Address());
  const HostId owner = listed.FindHost(parsed);
  if (owner == kNoHost) return listed.IsContainers(parsed);
  if (listed.host(owner).name() == taker.name()) return false;
  const pb::SourceHost* told = book.hosts().Find(listed.host(owner).name());
  return told == nullptr || told->end_us() == 0 || told->source() != listed.host(owner).source();
}

void AddHosts(const LeaseBook& book, Micros now, pb::Catalog& entries) {
  const Catalog& catalog = *book.catalog();
  std::set<std::string> wanted_addresses;
  for (const bool ended : {false, true}) {
    for (const auto& [name, entry] : book.hosts().entries) {
      const pb::SourceHost& told = *entry.data;
      const HostId id = catalog.FindHost(name);
      if (ended != (told.end_us() != 0) ||
          (id == kNoHost ? ended : catalog.host(id).source() != told.source()))
        continue;
      pb::Catalog::Host host;
      host.set_name(name);
      host.set_site(told.site());
      host.set_source(told.source());
      for (const std::string& address : told.addresses()) {
        if (!IsTaken(address, told, book)) host.add_addresses(Canonical(address));
      }
      const auto is_wanted = [&](const std::string& address) { return wanted_addresses.contains(address); };
      host.set_retired(
          ended && (told.end_us() < now - kTimeToRetire || std::ranges::any_of(host.addresses(), is_wanted)));
      if (id != kNoHost && !host.retired() && catalog.host(id).site() == host.site() &&
          std::ranges::equal(catalog.host(id).addresses(), host.addresses()))
        continue;
      wanted_addresses.insert(host.addresses().begin(), host.addresses().end());
      *entries.add_hosts() = std::move(host);
    }
  }
}

// Calls `update` with each entry that may be changed, and with the one that it is to become.
template <typename Entry, typename Update>
void Adopt(const google::protobuf::RepeatedPtrField<Entry>& wanted,
           google::protobuf::RepeatedPtrField<Entry>& entries, const Update& update) {
  absl::flat_hash_map<std::string, Entry*> by_name;
  for (Entry& entry : entries) by_name[entry.name()] = &entry;
  for (const Entry& next : wanted) {
    Entry* entry = by_name[next.name()];
    if (entry == nullptr || entry->retired() || !entry->source().empty())
      update(entry == nullptr ? *entries.Add() : *entry, next);
  }
}

// Gives the names that the catalog lacks to its forgotten entries.
void ReusePlaces(const pb::Catalog& entries, Micros forgotten, pb::Catalog& catalog) {
  std::set<std::string> wanted;
  for (const pb::Catalog::Service& service : entries.services()) wanted.insert(service.name());
  std::set<std::string> lacking = wanted;
  for (const pb::Catalog::Service& service : catalog.services()) lacking.erase(service.name());
  for (pb::Catalog::Service& service : *catalog.mutable_services()) {
    if (!lacking.empty() && service.retired() && service.retired_us() != 0 &&
        service.retired_us() < forgotten && service.instances().empty() && !wanted.contains(service.name()))
      service.set_name(lacking.extract(lacking.begin()).value());
  }
}

}  // namespace

pb::Catalog::Service LeasedEntry(const std::string& name, const std::string& source) {
  pb::Catalog::Service service;
  service.set_name(name);
  service.set_source(source);
  service.set_leased(true);
  return service;
}

pb::Catalog EntriesToAdopt(const LeaseBook& book, const std::set<std::string>& vouching, Micros now) {
  const Catalog& catalog = *book.catalog();
  pb::Catalog entries;
  AddHosts(book, now, entries);
  for (const auto& [name, entry] : book.workloads().entries) {
    if (catalog.FindService(name) == kNoService)
      *entries.add_services() = LeasedEntry(name, entry.data->source());
  }
  for (const pb::Catalog::Service& service : catalog.data().services()) {
    if (!service.leased() || (service.retired() && service.retired_us() != 0) ||
        !vouching.contains(service.source()) || book.workloads().Find(service.name()) != nullptr)
      continue;
    pb::Catalog::Service& retired = *entries.add_services() = service;
    retired.set_retired(true);
    retired.set_retired_us(now);
  }
  return entries;
}

Micros ForgottenBefore(Micros began, Micros steady, Micros now) {
  return steady < kTimeForEdgesToGo ? 0 : std::min(began + steady, now) - kTimeToForget;
}

void AdoptEntries(const pb::Catalog& entries, pb::Catalog& catalog, Micros forgotten) {
  using Host = pb::Catalog::Host;
  ReusePlaces(entries, forgotten, catalog);
  Adopt(entries.services(), *catalog.mutable_services(), [](auto& service, auto next) {
    next.mutable_instances()->Swap(service.mutable_instances());
    // Another source's workload of that name has not been renamed.
    for (pb::Catalog::Instance& row : *next.mutable_instances()) {
      if (next.source() != service.source()) row.clear_heirs();
    }
    service = std::move(next);
  });
  // The source may not have heard of the command yet.
  Adopt(entries.hosts(), *catalog.mutable_hosts(), [](Host& host, const Host& next) {
    host.set_retired_by_command(host.retired_by_command() && host.source() == next.source());
    host.set_name(next.name());
    host.set_site(next.site());
    host.set_source(next.source());
    host.set_retired(next.retired() || host.retired_by_command());
    host.clear_addresses();
  });
  std::set<std::string> taken;
  for (const Host& host : catalog.hosts()) {
    if (!host.retired())
      std::ranges::transform(host.addresses(), std::inserter(taken, taken.end()), Canonical);
  }
  Adopt(entries.hosts(), *catalog.mutable_hosts(), [&](Host& host, const Host& next) {
    for (const std::string& address : next.addresses()) {
      if (host.retired() || taken.insert(address).second) host.add_addresses(address);
    }
  });
}

}  // namespace ripplemap::controller
