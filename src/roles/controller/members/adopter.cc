#include "roles/controller/members/adopter.h"

#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "engine/catalog/budgets.h"
#include "engine/catalog/host_ports.h"
#include "engine/catalog/lease_book.h"
#include "roles/controller/members/host_keys.h"
#include "roles/controller/sources/adoption.h"

namespace ripplemap::controller {
namespace {
using google::protobuf::util::MessageDifferencer;
using Rule = AdoptionRules::Rule;

constexpr Micros kTimeToSurvey = 20 * kSecond;  // for a new agent to report the programs that are calling
constexpr Micros kTimeToBind = kMinute;  // for a survey to show the program of a service that was just listed
constexpr const char* kGoneSince = "gone_since";
constexpr const char* kBudgetOf = "budget_of";  // the services whose lower budgets it has inherited

std::string LabelOf(const pb::Workload& workload, const char* key) {
  return workload.labels().contains(key) ? workload.labels().at(key) : "";
}

bool SharesASocket(const pb::WorkloadInstance& instance, const pb::Sighted& program) {
  return std::ranges::find_first_of(instance.addresses(), program.addresses()) !=
             instance.addresses().end() ||
         std::ranges::find_first_of(instance.host_ports(), program.ports(), Collide) !=
             instance.host_ports().end();
}

bool HasNewPort(const pb::WorkloadInstance& before, const pb::Sighted& program) {
  return std::ranges::any_of(program.ports(), [&](const pb::WorkloadPort& port) {
    return std::ranges::none_of(before.host_ports(), std::bind_front(Collide, port));
  });
}

// What the IDs of the program's leases start with, under any name.
std::string LeasePrefix(const std::string& host, const pb::Sighted& program) {
  return fmt::format("{}/{}/", host, program.id());
}

bool IsLeaseOf(const pb::WorkloadInstance& instance, const pb::Sighted& program) {
  return instance.id().starts_with(LeasePrefix(instance.host(), program)) &&
         instance.container() == program.program().container();
}

// The services of the operator's file that have the program or one of its sockets.
std::set<ServiceId> ListedAs(const ListedCatalog& listed, HostId host, const pb::Sighted& program) {
  std::set<ServiceId> services;
  for (const ServiceId service : listed.ServicesOn(host)) {
    if (Names(listed.service(service).program(), program)) services.insert(service);
  }
  pb::WorkloadInstance one;
  *one.mutable_addresses() = program.addresses();
  services.insert(ListedAtSocketOf(one, host, listed));
  for (const pb::WorkloadPort& port : program.ports()) {
    one.Clear();
    *one.add_host_ports() = port;
    services.insert(ListedAtSocketOf(one, host, listed));
  }
  services.erase(kNoService);
  return services;
}

}  // namespace

bool MayAdoptOn(const pb::Catalog::Host& host, const pb::Catalog& catalog) {
  return HostKeys::HasJoined(host) || (host.source().empty() && !catalog.adopt().empty());
}

void SaveInstances(const InstanceTable& found, const pb::Policy& policy, const Catalog& placed,
                   pb::Catalog& catalog) {
  InstanceTable table = InstancesIn(catalog);
  ForgetSpareRows(Catalog(catalog).WithLeases(placed.leases()), policy, table);
  std::set<std::string> unlisted;
  for (const auto& [host, rows] : found) {
    AddInstances(rows, table[host]);
    for (const auto& [id, row] : rows) unlisted.insert(id.service);
  }
  for (const pb::Catalog::Service& service : catalog.services()) unlisted.erase(service.name());
  for (const std::string& name : unlisted) *catalog.add_services() = LeasedEntry(name, kAgentsSource);
  SetInstances(table, catalog);
}

std::set<std::string> Adopter::InheritedFrom(const pb::Workload& workload) {
  return absl::StrSplit(LabelOf(workload, kBudgetOf), "; ", absl::SkipEmpty());
}

Adopter::Adopter(const Catalog& catalog, Micros now) : catalog_(catalog), next_warning_(now + kDoubtAfter) {
  TakeCatalog(catalog, now);
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    const pb::Workload* workload = catalog.WorkloadOf(id);
    if (workload == nullptr || workload->source() != kAgentsSource || workload->end_us() != 0) continue;
    Service& service = services_[workload->name()];
    service.told = *workload;
    for (const auto& lease : catalog.InstancesOf(id)) {
      const std::string& name = lease->data.host();
      // The last leader may have had no time to save its row, and one of 0.4.0 saved none.
      const Naming naming = {.program = ProgramOf(lease->data), .service = workload->name()};
      HostInstances found = TracePrograms(name, {&naming, 1}, {}, orders());
      InstanceRow& row = found.begin()->second;
      row.kept_limits = InheritedFrom(*workload);
      if (!row.kept_limits.empty()) row.inherited_version = rules_->version();
      if (!table_[name].contains(found.begin()->first) && lease->data.command() != kReopened)
        Remember(name, found);
      if (!lease->term.open()) continue;
      Host& host = hosts_[name];
      host.heard_at = now;
      service.instances[lease->data.id()] = &(host.placed[lease->data.id()] = {lease->data, *workload});
    }
  }
  for (HostId id = 0; id < catalog.host_count(); ++id) {
    const pb::SourceHost* node = catalog.NodeOf(id);
    if (node == nullptr || node->source() != kAgentsSource) continue;
    Host& host = hosts_[node->name()];
    host.heard_at = now;
    if (node->spared()) host.unknown_until = now + kDoubtAfter;
    if (!node->doubt().empty())
      host.doubted_before = node->doubted_since_us() != 0 ? node->doubted_since_us() : now;
  }
  JudgeUnreported();
}

