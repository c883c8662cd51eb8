#include "questions/perimeter/compare_nftables.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "engine/catalog/instances.h"
#include "questions/perimeter/nftables.h"

namespace ripplemap::perimeter {
namespace {

// One for the rules before, and one for those after.
template <typename T>
using Both = std::array<T, 2>;

// These are reserved, so they stand for the addresses that no catalog lists.
const std::vector<Address>& UnlistedAddresses() {
  static const std::vector<Address> kAddresses = {*Address::Parse("192.0.0.8"), *Address::Parse("100::1")};
  return kAddresses;
}

std::string NameOf(const Destination& to) {
  const bool unlisted = std::ranges::count(UnlistedAddresses(), to.address) > 0;
  return fmt::format("{} port {}{}", unlisted ? "unlisted addresses," : to.address.ToString(), to.port,
                     to.udp ? " udp" : "");
}

class Comparer {
 public:
  Comparer(const Catalog& catalog, Both<const Ruleset*> rules, HostId only, Changes& changes)
      : catalog_(catalog), rules_(rules), only_(only), changes_(changes), sockets_(rules[0]->Sockets()) {
    sockets_.merge(rules[1]->Sockets());
    for (HostId host = 0; host < catalog.host_count(); ++host) {
      if (only != kNoHost && host != only) continue;
      const std::vector<Address> addresses = catalog.OwnAddresses(host);
      marks_[host] = {rules[0]->MarksOf(addresses), rules[1]->MarksOf(addresses)};
    }
  }

  void CompareIngress() {
    std::set<Destination> others = sockets_;
    for (ServiceId id = 0; id < catalog_.service_count(); ++id) {
      const std::vector<Door> doors = DoorsOf(id);
      for (const Door& door : doors) others.erase(door.to);
      CompareDoors(catalog_.service(id).name(), doors);
    }
    for (const Destination& to : others) CompareDoors(NameOf(to), {Try({}, {Probe::kToHost, to})});
  }

  // Hosts that the rules know by the same marks are tried together.
  void CompareEgress() {
    std::map<Both<Marks>, std::vector<HostId>> groups;
    for (const auto& [host, marks] : marks_) {
      if (marks[0].contains(kElsewhere) && marks[1].empty()) continue;  // outside, before and after
      groups[{rules_[0]->ForEgress(marks[0]), rules_[1]->ForEgress(marks[1])}].push_back(host);
    }
    for (const auto& [marks, hosts] : groups) {
      AddressSet sources;
      for (const HostId host : hosts) sources.Add(AddressSetOf(catalog_.OwnAddresses(host)));
      for (const Destination& to : sockets_) CompareCalls(marks, hosts, sources, to);
    }
    for (const auto& [change, callers] : egress_) {
      changes_.Add({.dropped = change.first, .egress = true},
                   fmt::format("{}, from {}", change.second, fmt::join(callers, ", ")));
    }
  }

 private:
  // Who gets in at one socket.
  struct Door {
    Destination to;
    Both<AddressSet> admitted;
    Both<bool> open = {};
  };

  Door Try(const Both<Marks>& marks, const Probe& probe) const {
    const AddressSet everyone = AddressSet::FamilyOf(probe.to.address);
    Door door = {.to = probe.to};
    for (const size_t side : {0, 1}) {
      door.admitted[side] = rules_[side]->Passed(marks[side], probe, everyone);
      door.open[side] = everyone.Without(door.admitted[side]).empty();
    }
    return door;
  }

