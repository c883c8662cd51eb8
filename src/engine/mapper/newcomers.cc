#include "engine/mapper/newcomers.h"

#include <absl/container/btree_set.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "engine/catalog/lease_index.h"

namespace ripplemap {
namespace {

bool Begins(const auto& start, const auto& whole) {
  std::string one;
  std::string other;
  return start.size() <= whole.size() &&
         std::equal(start.begin(), start.end(), whole.begin(), [&](const auto& a, const auto& b) {
           return a.SerializeToString(&one) && b.SerializeToString(&other) &&
                  (one == other ||
                   google::protobuf::util::MessageDifferencer::Equals(a, b));  // labels have no order
         });
}

bool HaveTheSameRules(const pb::Catalog& before, const pb::Catalog& after) {
  google::protobuf::util::MessageDifferencer differencer;
  for (const char* field : {"hosts", "services", "version", "applied", "applied_as"})
    differencer.IgnoreField(pb::Catalog::descriptor()->FindFieldByName(field));
  return differencer.Compare(before, after);
}

}  // namespace

std::optional<Newcomers> FindNewcomers(const Catalog& before, const Catalog& after) {
  const LeaseChanges leases = CompareLeases(before, after);
  if (!leases.hosts.empty() || !leases.services.empty() || before.host_count() != after.host_count() ||
      !HaveTheSameRules(before.data(), after.data()) ||
      !Begins(before.data().hosts(), after.data().hosts()) ||
      !Begins(before.data().services(), after.data().services()))
    return std::nullopt;
  Newcomers newcomers;
  absl::btree_set<HostId> hosts;
  const auto has_address = [](const pb::Catalog::Listener& listener) { return !listener.address().empty(); };
  for (ServiceId id = before.service_count(); id < after.service_count(); ++id) {
    if (after.service(id).leased() || std::ranges::any_of(after.service(id).listeners(), has_address))
      return std::nullopt;
    newcomers.services.push_back(id);
    hosts.insert(after.HostsOf(id).begin(), after.HostsOf(id).end());
  }
  newcomers.hosts.assign(hosts.begin(), hosts.end());
  return newcomers;
}

std::vector<SectionKey> SectionsTouchedBy(const Newcomers& newcomers, const Catalog& after,
                                          const Inventory& inventory) {
  std::vector<SectionKey> sections;
  absl::btree_set<uint16_t> ports;
  for (const ServiceId service : newcomers.services) {
    sections.push_back(SectionOfService(service));
    for (const HostId host : after.HostsOf(service)) {
      sections.push_back(SectionOfHost(host));
      for (const ServiceSocket& socket : after.InstanceSockets(service, host)) ports.insert(socket.port);
    }
  }
  // One of them may be the heir of a retired host.
  std::vector<bool> touched(after.host_count());
  for (HostId host = 0; host < touched.size(); ++host) touched[host] = after.host(host).retired();
  for (const HostId host : newcomers.hosts) touched[host] = true;
  const auto is_touched = [&](HostId host) { return host != kNoHost && touched[host]; };
  const auto may_lose_socket = [&](ServiceId service) {
    return service == kNoService || after.service(service).retired() ||
           std::ranges::any_of(after.HostsOf(service), is_touched);
  };
  for (HostId host = 0; host < inventory.host_count(); ++host) {
    for (const auto& [key, flow] : inventory.host(host).flows()) {
      if (touched[host] || is_touched(flow.peer) ||
          (key.side == Side::kClient && is_touched(after.FindHost(key.client.first))) ||
          (ports.contains(key.socket.port) &&
           (key.socket.address != Address() || may_lose_socket(key.service))))
        sections.push_back(key.SectionOn(host));
    }
  }
  return sections;
}

}  // namespace ripplemap
