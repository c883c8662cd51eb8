#include "engine/catalog/lease_index.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "engine/catalog/host_ports.h"

#include "engine/catalog/pod_network.h"

namespace ripplemap {
namespace {

constexpr int kAddressBits = 128;
// Clients go on dialing an instance that has just ended, and the source's clock is not the hosts'.
constexpr Micros kGrace = 30 * kSecond;

PodRange RangeOf(Address address, int length) {
  for (int byte = length / 8; byte < kAddressBits / 8; ++byte)
    address.bytes[byte] &= byte == length / 8 ? 0xff00 >> length % 8 : 0;
  return {address, length};
}

std::vector<PodRange> RangesOf(const pb::SourceHost* node) {
  std::vector<PodRange> ranges;
  if (node == nullptr) return ranges;
  for (const std::string& text : node->pod_ranges()) {
    if (const auto range = ParsePodRange(text)) ranges.push_back(*range);
  }
  for (const std::string& text : node->gateways()) {
    if (const auto address = Address::Parse(text)) ranges.emplace_back(*address, kAddressBits);
  }
  return ranges;
}

Destination SocketOf(const pb::Workload::Shared& shared) {
  return {Address::Parse(shared.address()).value_or(Address()), static_cast<uint16_t>(shared.port()),
          shared.udp()};
}

// On its node's network, a pod also has the ports that only a Service declares.
const auto& HostPortsOf(const InstanceLease& lease, const pb::Workload* workload) {
  const bool all = workload != nullptr && workload->kubernetes().host_network() && lease.addresses.empty();
  return all ? workload->ports() : lease.data.host_ports();
}

// Whether a call to that address of a host reaches the port. As in the kernel, the very address wins.
bool Reaches(const Address& address, const pb::WorkloadPort& port, const LeaseIndex::Leases& on_host,
             const LeaseTerm& time) {
  if (port.address().empty()) return true;
  if (const Address own = AddressOf(port); own != Address()) return own == address;
  return std::ranges::none_of(on_host, [&](const auto& lease) {
    return lease->term.Overlaps(time) &&
           std::ranges::any_of(lease->data.host_ports(), [&](const auto& other) {
             return other.port() == port.port() && other.udp() == port.udp() && AddressOf(other) == address;
           });
  });
}

template <typename Key, typename List, typename Test>
void EraseFrom(SharedTable<Key, List>& table, const Key& key, const Test& test) {
  List& list = table.Edit(key);
  std::erase_if(list, test);
  if (list.empty()) table.Erase(key);
}

template <typename Item>
void SortOnce(std::vector<Item>& list) {
  std::ranges::sort(list);
  list.erase(std::unique(list.begin(), list.end()), list.end());
}

// Weighs the claims on one address or socket.
template <typename Entry>
class Contest {
 public:
  Contest(std::string_view own_source, const LeaseTerm& time) : own_source_(own_source), time_(time) {}

  void Enter(const Entry& entry, std::string_view source) {
    const bool near = !time_.open() && entry.term.Overlaps({time_.start - kGrace, time_.end + kGrace});
    const bool during = entry.term.Overlaps(time_);
    if (!near && !during) return;
    const int rank = 1 + during + (source == own_source_ ? 2 : 0);
    if (rank > rank_) {
      rank_ = rank;
      holder_ = {&entry};
    } else if (rank == rank_ && !holder_.disputed && entry.service != holder_.entry->service) {
      holder_ = {.disputed = true};
    }
  }
  const LeaseIndex::Holder<Entry>& holder() const { return holder_; }

 private:
  std::string_view own_source_;
  LeaseTerm time_;
  int rank_ = 0;
  LeaseIndex::Holder<Entry> holder_;
};

std::vector<std::pair<Address, std::string>> PodNetworksOf(const InstanceLease& lease) {
  std::vector<std::pair<Address, std::string>> networks;
  for (const Address& address : lease.addresses) {
    if (!lease.data.pod_uid().empty()) networks.emplace_back(PodNetworkOf(address), lease.data.source());
  }
  return networks;
}

bool HaveSameDoubts(const LeaseIndex& a, const LeaseIndex& b) {
  return std::ranges::equal(a.sources, b.sources, [](const auto& one, const auto& other) {
    return one.first == other.first && one.second.doubt().empty() == other.second.doubt().empty();
  });
}

}  // namespace

std::optional<PodRange> ParsePodRange(std::string_view cidr) {
  const size_t slash = cidr.find('/');
  const std::optional<Address> address = Address::Parse(cidr.substr(0, slash));
  int length = 0;
  if (!address || slash == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(cidr.substr(slash + 1)), &length))
    return std::nullopt;
  const int most = address->IsV4() ? 32 : kAddressBits;
  if (length < 1 || length > most) return std::nullopt;
  return RangeOf(*address, length + kAddressBits - most);
}