void Adopter::TakeCatalog(const Catalog& catalog, Micros now) {
  if (catalog.data().version() != catalog_.data().version()) NoteListings(catalog, now);
  const Catalog earlier = std::exchange(catalog_, catalog);
  rules_ = std::make_unique<AdoptionRules>(catalog_.data());
  table_ = InstancesIn(catalog_.data());
  for (const auto& [host, found] : std::exchange(unsaved_, {})) Remember(host, found);
  if (!std::ranges::equal(earlier.data().adopt(), catalog.data().adopt(), MessageDifferencer::Equals)) {
    RenameByRules(AdoptionRules(earlier.data()));
    JudgeUnreported();
  }
  names_ = ServiceNames(table_);
  exempt_ = ExemptByRules(table_, *rules_);
  for (const pb::Catalog::Host& entry : catalog_.data().hosts()) {
    const bool is_awaited =
        MayAdoptOn(entry, catalog_.data()) && (HostKeys::HasJoined(entry) || rules_->ExemptsOn(entry.name()));
    if ((is_awaited && !entry.retired()) || table_.contains(entry.name()))
      hosts_.try_emplace(entry.name(), Host{.heard_at = now});
  }
}

// The calls that such a service's program has made so far were recorded under the program's own name.
void Adopter::NoteListings(const Catalog& next, Micros now) {
  const ListedCatalog& before = catalog_.listed();
  std::erase_if(listed_at_, [&](const auto& entry) { return now - entry.second > kTimeToBind; });
  for (HostId id = 0; id < std::min(before.host_count(), next.host_count()); ++id) {
    if (before.host(id).retired() || next.listed().ServicesOn(id).empty()) continue;
    for (const ServiceId service : next.listed().ServicesOn(id)) {
      if (std::ranges::count(before.ServicesOn(id), service) == 0) listed_at_[{id, service}] = now;
    }
    const auto host = hosts_.find(next.host(id).name());
    if (host == hosts_.end() || !host->second.report) continue;
    for (const pb::Sighted& program : host->second.report->programs()) {
      if (!ListedAs(before, id, program).empty()) continue;
      for (const ServiceId service : ListedAs(next.listed(), id, program)) listed_at_[{id, service}] = now;
    }
  }
}

