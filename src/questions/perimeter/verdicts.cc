#include "questions/perimeter/verdicts.h"

#include <fmt/format.h>
#include <google/protobuf/util/time_util.h>

#include <algorithm>

#include "plumbing/base/printable.h"
#include "questions/perimeter/rule_names.h"

namespace ripplemap::perimeter {
namespace {

constexpr size_t kDoubtsNamed = 10;

// A service's own hosts record all of its clients. One that has done so for a day is enough, since instances
// come and go.
std::optional<Risk> RiskOfYoungMap(const Perimeter& perimeter) {
  const query::Graph& graph = perimeter.graph();
  const auto& young = graph.map().young_hosts();
  std::optional<std::pair<int64_t, ServiceId>> last;
  for (const std::string& name : perimeter.summary().services()) {
    const ServiceId id = graph.Find(name);
    std::optional<int64_t> soonest;
    for (const HostId host : graph.HostsOf(id)) {
      const auto found = young.find(graph.catalog().host(host).name());
      soonest = std::min(soonest.value_or(INT64_MAX), found == young.end() ? 0 : found->second.seconds());
    }
    if (soonest > 0) last = std::max(last, std::optional(std::pair(*soonest, id)));
  }
  if (!last) return std::nullopt;
  return Risk{
      Risk::kYoung,
      fmt::format(
          "YOUNG MAP: the hosts of {} have under a day of records, so a nightly client may be missing. "
          "They will have a day's by {}.",
          graph.name(last->second),
          google::protobuf::util::TimeUtil::ToString(
              google::protobuf::util::TimeUtil::SecondsToTimestamp(last->first)))};
}

}  // namespace

Verdicts::Verdicts(const Perimeter& perimeter, const Leaks& leaks, std::set<Risk> risks)
    : perimeter_(perimeter),
      risks_(std::move(risks)),
      warnings_(perimeter.summary().warnings().begin(), perimeter.summary().warnings().end()) {
  risks_.insert(perimeter.risks().begin(), perimeter.risks().end());
  if (std::optional<Risk> young = RiskOfYoungMap(perimeter)) risks_.insert(*std::move(young));
  if (const pb::Map& map = perimeter.graph().map(); map.has_unread_since()) {
    warnings_.push_back(fmt::format(
        "JUST RESTORED: the map may lack clients that first called after {}, and the rules would cut "
        "them. Wait for a version without this warning. That takes up to a day if their records are gone.",
        google::protobuf::util::TimeUtil::ToString(map.unread_since())));
  }
  const auto judge = [&](const Unproven& traffic) {
    if (!traffic.cut) {
      const bool touched = traffic.inward || perimeter.request().egress;
      return traffic.pod_unknown && touched ? Verdict::kPodUnknown : Verdict::kAllowed;
    }
    const Passing passing = leaks ? leaks(traffic) : Passing::kNone;
    // There is nothing to decide about a call that passes either way.
    if (traffic.undecided) return passing == Passing::kAll ? Verdict::kAllowed : Verdict::kUndecided;
    return passing == Passing::kNone ? Verdict::kBlocked : Verdict::kUnguarded;
  };
  std::ranges::transform(perimeter.unproven(), std::back_inserter(verdicts_), judge);
  const auto warn = [this](Verdict verdict, std::string_view text) {
    if (const size_t count = Count(verdict); count > 0)
      warnings_.push_back(fmt::format(fmt::runtime(text), query::Count(count, "channel")));
  };
  warn(Verdict::kUndecided,
       "IN DOUBT: the records don't settle {}. No rules but a trial's are written until each is allowed or "
       "denied.");
  if (const size_t count = Count(Verdict::kUnguarded); count > 0) {
    risks_.insert(
        {Risk::kLeaks,
         fmt::format("NOT GUARDED: the rules let through {} that should be cut. They can't tell a "
                     "client from an admitted one beside it, and egress limits don't cover every call.",
                     query::Count(count, "channel"))});
  }
  for (const Risk& risk : risks_)
    warnings_.push_back(fmt::format("{} (risk: {})", risk.warning, WordOf(risk.kind)));
  warn(Verdict::kPodUnknown,
       "POD UNKNOWN: nothing shows which pod, if any, makes the calls of {}. They pass if they are the "
       "node's own, as probes are, or if their pod is admitted. Any other pod is cut, unless you "
       "allow \"service CALLER -> CALLEE\".");
}

size_t Verdicts::Count(Verdict verdict) const { return std::ranges::count(verdicts_, verdict); }

pb::Perimeter Verdicts::Answer(size_t limit) const {
  pb::Perimeter answer = perimeter_.summary();
  answer.mutable_warnings()->Assign(warnings_.begin(), warnings_.end());
  answer.set_suggested_name(SuggestRuleName(perimeter_.request()));
  for (size_t i = 0; i < std::min(limit, perimeter_.crossing().size()); ++i) {
    pb::Perimeter::Crossing* crossing = answer.add_crossing();
    crossing->set_direction(perimeter_.crossing()[i].first);
    *crossing->mutable_edge() = *perimeter_.crossing()[i].second;
  }
  answer.set_unproven_count(verdicts_.size());
  answer.set_blocked_count(Count(Verdict::kBlocked));
  answer.set_unguarded_count(Count(Verdict::kUnguarded));
  answer.set_undecided_count(Count(Verdict::kUndecided));
  for (size_t i = 0; i < std::min(limit, verdicts_.size()); ++i) {
    const Unproven& one = perimeter_.unproven()[i];
    pb::Perimeter::Doubt& out = *answer.add_unproven();
    out.set_direction(one.inward ? "in" : "out");
    out.set_client(one.traffic == nullptr ? one.client : query::ClientOf(*one.traffic));
    out.set_server(one.server);
    out.set_cause(std::string(one.cause));
    out.set_blocked(verdicts_[i] == Verdict::kBlocked);
    out.set_unguarded(verdicts_[i] == Verdict::kUnguarded);
    out.set_undecided(verdicts_[i] == Verdict::kUndecided);
    out.set_reviewed(one.reviewed);
    if (one.passage.complete()) out.set_line(ToLine(perimeter_.graph(), one.passage));
    if (one.traffic == nullptr) continue;
    out.set_caller(one.traffic->from().empty() ? one.traffic->owner() : one.traffic->from());
    out.set_connections_per_s(one.traffic->connections_per_s());
    out.set_requests_per_s(one.traffic->requests_per_s());
  }
  return answer;
}

void Verdicts::RequireDecided() const {
  const pb::Map& map = perimeter_.graph().map();
  if (map.has_unread_since() && std::ranges::count(perimeter_.request().doubts.denied, kUnread) == 0) {
    throw Undecided(
        "no rules are written from a map that was just restored, since it may lack clients that first called "
        "after {}. Wait until their records have been read again, or for up to a day if some are gone. Or "
        "cut them with --deny-doubts {}",
        google::protobuf::util::TimeUtil::ToString(map.unread_since()), kUnread);
  }
  const size_t count = Count(Verdict::kUndecided);
  if (count == 0) return RequireAccepted();
  std::vector<std::string> calls;
  std::set<std::string_view> reasons;
  for (size_t i = 0; i < verdicts_.size(); ++i) {
    if (verdicts_[i] != Verdict::kUndecided) continue;
    const Unproven& one = perimeter_.unproven()[i];
    reasons.insert(one.cause);
    if (calls.size() < kDoubtsNamed)
      calls.push_back(fmt::format("{} -> {} ({})", one.client, one.server, one.cause));
  }
  throw Undecided(
      "no rules are written while {0} {1} in doubt: {2}{3}. Allow or deny each in a list for --allow, which "
      "--format review drafts, or all at once with --allow-doubts {4} or --deny-doubts {4}",
      query::Count(count, "channel"), count == 1 ? "is" : "are", fmt::join(calls, "; "),
      count > calls.size() ? "; and more" : "", fmt::join(reasons, ","));
}

void Verdicts::RequireAccepted() const {
  std::set<std::string> words;
  std::vector<std::string_view> examples;
  for (const Risk& risk : risks_) {
    if (!Accepts(perimeter_.request().accepted, risk.kind) && words.insert(WordOf(risk.kind)).second)
      examples.push_back(risk.warning);
  }
  if (words.empty()) return;
  throw Undecided("no rules are written until you remove their risks, or take them with --accept {}. {}",
                  fmt::join(words, ","), fmt::join(examples, " "));
}

bool Verdicts::Touches(const Unproven& traffic, HostId host) const {
  if (!traffic.inward && !perimeter_.request().egress) return false;
  if (host == kNoHost) return true;
  const Passage& passage = traffic.passage;
  const auto runs = [&](ServiceId id) {
    return id != kNoService && std::ranges::count(perimeter_.graph().catalog().ServicesOn(host), id) > 0;
  };
  if (traffic.inward) return passage.to == kNoService || runs(passage.to);
  return passage.host == host || (passage.host == kNoHost && runs(passage.from));
}

std::string Verdicts::LineOf(size_t index) const {
  const Unproven& one = perimeter_.unproven()[index];
  const auto word = [&] {
    switch (verdicts_[index]) {
      case Verdict::kBlocked:
        return "BLOCKED";
      case Verdict::kUnguarded:
        return "NOT GUARDED";
      case Verdict::kUndecided:
        return "IN DOUBT";
      case Verdict::kPodUnknown:
        return "POD UNKNOWN";
      default:
        return one.reviewed ? "Reviewed" : "Allowed";
    }
  };
  return fmt::format("{} without proof ({}): {} -> {}", word(), one.cause, one.client, one.server);
}

std::string Verdicts::Preamble(const std::vector<std::string>& limits, HostId host) const {
  std::string text;
  const auto add = [&](const std::string& line) { text += fmt::format("# {}\n", Printable(line)); };
  add(fmt::format("A perimeter around {}, from map version {}.",
                  query::Count(perimeter_.members().size(), "service"), perimeter_.summary().version()));
  std::ranges::for_each(warnings_, add);
  std::ranges::for_each(limits, add);
  std::ranges::for_each(perimeter_.summary().unknowns().notes(), add);
  for (size_t i = 0; i < verdicts_.size(); ++i) {
    if (Touches(perimeter_.unproven()[i], host)) add(LineOf(i));
  }
  return text;
}

}  // namespace ripplemap::perimeter