void LeaseIndex::SetWorkload(ServiceId id, std::shared_ptr<const pb::Workload> workload) {
  Service& service = services.Edit(id);
  if (service.workload) {
    for (const pb::Workload::Shared& shared : service.workload->shared())
      EraseFrom(shares, SocketOf(shared), [&](const Share& share) { return share.service == id; });
  }
  service.workload = std::move(workload);
  edited_hosts.insert(service.hosts.begin(), service.hosts.end());
  if (!service.workload) return;
  for (const pb::Workload::Shared& shared : service.workload->shared()) {
    shares.Edit(SocketOf(shared))
        .push_back({id, LeaseTerm::Of(shared), service.workload->source(),
                    static_cast<uint16_t>(shared.target_port())});
  }
}

void LeaseIndex::SetNode(HostId id, std::shared_ptr<const pb::SourceHost> node) {
  Host& host = hosts.Edit(id);
  for (const PodRange& range : RangesOf(host.node.get()))
    EraseFrom(ranges, range, [&](HostId other) { return other == id; });
  host.node = std::move(node);
  for (const PodRange& range : RangesOf(host.node.get())) {
    ranges.Edit(range).push_back(id);
    range_lengths.insert(range.second);
  }
  edited_hosts.insert(id);
}

void LeaseIndex::Add(const std::shared_ptr<const InstanceLease>& lease) {
  services.Edit(lease->service).leases.push_back(lease);
  hosts.Edit(lease->host).leases.push_back(lease);
  for (const Address& address : lease->addresses) by_address.Edit(address).push_back(lease);
  for (const auto& network : PodNetworksOf(*lease)) ++pods_in_network[network];
  edited_services.insert(lease->service);
  edited_hosts.insert(lease->host);
}

void LeaseIndex::Remove(const std::shared_ptr<const InstanceLease>& lease) {
  std::erase(services.Edit(lease->service).leases, lease);
  std::erase(hosts.Edit(lease->host).leases, lease);
  for (const Address& address : lease->addresses)
    EraseFrom(by_address, address, [&](const auto& other) { return other == lease; });
  for (const auto& network : PodNetworksOf(*lease)) {
    if (--pods_in_network[network] == 0) pods_in_network.erase(network);
  }
  edited_services.insert(lease->service);
  edited_hosts.insert(lease->host);
}

void LeaseIndex::Finish(const ListedCatalog& listed) {
  for (const ServiceId id : std::exchange(edited_services, {})) {
    Service& service = services.Edit(id);
    service.hosts.clear();
    for (const auto& lease : service.leases) {
      if (lease->term.open()) service.hosts.push_back(lease->host);
    }
    SortOnce(service.hosts);
  }
  for (const HostId id : std::exchange(edited_hosts, {})) {
    Host& host = hosts.Edit(id);
    host.services.clear();
    host.sockets.clear();
    for (const auto& lease : host.leases) {
      const auto& workload = services.Find(lease->service)->workload;
      if (!lease->term.open() || !workload) continue;
      host.services.push_back(lease->service);
      const auto add = [&](const std::vector<Address>& addresses, const pb::WorkloadPort& port) {
        for (const Address& address : addresses) {
          host.sockets[lease->service].push_back(
              {address, static_cast<uint16_t>(port.port()),
               port.udp() ? pb::Catalog::Listener::UDP : pb::Catalog::Listener::TCP});
        }
      };
      for (const pb::WorkloadPort& port : workload->ports()) add(lease->addresses, port);
      for (const pb::WorkloadPort& port : HostPortsOf(*lease, workload.get())) {
        std::vector<Address> addresses = listed.OwnAddresses(id);
        std::erase_if(addresses, [&](const Address& address) {
          return !Reaches(address, port, host.leases, {.start = LeaseTerm::kOpen - 1});
        });
        add(addresses, port);
      }
    }
    SortOnce(host.services);
    for (auto& [service, sockets] : host.sockets) SortOnce(sockets);
    host.services.insert(host.services.begin(), listed.ServicesOn(id).begin(), listed.ServicesOn(id).end());
  }
}

std::string_view LeaseIndex::SourceOf(HostId host) const {
  const Host* entry = hosts.Find(host);
  return entry != nullptr && entry->node ? entry->node->source() : std::string_view();
}

