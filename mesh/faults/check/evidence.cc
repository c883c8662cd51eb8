#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "mesh/faults/check/statistic.h"
#include "mesh/faults/check/verdict.h"
#include "mesh/score/claims.h"
#include "mesh/score/score.h"

namespace ripplemesh {
namespace {

namespace pb = ripplemap::pb;
using Tests = std::map<std::string, pb::TestRecord>;  // by experiment

constexpr double kRounding = 1e-5;

Tests CollectTests(const History& events, Finding& finding) {
  Tests tests;
  for (const Event& event : EventsOf(events, Event::kTests)) {
    const history::TestsRead& read = event.tests();
    for (const pb::TestRecord& test : read.tests()) {
      const pb::TestRecord& first = tests.try_emplace(test.experiment(), test).first->second;
      if (google::protobuf::util::MessageDifferencer::Equals(first, test)) continue;
      finding.Breach(event.at(), "{} gave another record of {}", read.controller(), test.experiment());
    }
    for (const std::string& id : read.asked()) {
      if (std::ranges::count(read.tests(), id, &pb::TestRecord::experiment) > 0) continue;
      finding.Breach(event.at(), "{} has no record of {}, which a map cites", read.controller(), id);
    }
  }
  return tests;
}

// Whether the claim says that it follows from a `drives`, and the hosts of that test are declared to be its
// caller's alone.
template <typename Claim>
bool RestsOnDedication(const Claim& claim, const pb::TestRecord& test, const Mesh& mesh) {
  const auto is_dedicated = [&](const std::string& name) {
    const auto host = std::ranges::find(mesh.hosts, name, &Host::name);
    return host != mesh.hosts.end() && host->dedicated &&
           std::ranges::all_of(mesh.services, [&](const Service& service) {
             const bool runs_there = std::ranges::count(service.hosts, host - mesh.hosts.begin()) > 0;
             return runs_there == (service.name == claim.from());
           });
  };
  return claim.grounds() == "dedicated" && test.kind() == "drives" && !test.hosts().empty() &&
         std::ranges::all_of(test.hosts(), is_dedicated);
}

// Why the test doesn't bear out an Edge or a Removal. Empty if it does.
template <typename Claim>
std::string Objection(const Claim& claim, const std::string& outcome, const Tests& tests, double false_rate,
                      const Mesh& mesh) {
  const auto found = tests.find(claim.experiment());
  if (found == tests.end() || found->second.parts().empty()) return "its evidence can't be read";
  const pb::TestRecord& test = found->second;
  const std::string proved = RestsOnDedication(claim, test, mesh) ? "calls" : test.kind();
  const bool same_kind = proved == claim.kind() || (proved == "calls" && claim.kind() == "reaches");
  if (test.from() != claim.from() || test.to() != claim.to() || test.outcome() != outcome || !same_kind) {
    return "its test is of something else";
  }
  const double statistic = Recompute(test);
  if (!(std::abs(statistic - claim.statistic()) <= kRounding * std::max(1.0, statistic))) {
    return fmt::format("its statistic is {}, but its evidence gives {}", claim.statistic(), statistic);
  }
  if (statistic + kRounding < std::max(claim.threshold(), -std::log(false_rate)))
    return "it is below the threshold";
  for (const pb::TestRecord::Part& part : test.parts()) {
    if (part.weight() == 0 && !(Recompute(part) + kRounding >= part.threshold()))
      return fmt::format("\"{}\" is not shown", part.name());
  }
  return "";
}

bool IsTrue(const pb::Removal& removal, const Scorer& scorer) {
  pb::Map map;
  pb::Edge& edge = *map.add_edges();
  edge.set_from(removal.from());
  edge.set_to(removal.to());
  const bool waits = removal.kind() == kKindNames[kWaits];
  edge.set_kind(waits ? std::string(kKindNames[kCalls]) : removal.kind());
  if (waits) edge.mutable_waits();
  return scorer.Score(map).wrong.empty();
}

double SecondsFrom(Micros from, Micros until) {
  return static_cast<double>(until - from) / ripplemap::kSecond;
}

// The latest time from which each of the caller's hosts has a day of complete spans until `end`, or 0. A
// claim that is no call may rest on other hosts' records, so only the time is counted for it.
Micros StartOfSilence(const History& events, const Mesh& mesh, const pb::Removal& removal, Micros end) {
  const auto stated = EventsOf(events, Event::kRemovalSilence);
  const Micros day = stated.empty() ? ripplemap::kDay : stated.front().get().removal_silence();
  Micros start = std::max<Micros>(0, end - day);
  const auto caller = std::ranges::find(mesh.services, removal.from(), &Service::name);
  if (removal.kind() != "calls" || caller == mesh.services.end()) return start;
  for (const uint32_t host : caller->hosts) {
    std::set<ripplemap::SpanId, std::greater<>> spans;
    for (const Event& event : EventsOf(events, Event::kCompleteSpan)) {
      const history::CompleteSpan& span = event.complete_span();
      if (span.host() == mesh.hosts[host].name && span.span() < ripplemap::SpanOf(end))
        spans.insert(span.span());
    }
    const int64_t needed = std::max<int64_t>(1, day / ripplemap::kSpanLength);
    if (std::ssize(spans) < needed) return 0;
    start = std::min(start, ripplemap::SpanStart(*std::next(spans.begin(), needed - 1)));
  }
  return start;
}

}  // namespace

void CheckEvidence(const History& events, const Mesh& mesh, Finding& finding) {
  const Tests tests = CollectTests(events, finding);
  // A version is judged by the truth when it was first read, or after all changes if their times are unknown.
  const auto start = EventsOf(events, Event::kTrafficStart);
  std::optional<Scorer> scorer(std::in_place, mesh);
  std::set<std::string> checked;
  for (const Event& event : EventsOf(events, Event::kMap)) {
    const pb::Map& map = event.map();
    if (!start.empty()) scorer.emplace(mesh, SecondsFrom(start.front().get().traffic_start(), event.at()));
    const auto report = [&](const auto& claim, const std::string& objection) {
      finding.Breach(event.at(), "version {}: {} {} {} ({}): {}", map.version(), claim.from(), claim.kind(),
                     claim.to(), claim.experiment(), objection);
    };
    const auto check = [&](const auto& claim, const std::string& outcome) {
      // Most claims are the same in every version.
      const std::string all_that_is_judged = fmt::format(
          "{} {} {} {} {} {} {} {} {}", claim.from(), claim.kind(), claim.to(), outcome, claim.grounds(),
          claim.experiment(), claim.statistic(), claim.threshold(), map.false_rate());
      if (!checked.insert(all_that_is_judged).second) return;
      ++finding.counts[outcome == "removed" ? "removals" : claim.kind()];
      const std::string objection = Objection(claim, outcome, tests, map.false_rate(), mesh);
      if (!objection.empty()) report(claim, objection);
    };
    for (const WrongClaim& wrong : scorer->Score(map).wrong) {
      const pb::Edge& edge = wrong.edge;
      if (wrong.stale || !checked.insert(edge.from() + edge.kind() + edge.to()).second) continue;
      finding.Breach(event.at(), "version {}: {} {} {}: it is false", map.version(), edge.from(), edge.kind(),
                     edge.to());
    }
    ForEachClaim(map, [&](Kind kind, const pb::Edge& edge) { check(AsEdge(kind, edge), "confirmed"); });
    for (const pb::Removal& removal : map.removed()) {
      check(removal, "removed");
      if (!checked.insert("removed " + removal.experiment() + removal.kind()).second) continue;
      if (IsTrue(removal, *scorer)) report(removal, "it was removed, and is true");
      if (start.empty()) continue;
      const Micros began = start.front().get().traffic_start();
      const Micros silent_since = StartOfSilence(events, mesh, removal, event.at());
      if (silent_since < began || IsTrue(removal, Scorer(mesh, SecondsFrom(began, silent_since))))
        report(removal, "it was removed before there was a day of complete records without it");
    }
  }
}

}  // namespace ripplemesh
