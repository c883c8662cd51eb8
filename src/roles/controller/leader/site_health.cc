#include "roles/controller/leader/site_health.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <span>

namespace ripplemap::controller {
namespace {

constexpr size_t kCopies = 2;
constexpr Micros kAgentTimeout = 5 * kSecond;
// Agents send something twice a second. This leaves time to ask, and for the plans to get out, within 2 s.
constexpr Micros kLongestUnacknowledged = 1100 * kMillisecond;
constexpr Micros kDropShownFor = 10 * kMinute;  // as long as its alert
constexpr size_t kHostsNamed = 5;

std::string NameHosts(std::span<const std::string> hosts) {
  const auto named = hosts.first(std::min(hosts.size(), kHostsNamed));
  std::string text = fmt::format("host{} {}", hosts.size() == 1 ? "" : "s", fmt::join(named, ", "));
  if (hosts.size() > named.size()) text += fmt::format(" and {} more", hosts.size() - named.size());
  return text;
}

struct Problem {
  std::string reason;
  bool stops_holds = false;

  friend auto operator<=>(const Problem&, const Problem&) = default;
};
using HostsByProblem = std::map<Problem, std::vector<std::string>>;

void AddProblems(const HostsByProblem& hosts_by_problem, pb::ClusterStatus& status) {
  for (const auto& [problem, hosts] : hosts_by_problem) {
    AddProblem(NameHosts(hosts), problem.reason, status);
    status.mutable_problems()->rbegin()->set_stops_holds(problem.stops_holds);
    status.mutable_problems()->rbegin()->mutable_hosts()->Assign(hosts.begin(), hosts.end());
  }
}

bool TakesRecords(const CollectorStatus& collector) {
  return collector.error.empty() && collector.state.refusal().empty();
}

bool RecordsHaveStopped(std::span<const CollectorStatus> collectors) {
  for (const CollectorStatus& collector : collectors) {
    if (!collector.state.exported_hosts().empty()) return false;
    if (!collector.state.has_unacknowledged_for_us()) continue;
    if (collector.state.unacknowledged_for_us() <= kLongestUnacknowledged) return false;
  }
  return true;
}

std::string WhyNoRecordsAreSeen(std::span<const CollectorStatus> collectors) {
  const auto silent =
      std::ranges::find_if(collectors, [](const auto& collector) { return !collector.error.empty(); });
  if (silent == collectors.end()) return "none of its agents' records are being stored";
  return fmt::format("the leader can't reach collector {}, and no other is getting its agents' records",
                     silent->name);
}

std::vector<Problem> ProblemsOf(const pb::AgentHealth& health) {
  std::vector<Problem> problems;
  if (health.refused() || !health.why_not_marking().empty()) {
    problems.push_back(
        {.reason = (health.refused() ? "refused: " : "not marking: ") + health.why_not_marking(),
         .stops_holds = true});
  }
  if (!health.why_not_following().empty())
    problems.push_back(
        {"can't follow threads, so no dependency is proved there: " + health.why_not_following()});
  if (health.dropped_records() > 0 && health.since_drop_us() < kDropShownFor)
    problems.push_back({"dropped records; those spans are not tested"});
  for (const std::string& stranger : health.strangers()) problems.push_back({stranger});
  return problems;
}

void DescribeCollector(const CollectorStatus& collector, pb::ClusterStatus& status) {
  const std::string subject = "collector " + collector.name;
  if (!collector.error.empty()) {
    AddProblem(subject, "out of reach: " + collector.error, status);
  } else if (!collector.state.refusal().empty()) {
    AddProblem(subject, "refuses records: " + collector.state.refusal(), status);
  } else if (!collector.state.caught_up()) {
    AddProblem(subject, "catching up", status);
  }
}

// A collector may have thousands of exporters. By name, what concerns them all comes first.
void DescribeExports(const CollectorStatus& collector, pb::ClusterStatus& status) {
  constexpr size_t kMostShown = 8;
  const std::string subject = "collector " + collector.name;
  const auto& reported = collector.state.export_problems();
  size_t shown = 0;
  for (const auto& [part, why] : std::map<std::string, std::string>(reported.begin(), reported.end())) {
    if (shown++ < kMostShown) AddProblem(subject, fmt::format("{}: {}", part, why), status);
  }
  if (shown > kMostShown)
    AddProblem(subject, fmt::format("its /healthz has the problems of {} more exporters", shown - kMostShown),
               status);
}

void DescribeRetention(const CollectorStatus& collector, std::span<const CollectorStatus> peers,
                       pb::ClusterStatus& status) {
  const Micros own = collector.state.retention_us();
  if (own > 0 &&
      std::ranges::any_of(peers, [&](const auto& peer) { return peer.state.retention_us() > own; })) {
    AddProblem("collector " + collector.name,
               fmt::format("retention_minutes is {}, less than a peer's, so the others hold its share",
                           own / kMinute),
               status);
  }
}

// A peer that nobody reaches has a problem of its own.
void DescribeCuts(const CollectorStatus& collector, std::span<const CollectorStatus> peers,
                  pb::ClusterStatus& status) {
  for (const CollectorStatus& peer : peers) {
    if (peer.error.empty() && std::ranges::count(collector.state.unreached(), peer.name) > 0)
      AddProblem("collector " + collector.name, "can't reach collector " + peer.name, status);
  }
}

}  // namespace

void AddProblem(const std::string& subject, const std::string& reason, pb::ClusterStatus& status) {
  pb::ClusterStatus::Problem& problem = *status.add_problems();
  problem.set_subject(subject);
  problem.set_reason(reason);
}

SiteHealth SiteHealth::Ask(SiteClient& collectors, OverrunBook& overruns) {
  SiteHealth health;
  health.SetCollectors(AskCollectors(collectors));
  health.SetAgents(collectors.Agents(&overruns));
  return health;
}

void SiteHealth::SetCollectors(std::vector<CollectorStatus> heard) {
  collectors = std::move(heard);
  for (const CollectorStatus& collector : collectors)
    had_agents = had_agents || collector.state.has_unacknowledged_for_us();
}

void SiteHealth::SetHosts(const std::string& site, const Catalog& catalog) {
  has_hosts = std::ranges::any_of(catalog.data().hosts(), [&](const pb::Catalog::Host& host) {
    return !host.retired() && host.site() == site;
  });
}

void SiteHealth::SetAgents(std::vector<pb::AgentState> heard) {
  agents = std::move(heard);
  for (const pb::AgentState& agent : agents) {
    if (agent.has_health()) inject_only.erase(agent.host());
    if (agent.health().inject_only()) inject_only.insert(agent.host());
  }
}

std::vector<CollectorStatus> SiteHealth::AskCollectors(SiteClient& collectors) {
  pb::StateRequest request;
  request.set_with_exported_hosts(true);
  return collectors.Collectors(request);
}

std::set<std::string> SiteHealth::UnexportedHosts() const {
  std::set<std::string> hosts = inject_only;
  for (const CollectorStatus& collector : collectors) {
    if (!TakesRecords(collector)) continue;
    for (const std::string& host : collector.state.exported_hosts()) hosts.erase(host);
  }
  return hosts;
}

std::set<HostId> SiteHealth::UnservedHosts(const std::string& site, const Catalog& catalog) const {
  absl::flat_hash_set<std::string_view> served;
  for (const CollectorStatus& collector : collectors) {
    if (!TakesRecords(collector)) continue;
    if (!collector.state.has_served_hosts()) return {};  // it runs 0.4.0, so only the detectors can tell
    served.insert(collector.state.served_hosts().names().begin(),
                  collector.state.served_hosts().names().end());
    served.insert(collector.state.exported_hosts().begin(), collector.state.exported_hosts().end());
  }
  std::set<HostId> unserved;
  for (HostId id = 0; id < catalog.host_count(); ++id) {
    const pb::Catalog::Host& host = catalog.host(id);
    if (!host.retired() && host.site() == site && !served.contains(host.name())) unserved.insert(id);
  }
  return unserved;
}

std::string SiteHealth::WhyPaused() const {
  if (collectors.empty()) return "no collector is known there";
  if (CountMachines(collectors, TakesRecords) >= std::min(kCopies, collectors.size()))
    return had_agents && has_hosts && RecordsHaveStopped(collectors) ? WhyNoRecordsAreSeen(collectors) : "";
  const size_t working = std::ranges::count_if(collectors, TakesRecords);
  if (working >= kCopies) return "the collectors that take records are all on one machine";
  return fmt::format("{} of its {} collectors take records, too few to keep two copies", working,
                     collectors.size());
}

void SiteHealth::Describe(const std::string& site, const Catalog& catalog, pb::ClusterStatus& status,
                          const std::set<HostId>& unread) const {
  pb::ClusterStatus::Site& summary = *status.add_sites();
  summary.set_name(site);
  summary.set_collectors(collectors.size());
  summary.set_collectors_reachable(std::ranges::count(collectors, "", &CollectorStatus::error));
  for (const CollectorStatus& collector : collectors) {
    DescribeCollector(collector, status);
    DescribeExports(collector, status);
    DescribeCuts(collector, collectors, status);
    DescribeRetention(collector, collectors, status);
    if (collector.state.one_machine()) summary.set_one_machine(true);
  }

  HostsByProblem hosts_by_problem;
  const std::set<std::string> unexported = UnexportedHosts();
  std::vector<bool> reporting(catalog.host_count());
  for (const pb::AgentState& agent : agents) {
    if (agent.silent_for_us() > kAgentTimeout) continue;
    const HostId host = catalog.FindHost(agent.host());
    if (host == kNoHost || catalog.host(host).site() != site) {
      hosts_by_problem[{fmt::format("reports to site {}, but the catalog does not list it there", site)}]
          .push_back(agent.host());
      continue;
    }
    if (catalog.host(host).agentless()) {
      hosts_by_problem[{"its agent holds nothing, since the catalog says `agent: false`"}].push_back(
          agent.host());
      continue;
    }
    reporting[host] = true;
    if (unexported.contains(agent.host())) {
      hosts_by_problem[{.reason = "no holds: its flow exports reach no collector, or lack delay_seconds",
                        .stops_holds = true}]
          .push_back(agent.host());
    } else if (unread.contains(host)) {
      hosts_by_problem[{.reason = "no holds: no complete span of its records has been analysed lately",
                        .stops_holds = true}]
          .push_back(agent.host());
    }
    for (const Problem& problem : ProblemsOf(agent.health()))
      hosts_by_problem[problem].push_back(agent.host());
  }
  for (HostId id = 0; id < catalog.host_count(); ++id) {
    const pb::Catalog::Host& host = catalog.host(id);
    if (host.retired() || host.agentless() || host.site() != site) continue;
    summary.set_hosts(summary.hosts() + 1);
    if (!reporting[id]) hosts_by_problem[{"no word from the agent"}].push_back(host.name());
  }
  summary.set_hosts_reporting(std::ranges::count(reporting, true));
  AddProblems(hosts_by_problem, status);
}

void DescribeOverruns(OverrunBook& overruns, pb::ClusterStatus& status) {
  HostsByProblem hosts_by_problem;
  for (const auto& [host, count] : overruns.ByHost()) {
    status.set_overruns(status.overruns() + count);
    hosts_by_problem[{fmt::format("holds that have lasted over 5 ms: {}", count)}].push_back(host);
  }
  AddProblems(hosts_by_problem, status);
}

void DescribeSitesDirectly(std::map<std::string, SiteClient>& sites, const Catalog& catalog,
                           pb::ClusterStatus& status) {
  OverrunBook overruns(SystemClock());
  std::map<std::string, std::future<SiteHealth>> answers;
  for (auto& [site, collectors] : sites)
    answers[site] = std::async(std::launch::async, SiteHealth::Ask, std::ref(collectors), std::ref(overruns));
  for (auto& [site, answer] : answers) {
    SiteHealth health = answer.get();
    health.SetHosts(site, catalog);
    const std::string paused = health.WhyPaused();
    if (!paused.empty()) AddProblem("site " + site, "experiments paused: " + paused, status);
    health.Describe(site, catalog, status);
  }
  DescribeOverruns(overruns, status);
}

}  // namespace ripplemap::controller
