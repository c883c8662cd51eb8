// What the adopter keeps in an instance's row, and the limits that rest on that.
#include <fmt/format.h>

#include <algorithm>

#include "roles/controller/members/adopter.h"

namespace ripplemap::controller {
namespace {
using Rule = AdoptionRules::Rule;

constexpr Micros kWarningPeriod = 15 * kSecond;

std::string PlaceOf(const pb::Sighted& program) {
  return fmt::format("{}/{}/{}", program.unit(), program.container(), program.command());
}

// Whether one of the host's programs with that command is under a limit.
bool LimitsCommand(const std::string& host, const std::string& command, const HostInstances& known,
                   const Orders& orders, const Background& background) {
  return std::ranges::any_of(known, [&](const auto& entry) {
    return entry.second.traces.commands.contains(command) &&
           (background.limited_as.contains(entry.first.service) ||
            LimitsOn(host, known, orders).contains(entry.first.service));
  });
}

// A stopped container keeps its address, where it will most likely start again, until another is seen there.
void ClearTakenAddresses(const pb::HostSurvey& survey, const HostInstances& known, HostInstances& found) {
  const auto is_taken = [&](const ServiceSocket& socket) {
    return std::ranges::any_of(survey.programs(), [&](const pb::Sighted& program) {
      return std::ranges::count(program.addresses(), socket.address, Address::Parse) > 0;
    });
  };
  for (const auto& [id, row] : known) {
    if (!found.contains(id) && std::ranges::any_of(row.container_sockets, is_taken)) found[id] = {};
  }
}

}  // namespace

bool Adopter::IsExempt(const pb::Workload& workload) {
  return workload.has_budget_ppm() && workload.budget_ppm() == 0;
}

// Its row takes them over from its lease, which is about to end.
void Adopter::KeepAddresses(const std::string& host, const pb::WorkloadInstance& instance) {
  const auto known = table_[host].find({instance.workload(), instance.unit(), instance.container()});
  if (known == table_[host].end()) return;
  InstanceRow row = known->second;
  for (const ServiceSocket& socket : known->second.container_sockets) {
    for (const std::string& text : instance.addresses())
      row.container_sockets.insert({Address::Parse(text).value_or(Address()), socket.port, socket.protocol});
  }
  Remember(host, {{known->first, row}});
}

Background Adopter::BackgroundOf(const Host& host, const pb::HostSurvey& survey,
                                 const HostInstances& known) const {
  Background background;
  for (const auto& [key, row] : known) {
    // A new agent may leave out what still runs, unless it has reported that before.
    if (!survey.settled() && !host.reported.contains(key.service)) background.unseen.insert(key.service);
    const auto service = services_.find(key.service);
    if (service == services_.end() || !service->second.told.has_budget_ppm()) continue;
    (background.limited_as[key.service] = InheritedFrom(service->second.told)).insert(key.service);
  }
  return background;
}

void Adopter::Trace(const std::string& name, Host& host, const pb::HostSurvey& survey,
                    std::span<Naming> namings) {
  const HostInstances& known = table_[name];
  const Background background = BackgroundOf(host, survey, known);
  host.reported.clear();
  const std::set<uint32_t> early = std::exchange(host.early_ports, {});
  const std::set<std::string> early_places = std::exchange(host.early_places, {});
  const auto is_early = [&](uint32_t port) { return early.contains(port); };
  for (Naming& naming : namings) {
    host.reported.insert(naming.service);
    naming.stands_apart |= std::ranges::any_of(naming.program.ports(), is_early, &pb::WorkloadPort::port) ||
                           (naming.program.has_program() && early_places.contains(PlaceOf(naming.program)));
  }
  for (const pb::Sighted& newcomer : survey.newcomers()) {
    const bool is_free = !LimitsCommand(name, newcomer.command(), known, orders(), background);
    if (is_free || std::ranges::any_of(newcomer.own_ports(), is_early))
      host.early_ports.insert(newcomer.own_ports().begin(), newcomer.own_ports().end());
    if (is_free || early_places.contains(PlaceOf(newcomer))) host.early_places.insert(PlaceOf(newcomer));
  }
  HostInstances found = TracePrograms(name, namings, known, orders(), background);
  ClearTakenAddresses(survey, known, found);
  Remember(name, found);
}

// A row that was made from a lease has no command, so it can't show that a rule has ceased to fit.
bool Adopter::StaysExempt(const std::string& name, const Host& host, const std::string& service,
                          const Traces& traces) const {
  const auto is_reported = [&](const auto& entry) {
    return entry.second.wish.name() == service && !entry.second.wanted_name.empty();
  };
  return traces.commands.empty() && services_.contains(service) && IsExempt(services_.at(service).told) &&
         std::ranges::none_of(host.placed, is_reported) && rules_->MayExempt(name, traces);
}

void Adopter::ReviewLimits(const std::string& name, Host& host) {
  host.exemptions.clear();
  const pb::HostSurvey& survey = host.report ? *host.report : pb::HostSurvey::default_instance();
  for (const auto* programs : {&survey.programs(), &survey.newcomers()}) {
    for (const pb::Sighted& program : *programs)
      std::ranges::copy(rules_->ExemptionsOf(name, TracesOf(program)),
                        std::inserter(host.exemptions, host.exemptions.end()));
  }
  bool spared = !host.exemptions.empty() || rules_->ExemptsOn(name) ||
                (host.unknown_until != 0 && rules_->ExemptsAnywhere());
  std::map<std::string, Limit> limits = LimitsOn(name, table_[name], orders());
  for (const auto& [key, row] : table_[name]) {
    if (StaysExempt(name, host, key.service, row.traces))
      limits[key.service].budget_ppm = limits[key.service].imposed_ppm = 0;
    if (!limits.contains(key.service) && services_.contains(key.service) &&
        limits_[key.service].erase(name) > 0)
      changed_services_.insert(key.service);
  }
  for (const auto& [service, limit] : limits) {
    spared |= limit.imposed_ppm == 0;
    if (std::exchange(limits_[service][name], limit) != limit && services_.contains(service))
      changed_services_.insert(service);
  }
  hosts_are_due_ |= std::exchange(host.spared, spared) != spared;
}

// It may be misspelt, or its program may have changed beyond recognition.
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
                         "no running program fits the exemption of {}{}. If that has moved or changed, "
                         "correct the rule",
                         idle[0], idle.size() > 1 ? fmt::format(", nor {} more", idle.size() - 1) : "");
  }
  if (!warning_.empty()) report.add_warnings(warning_);
}

}  // namespace ripplemap::controller
