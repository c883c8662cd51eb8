#include "questions/monitor/rule_check.h"

#include <algorithm>
#include <map>

#include "engine/catalog/program_names.h"
#include "formats/catalog_file/never_rules.h"
#include "plumbing/base/moment.h"
#include "questions/monitor/earlier_calls.h"
#include "questions/monitor/selectors.h"
#include "questions/query/gaps.h"
#include "questions/query/moment.h"
#include "questions/query/seen_calls.h"
#include "questions/query/suspects.h"
#include "questions/query/unknowns.h"
#include "questions/source/in_pieces.h"

namespace ripplemap::monitor {
namespace {

using query::Channel;
using query::Graph;
using query::ServiceSet;
using Breach = pb::RuleCheck::Breach;
using Had = EarlierCalls::Had;
using Rule = pb::Catalog::NeverRule;

Breach MakeBreach(const std::string& from, const std::string& to, const std::string& basis) {
  Breach breach;
  breach.set_from(from);
  breach.set_to(to);
  breach.set_basis(basis);
  return breach;
}

// What all rules share.
struct Estate {
  const Graph& graph;
  SelectorIndex selectors;
  query::Gaps gaps;
  const query::SuspectPaths& paths;
  size_t limit;
};

// Who waits for some services, or may. Rules about the same ones share it.
struct Dependents {
  Dependents(const Estate& estate, const ServiceSet& services)
      : shares(services.begin(), services.end()),
        spread(estate.graph, {.shares = shares}),
        suspects(estate.paths.FindForRule(spread)) {}

  std::vector<double> shares;
  query::Spread spread;
  std::vector<ServiceId> suspects;
};

// Judges one rule. Its constructor throws Error if the rule can't be checked.
class Judge {
 public:
  Judge(const Estate& estate, const Rule& rule, pb::RuleCheck::Rule& result)
      : estate_(estate),
        graph_(estate.graph),
        rule_(rule),
        result_(result),
        to_(estate.selectors.Restricted(rule.to())),
        from_(estate.selectors.Restricted(rule.from())),
        to_outside_(std::ranges::count(rule.to(), kOutsideSelector) > 0),
        from_outside_(rule.from().empty() || std::ranges::count(rule.from(), kOutsideSelector) > 0) {
    if (rule.from().empty()) {
      from_ = to_;
      from_.flip();
    }
    for (const std::string& selector : rule.except()) {
      const std::vector<ServiceId> excepted = estate.selectors.Excepted(selector);
      for (const ServiceId id : excepted) from_[id] = false;
      if (excepted.empty()) excepted_clients_.push_back(selector);
    }
  }

  const ServiceSet& to() const { return to_; }

  // `earlier` is null unless only new calls count.
  void CheckCalls(const EarlierCalls* earlier) {
    const std::vector<ServiceId> callees = MembersOf(graph_, to_);
    for (const ServiceId id : callees) AddProved(id, earlier);
    for (const ServiceId id : callees) AddDriven(id, earlier);
    // A pair counts once, by the surest of its entries.
    std::vector<const Channel*> doubts;
    const auto weigh = [&](const Channel& channel, bool is_callee) {
      const Had had = !MayBeForbidden(channel) ? Had::kYes
                      : earlier == nullptr     ? Had::kNo
                                               : earlier->Find(channel);
      if (had == Had::kYes) return;
      is_callee&& had == Had::kNo&& IsForbidden(channel) ? AddSeen(channel, /*doubt=*/false)
                                                         : doubts.push_back(&channel);
    };
    for (const Channel& channel : graph_.unexplained()) {
      if (channel.to == kNoService ? to_outside_ : to_[channel.to]) weigh(channel, /*is_callee=*/true);
    }
    for (const Channel* channel : graph_.MaybeInto(callees)) weigh(*channel, /*is_callee=*/false);
    for (const Channel* channel : doubts) AddSeen(*channel, /*doubt=*/true);
    for (const ServiceId id : callees) AddRelayed(id, earlier);
    for (const ServiceId id : callees) AddDeclared(id, earlier);
    Conclude(from_);
  }