void Adopter::Remember(const std::string& host, const HostInstances& found) {
  for (const auto& [id, row] : found) {
    const auto [known, added] = table_[host].try_emplace(id);
    const InstanceRow before = known->second;
    known->second.Update(row);
    if (added || known->second != before) unsaved_[host][id] = known->second;
  }
}

void Adopter::Hear(const std::string& host, const pb::HostSurvey& report, Micros at) {
  Host& known = hosts_[host];
  if (known.report && at < known.heard_at) return;  // from a controller that the agent has left
  known.heard_at = at;
  if (known.report && known.report->SerializeAsString() == report.SerializeAsString()) return;
  hosts_are_due_ |= !known.report || !std::ranges::equal(known.report->addresses(), report.addresses());
  known.report = report;
  changed_hosts_.insert(host);
}

pb::SourceReport Adopter::Step(const Catalog& catalog, const pb::Policy& policy, Micros now) {
  const bool all = is_first_ || catalog.data().version() != catalog_.data().version() ||
                   !MessageDifferencer::Equals(policy, policy_) || now - reviewed_all_at_ >= kNoteAfter;
  if (all) {
    TakeCatalog(catalog, now);
    policy_ = policy;
    reviewed_all_at_ = now;
    limits_.clear();
    for (const auto& [name, service] : services_) changed_services_.insert(name);
  }
  pb::SourceReport report;
  report.set_source(kAgentsSource);
  report.set_vouched_until_us(now);
  for (auto& [name, host] : hosts_) {
    host.heard_at = std::min(host.heard_at, now);  // the time may have stepped back
    const bool silent = now - host.heard_at > kDoubtAfter || (host.doubted_before != 0 && !host.report);
    if (std::exchange(host.silent, silent) != silent) {
      hosts_are_due_ = true;
      changed_hosts_.insert(name);
      for (auto& [id, placed] : host.placed) {
        if (silent && placed.unseen_since == 0) placed.unseen_since = host.last_heard();
      }
    }
    if (silent) host.unknown_until = now + kTimeToSurvey;
    if (now > host.unknown_until && std::exchange(host.unknown_until, 0) != 0) changed_hosts_.insert(name);
    if (all || changed_hosts_.contains(name)) {
      ReviewInstances(name, host, now, report);
      ReviewLimits(name, host);
    }
  }
  changed_hosts_.clear();
  for (const std::string& name : std::exchange(changed_services_, {})) ReviewService(name, now, report);
  if (std::exchange(hosts_are_due_, false) || all) ReviewHosts(now, report);
  WarnOfIdleExemptions(now, report);
  is_first_ = false;
  return report;
}

void Adopter::NameListed(HostId id, const Host& host, const pb::Sighted& program,
                         const std::set<ServiceId>& services, std::vector<Naming>& namings) const {
  for (const ServiceId service : services) {
    Naming naming = {.program = program, .service = catalog_.service(service).name()};
    if (const auto listed = listed_at_.find({id, service});
        listed != listed_at_.end() && host.heard_at - listed->second <= kTimeToBind)
      naming.listed_at = listed->second;
    // Nothing tells which of a container's ports belongs to which of its services.
    for (const std::string& text : program.addresses()) {
      const std::optional<Address> address = Address::Parse(text);
      if (address && services.size() == 1 && !catalog_.listed().IsContainers(*address))
        naming.container_addresses.push_back(*address);
    }
    // It is adopted if it ever leaves its listed port, and its limit must then follow it.
    const bool is_limited = MayAdoptOn(catalog_.host(id), catalog_.data()) &&
                            ChosenBudget(policy_, naming.service) < kFullBudgetPpm;
    if (is_limited || naming.listed_at != 0 || !naming.container_addresses.empty())
      namings.push_back(std::move(naming));
  }
}

std::string Adopter::FreeName(const std::string& wanted) const {
  const ServiceId namesake = catalog_.FindService(wanted);
  const bool is_taken = namesake != kNoService && catalog_.service(namesake).source() != kAgentsSource;
  return is_taken ? wanted + kAdoptedSuffix : wanted;
}

