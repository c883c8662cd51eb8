#include "questions/monitor/rule_check.h"

#include <algorithm>

#include "engine/catalog/program_names.h"
#include "formats/catalog_file/never_rules.h"
#include "questions/query/blast_radius.h"
#include "questions/query/seen_calls.h"

namespace ripplemap::monitor {
namespace {

using query::Graph;
using query::ServiceSet;
using Breach = pb::RuleCheck::Breach;
using Rule = pb::Catalog::NeverRule;
using Selectors = google::protobuf::RepeatedPtrField<std::string>;

constexpr const char* kPossible = "possible";

bool Fits(const std::string& selector, const pb::Catalog::Service& service) {
  if (MatchesPattern(selector, service.name())) return true;
  const size_t equals = selector.find('=');
  if (equals == std::string::npos) return false;
  const auto label = service.labels().find(selector.substr(0, equals));
  return label != service.labels().end() && MatchesPattern(selector.substr(equals + 1), label->second);
}

ServiceSet Select(const Graph& graph, const Selectors& selectors, bool each_must_fit) {
  ServiceSet chosen(graph.size());
  for (const std::string& selector : selectors) {
    bool fits = selector == kOutsideSelector;
    for (const ServiceId id : graph.services()) {
      if (Fits(selector, graph.entry(id))) chosen[id] = fits = true;
    }
    if (!fits && each_must_fit) throw Error("no service fits {:?}", selector);
  }
  return chosen;
}

Breach MakeBreach(const std::string& from, const std::string& to, const std::string& basis) {
  Breach breach;
  breach.set_from(from);
  breach.set_to(to);
  breach.set_basis(basis);
  return breach;
}

// One rule's two sides in one map.
class Sides {
 public:
  Sides(const Graph& graph, const Rule& rule)
      : graph_(graph),
        rule_(rule),
        to_(Select(graph, rule.to(), true)),
        from_(Select(graph, rule.from(), true)) {
    const ServiceSet excepted = Select(graph, rule.except(), false);
    for (const ServiceId id : graph.services())
      from_[id] = (rule.from().empty() ? !to_[id] : from_[id]) && !excepted[id];
  }

  std::vector<Breach> Calls(std::span<const query::SeenCall> seen) const {
    std::vector<Breach> found;
    for (const ServiceId id : graph_.services()) {
      for (const query::Arc& arc : to_[id] ? graph_.Incoming(id) : std::span<const query::Arc>()) {
        if (arc.kind == query::Kind::kCalls && from_[arc.other])
          found.push_back(MakeBreach(graph_.name(arc.other), graph_.name(id), "proved"));
      }
    }
    const bool to_outside = std::ranges::count(rule_.to(), kOutsideSelector) > 0;
    for (const query::SeenCall& call : seen) {
      const query::Channel& channel = *call.channel;
      if (channel.traffic->expected() || !(channel.to == kNoService ? to_outside : to_[channel.to])) continue;
      if (const char* basis = BasisOf(call))
        found.push_back(MakeBreach(call.Caller(graph_), call.Server(graph_), basis));
    }
    return found;
  }

  std::vector<Breach> Dependencies() const {
    query::BlastQuestion question = {.type = query::NameType::kService};
    for (const ServiceId id : graph_.services()) {
      if (to_[id] && from_[id]) throw Error("{:?} is on both sides; put it under except", graph_.name(id));
      if (to_[id]) question.names.push_back(graph_.name(id));
    }
    const pb::BlastRadius radius = FindBlastRadius(graph_, question);
    std::vector<Breach> found;
    for (const pb::BlastRadius::Hit& hit : radius.affected()) {
      if (hit.no_delay_passed() || !graph_.Contains(from_, hit.service())) continue;
      found.push_back(MakeBreach(hit.service(), *hit.path().rbegin(), hit.basis()));
      *found.back().mutable_path() = hit.path();
    }
    return found;
  }

 private:
  // Null if none that may have made the call is forbidden to.
  const char* BasisOf(const query::SeenCall& call) const {
    const query::Channel& channel = *call.channel;
    size_t callers = channel.clients.size();
    size_t forbidden = std::ranges::count_if(channel.clients, [&](ServiceId id) { return from_[id]; });
    if (channel.from == kNoService) {
      const auto names_it = [name = call.Caller(graph_)](const auto& text) {
        return MatchesPattern(text, name);
      };
      if (std::ranges::any_of(rule_.except(), names_it)) return nullptr;
      ++callers;
      forbidden += rule_.from().empty() || std::ranges::count(rule_.from(), kOutsideSelector) > 0;
    }
    if (forbidden == 0) return nullptr;
    return forbidden == callers && channel.doubt == pb::CONFIRMED ? "seen" : kInDoubt;
  }

