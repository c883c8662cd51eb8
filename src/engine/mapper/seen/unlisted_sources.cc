#include "engine/mapper/seen/unlisted_sources.h"

#include <algorithm>
#include <vector>

namespace ripplemap {
namespace {

// More than a host has containers. But a transparent proxy calls from each of its clients' addresses.
constexpr size_t kAddressesKept = 1024;
constexpr size_t kMostAddresses = kAddressesKept + kAddressesKept / 4;

void KeepLatest(absl::btree_map<Address, Micros>& addresses) {
  std::vector<std::pair<Micros, Address>> by_age;
  for (const auto& [address, seen] : addresses) by_age.emplace_back(seen, address);
  const auto kept = by_age.end() - kAddressesKept;
  std::ranges::nth_element(by_age, kept);
  for (auto old = by_age.begin(); old != kept; ++old) addresses.erase(old->second);
}

}  // namespace

bool UnlistedSources::Add(ServiceId service, HostId host, const Address& address, Micros seen) {
  auto& addresses = last_seen_[{service, host}];
  const auto [entry, added] = addresses.try_emplace(address, seen);
  entry->second = std::max(entry->second, seen);
  if (addresses.size() > kMostAddresses) KeepLatest(addresses);
  return added;
}

void UnlistedSources::ForgetBefore(Micros time) {
  for (auto& pair : last_seen_)
    absl::erase_if(pair.second, [time](const auto& entry) { return entry.second < time; });
  absl::erase_if(last_seen_, [](const auto& pair) { return pair.second.empty(); });
}

HostId UnlistedSources::OnlyUserOf(const Address& address, ServiceId service) const {
  HostId user = kNoHost;
  for (auto pair = last_seen_.lower_bound({service, 0});
       pair != last_seen_.end() && pair->first.first == service; ++pair) {
    if (pair->second.contains(address) && std::exchange(user, pair->first.second) != kNoHost) return kNoHost;
  }
  return user;
}

void UnlistedSources::List(const Catalog& catalog, ServiceId service, pb::Map& map) const {
  for (auto pair = last_seen_.lower_bound({service, 0});
       pair != last_seen_.end() && pair->first.first == service; ++pair) {
    const pb::Catalog::Host& host = catalog.host(pair->first.second);
    for (const auto& [address, seen] : pair->second) {
      if (host.retired() || !catalog.IsUnlistedSource(address, pair->first.second)) continue;
      pb::UnlistedSource& source = *map.add_unlisted_sources();
      source.set_host(host.name());
      source.set_address(address.ToString());
      source.set_to(catalog.service(service).name());
    }
  }
}

void UnlistedSources::Store(pb::MapperState& state) const {
  for (const auto& [key, addresses] : last_seen_) {
    for (const auto& [address, seen] : addresses) {
      pb::MapperState::Source& out = *state.add_sources();
      out.set_service(key.first);
      out.set_host(key.second);
      out.set_address(address.bytes.data(), address.bytes.size());
      out.set_last_seen(seen);
    }
  }
}

}  // namespace ripplemap