  void CheckDependencies(const Dependents& dependents) {
    for (const ServiceId id : graph_.services()) {
      if (to_[id] && from_[id]) throw Error("{:?} is on both sides; put it under except", graph_.name(id));
    }
    const query::Spread& spread = dependents.spread;
    // Experiments have shown each step from these. A trace alone can be wrong.
    const ServiceSet proved = Reach(graph_, MembersOf(graph_, to_), query::Towards::kCallers,
                                    [](const query::Call& step) { return step.measured() || step.implied; });
    for (const ServiceId id : spread.reached()) {
      if (!from_[id]) continue;
      // Even where no delay passed, a later request may wait for the call.
      Add(spread.BasisOf(id) >= query::Basis::kTraced || !proved[id], [&] {
        pb::BlastRadius::Hit hit;
        spread.Describe(id, hit);
        Breach breach = MakeBreach(hit.service(), *hit.path().rbegin(), hit.basis());
        *breach.mutable_path() = hit.path();
        return breach;
      });
    }
    for (const ServiceId id : dependents.suspects) {
      if (!from_[id]) continue;
      Add(/*doubt=*/true,
          [&] { return MakeBreach(graph_.name(id), fmt::to_string(fmt::join(rule_.to(), ", ")), kInDoubt); });
    }
    // A new call by any of these could make a dependency.
    Conclude(Reach(graph_, MembersOf(graph_, from_), query::Towards::kCallees,
                   [this](const query::Call& step) { return !to_[step.other]; }));
  }

 private:
  void Add(bool doubt, const auto& describe) {
    doubt ? result_.set_doubt_count(result_.doubt_count() + 1)
          : result_.set_breach_count(result_.breach_count() + 1);
    auto& list = *(doubt ? result_.mutable_doubts() : result_.mutable_breaches());
    if (std::cmp_less(list.size(), estate_.limit)) *list.Add() = describe();
  }

  void AddProved(ServiceId to, const EarlierCalls* earlier) {
    for (const query::Arc& arc : graph_.Incoming(to)) {
      if (arc.kind != query::Kind::kCalls || !from_[arc.other]) continue;
      counted_.emplace(arc.other, to);
      const Had had = earlier == nullptr ? Had::kNo : earlier->Find(arc.other, to);
      if (had == Had::kYes) continue;
      Add(had == Had::kPerhaps, [&] {
        return MakeBreach(graph_.name(arc.other), graph_.name(to), had == Had::kNo ? "proved" : kInDoubt);
      });
    }
  }

  // The call may be a neighbour's, so this is a doubt, but one that names the service. Its host's calls show
  // whether it is new.
  void AddDriven(ServiceId to, const EarlierCalls* earlier) {
    for (const query::Arc& arc : graph_.Incoming(to)) {
      if (arc.kind != query::Kind::kDrives || !from_[arc.other] || earlier != nullptr ||
          !counted_.emplace(arc.other, to).second)
        continue;
      Add(/*doubt=*/true, [&] { return MakeBreach(graph_.name(arc.other), graph_.name(to), "drives"); });
    }
  }

  // Only the catalog says that the call is made, so this is a doubt.
  void AddDeclared(ServiceId to, const EarlierCalls* earlier) {
    for (const query::Call& step : graph_.StepsInto(to)) {
      if (step.declared == nullptr || !from_[step.other] || !counted_.emplace(step.other, to).second ||
          (earlier != nullptr && earlier->Find(step.other, to) == Had::kYes))
        continue;
      Add(/*doubt=*/true, [&] { return MakeBreach(graph_.name(step.other), graph_.name(to), "declared"); });
    }
  }

