#include "roles/controller/members/rules.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <set>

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

bool Fits(const Rule& rule, const std::string& host, const pb::Sighted& program) {
  std::array<pb::Catalog::Program, 3> names;
  names[0].set_unit(rule.unit());
  names[1].set_container(rule.container());
  names[2].set_command(rule.command());
  return (rule.host().empty() || FitsHost(rule.host(), host)) &&
         (rule.port() == 0 || PortsOf(program).contains(rule.port())) &&
         std::ranges::all_of(
             names, [&](const auto& name) { return name.ByteSizeLong() == 0 || Names(name, program); });
}

}  // namespace

std::string SubjectOf(const Rule& rule) {
  std::vector<std::string> words = {rule.host(), rule.unit(), rule.container(), rule.command(),
                                    rule.port() == 0 ? "" : std::to_string(rule.port())};
  std::erase(words, "");
  return absl::StrJoin(words, " ");
}

bool Names(const pb::Catalog::Program& listed, const pb::Sighted& program) {
  return IsProgram(listed,
                   {.unit = program.unit(), .container = program.container(), .command = program.command()});
}

AdoptionRules::AdoptionRules(const pb::Catalog& catalog) : catalog_(catalog) {
  for (int i = 0; i < catalog.adopt_size(); ++i) {
    const Rule& rule = catalog.adopt(i);
    by_key_[KeyOf(rule)].push_back(i);
    if (rule.host().find('*') != std::string::npos) by_key_[HostKey("*")].push_back(i);
  }
}

std::set<int, std::greater<>> AdoptionRules::Fitting(const std::string& host,
                                                     const pb::Sighted& program) const {
  std::vector<std::string> keys = {"", HostKey(host), UnitKey(program.unit())};
  for (const uint32_t port : PortsOf(program)) keys.push_back(PortKey(port));
  std::set<int, std::greater<>> last_first;
  for (const std::string& key : keys) {
    if (const auto found = by_key_.find(key); found != by_key_.end())
      last_first.insert(found->second.begin(), found->second.end());
  }
  std::erase_if(last_first, [&](int position) { return !Fits(catalog_.adopt(position), host, program); });
  return last_first;
}

std::vector<Rule> AdoptionRules::IdleExemptions(const pb::Leases& leases) const {
  std::set<int, std::greater<>> used;
  for (const pb::WorkloadInstance& instance : leases.instances()) {
    pb::Sighted program;
    program.set_unit(instance.unit());
    program.set_container(instance.container());
    *program.mutable_ports() = instance.host_ports();
    if (instance.pod_uid().empty()) used.merge(Fitting(instance.host(), program));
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

std::vector<int> AdoptionRules::ExemptionsOf(const std::string& host, const pb::Sighted& program) const {
  std::vector<int> positions;
  std::ranges::copy_if(Fitting(host, program), std::back_inserter(positions),
                       [&](int position) { return catalog_.adopt(position).holds() == Rule::EXEMPT; });
  return positions;
}

std::optional<Rule> AdoptionRules::Judge(const std::string& host, const pb::Sighted& program) const {
  std::optional<Rule> verdict;
  for (const int position : Fitting(host, program)) {
    const Rule& rule = catalog_.adopt(position);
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