std::optional<Adopter::Placed> Adopter::Place(HostId id, const pb::Sighted& program) {
  const pb::Catalog::Host& host = catalog_.host(id);
  const std::optional<Rule> verdict = rules_->Judge(host.name(), program);
  const Rule rule = verdict.value_or(Rule());
  const bool serves = !program.ports().empty() || !program.addresses().empty();
  const bool has_place = !program.program().unit().empty() || !program.program().container().empty();
  // Any other caller may be somebody's shell command.
  const bool is_service = serves || has_place || (!rule.command().empty() && !program.command().empty());
  if (!is_service || rule.ignore() || (!HostKeys::HasJoined(host) && !verdict)) return std::nullopt;

  const std::string wanted = rule.name().empty() ? names_.Give(program, table_[host.name()]) : rule.name();
  Placed placed = {
      .wanted_name = wanted,
      .allowed_by_name = rule.holds() == Rule::ALLOW && rules_->AllowsByName(host.name(), program)};
  pb::Workload& wish = placed.wish;
  wish.set_name(FreeName(wanted));
  *wish.mutable_labels() = rule.labels();
  wish.set_watched_only(rule.holds() != Rule::ALLOW || HasLostItsOwner(host.name(), program));
  wish.set_longest_request_ms(rule.longest_request_ms());

  pb::WorkloadInstance& instance = placed.instance;
  instance.set_id(LeasePrefix(host.name(), program) + wish.name());
  instance.set_workload(wish.name());
  instance.set_host(host.name());
  instance.set_unit(program.program().unit());
  instance.set_container(program.program().container());
  if (!serves && !has_place) instance.set_command(program.command());
  instance.set_seen_as(SeenAs(program));
  *instance.mutable_host_ports() = program.ports();
  *instance.mutable_addresses() = program.addresses();
  return placed;
}

void Adopter::ReviewInstances(const std::string& name, Host& host, Micros now, pb::SourceReport& report) {
  const HostId id = catalog_.FindHost(name);
  if (id == kNoHost ||
      (host.silent && (catalog_.host(id).addresses().empty() || IsDueToRetire(catalog_.host(id), now))))
    return SetLeases(host, {}, report);
  const bool adopts = MayAdoptOn(catalog_.host(id), catalog_.data());
  std::map<std::string, Placed> wanted;
  if (adopts) wanted = host.placed;
  std::erase_if(wanted, [](const auto& old) { return old.second.is_ignored; });
  if (!host.report || host.silent) return SetLeases(host, std::move(wanted), report);
  // A new agent may leave out what still runs, unless it reports that program or another at its socket.
  std::erase_if(wanted, [&](const auto& old) {
    return host.report->settled() || std::ranges::any_of(host.report->programs(), [&](const auto& program) {
             return IsLeaseOf(old.second.instance, program) || SharesASocket(old.second.instance, program);
           });
  });
  std::vector<Naming> namings;
  std::vector<Naming> present;  // also the listed ones that need no row
  for (const pb::Sighted& program : host.report->programs()) {
    const std::set<ServiceId> listed = ListedAs(catalog_.listed(), id, program);
    for (const ServiceId service : listed)
      present.push_back({.program = program, .service = catalog_.service(service).name()});
    NameListed(id, host, program, listed, namings);
    const std::optional<Placed> placed = listed.empty() && adopts ? Place(id, program) : std::nullopt;
    if (!placed) continue;
    const auto before = host.placed.find(placed->instance.id());
    namings.push_back({.program = program,
                       .service = placed->wish.name(),
                       .other_names = {program.name(), placed->wanted_name},
                       .is_new = before == host.placed.end() || HasNewPort(before->second.instance, program),
                       .stands_apart = placed->allowed_by_name,
                       .container_addresses = {Address()}});
    for (const auto& [key, old] : host.placed) {
      if (key != placed->instance.id() && IsLeaseOf(old.instance, program))
        namings.back().last_name = old.wish.name();
    }
    present.push_back(namings.back());
    wanted[placed->instance.id()] = *placed;
  }
  for (const auto& [key, placed] : host.placed) {
    if (!wanted.contains(key)) KeepAddresses(name, placed.instance);
  }
  Trace(name, host, *host.report, namings);
  RenameAsReported(name, present);
  SetLeases(host, std::move(wanted), report);
}