  // A proxy that is no service, such as a sidecar, may carry a forbidden call as its own.
  void AddRelayed(ServiceId to, const EarlierCalls* earlier) {
    const auto is_old = [&](const Channel& call) {
      return earlier != nullptr && earlier->Find(call) == Had::kYes;
    };
    std::array<absl::flat_hash_set<uint32_t>, 2> passed;  // from new calls, and from old ones
    for (const Channel* last : graph_.UnexplainedInto(to)) {
      if (last->from != kNoService) continue;
      const bool ends_as_before = is_old(*last);
      for (const Channel* first : estate_.paths.CallsBehind(*last, passed[ends_as_before])) {
        if (ends_as_before && is_old(*first)) continue;
        for (const ServiceId id : estate_.paths.SendersOf(*first)) {
          if (id == to || !from_[id] || !counted_.emplace(id, to).second) continue;
          Add(/*doubt=*/true, [&] {
            Breach breach = MakeBreach(graph_.name(id), graph_.name(to), kInDoubt);
            for (const std::string& name : {breach.from(), query::CallerOf(*last->traffic), breach.to()})
              breach.add_path(name);
            return breach;
          });
        }
      }
    }
  }

  void AddSeen(const Channel& channel, bool doubt) {
    const bool between_services = channel.from != kNoService && channel.to != kNoService;
    if (between_services ? !counted_.emplace(channel.from, channel.to).second
                         : !others_counted_.insert(query::PairOf(graph_, channel)).second)
      return;
    const query::SeenCall call = {&channel};
    Add(doubt,
        [&] { return MakeBreach(call.Caller(graph_), call.Server(graph_), doubt ? kInDoubt : "seen"); });
  }

  // The words "address" and "host" in a client's text fit only themselves.
  bool IsExcepted(const Channel& channel) const {
    if (excepted_clients_.empty()) return false;
    const std::string text = query::SeenCall{&channel}.Caller(graph_);
    const std::string name = query::CallerOf(*channel.traffic);
    return std::ranges::any_of(excepted_clients_, [&](const std::string& pattern) {
      return MatchesPattern(pattern,
                            pattern.starts_with("address") || pattern.starts_with("host") ? text : name);
    });
  }

  // Whether any that may have made the call is forbidden to.
  bool MayBeForbidden(const Channel& channel) const {
    // What comes in at a NodePort is expected too, but is a call like any other.
    if (channel.traffic->expected() && (channel.from != kNoService || channel.to == kNoService)) return false;
    if (channel.from != kNoService) return from_[channel.from];
    return ((from_outside_ && !IsOfServices(channel)) ||
            std::ranges::any_of(estate_.paths.SendersOf(channel),
                                [this](ServiceId id) { return from_[id]; })) &&
           !IsExcepted(channel);
  }

  // Whether all are, and it is surely a call.
  bool IsForbidden(const Channel& channel) const {
    return channel.doubt == pb::CONFIRMED && (from_outside_ || IsOfServices(channel)) &&
           std::ranges::all_of(channel.clients, [this](ServiceId id) { return from_[id]; });
  }

  // Whether one of its clients made it, as in a process that they share.
  static bool IsOfServices(const Channel& channel) {
    const pb::Unexplained& traffic = *channel.traffic;
    return channel.from != kNoService ||
           (!traffic.owner().empty() && channel.clients.size() > 1 && !traffic.may_be_another());
  }

  void Conclude(const ServiceSet& callers) {
    result_.set_gap_count(
        estate_.gaps.FindUnwatched({callers, to_, from_outside_ && !rule_.depends(), to_outside_},
                                   estate_.limit, *result_.mutable_gaps()));
    const bool open = result_.doubt_count() + result_.gap_count() > 0;
    result_.set_verdict(result_.breach_count() > 0 ? kBroken : open ? kInDoubt : kKept);
  }

