#include "roles/controller/members/names.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <regex>

#include "engine/catalog/program_names.h"
#include "roles/controller/limits/rules.h"

namespace ripplemap::controller {
namespace {

constexpr std::array kKinds = {"unit", "container", "process"};

// Without their versions.
std::set<std::string> StemsOf(const std::set<std::string>& commands) {
  static const std::regex kVersion(R"(([-_.]v?)?\d.*)");
  std::set<std::string> stems;
  for (const std::string& command : commands) stems.insert(std::regex_replace(command, kVersion, ""));
  return stems;
}

// Only a server's command is steady enough to go by, and an interpreter's may be its script's elsewhere.
bool AreUnrelated(const Traces& a, const Traces& b) {
  const auto is_known_server = [](const Traces& one) { return !one.ports.empty() && !one.commands.empty(); };
  const auto is_telling = [](const Traces& one) { return std::ranges::none_of(one.commands, IsInterpreter); };
  const auto meet = [](const auto& one, const auto& other) {
    return std::ranges::find_first_of(one, other) != one.end();
  };
  return is_known_server(a) && is_known_server(b) && !meet(StemsOf(a.commands), StemsOf(b.commands)) &&
         (!meet(a.ports, b.ports) || (is_telling(a) && is_telling(b)));
}

// Whether the instance has its name from its own workload. A rule may give any name to anything.
bool IsNamedForItself(const InstanceId& id, const InstanceRow& row, const std::string& workload) {
  if (id.HasWorkload()) return id.service == workload || id.service.starts_with(workload + "-");
  return row.traces.commands.contains(id.service) ||
         std::ranges::any_of(row.traces.ports, [&](uint32_t port) {
           return absl::StrContains(id.service + "-", absl::StrCat("-", port, "-"));
         });
}

}  // namespace

ServiceNames::Claim ServiceNames::ClaimOf(const InstanceId& id) {
  const std::string workload = id.WorkloadName();
  return {.has_suffix = id.HasWorkload() && id.service != workload,
          .kind = !id.unit.empty()   ? 0
                  : id.HasWorkload() ? 1
                                     : 2,
          .workload = workload};
}

ServiceNames::ServiceNames(const InstanceTable& table) {
  for (const auto& [host, rows] : table) {
    for (const auto& [stored, row] : rows) {
      InstanceId id = stored;
      id.service = std::string(absl::StripSuffix(stored.service, kAdoptedSuffix));
      traces_[id.service].Add(row.traces);
      const Claim claim = ClaimOf(id);
      if (!IsNamedForItself(id, row, claim.workload)) continue;
      Claim& least = claims_.try_emplace(id.service, claim).first->second;
      least = std::min(least, claim);
    }
  }
}

std::string ServiceNames::Give(const pb::Sighted& program, const HostInstances& known) {
  InstanceId id = {program.name(), program.program().unit(), program.program().container()};
  const std::string kind = kKinds.at(ClaimOf(id).kind);
  const auto with = [&](const std::string& suffix) { return program.name() + "-" + suffix; };
  const auto had = std::ranges::find_if(known, [&](const auto& row) {
    return (row.first.SharesWorkload(id) &&
            std::ranges::count(row.second.traces.commands, row.first.service, with) > 0);
  });
  if (known.contains({with(kind), id.unit, id.container})) {
    id.service = with(kind);
  } else if (id.HasWorkload() && !known.contains(id)) {
    if (had != known.end()) {
      id.service = had->first.service;
    } else if (!program.command().empty() && AreUnrelated(TracesOf(program), traces_[id.service])) {
      id.service = with(program.command());
    }
  }
  while (claims_.try_emplace(id.service, ClaimOf(id)).first->second != ClaimOf(id)) id.service += "-" + kind;
  traces_[id.service].Add(TracesOf(program));
  return id.service;
}

}  // namespace ripplemap::controller