void Adopter::SetLeases(Host& host, std::map<std::string, Placed> wanted, pb::SourceReport& report) {
  const std::map<std::string, Placed> before = std::exchange(host.placed, std::move(wanted));
  for (const auto& [id, placed] : before) {
    services_[placed.wish.name()].instances.erase(id);
    changed_services_.insert(placed.wish.name());
    if (host.placed.contains(id)) continue;
    services_[placed.wish.name()].last_seen = placed.unseen_since;
    if (placed.unseen_since == 0) {
      report.add_gone_instances(id);
    } else {
      (*report.add_instances() = placed.instance).set_end_us(placed.unseen_since);
    }
  }
  for (auto& [id, placed] : host.placed) {
    services_[placed.wish.name()].instances[id] = &placed;
    placed.is_unheard = host.silent;
    changed_services_.insert(placed.wish.name());
    if (is_first_ || !before.contains(id) ||
        !MessageDifferencer::Equals(before.at(id).instance, placed.instance))
      *report.add_instances() = placed.instance;
  }
}

// Where its instances differ, the most careful counts.
void Adopter::ReviewService(const std::string& name, Micros now, pb::SourceReport& report) {
  Service& service = services_.at(name);
  pb::Workload workload = service.instances.empty() ? service.told : pb::Workload();
  workload.set_name(name);
  auto& labels = *workload.mutable_labels();
  if (!service.instances.empty())
    workload.set_longest_request_ms(service.instances.begin()->second->wish.longest_request_ms());
  // PlanLimits holds nothing on a silent host, so its instances stop no other's holds. Their labels may be
  // old.
  const bool any_is_heard =
      std::ranges::any_of(service.instances, [](const auto& entry) { return !entry.second->is_unheard; });
  for (const auto& [id, placed] : service.instances) {
    const pb::Workload& wish = placed->wish;
    workload.set_longest_request_ms(LongerRequest(workload.longest_request_ms(), wish.longest_request_ms()));
    if (placed->is_unheard && any_is_heard) continue;
    labels.insert(wish.labels().begin(), wish.labels().end());
    if (wish.watched_only()) workload.set_watched_only(true);
  }
  for (const auto& [id, placed] : service.instances)
    labels.insert(placed->wish.labels().begin(), placed->wish.labels().end());
  Limit limit;
  for (const auto& [host, its] : limits_[name]) limit.Tighten(its);
  workload.clear_budget_ppm();
  if (limit.imposed_ppm < kFullBudgetPpm) workload.set_budget_ppm(limit.imposed_ppm);
  labels.erase(kBudgetOf);
  if (!limit.inherited_from.empty())
    labels[kBudgetOf] = fmt::to_string(fmt::join(limit.inherited_from, "; "));

  if (service.instances.empty()) {
    absl::Time since = absl::FromUnixSeconds((service.last_seen != 0 ? service.last_seen : now) / kSecond);
    absl::ParseTime(absl::RFC3339_sec, LabelOf(workload, kGoneSince), &since, nullptr);
    labels[kGoneSince] = absl::FormatTime(absl::RFC3339_sec, since, absl::UTCTimeZone());
    const ServiceId id = catalog_.FindService(name);
    // An exempt one stays, since it may run unseen and its hosts must be spared. Its last report must not
    // be of an exemption either, as the leases keep that for an hour.
    const bool is_exempt = limit.imposed_ppm == 0 || IsExempt(service.told);
    if ((now - absl::ToUnixMicros(since) > kRetireAfter && !is_exempt) ||
        (id != kNoService && catalog_.service(id).source().empty())) {
      report.add_gone_workloads(name);
      services_.erase(name);
      return;
    }
  }
  if (is_first_ || !MessageDifferencer::Equals(workload, service.told))
    *report.add_workloads() = service.told = workload;
}

}  // namespace ripplemap::controller
