#include "engine/mapper/claims/identities.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "engine/catalog/renamings.h"
#include "engine/mapper/common/timestamps.h"

namespace ripplemap {
namespace {

// Detectors learn of a catalog within this long, and hosts' spans end within it of each other.
constexpr Micros kSettling = 3 * kSpanLength;
constexpr Micros kMemoryOfNeighbour = 2 * kMinute;
constexpr Micros kTimeToFind = 10 * kMinute;

bool HasOtherProgram(const Catalog& before, const Catalog& after, ServiceId id) {
  const std::string program = before.service(id).program().SerializeAsString();
  return !program.empty() && program != after.service(id).program().SerializeAsString();
}

// What the instance had is no longer its own, though it stays on the host or somebody else has come for it.
bool IsCorrectedOn(HostId host, const Catalog& before, const Catalog& after, ServiceId id) {
  const bool stays = std::ranges::count(after.ServicesOn(host), id) > 0;
  if (stays && HasOtherProgram(before, after, id)) return true;
  for (const ServiceSocket& socket : before.InstanceSockets(id, host)) {
    bool kept = false;
    for (const Destination& to : DestinationsOf(socket)) {
      const ServiceId user = after.FindService(host, to);
      if (user != id && user != kNoService && (!to.udp || socket.protocol == pb::Catalog::Listener::UDP))
        return true;
      kept |= user == id;
    }
    if (stays && !kept) return true;
  }
  const std::string program = before.service(id).program().SerializeAsString();
  return !program.empty() && std::ranges::any_of(after.ServicesOn(host), [&](ServiceId other) {
    return other != id && !stays && after.service(other).program().SerializeAsString() == program;
  });
}

bool IsCorrected(const Catalog& before, const Catalog& after, ServiceId id) {
  if (before.service(id).retired() && before.service(id).name() != after.service(id).name()) return true;
  if (before.service(id).leased() && after.service(id).leased())
    return !std::ranges::includes(DeparturesFrom(before.service(id)), DeparturesFrom(after.service(id)));
  const std::span<const HostId> hosts = before.HostsOf(id);
  const std::span<const HostId> now_on = after.HostsOf(id);
  if (!hosts.empty() && !now_on.empty() && std::ranges::find_first_of(hosts, now_on) == hosts.end())
    return true;
  return std::ranges::any_of(hosts, [&](HostId host) { return IsCorrectedOn(host, before, after, id); });
}

// A retired service's is 0.
uint32_t HashOfEntry(pb::Catalog::Service service) {
  if (service.retired()) return 0;
  const std::string departures = fmt::to_string(fmt::join(DeparturesFrom(service), "\n"));
  service.clear_labels();
  service.clear_instances();
  const std::string bytes = service.SerializeAsString() + departures;
  return static_cast<uint32_t>(XXH3_64bits(bytes.data(), bytes.size())) | 1;
}

}  // namespace

std::vector<ServiceId> Identities::Absorb(const pb::HostReport& report, std::span<const ServiceId> here,
                                          Micros at) {
  std::vector<ServiceId> changed;
  if (doubts_.empty() && report.doubts().empty()) return changed;
  for (const pb::IdentityDoubt& doubt : report.doubts()) {
    if (doubt.kind() == pb::IdentityDoubt::NEIGHBOUR) neighbour_seen_[doubt.service()] = at;
  }
  for (const ServiceId service : here) {
    // The list has the gravest kind first.
    const auto told = std::ranges::find(report.doubts(), service, &pb::IdentityDoubt::service);
    if (told == report.doubts().end() || told->kind() == pb::IdentityDoubt::NEIGHBOUR) {
      if (doubts_.erase({service, report.host()}) > 0) changed.push_back(service);
      continue;
    }
    if (told->kind() == pb::IdentityDoubt::STRANGER) {
      misnamed_until_[service] = std::max(MisnamedUntil(service), at + kSettling);
      stranger_seen_[service] = at;
    }
    const auto [entry, added] = doubts_.try_emplace({service, report.host()});
    Doubt& doubt = entry->second;
    if (added || doubt.what().kind() != told->kind()) {
      doubt.set_since(at);
      changed.push_back(service);
    }
    doubt.set_host(report.host());
    *doubt.mutable_what() = *told;
  }
  return changed;
}

void Identities::NoteCorrection(ServiceId service, const Catalog& catalog, Micros now) {
  const Micros applied = std::max(InstantOf(catalog.data().applied()), now);
  misnamed_until_[service] = std::max(MisnamedUntil(service), applied + kSettling);
}

void Identities::ForgetLeftHosts(const Catalog& catalog) {
  absl::erase_if(doubts_, [&](const auto& entry) {
    return std::ranges::count(catalog.HostsOf(entry.first.first), entry.first.second) == 0;
  });
}

std::vector<ServiceId> Identities::FollowCatalog(const Catalog& before, const Catalog& after, Micros now) {
  ForgetLeftHosts(after);
  for (auto* times : {&misnamed_until_, &stranger_seen_, &neighbour_seen_})
    absl::erase_if(*times, [&](const auto& entry) { return entry.second < now - 2 * kDay; });
  std::vector<ServiceId> corrected;
  for (ServiceId id = 0; id < before.service_count(); ++id) {
    if (!IsCorrected(before, after, id)) continue;
    NoteCorrection(id, after, now);
    corrected.push_back(id);
  }
  return corrected;
}

std::vector<ServiceId> Identities::NoteLostAddresses(const Catalog& before, const Catalog& after,
                                                     Micros now) {
  std::vector<ServiceId> losers;
  for (HostId host = 0; host < before.host_count(); ++host) {
    if (before.host(host).source().empty() ||
        std::ranges::equal(before.host(host).addresses(), after.host(host).addresses()))
      continue;
    const auto is_lost = [&](const ServiceSocket& socket) {
      return before.listed().FindHost(socket.address) == host &&
             after.listed().FindHost(socket.address) != host;
    };
    for (const ServiceId service : before.ServicesOn(host)) {
      if (std::ranges::none_of(before.InstanceSockets(service, host), is_lost)) continue;
      stranger_seen_[service] = std::max(InstantOf(after.data().applied()), now);
      losers.push_back(service);
    }
  }
  return losers;
}

Micros Identities::MisnamedUntil(ServiceId service) const {
  const auto found = misnamed_until_.find(service);
  return found == misnamed_until_.end() ? 0 : found->second;
}

bool Identities::Trusts(ServiceId service, Micros at) const {
  return at > MisnamedUntil(service) && !HasStranger(service);
}

bool Identities::HasNeighbour(ServiceId service, Micros at) const {
  const auto seen = neighbour_seen_.find(service);
  return seen != neighbour_seen_.end() && at < seen->second + kMemoryOfNeighbour;
}

bool Identities::HasOnlyStrangers(ServiceId service, const Catalog& catalog) const {
  return HasStranger(service) && std::ranges::all_of(catalog.HostsOf(service), [&](HostId host) {
           const auto doubt = doubts_.find({service, host});
           return doubt != doubts_.end() && doubt->second.what().kind() == pb::IdentityDoubt::STRANGER;
         });
}

std::optional<pb::HostReport> Identities::DoubtCallsToStrangers(const pb::HostReport& report) const {
  if (doubts_.empty() && stranger_seen_.empty() && neighbour_seen_.empty()) return std::nullopt;
  std::optional<pb::HostReport> doubted;
  for (const bool is_summary : {false, true}) {
    const pb::HostSummary& traffic = is_summary ? report.summary() : report.sightings();
    const Micros start = SpanStart(report.span() + 1 - std::max<SpanId>(traffic.spans(), 1));
    for (int i = 0; i < traffic.flows_size(); ++i) {
      const ServiceId service = traffic.flows(i).service();
      const auto seen = stranger_seen_.find(service);
      const bool to_neighbour = traffic.flows(i).udp() && HasNeighbour(service, start);
      if (traffic.flows(i).doubt() != pb::CONFIRMED ||
          !(to_neighbour || HasStranger(service) || (seen != stranger_seen_.end() && seen->second > start)))
        continue;
      pb::HostReport& copy = doubted ? *doubted : doubted.emplace(report);
      (is_summary ? copy.mutable_summary() : copy.mutable_sightings())->mutable_flows(i)->set_doubt(pb::NAME);
    }
  }
  return doubted;
}

bool Identities::Has(ServiceId service, pb::IdentityDoubt::Kind kind) const {
  const Doubt* doubt = DoubtOf(service, 0);
  return doubt != nullptr && doubt->what().kind() == kind;
}

const Identities::Doubt* Identities::DoubtOf(ServiceId service, Micros now) const {
  const Doubt* gravest = nullptr;
  for (auto entry = doubts_.lower_bound({service, 0});
       entry != doubts_.end() && entry->first.first == service; ++entry) {
    const Doubt& doubt = entry->second;
    if (doubt.what().kind() == pb::IdentityDoubt::UNFOUND && now < doubt.since() + kTimeToFind) continue;
    if (gravest == nullptr || doubt.what().kind() < gravest->what().kind()) gravest = &doubt;
  }
  return gravest;
}

void Identities::StoreDoubts(pb::MapperState& state) const {
  for (const auto& [instance, doubt] : doubts_) *state.add_doubts() = doubt;
}

void Identities::Store(const Catalog& catalog, pb::MapperState& state) const {
  StoreDoubts(state);
  for (const pb::Catalog::Service& service : catalog.data().services())
    state.add_entries(HashOfEntry(service));
  for (const auto& [service, until] : misnamed_until_) (*state.mutable_misnamed_until())[service] = until;
}

std::vector<ServiceId> Identities::Load(const pb::MapperState& state, const Catalog& catalog, Micros now) {
  for (const Doubt& doubt : state.doubts()) {
    const ServiceId service = doubt.what().service();
    if (service < catalog.service_count() && std::ranges::count(catalog.HostsOf(service), doubt.host()) > 0)
      doubts_[{service, doubt.host()}] = doubt;
  }
  for (const auto& [service, until] : state.misnamed_until())
    misnamed_until_[service] = std::max(MisnamedUntil(service), until);
  std::vector<ServiceId> changed;
  for (ServiceId id = 0; id < std::min<size_t>(state.entries_size(), catalog.service_count()); ++id) {
    if (state.entries(static_cast<int>(id)) == HashOfEntry(catalog.service(id))) continue;
    NoteCorrection(id, catalog, now);
    changed.push_back(id);
  }
  return changed;
}

}  // namespace ripplemap