  const Graph& graph_;
  const Rule& rule_;
  ServiceSet to_;
  ServiceSet from_;
};

void KeepOnlyNew(const Graph& old, std::vector<Breach>& breaches) {
  absl::flat_hash_set<std::pair<std::string, std::string>> known;
  for (const pb::Edge& edge : old.map().edges()) {
    if (edge.kind() == "calls") known.emplace(edge.from(), edge.to());
  }
  for (const query::SeenCall& call : SeenCallsOf(old)) known.emplace(call.Caller(old), call.Server(old));
  std::erase_if(breaches, [&](const Breach& breach) { return known.contains({breach.from(), breach.to()}); });
}

void Judge(std::vector<Breach> breaches, size_t limit, pb::RuleCheck::Rule& result) {
  for (Breach& breach : breaches) {
    const bool doubt = breach.basis() == kInDoubt || breach.basis() == kPossible;
    doubt ? result.set_doubt_count(result.doubt_count() + 1)
          : result.set_breach_count(result.breach_count() + 1);
    auto& list = *(doubt ? result.mutable_doubts() : result.mutable_breaches());
    if (std::cmp_less(list.size(), limit)) *list.Add() = std::move(breach);
  }
  result.set_verdict(result.breach_count() > 0 ? kBroken : result.doubt_count() > 0 ? kInDoubt : kKept);
}

std::string Sentence(const pb::RuleCheck::Rule& rule) {
  if (rule.verdict() == kUnchecked)
    return fmt::format("{} can't be checked: {}.", rule.name(), rule.problem());
  if (rule.verdict() == kBroken)
    return fmt::format("{} is BROKEN by {}.", rule.name(), query::Count(rule.breach_count(), "pair"));
  if (rule.verdict() == kInDoubt)
    return fmt::format("{} is in doubt: {} may break it.", rule.name(),
                       query::Count(rule.doubt_count(), "pair"));
  return fmt::format("{} is kept.", rule.name());
}

}  // namespace

pb::RuleCheck CheckRules(const Graph& graph, const NeverRules& rules, const EarlierGraph& earlier,
                         size_t limit) {
  pb::RuleCheck check;
  check.set_version(graph.map().version());
  if (rules.empty()) return check;
  const std::vector<query::SeenCall> seen = SeenCallsOf(graph);
  for (const Rule& rule : rules) {
    pb::RuleCheck::Rule& result = *check.add_rules();
    result.set_name(rule.name());
    try {
      CheckNeverRule(rule);
      const Sides sides(graph, rule);
      std::vector<Breach> breaches = rule.depends() ? sides.Dependencies() : sides.Calls(seen);
      if (!rule.new_since().empty()) KeepOnlyNew(*earlier(rule.new_since()), breaches);
      Judge(std::move(breaches), limit, result);
    } catch (const Error& error) {
      result.set_verdict(kUnchecked);
      result.set_problem(error.what());
    }
  }
  if (const int unheard = graph.map().unheard_hosts_size(); unheard > 0)
    check.add_notes(fmt::format("{} sent no records in the last day, so calls from there may be missing.",
                                query::Count(unheard, "host")));
  return check;
}

report::Report Describe(const pb::RuleCheck& answer) {
  report::Report report = {.unknowns = {answer.notes().begin(), answer.notes().end()}};
  const std::vector<std::string> columns = {"rule", "from", "to", "basis", "path"};
  report.tables = {{"Breaches", columns}, {"In doubt", columns}};
  for (const pb::RuleCheck::Rule& rule : answer.rules()) {
    report.summary.push_back("The rule " + Sentence(rule));
    for (const auto& [table, list] : {std::pair(0, &rule.breaches()), std::pair(1, &rule.doubts())}) {
      for (const Breach& breach : *list) {
        report.tables[table].rows.push_back({rule.name(), breach.from(), breach.to(), breach.basis(),
                                             fmt::to_string(fmt::join(breach.path(), " > "))});
      }
    }
  }
  return report;
}

}  // namespace ripplemap::monitor
