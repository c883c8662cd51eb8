#include "roles/controller/members/adopter.h"

#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "formats/records/program.h"

namespace ripplemap::controller {
namespace {
using google::protobuf::util::MessageDifferencer;
using Rule = AdoptionRules::Rule;

constexpr Micros kWarningPeriod = 15 * kSecond;
// These two labels are all that a service remembers, so that a new leader inherits it with the leases.
constexpr const char* kGoneSince = "gone_since";
constexpr const char* kBudgetOf = "budget_of";  // its earlier names that have a lower budget

std::string LabelOf(const pb::Workload& workload, const char* key) {
  return workload.labels().contains(key) ? workload.labels().at(key) : "";
}

void AddBudgetNames(const pb::Workload& workload, std::set<std::string>& names) {
  names.merge(std::set<std::string>(absl::StrSplit(LabelOf(workload, kBudgetOf), "; ", absl::SkipEmpty())));
}

void LowerBudget(uint32_t ppm, pb::Workload& workload) {
  workload.set_budget_ppm(workload.has_budget_ppm() ? std::min(ppm, workload.budget_ppm()) : ppm);
}

bool SharesASocket(const pb::WorkloadInstance& instance, const pb::Sighted& program) {
  return std::ranges::find_first_of(instance.addresses(), program.addresses()) !=
             instance.addresses().end() ||
         std::ranges::find_first_of(instance.host_ports(), program.ports(), MessageDifferencer::Equals) !=
             instance.host_ports().end();
}

// Whether the operator's file has the program, or one of its sockets.
bool IsListed(const ListedCatalog& listed, HostId host, const pb::Sighted& program) {
  for (const ServiceId service : listed.ServicesOn(host)) {
    if (Names(listed.service(service).program(), program)) return true;
    for (const ServiceSocket& socket : listed.InstanceSockets(service, host)) {
      if (std::ranges::count(program.addresses(), socket.address.ToString()) > 0) return true;
      const auto is_it = [&](const pb::WorkloadPort& port) {
        return port.port() == socket.port &&
               socket.protocol != (port.udp() ? pb::Catalog::Listener::TCP : pb::Catalog::Listener::UDP);
      };
      if (!listed.IsContainers(socket.address) && std::ranges::any_of(program.ports(), is_it)) return true;
    }
  }
  return false;
}

}  // namespace

bool MayAdoptOn(const pb::Catalog::Host& host, const pb::Catalog& catalog) {
  return !host.key().empty() || (host.source().empty() && !catalog.adopt().empty());
}

Adopter::Adopter(const Catalog& catalog, Micros now) : catalog_(catalog), next_warning_(now + kDoubtAfter) {
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    const pb::Workload* workload = catalog.WorkloadOf(id);
    if (workload == nullptr || workload->source() != kAgentsSource || workload->end_us() != 0) continue;
    Service& service = services_[workload->name()];
    service.told = *workload;
    for (const auto& lease : catalog.InstancesOf(id)) {
      if (!lease->term.open()) continue;
      Host& host = hosts_[lease->data.host()];
      host.heard_at = now;
      service.wishes[lease->data.id()] = &(host.placed[lease->data.id()] = {lease->data, *workload}).wish;
    }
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
                   !MessageDifferencer::Equals(policy, policy_) || now - reviewed_all_at_ >= kEndAfter;
  if (all) {
    catalog_ = catalog;
    rules_.emplace(catalog_.data());
    policy_ = policy;
    reviewed_all_at_ = now;
    for (const pb::Catalog::Host& entry : catalog_.data().hosts()) {
      if (!entry.retired() && !entry.key().empty()) hosts_.try_emplace(entry.name(), Host{.heard_at = now});
    }
    for (const auto& [name, service] : services_) changed_services_.insert(name);
  }
  pb::SourceReport report;
  report.set_source(kAgentsSource);
  report.set_vouched_until_us(now);
  for (auto& [name, host] : hosts_) {
    const bool silent = now - host.heard_at > kDoubtAfter;
    hosts_are_due_ |= std::exchange(host.silent, silent) != silent;
    if (all || changed_hosts_.contains(name)) ReviewExemptions(name, host);
    if (all || changed_hosts_.contains(name) || (now - host.heard_at > kEndAfter && !host.placed.empty()))
      ReviewInstances(name, host, now, report);
  }
  changed_hosts_.clear();
  for (const std::string& name : std::exchange(changed_services_, {})) ReviewService(name, now, report);
  if (std::exchange(hosts_are_due_, false) || all) ReviewHosts(now, report);
  WarnOfIdleExemptions(now, report);
  is_first_ = false;
  return report;
}

std::optional<Adopter::Placed> Adopter::Place(HostId id, const pb::Sighted& program) const {
  const pb::Catalog::Host& host = catalog_.host(id);
  const std::optional<Rule> verdict = rules_ ? rules_->Judge(host.name(), program) : std::nullopt;
  const Rule rule = verdict.value_or(Rule());
  const bool serves = !program.ports().empty() || !program.addresses().empty();
  const bool has_place = !program.program().unit().empty() || !program.program().container().empty();
  // Any other caller may be somebody's shell command.
  const bool is_service = serves || has_place || (!rule.command().empty() && !program.command().empty());
  if (!is_service || rule.ignore() || (host.key().empty() && !verdict) ||
      IsListed(catalog_.listed(), id, program))
    return std::nullopt;

  const std::string wanted = rule.name().empty() ? program.name() : rule.name();
  const ServiceId namesake = catalog_.FindService(wanted);
  const bool is_taken = namesake != kNoService && catalog_.service(namesake).source() != kAgentsSource;
  Placed placed;
  pb::Workload& wish = placed.wish;
  wish.set_name(is_taken ? wanted + "-adopted" : wanted);
  *wish.mutable_labels() = rule.labels();
  (*wish.mutable_labels())[kBudgetOf] = program.name() + "; " + wanted;
  wish.set_watched_only(rule.holds() != Rule::ALLOW);
  if (rule.holds() == Rule::EXEMPT) wish.set_budget_ppm(0);
  wish.set_longest_request_ms(rule.longest_request_ms());

  pb::WorkloadInstance& instance = placed.instance;
  instance.set_id(fmt::format("{}/{}/{}", host.name(), program.id(), wish.name()));
  instance.set_workload(wish.name());
  instance.set_host(host.name());
  instance.set_unit(program.program().unit());
  instance.set_container(program.program().container());
  if (!serves && !has_place) instance.set_command(program.command());
  instance.set_seen_as(NameOf(
      OwnerRecord{.unit = program.unit(), .container = program.container(), .command = program.command()}));
  *instance.mutable_host_ports() = program.ports();
  *instance.mutable_addresses() = program.addresses();
  return placed;
}

void Adopter::ReviewInstances(const std::string& name, Host& host, Micros now, pb::SourceReport& report) {
  const HostId id = catalog_.FindHost(name);
  if (id == kNoHost || !MayAdoptOn(catalog_.host(id), catalog_.data()) || now - host.heard_at > kEndAfter)
    return SetInstances(host, {}, report);
  if (!host.report) return SetInstances(host, host.placed, report);
  std::map<std::string, Placed> wanted;
  if (!host.report->settled()) wanted = host.placed;
  for (const pb::Sighted& program : host.report->programs()) {
    std::optional<Placed> placed = Place(id, program);
    const std::string stem = fmt::format("{}/{}/", name, program.id());
    if (const auto before = host.placed.lower_bound(stem);
        before != host.placed.end() && before->first.starts_with(stem)) {
      wanted.erase(before->first);
      const pb::Workload& former = services_.at(before->second.wish.name()).told;
      if (placed)
        (*placed->wish.mutable_labels())[kBudgetOf] +=
            fmt::format("; {}; {}", former.name(), LabelOf(former, kBudgetOf));
    }
    std::erase_if(wanted, [&](const auto& other) { return SharesASocket(other.second.instance, program); });
    if (placed) wanted[placed->instance.id()] = *placed;
  }
  SetInstances(host, std::move(wanted), report);
}

void Adopter::ReviewExemptions(const std::string& name, Host& host) {
  if (!rules_) return;
  host.exemptions.clear();
  const pb::HostSurvey& survey = host.report ? *host.report : pb::HostSurvey::default_instance();
  for (const auto* programs : {&survey.programs(), &survey.newcomers()}) {
    for (const pb::Sighted& program : *programs)
      std::ranges::copy(rules_->ExemptionsOf(name, program),
                        std::inserter(host.exemptions, host.exemptions.end()));
  }
  const bool spared = !host.exemptions.empty() || rules_->ExemptsOn(name);
  hosts_are_due_ |= std::exchange(host.spared, spared) != spared;
}

// A program whose unit or port has changed may now be under a rule that allows holds.
void Adopter::WarnOfIdleExemptions(Micros now, pb::SourceReport& report) {
  if (now >= next_warning_) {
    next_warning_ = now + kWarningPeriod;
    std::set<int> used;
    for (const auto& [name, host] : hosts_) used.insert(host.exemptions.begin(), host.exemptions.end());
    std::vector<std::string> idle;
    for (int position = 0; position < catalog_.data().adopt_size(); ++position) {
      const Rule& rule = catalog_.data().adopt(position);
      if (rule.holds() == Rule::EXEMPT && !used.contains(position)) idle.push_back(SubjectOf(rule));
    }
    warning_ = idle.empty()
                   ? ""
                   : fmt::format(
                         "no running program fits the exemption of {}{}. If its unit or port has changed, it "
                         "may be held",
                         idle[0], idle.size() > 1 ? fmt::format(", nor {} more", idle.size() - 1) : "");
  }
  if (!warning_.empty()) report.add_warnings(warning_);
}

void Adopter::SetInstances(Host& host, std::map<std::string, Placed> wanted, pb::SourceReport& report) {
  const std::map<std::string, Placed> before = std::exchange(host.placed, std::move(wanted));
  for (const auto& [id, placed] : before) {
    services_[placed.wish.name()].wishes.erase(id);
    changed_services_.insert(placed.wish.name());
    if (!host.placed.contains(id)) report.add_gone_instances(id);
  }
  for (const auto& [id, placed] : host.placed) {
    services_[placed.wish.name()].wishes[id] = &placed.wish;
    changed_services_.insert(placed.wish.name());
    if (is_first_ || !before.contains(id) ||
        !MessageDifferencer::Equals(before.at(id).instance, placed.instance))
      *report.add_instances() = placed.instance;
  }
}

// Where its instances differ, the most careful counts.
void Adopter::ReviewService(const std::string& name, Micros now, pb::SourceReport& report) {
  Service& service = services_.at(name);
  pb::Workload workload = service.wishes.empty() ? service.told : pb::Workload();
  workload.set_name(name);
  std::set<std::string> budget_names;
  AddBudgetNames(service.told, budget_names);
  auto& labels = *workload.mutable_labels();
  for (const auto& [id, wish] : service.wishes) {
    labels.insert(wish->labels().begin(), wish->labels().end());
    workload.set_watched_only(workload.watched_only() || wish->watched_only());
    workload.set_longest_request_ms(std::max(workload.longest_request_ms(), wish->longest_request_ms()));
    if (wish->has_budget_ppm()) LowerBudget(wish->budget_ppm(), workload);
    AddBudgetNames(*wish, budget_names);
  }
  std::erase_if(budget_names, [&](const std::string& other) {
    return other == name || !policy_.budget_ppm().contains(other);
  });
  for (const std::string& other : budget_names) LowerBudget(policy_.budget_ppm().at(other), workload);
  labels.erase(kBudgetOf);
  if (!budget_names.empty()) labels[kBudgetOf] = fmt::to_string(fmt::join(budget_names, "; "));

  if (service.wishes.empty()) {
    absl::Time since = absl::FromUnixSeconds(now / kSecond);
    absl::ParseTime(absl::RFC3339_sec, LabelOf(workload, kGoneSince), &since, nullptr);
    labels[kGoneSince] = absl::FormatTime(absl::RFC3339_sec, since, absl::UTCTimeZone());
    const ServiceId id = catalog_.FindService(name);
    if (now - absl::ToUnixMicros(since) > kRetireAfter ||
        (id != kNoService && catalog_.service(id).source().empty())) {
      report.add_gone_workloads(name);
      services_.erase(name);
      return;
    }
  }
  if (is_first_ || !MessageDifferencer::Equals(workload, service.told))
    *report.add_workloads() = service.told = workload;
}

std::map<std::string, std::vector<std::string>> Adopter::AwardAddresses() const {
  struct Claimants {
    std::set<std::string> present;
    std::set<std::string> silent;
  };
  std::map<Address, Claimants> claims;
  for (const auto& [name, host] : hosts_) {
    const HostId id = catalog_.FindHost(name);
    const bool speaks = host.report && !host.silent;
    if (!speaks && id == kNoHost) continue;
    for (const std::string& text : speaks ? host.report->addresses() : catalog_.host(id).addresses()) {
      const std::optional<Address> address = Address::Parse(text);
      if (address && !address->IsLoopback() && *address != Address())
        (host.silent ? claims[*address].silent : claims[*address].present).insert(name);
    }
  }
  for (const pb::Catalog::Service& service : catalog_.data().services()) {
    for (const pb::Catalog::Listener& listener : service.listeners()) {
      if (!service.retired()) claims.erase(Address::Parse(listener.address()).value_or(Address()));
    }
  }
  std::map<std::string, std::vector<std::string>> awarded;
  for (const auto& [address, claimants] : claims) {
    const HostId owner = catalog_.listed().FindHost(address);
    const std::set<std::string>& best = claimants.present.empty() ? claimants.silent : claimants.present;
    if (best.size() == 1 && (owner == kNoHost || catalog_.host(owner).source() == kAgentsSource))
      awarded[*best.begin()].push_back(address.ToString());
  }
  return awarded;
}

void Adopter::ReviewHosts(Micros now, pb::SourceReport& report) {
  std::map<std::string, std::vector<std::string>> awarded = AwardAddresses();
  silences_.clear();
  for (HostId id = 0; id < catalog_.host_count(); ++id) {
    const auto found = hosts_.find(catalog_.host(id).name());
    if (found == hosts_.end()) continue;
    Host& host = found->second;
    pb::Catalog::Host entry = catalog_.host(id);
    if (entry.source() == kAgentsSource) {
      *entry.mutable_addresses() = {awarded[entry.name()].begin(), awarded[entry.name()].end()};
      if (host.report && !host.silent) entry.clear_silent_since_us();
      if (entry.silent_since_us() == 0 && now - host.heard_at > kEndAfter)
        entry.set_silent_since_us(host.heard_at);
      entry.set_retired(entry.silent_since_us() != 0 && now - entry.silent_since_us() > kRetireAfter);
      if (entry.silent_since_us() != catalog_.host(id).silent_since_us())
        silences_[entry.name()] = entry.silent_since_us();
    }
    if (entry.retired() || !MayAdoptOn(entry, catalog_.data())) {
      if (!std::exchange(host.told, "").empty()) report.add_gone_hosts(entry.name());
      continue;
    }
    pb::SourceHost node;
    node.set_name(entry.name());
    node.set_site(entry.site());
    node.set_spared(host.spared);
    *node.mutable_addresses() = entry.addresses();
    if (host.silent && !host.placed.empty())
      node.set_doubt("its agent no longer reaches the controllers' join port");
    if (std::exchange(host.told, node.SerializeAsString()) != node.SerializeAsString())
      *report.add_hosts() = node;
  }
}

}  // namespace ripplemap::controller
