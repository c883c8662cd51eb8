#include "roles/controller/limits/rules.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <set>

#include "engine/budget/connection.h"
#include "formats/records/program.h"

namespace ripplemap::controller {
namespace {
using Rule = AdoptionRules::Rule;

std::string ShortName(const std::string& host) {
  return absl::AsciiStrToLower(host.substr(0, host.find('.')));
}

std::string HostKey(const std::string& host) { return "host " + ShortName(host); }
std::string UnitKey(const std::string& unit) {
  return absl::StrCat("unit ", absl::StripSuffix(unit, std::string(kServiceUnit)));
}
std::string PortKey(uint32_t port) { return absl::StrCat("port ", port); }

std::string KeyOf(const Rule& rule) {
  const auto is_exact = [](const std::string& text) {
    return !text.empty() && text.find('*') == std::string::npos;
  };
  if (is_exact(rule.host())) return HostKey(rule.host());
  if (is_exact(rule.unit())) return UnitKey(rule.unit());
  return rule.port() != 0 ? PortKey(rule.port()) : "";
}

// CMDBs and hosts disagree on case, and on whether a name has its domain.
bool FitsHost(const std::string& pattern, const std::string& host) {
  if (MatchesPattern(absl::AsciiStrToLower(pattern), absl::AsciiStrToLower(host))) return true;
  if (pattern.find('.') == std::string::npos) return MatchesPattern(ShortName(pattern), ShortName(host));
  return host.find('.') == std::string::npos && ShortName(pattern) == ShortName(host);
}

std::set<uint32_t> PortsOf(const pb::Sighted& program) {
  std::set<uint32_t> ports(program.own_ports().begin(), program.own_ports().end());
  for (const pb::WorkloadPort& port : program.ports()) ports.insert(port.port());
  return ports;
}

bool Fits(const Rule& rule, const std::string& host, const std::set<uint32_t>& ports,
          const std::function<bool(const pb::Catalog::Program&)>& has_name) {
  std::array<pb::Catalog::Program, 3> names;
  names[0].set_unit(rule.unit());
  names[1].set_container(rule.container());
  names[2].set_command(rule.command());
  return (rule.host().empty() || FitsHost(rule.host(), host)) &&
         (rule.port() == 0 || ports.contains(rule.port())) &&
         std::ranges::all_of(names,
                             [&](const auto& name) { return name.ByteSizeLong() == 0 || has_name(name); });
}

}  // namespace

std::string SubjectOf(const Rule& rule) {
  std::vector<std::string> words = {rule.host(), rule.unit(), rule.container(), rule.command(),
                                    rule.port() == 0 ? "" : std::to_string(rule.port())};
  std::erase(words, "");
  return absl::StrJoin(words, " ");
}

bool Names(const pb::Catalog::Program& listed, const pb::Sighted& program) {
  return IsProgram(
             listed,
             {.unit = program.unit(), .container = program.container(), .command = program.command()}) ||
         (!listed.container().empty() && listed.container() == program.program().container());
}

bool MayName(const pb::Catalog::Program& listed, const Traces& traces) {
  return std::ranges::any_of(traces.units,
                             [&](const auto& name) { return IsProgram(listed, {.unit = name}); }) ||
         std::ranges::any_of(traces.containers,
                             [&](const auto& name) { return IsProgram(listed, {.container = name}); }) ||
         std::ranges::any_of(traces.commands,
                             [&](const auto& name) { return IsProgram(listed, {.command = name}); });
}

Traces TracesOf(const pb::Sighted& program) {
  Traces traces = Traces::Of(program.traces());
  traces.Add({.units = {program.unit()},
              .containers = {program.container(), program.program().container()},
              .commands = {program.command()},
              .ports = PortsOf(program)});
  return traces;
}

pb::Sighted ProgramOf(const pb::WorkloadInstance& instance) {
  pb::Sighted program;
  program.set_unit(instance.unit());
  program.set_container(instance.container());
  program.set_command(instance.command());
  program.mutable_program()->set_unit(instance.unit());
  program.mutable_program()->set_container(instance.container());
  *program.mutable_ports() = instance.host_ports();
  return program;
}

AdoptionRules::AdoptionRules(const pb::Catalog& catalog) : catalog_(catalog) {
  for (int i = 0; i < catalog.adopt_size(); ++i) {
    const Rule& rule = catalog.adopt(i);
    by_key_[KeyOf(rule)].push_back(i);
    exempts_anywhere_ |= rule.holds() == Rule::EXEMPT && rule.host().empty();
    if (rule.host().find('*') != std::string::npos) by_key_[HostKey("*")].push_back(i);
  }
}

std::set<int, std::greater<>> AdoptionRules::Candidates(const std::string& host, const Traces& traces) const {
  std::vector<std::string> keys = {"", HostKey(host)};
  std::ranges::transform(traces.units, std::back_inserter(keys), UnitKey);
  std::ranges::transform(traces.ports, std::back_inserter(keys), PortKey);
  std::set<int, std::greater<>> last_first;
  for (const std::string& key : keys) {
    if (const auto found = by_key_.find(key); found != by_key_.end())
      last_first.insert(found->second.begin(), found->second.end());
  }
  return last_first;
}

std::vector<Rule> AdoptionRules::IdleExemptions(const pb::Catalog& published) const {
  std::set<int, std::greater<>> used;
  std::set<std::string> adopted;
  for (const pb::WorkloadInstance& instance : published.leases().instances()) {
    if (!instance.pod_uid().empty()) continue;
    adopted.insert(instance.workload());
    for (const int position : ExemptionsOf(instance.host(), TracesOf(ProgramOf(instance))))
      used.insert(position);
  }
  for (const auto& [host, rows] : InstancesIn(published)) {
    for (const auto& [key, row] : rows) {
      if (!adopted.contains(key.service)) continue;
      for (const int position : ExemptionsOf(host, row.traces)) used.insert(position);
    }
  }
  std::vector<Rule> idle;
  for (int position = 0; position < catalog_.adopt_size(); ++position) {
    const Rule& rule = catalog_.adopt(position);
    if (rule.holds() == Rule::EXEMPT && rule.command().empty() && !used.contains(position))
      idle.push_back(rule);
  }
  return idle;
}

bool AdoptionRules::ExemptsOn(const std::string& host) const {
  const auto exempts = [&](int position) {
    return catalog_.adopt(position).holds() == Rule::EXEMPT &&
           FitsHost(catalog_.adopt(position).host(), host);
  };
  for (const std::string& key : {HostKey(host), HostKey("*")}) {
    const auto found = by_key_.find(key);
    if (found != by_key_.end() && std::ranges::any_of(found->second, exempts)) return true;
  }
  return !ExemptionsOf(host, {}).empty();
}

std::vector<int> AdoptionRules::ExemptionsOf(const std::string& host, const Traces& traces) const {
  std::vector<int> positions;
  std::ranges::copy_if(Candidates(host, traces), std::back_inserter(positions), [&](int position) {
    return at(position).holds() == Rule::EXEMPT &&
           Fits(at(position), host, traces.ports, [&](const auto& name) { return MayName(name, traces); });
  });
  return positions;
}

bool AdoptionRules::MayExempt(const std::string& host, const Traces& leased) const {
  return std::ranges::any_of(catalog_.adopt(), [&](const Rule& rule) {
    const bool has_all_ports = leased.containers.empty() && !leased.ports.empty();
    return rule.holds() == Rule::EXEMPT &&
           Fits(rule, host, has_all_ports ? leased.ports : std::set{rule.port()}, [&](const auto& name) {
             return name.unit().empty() || leased.units.empty() || MayName(name, leased);
           });
  });
}

bool AdoptionRules::AllowsByName(const std::string& host, const pb::Sighted& program) const {
  const auto names = [](const std::string& pattern, const std::string& own) {
    return !own.empty() && !pattern.empty() && pattern.find('*') == std::string::npos;
  };
  return std::ranges::any_of(Candidates(host, TracesOf(program)), [&](int position) {
    const Rule& rule = at(position);
    return rule.holds() == Rule::ALLOW &&
           (rule.port() != 0 || names(rule.unit(), program.program().unit()) ||
            names(rule.container(), program.program().container())) &&
           Fits(rule, host, PortsOf(program), [&](const auto& name) { return Names(name, program); });
  });
}

std::optional<Rule> AdoptionRules::Judge(const std::string& host, const pb::Sighted& program) const {
  const Traces traces = TracesOf(program);
  std::optional<Rule> verdict;
  if (!ExemptionsOf(host, traces).empty()) verdict.emplace().set_holds(Rule::EXEMPT);
  for (const int position : Candidates(host, traces)) {
    Rule rule = at(position);
    const auto fits_by = [&](const std::set<uint32_t>& ports) {
      return Fits(rule, host, ports, [&](const auto& name) { return Names(name, program); });
    };
    if (!fits_by(traces.ports)) continue;
    // A port that is not yet a service's brings a rule's limits, and lifts none.
    if (!fits_by(PortsOf(program))) {
      if (rule.holds() == Rule::ALLOW) rule.clear_holds();
      if (!rule.ignore()) rule.clear_ignore();
      if (rule.longest_request_ms() < kDefaultLongestRequestMs) rule.clear_longest_request_ms();
      if (rule.holds() != Rule::WATCH && !rule.ignore() && rule.longest_request_ms() == 0) continue;
    }
    Rule& sum = verdict ? *verdict : verdict.emplace();
    const bool exempt = sum.holds() == Rule::EXEMPT;
    sum.MergeFrom(rule);
    if (exempt) sum.set_holds(Rule::EXEMPT);
  }
  if (!verdict) return std::nullopt;
  // Only a service on the map can be spared.
  if (verdict->holds() == Rule::EXEMPT) verdict->set_ignore(false);
  verdict->set_name(absl::StrReplaceAll(verdict->name(), {{"{host}", host}, {"{name}", program.name()}}));
  return verdict;
}

}  // namespace ripplemap::controller