  const Estate& estate_;
  const Graph& graph_;
  const Rule& rule_;
  pb::RuleCheck::Rule& result_;
  ServiceSet to_;
  ServiceSet from_;
  bool to_outside_;
  bool from_outside_;
  std::vector<std::string> excepted_clients_;  // the exceptions that fit no service
  absl::flat_hash_set<std::pair<ServiceId, ServiceId>> counted_;
  absl::flat_hash_set<query::CallPair> others_counted_;
};

// Checks rules that have the same `new_since`, or are about depending on the same services.
void CheckAlike(const Estate& estate, const NeverRules& rules, std::span<const int> places,
                const EarlierGraph& earlier, pb::RuleCheck& check) {
  std::optional<Dependents> dependents;
  std::optional<EarlierCalls> calls;
  for (const int place : places) {
    const Rule& rule = rules[place];
    pb::RuleCheck::Rule& result = *check.mutable_rules(place);
    try {
      CheckNeverRule(rule);
      Judge judge(estate, rule, result);
      if (rule.depends()) {
        judge.CheckDependencies(dependents ? *dependents : dependents.emplace(estate, judge.to()));
        continue;
      }
      if (!calls && !rule.new_since().empty()) calls.emplace(*earlier(rule.new_since()), estate.graph);
      judge.CheckCalls(calls ? &*calls : nullptr);
    } catch (const Error& error) {
      result.set_verdict(kUnchecked);
      result.set_problem(error.what());
    }
  }
}

std::string Sentence(const pb::RuleCheck::Rule& rule) {
  if (rule.verdict() == kUnchecked)
    return fmt::format("{} can't be checked: {}.", rule.name(), rule.problem());
  if (rule.verdict() == kBroken)
    return fmt::format("{} is BROKEN by {}.", rule.name(), query::Count(rule.breach_count(), "pair"));
  if (rule.verdict() == kKept) return fmt::format("{} is kept.", rule.name());
  if (rule.doubt_count() == 0)
    return fmt::format("{} is in doubt: not all that could break it is watched.", rule.name());
  return fmt::format("{} is in doubt: {} may break it.", rule.name(),
                     query::Count(rule.doubt_count(), "pair"));
}

}  // namespace

uint32_t VersionToCompare(Control& control, const std::string& new_since, Micros now) {
  if (Moment::Parse(new_since, now).time > now) throw Error("new_since: {:?} is in the future", new_since);
  return query::ExactVersionAt(control, new_since, now);
}

pb::RuleCheck CheckRules(const Graph& graph, const NeverRules& rules, const EarlierGraph& earlier,
                         size_t limit) {
  pb::RuleCheck check;
  check.set_version(graph.map().version());
  if (rules.empty()) return check;
  const Estate estate = {graph, SelectorIndex(graph), query::Gaps(graph),
                         query::SuspectPaths::Of(graph, query::Towards::kCallers), limit};
  std::map<std::string, std::vector<int>> by_moment;
  std::map<std::vector<std::string>, std::vector<int>> by_dependency;
  std::vector<std::vector<int>> jobs;
  for (int place = 0; place < rules.size(); ++place) {
    const Rule& rule = rules[place];
    check.add_rules()->set_name(rule.name());
    std::vector<int>& alike = !rule.new_since().empty() ? by_moment[rule.new_since()]
                              : rule.depends()          ? by_dependency[{rule.to().begin(), rule.to().end()}]
                                                        : jobs.emplace_back();
    alike.push_back(place);
  }
  for (auto& [services, places] : by_dependency) jobs.push_back(std::move(places));
  ForEachInPieces(jobs.size(), 1, [&](size_t job) { CheckAlike(estate, rules, jobs[job], earlier, check); });
  // One earlier map at a time is in memory.
  for (const auto& [moment, places] : by_moment) CheckAlike(estate, rules, places, earlier, check);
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
    for (const std::string& gap : rule.gaps())
      report.unknowns.push_back(fmt::format("{}: {}", rule.name(), gap));
    if (const size_t more = rule.gap_count() - rule.gaps_size(); more > 0)
      report.unknowns.push_back(
          fmt::format("{}: {} beyond the limit.", rule.name(), query::Count(more, "gap")));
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