  std::vector<Door> DoorsOf(ServiceId id) const {
    std::vector<Door> doors;
    for (const HostId host : catalog_.HostsOf(id)) {
      const bool compared = marks_.contains(host);
      const Both<Marks>& marks = marks_.at(compared ? host : only_);
      for (const ServiceSocket& socket : catalog_.InstanceSockets(id, host)) {
        if (socket.address.IsLoopback() || (!compared && !socket.shared)) continue;
        for (const Destination& to : DestinationsOf(socket))
          doors.push_back(
              Try(marks, {IsRouted(catalog_, socket) ? Probe::kToContainer : Probe::kToHost, to}));
      }
      if (!compared) continue;
      for (const ServiceSocket& socket : ContainerSockets(catalog_, id, host)) {
        for (const Destination& to : DestinationsOf(socket))
          doors.push_back(Try(marks, {Probe::kToContainer, to}));
      }
      for (const Destination& to : WildcardsOf(catalog_, id, host)) {
        for (const Address& address : UnlistedAddresses())
          doors.push_back(Try(marks, {Probe::kToHost, {address, to.port, to.udp}}));
      }
    }
    return doors;
  }

  void CompareDoors(const std::string& service, const std::vector<Door>& doors) {
    for (const size_t wide : {0, 1}) {
      const size_t narrow = 1 - wide;
      const Changes::Subject subject = {.dropped = wide == 0, .service = service};
      const auto unguarded = [&](size_t side) {
        return std::ranges::all_of(doors, [&](const Door& door) { return door.open[side]; });
      };
      const bool lifted = unguarded(wide);
      // A service's first rules add each of its clients.
      const bool first = unguarded(narrow);
      for (const Door& door : doors) {
        if (!door.open[wide]) {
          changes_.Add(subject,
                       first ? door.admitted[wide] : door.admitted[wide].Without(door.admitted[narrow]));
        } else if (!door.open[narrow]) {
          changes_.Add(subject,
                       lifted ? kEveryoneElse : fmt::format("{}, at {}", kEveryoneElse, NameOf(door.to)));
        }
      }
    }
  }

  void CompareCalls(const Both<Marks>& marks, const std::vector<HostId>& hosts, const AddressSet& sources,
                    const Destination& to) {
    const AddressSet of_family = sources.Within(AddressSet::FamilyOf(to.address));
    const AddressSet unlisted(AddressRange::Of(UnlistedAddresses()[to.address.IsV4() ? 0 : 1]));
    for (const Probe::Way way : {Probe::kFromHost, Probe::kMasqueraded, Probe::kFromContainer}) {
      Both<AddressSet> passed;
      for (const size_t side : {0, 1})
        passed[side] =
            rules_[side]->Passed(marks[side], {way, to}, way == Probe::kFromHost ? of_family : unlisted);
      for (const size_t wide : {0, 1}) {
        const AddressSet gained = passed[wide].Without(passed[1 - wide]);
        if (gained.empty()) continue;
        const ServiceId service = catalog_.FindServer(kNoHost, to).service;
        auto& callers =
            egress_[{wide == 0, service == kNoService ? NameOf(to) : catalog_.service(service).name()}];
        for (const HostId host : hosts) {
          const std::string& name = catalog_.host(host).name();
          if (way != Probe::kFromHost) {
            if (callers.contains(name) || callers.contains("containers on " + name)) continue;
            callers.insert((way == Probe::kMasqueraded ? "containers on " : "unlisted machines behind ") +
                           name);
          } else if (!AddressSetOf(catalog_.OwnAddresses(host)).Within(gained).empty()) {
            callers.insert(name);
          }
        }
      }
    }
  }

  const Catalog& catalog_;
  const Both<const Ruleset*> rules_;
  const HostId only_;
  Changes& changes_;
  std::set<Destination> sockets_;        // those that either looks up
  std::map<HostId, Both<Marks>> marks_;  // of the hosts that are compared
  std::map<std::pair<bool, std::string>, std::set<std::string>>
      egress_;  // hosts, by whether dropped and callee
};

}  // namespace

void CompareNftables(const Catalog& catalog, const Ruleset& before, const Ruleset& after, HostId only,
                     Changes& changes) {
  Comparer comparer(catalog, {&before, &after}, only, changes);
  comparer.CompareIngress();
  comparer.CompareEgress();
}

}  // namespace ripplemap::perimeter
