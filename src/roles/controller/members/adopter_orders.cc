// What the rules mean for the instances that an agent does not report: those that have stopped, those of a
// silent host, and those that have been given another name.
#include <fmt/format.h>

#include <algorithm>

#include "engine/catalog/budgets.h"
#include "roles/controller/members/adopter.h"

namespace ripplemap::controller {
namespace {
using Rule = AdoptionRules::Rule;

// A row has each command and unit that its programs have had, and doesn't say which is the present one.
std::vector<pb::Sighted> VariantsOf(pb::Sighted program, const InstanceRow& row) {
  const auto or_own = [](const std::set<std::string>& known, const std::string& own) {
    return known.empty() || !own.empty() ? std::set{own} : known;
  };
  *program.mutable_traces() = row.traces.ToMessage();
  for (const ServiceSocket& socket : row.container_sockets) program.add_own_ports(socket.port);
  std::vector<pb::Sighted> variants;
  for (const std::string& unit : or_own(row.traces.units, program.unit())) {
    for (const std::string& command : or_own(row.traces.commands, program.command())) {
      pb::Sighted& variant = variants.emplace_back(program);
      variant.set_unit(unit);
      variant.set_command(command);
    }
  }
  return variants;
}

// The programs that a row stands for: its workload, or else one at each port.
std::vector<pb::Sighted> ProgramsOf(const InstanceId& id, const InstanceRow& row) {
  pb::WorkloadInstance instance;
  instance.set_unit(id.unit);
  instance.set_container(id.container);
  std::vector<pb::Sighted> programs;
  for (const uint32_t port : row.traces.ports) {
    if (programs.empty() || !id.HasWorkload()) programs.push_back(ProgramOf(instance));
    programs.back().add_ports()->set_port(port);
  }
  if (programs.empty()) programs.push_back(ProgramOf(instance));
  return programs;
}

// As the agent would name it.
std::string OwnNameOf(const InstanceId& id, const pb::Sighted& program) {
  if (id.HasWorkload()) return id.WorkloadName();
  if (program.ports().empty()) return program.command();
  const std::string port = fmt::format("-{}", program.ports(0).port());
  return id.service.ends_with(port) ? id.service : program.command() + port;
}

std::string NameUnder(const AdoptionRules& rules, const std::string& host, const InstanceId& id,
                      pb::Sighted program) {
  program.set_name(OwnNameOf(id, program));
  const std::string name = rules.Judge(host, program).value_or(Rule()).name();
  return name.empty() ? program.name() : name;
}

}  // namespace

void Adopter::NoteHeirs(const std::string& host, const InstanceId& id, std::set<std::string> heirs) {
  InstanceRow row = table_.at(host).at(id);
  const ServiceId service = catalog_.FindService(id.service);
  if (service != kNoService && !catalog_.service(service).leased()) heirs.clear();
  if (row.heirs == heirs) return;
  row.heirs = std::move(heirs);
  row.heirs_version = std::max(row.heirs_version, rules_->version());
  Remember(host, {{id, row}});
}

// The new rules rename an instance whether or not it runs. Its agent's next report of it has the last word.
void Adopter::RenameByRules(const AdoptionRules& earlier) {
  for (const auto& [host, rows] : table_) {
    for (const auto& [id, row] : rows) {
      std::set<std::string> heirs;
      bool some_stay = false;
      for (const pb::Sighted& program : ProgramsOf(id, row)) {
        bool moves = false;
        for (const pb::Sighted& variant : VariantsOf(program, row)) {
          const std::string name = NameUnder(*rules_, host, id, variant);
          if (name == NameUnder(earlier, host, id, variant)) continue;
          heirs.insert(FreeName(name));
          moves = true;
        }
        some_stay |= !moves;
      }
      if (!heirs.contains(id.service)) {
        if (!some_stay) NoteHeirs(host, id, std::move(heirs));
        continue;
      }
      // If it has run under another name meanwhile, its heirs stay until it has come back from there.
      const auto has_run = [&, &rows = rows, &id = id](const std::string& heir) {
        return rows.contains({heir, id.unit, id.container});
      };
      if (std::ranges::none_of(row.heirs, has_run)) NoteHeirs(host, id, {});
    }
  }
}

void Adopter::RenameAsReported(const std::string& host, std::span<const Naming> present) {
  for (const auto& entry : table_[host]) {
    const InstanceId& id = entry.first;
    const InstanceRow& row = entry.second;
    std::set<std::string> heirs;
    std::set<uint32_t> ports;
    for (const Naming& naming : present) {
      if (naming.key() != id && !IsProgramOf(id, row, naming)) continue;
      heirs.insert(naming.service);
      for (const pb::WorkloadPort& port : naming.program.ports()) ports.insert(port.port());
    }
    if (heirs.empty()) continue;
    // Of programs that share a row, one that has only stopped keeps the name.
    const auto keeps_name = [&](const pb::Sighted& program) {
      return !program.ports().empty() && !ports.contains(program.ports(0).port()) &&
             std::ranges::any_of(VariantsOf(program, row), [&](const pb::Sighted& variant) {
               return FreeName(NameUnder(*rules_, host, id, variant)) == id.service;
             });
    };
    if (heirs.contains(id.service) ||
        (!id.HasWorkload() && std::ranges::any_of(ProgramsOf(id, row), keeps_name)))
      heirs.clear();
    NoteHeirs(host, id, std::move(heirs));
  }
}

// A lease outlasts its rules and its leader. Until its program is reported again, it is under the strictest
// that the rules may say of it.
void Adopter::JudgeUnreported() {
  for (auto& [name, host] : hosts_) {
    for (auto& [id, placed] : host.placed) {
      const pb::WorkloadInstance& lease = placed.instance;
      const auto row = table_[name].find({lease.workload(), lease.unit(), lease.container()});
      pb::Workload& wish = placed.wish;
      placed.is_ignored = true;
      for (const pb::Sighted& variant :
           VariantsOf(ProgramOf(lease), row == table_[name].end() ? InstanceRow() : row->second)) {
        const Rule rule = rules_->Judge(name, variant).value_or(Rule());
        if (rule.holds() != Rule::ALLOW || rule.ignore()) wish.set_watched_only(true);
        if (rule.longest_request_ms() != 0)
          wish.set_longest_request_ms(LongerRequest(wish.longest_request_ms(), rule.longest_request_ms()));
        placed.is_ignored &= rule.ignore();
      }
    }
  }
}

// The rules can't tell a program whose agent no longer knows what it is, so none of them may allow it.
bool Adopter::HasLostItsOwner(const std::string& host, const pb::Sighted& program) {
  if (!program.unit().empty() || !program.container().empty() || !program.command().empty()) return false;
  return std::ranges::any_of(table_[host], [&](const auto& entry) {
    const Traces& traces = entry.second.traces;
    return (entry.first.HasWorkload() || !traces.commands.empty()) &&
           std::ranges::any_of(program.ports(), [&](const pb::WorkloadPort& port) {
             return traces.ports.contains(port.port());
           });
  });
}

}  // namespace ripplemap::controller
