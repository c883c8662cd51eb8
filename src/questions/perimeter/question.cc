#include "questions/perimeter/question.h"

#include <absl/strings/ascii.h>

#include "plumbing/base/file.h"
#include "questions/perimeter/dry_run.h"
#include "questions/perimeter/in_force.h"
#include "questions/perimeter/policy_dry_run.h"
#include "questions/perimeter/rule_names.h"
#include "questions/perimeter/trial.h"

namespace ripplemap::perimeter {
namespace {

std::vector<std::string> WarningsOf(const Verdicts& verdicts) {
  const pb::Perimeter answer = verdicts.Answer(/*limit=*/0);
  std::vector<std::string> warnings(answer.warnings().begin(), answer.warnings().end());
  if (answer.blocked_count() > 0) {
    warnings.push_back(fmt::format("These rules may cut {} that no edge proves; their first lines list them.",
                                   query::Count(answer.blocked_count(), "channel")));
  }
  return warnings;
}

void RequireNoCheck(const Question& question) {
  if (question.against || question.noted) throw Error("a check prints a table, JSON or CSV, not rules");
}

void WarnIfOutside(const Perimeter& perimeter, const Target& target, Written& written) {
  if (target.host == kNoHost || perimeter.HostsAMember(target.host)) return;
  const bool guards_stopped = !target.lifts_stopped && perimeter.stopped().contains(target.host);
  written.warnings.push_back(fmt::format(
      fmt::runtime(guards_stopped ? "STOPPED: what ran inside the perimeter on {} has stopped. Its "
                                    "rules guard the ports that it had, and limit no egress."
                                  : "NOT GUARDED: {} runs nothing inside the perimeter, so its "
                                    "rules guard none of its own addresses."),
      perimeter.graph().catalog().host(target.host).name()));
}

Written WriteNftablesFile(const query::Graph& graph, const Question& question) {
  if (question.hosts.size() > 1) throw Error("a file is for one host or for all; --out writes one for each");
  const Perimeter perimeter(graph, question.request);
  const Firewall firewall(perimeter);
  const HostId host = question.hosts.empty() ? kNoHost : RequireHost(graph, question.hosts.front());
  const auto left = std::ranges::find(perimeter.left(), host, &Renaming::host);
  if (left != perimeter.left().end() && !perimeter.HostsAMember(host) && !perimeter.stopped().contains(host))
    throw Error("no rules are written, since {}", perimeter.Describe(*left));
  const Target target = {question.name, host, question.trial};
  Written written = {firewall.ToNftables(target), WarningsOf(firewall.verdicts())};
  WarnIfOutside(perimeter, target, written);
  return written;
}

// A name may have any letter, so those that mean something in a path are written as %XX.
std::string FolderOf(const std::string& host) {
  std::string folder;
  for (const char c : host) {
    const bool plain = absl::ascii_isalnum(c) || c == '_' || ((c == '-' || c == '.') && !folder.empty());
    folder += plain ? std::string(1, c) : fmt::format("%{:02X}", static_cast<unsigned char>(c));
  }
  return folder;
}

// A host that was renamed is retired too, so its old name's file must not lift the new one's rules.
std::string FileOf(const Firewall& firewall, Target target) {
  const Catalog& catalog = firewall.perimeter().graph().catalog();
  const pb::Catalog::Host& host = catalog.host(target.host);
  if (!host.retired()) return firewall.ToNftables(target);
  for (const std::string& address : host.addresses()) {
    target.host = catalog.FindHost(Address::Parse(address).value_or(Address()));
    if (target.host != kNoHost) return firewall.ToNftables(target);
  }
  return "# This host has left the catalog, so this lifts its rules.\n" + LiftNftables(target);
}

}  // namespace

pb::Perimeter Answer(const Perimeter& perimeter, const Question& question, size_t limit) {
  if (question.trial || !question.hosts.empty())
    throw Error("a trial and a host are only for the format nftables");
  const auto is_workload = [&](const auto& member) {
    return perimeter.clusters().OfService(member.first) != nullptr;
  };
  pb::Perimeter answer =
      std::ranges::all_of(perimeter.members(), is_workload) && perimeter.has_left_out()
          ? NetworkPolicies(perimeter.graph(), question.request, question.pod_label).verdicts().Answer(limit)
          : AnswerByRules(perimeter, limit);
  WarnOfUnknownPods(perimeter, answer);
  if (question.against) CompareRules(perimeter, *question.against, question.name, question.pod_label, answer);
  if (question.noted) ReadTrial(perimeter, *question.noted, question.name, answer);
  return answer;
}

void AddDryRun(const Perimeter& perimeter, const Question& question,
               const std::function<traffic::Traffic()>& read, pb::Perimeter& answer) {
  std::optional<Firewall> firewall;
  if (!perimeter.members().empty()) firewall.emplace(perimeter);
  const traffic::Traffic traffic = read();
  if (firewall) *answer.mutable_dry_run() = DryRun(*firewall, traffic);
  if (perimeter.has_left_out()) {
    AddPolicyDryRun(NetworkPolicies(perimeter.graph(), question.request, question.pod_label), traffic,
                    *answer.mutable_dry_run());
  }
  for (const std::string& warning : WarnOfOpenContainers(perimeter, traffic)) answer.add_warnings(warning);
  for (const std::string& gap : traffic.gaps) query::Warn(gap, *answer.mutable_unknowns());
}

Written Write(const query::Graph& graph, const Question& question, const std::string& format) {
  if (format == "review" && !question.against) {
    const Perimeter perimeter(graph, question.request);
    const pb::Perimeter answer = question.noted ? Answer(perimeter, question, /*limit=*/0) : pb::Perimeter();
    return {perimeter.ToReview(answer.trial()), {answer.warnings().begin(), answer.warnings().end()}};
  }
  RequireNoCheck(question);
  if (format == "nftables") return WriteNftablesFile(graph, question);
  if (question.trial || !question.hosts.empty())
    throw Error("policies have no trial, and are the same for all hosts");
  const NetworkPolicies policies(graph, question.request, question.pod_label);
  return {policies.ToYaml(question.name), WarningsOf(policies.verdicts())};
}

Written WriteForEachHost(const query::Graph& graph, const Question& question,
                         const std::filesystem::path& folder) {
  RequireNoCheck(question);
  CheckRuleName(question.name);
  const Perimeter perimeter(graph, question.request);
  const Firewall firewall(perimeter);
  firewall.RequireGuards();
  const auto path_of = [&](HostId host, bool trial) {
    return folder / FolderOf(graph.catalog().host(host).name()) /
           (question.name + (trial ? "_trial.nft" : ".nft"));
  };
  Written written = {.warnings = WarningsOf(firewall.verdicts())};
  std::map<HostId, Target> targets;
  for (const std::string& name : question.hosts) {
    const HostId host = RequireHost(graph, name);
    // Naming a host is the order to lift the rules that were kept for its stopped members.
    targets[host] = {question.name, host, question.trial, /*lifts_stopped=*/exists(path_of(host, false))};
    WarnIfOutside(perimeter, targets[host], written);
  }
  for (HostId host = 0; host < graph.catalog().host_count(); ++host) {
    const pb::Catalog::Host& entry = graph.catalog().host(host);
    if (entry.retired() && graph.catalog().FindHost(entry.name()) != kNoHost) continue;
    const bool has_file = exists(path_of(host, false)) || exists(path_of(host, true));
    if (perimeter.HostsAMember(host) || has_file != perimeter.stopped().contains(host))
      targets.try_emplace(host, Target{question.name, host, question.trial});
    if (has_file && !targets.contains(host)) {
      written.warnings.push_back(
          fmt::format("KEPT: {0} has run a service inside, and may still or again, so its file stays as it "
                      "was. If that has left for good, lift the rules with --host {0}.",
                      entry.name()));
    }
  }
  std::map<HostId, std::string> files;
  for (const auto& [host, target] : targets) files[host] = FileOf(firewall, target);
  for (const Renaming& left : perimeter.left()) {
    const std::string& host = graph.catalog().host(left.host).name();
    if (files.contains(left.host) && std::ranges::count(question.hosts, host) == 0 && !question.trial &&
        exists(path_of(left.host, false)) &&
        !std::ranges::includes(PortsGuardedBy(files.at(left.host), left.from),
                               PortsGuardedBy(ReadFile(path_of(left.host, false)), left.from))) {
      throw Error("no rules are written, since {}. Add it, or lift its rules with --host {}",
                  perimeter.Describe(left), host);
    }
  }

  for (const auto& [host, text] : files) {
    const std::filesystem::path path = path_of(host, question.trial);
    CreateFolderDurably(path.parent_path());
    WriteFileDurably(path, text);
    if (!question.trial) std::filesystem::remove(path_of(host, true));
    written.text += path.string() + "\n";
  }
  return written;
}

}  // namespace ripplemap::perimeter