LeaseIndex::Holder<InstanceLease> LeaseIndex::FindLease(const Address& address, HostId seen_on,
                                                        const LeaseTerm& time) const {
  const Leases* leases = by_address.Find(address);
  if (leases == nullptr) return {};
  Contest<InstanceLease> contest(SourceOf(seen_on), time);
  if (const Host* own = hosts.Find(seen_on); own != nullptr && !(own->node && own->node->kubernetes())) {
    for (const auto& lease : own->leases) {
      if (std::ranges::count(lease->addresses, address) > 0) contest.Enter(*lease, lease->data.source());
    }
    if (contest.holder().entry != nullptr || contest.holder().disputed) return contest.holder();
  }
  HostId with_container = kNoHost;
  for (const auto& lease : *leases) {
    if (lease->data.pod_uid().empty() && lease->term.Overlaps(time)) {
      if (with_container != kNoHost && with_container != lease->host) return {};
      with_container = lease->host;
    }
    contest.Enter(*lease, lease->data.source());
  }
  return contest.holder();
}

const LeaseIndex::Share* LeaseIndex::FindShare(const Destination& to, HostId seen_on,
                                               const LeaseTerm& time) const {
  const std::vector<Share>* list = shares.Find(to);
  if (list == nullptr) return nullptr;
  Contest<Share> contest(SourceOf(seen_on), time);
  for (const Share& share : *list) contest.Enter(share, share.source);
  return contest.holder().entry;
}

HostId LeaseIndex::FindHost(const Address& address, HostId seen_on, const LeaseTerm& time) const {
  if (const InstanceLease* lease = FindLease(address, seen_on, time).entry) return lease->host;
  for (const int length : range_lengths) {
    const std::vector<HostId>* list = ranges.Find(RangeOf(address, length));
    if (list == nullptr) continue;
    const auto own = std::ranges::find(*list, SourceOf(seen_on), [&](HostId host) { return SourceOf(host); });
    return own != list->end() ? *own : list->size() == 1 ? list->front() : kNoHost;
  }
  // Not every node tells its range. An address that is changing hands there, or has just been left, is still
  // its.
  const Leases* leases = by_address.Find(address);
  if (leases == nullptr || time.open()) return kNoHost;
  std::set<HostId> near;
  for (const auto& lease : *leases) {
    if (lease->term.Overlaps({time.start - kMinute, time.end})) near.insert(lease->host);
    if (near.size() > 1) break;
  }
  return near.size() == 1 ? *near.begin() : kNoHost;
}

ServiceId LeaseIndex::FindAtHostPort(HostId host, const Destination& to, const LeaseTerm& time) const {
  const Host* entry = hosts.Find(host);
  if (entry == nullptr) return kNoService;
  Contest<InstanceLease> contest("", time);
  for (const auto& lease : entry->leases) {
    for (const pb::WorkloadPort& port : HostPortsOf(*lease, services.Find(lease->service)->workload.get())) {
      if (port.port() == to.port && port.udp() == to.udp &&
          (to.address == Address() || Reaches(to.address, port, entry->leases, time)))
        contest.Enter(*lease, "");
    }
  }
  return contest.holder().entry == nullptr ? kNoService : contest.holder().entry->service;
}

bool LeaseIndex::MayBeUnknownPod(const Address& address, const LeaseTerm& time) const {
  return std::ranges::any_of(sources, [&](const auto& source) {
    return pods_in_network.contains({PodNetworkOf(address), source.first}) &&
           !WhyUnvouched(source.first, time).empty();
  });
}

std::string_view LeaseIndex::WhyUnvouched(const std::string& source, const LeaseTerm& time) const {
  const auto found = sources.find(source);
  if (found == sources.end()) return "its source has told nothing";
  const pb::SourceState& state = found->second;
  if (time.open()) return state.doubt();
  if (time.start < kept_from) return "the leases of that time are no longer at hand";
  const auto covers = [&](const pb::SourceState::Gap& gap) { return LeaseTerm::Of(gap).Overlaps(time); };
  if (time.end > state.vouched_until_us() || std::ranges::any_of(state.gaps(), covers))
    return "its source was not watching at that time";
  return {};
}

LeaseChanges CompareLeases(const Catalog& before, const Catalog& after) {
  if (before.leases() == after.leases()) return {};
  static const LeaseIndex kNone;
  const LeaseIndex& old = before.leases() ? *before.leases() : kNone;
  const LeaseIndex& now = after.leases() ? *after.leases() : kNone;
  LeaseChanges changes;
  for (const LeaseIndex* other : {&old, HaveSameDoubts(old, now) ? &now : &kNone}) {
    std::ranges::copy(now.services.ChangedSince(other->services), std::back_inserter(changes.services));
    std::ranges::copy(now.hosts.ChangedSince(other->hosts), std::back_inserter(changes.hosts));
  }
  SortOnce(changes.services);
  SortOnce(changes.hosts);
  return changes;
}

}  // namespace ripplemap
