#include "questions/query/why.h"

#include <fmt/format.h>
#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <deque>

#include "questions/query/call_path.h"
#include "questions/query/explanation.h"
#include "questions/query/moment.h"
#include "questions/query/pair_state.h"
#include "questions/query/spread.h"
#include "questions/query/suspects.h"
#include "questions/query/unknowns.h"
#include "questions/query/words.h"

namespace ripplemap::query {
namespace {

using google::protobuf::Timestamp;

// By Standing.
constexpr const char* kCallVerdicts[] = {"The answers of {} wait for {}. ", "", "",
                                         "{} is seen to call {}, but no experiment has proved it yet. "};

// `source` is an edge, its wait, a removal or a test.
void AddEvent(const auto& source, const std::string& kind, const std::string& outcome, const Timestamp* at,
              pb::Why& why) {
  const bool known = std::ranges::any_of(
      why.history(), [&](const pb::Why::Event& event) { return event.experiment() == source.experiment(); });
  if (known) return;
  pb::Why::Event* event = why.add_history();
  if (at->seconds() != 0 || at->nanos() != 0) *event->mutable_at() = *at;
  event->set_kind(kind);
  event->set_outcome(outcome);
  event->set_experiment(source.experiment());
  event->set_statistic(source.statistic());
  event->set_threshold(source.threshold());
}

// `claim` is an edge or its wait. It has enough of its test to say what that showed, and how surely.
void ExplainClaim(const auto& claim, const std::string& kind, pb::Why& why) {
  if (claim.statistic() <= 0 || why.explanations().contains(claim.experiment())) return;
  pb::TestRecord test;
  test.set_from(why.from());
  test.set_to(why.to());
  test.set_kind(kind);
  test.set_statistic(claim.statistic());
  (*why.mutable_explanations())[claim.experiment()] = ExplainTest(test);
}

void AddHistory(const pb::Map& map, std::vector<pb::TestRecord> tests, pb::Why& why) {
  std::ranges::stable_sort(tests, [](const auto& a, const auto& b) { return a.concluded() < b.concluded(); });
  for (pb::TestRecord& test : tests) {
    const bool cited = std::ranges::any_of(why.edges(), [&](const pb::Edge& edge) {
      return edge.experiment() == test.experiment() ||
             (edge.has_waits() && edge.waits().experiment() == test.experiment());
    });
    if (!cited && map.has_published() && test.concluded() > map.published()) continue;
    AddEvent(test, test.kind(), test.outcome(), &test.concluded(), why);
    (*why.mutable_explanations())[test.experiment()] = ExplainTest(test);
    *why.add_tests() = std::move(test);
  }
  for (const pb::Edge& edge : why.edges()) {
    if (edge.has_grounds()) continue;  // its test is that of the `drives`
    AddEvent(edge, edge.kind(), "confirmed", &edge.last_confirmed(), why);
    if (edge.has_waits()) AddEvent(edge.waits(), "waits", "confirmed", &edge.waits().last_confirmed(), why);
    ExplainClaim(edge, edge.kind(), why);
    ExplainClaim(edge.waits(), "waits", why);
  }
  for (const pb::Removal& removal : map.removed()) {
    if (removal.from() == why.from() && removal.to() == why.to())
      AddEvent(removal, removal.kind(), "removed", &removal.at(), why);
  }
  std::stable_sort(why.mutable_history()->begin(), why.mutable_history()->end(),
                   [](const auto& a, const auto& b) { return a.at() < b.at(); });
}

// `call` is the direct call between the two, if there is one.
std::string Verdict(const pb::Why& why, const Call* call, const pb::Map& map) {
  const auto say = [&](std::string_view sentence) {
    return fmt::format(fmt::runtime(sentence), why.from(), why.to());
  };
  const auto claim = [&](const char* kind, std::string_view sentence) -> std::string {
    const auto edge = std::ranges::find(why.edges(), kind, &pb::Edge::kind);
    if (edge == why.edges().end()) return "";
    return say(sentence) +
           (edge->stale() ? ". That edge is stale: it has not been confirmed lately. " : ". ");
  };
  std::string verdict = claim("calls", "{} calls {}");
  if (std::ranges::any_of(why.edges(), &pb::Edge::has_grounds))
    verdict += "That rests on the catalog, which declares the caller's hosts dedicated to it. ";
  if (verdict.empty()) {
    verdict = claim("drives",
                    "{0} drives {1}: its requests change when its host calls {1}, though nothing shows which "
                    "program makes those calls");
  }
  if (verdict.empty()) verdict = claim("reaches", "Requests to {} lead to {}, but no direct call is proved");
  const auto depends = std::ranges::find(why.edges(), "depends", &pb::Edge::kind);
  if (depends != why.edges().end())
    verdict += claim("depends", "{0} depends on {1}: each millisecond of delay at {1} adds " +
                                    GainText(*depends) + " ms to its mean latency");
  if (call != nullptr && (call->standing == Standing::kSeen || depends == why.edges().end()))
    verdict += say(kCallVerdicts[static_cast<size_t>(call->standing)]);
  if (call != nullptr && call->edge != nullptr && call->edge->waits().stale())
    verdict += "That wait is stale: it has not been confirmed lately. ";
  verdict += claim("precedes", "Some calls to {1} wait for an answer from {0}");
  if (!verdict.empty()) return verdict.substr(0, verdict.size() - 1);
  if (!why.history().empty() && why.history().rbegin()->outcome() == "removed") {
    const auto removal =
        std::ranges::find(map.removed(), why.history().rbegin()->experiment(), &pb::Removal::experiment);
    return say("The edge from {} to {} was removed: ") +
           ExplainGrounds(removal == map.removed().end() ? "" : removal->grounds()) + ".";
  }
  if (why.unknowns().unresolved_count() > 0) {
    return say("Holds at {} ripple to {}, but the cause is unresolved, so the map claims no edge.");
  }
  if (!why.path().empty())
    return say("Calls chain from {} to {}, but no experiment has followed a request all the way.");
  return say("The map has no edge from {} to {}.");
}

// What a blast radius says of the pair beyond the edges, or "".
std::string Inference(const Graph& graph, ServiceId from, ServiceId to) {
  std::vector<double> shares(graph.size());
  shares[to] = 1;
  const Spread spread(graph, {.shares = shares});
  if (!spread.Reached(from)) {
    const bool suspect =
        std::ranges::count(SuspectPaths::Of(graph, Towards::kCallers).Find(spread).services, from) > 0;
    return suspect ? " It may still depend on it: through a call in doubt, a relay, or a server that waits "
                     "for its client."
                   : "";
  }
  pb::BlastRadius::Hit hit;
  spread.Describe(from, hit);
  if (hit.traced())
    return " A wait is traced: the kernels' links lead from the one's replies to the other's answers. That "
           "is no claim.";
  if (spread.BasisOf(from) == Basis::kInferred)
    return " A wait is inferred from other measured waits and the rates of the calls, which is no claim.";
  return spread.BasisOf(from) == Basis::kNoDelay ? " A long outage can still fill a queue." : "";
}

}  // namespace

pb::Why ExplainPair(const Graph& graph, const std::string& from, const std::string& to,
                    std::vector<pb::TestRecord> tests, bool paused) {
  const ServiceId a = graph.Require(from);
  const ServiceId b = graph.Require(to);
  pb::Why why;
  why.set_version(graph.map().version());
  why.set_from(from);
  why.set_to(to);
  *why.mutable_state() = StateOf(graph, a, b, paused);
  for (const Arc& arc : graph.Outgoing(a)) {
    if (arc.other == b) *why.add_edges() = *arc.edge;
  }
  for (const ServiceId id : ShortestCallPath(graph, a, b, Standing::kProved)) why.add_path(graph.name(id));
  AddHistory(graph.map(), std::move(tests), why);

  pb::Unknowns& unknowns = *why.mutable_unknowns() = FindUnknowns(
      graph, {.untested = [&](const auto& entry) { return entry.service() == from; },
              .unresolved = [&](const auto& entry) { return entry.from() == from && entry.to() == to; },
              .unexplained =
                  [&](const Channel& channel) {
                    return channel.to == b && std::ranges::count(channel.clients, a) > 0;
                  }});
  if (why.tests().empty() && !why.history().empty()) {
    unknowns.add_notes("The stored tests aren't at hand, so the history is only what this version records.");
  }
  const auto call = std::ranges::find(graph.Callees(a), b, &Call::other);
  // Calls between a service's replicas are in no list of callees.
  const Call replicas = {.other = b, .standing = Standing::kSeen};
  const bool calls_itself = a == b && std::ranges::count(graph.UnexplainedInto(a), a, &Channel::from) > 0;
  why.set_verdict(Verdict(why,
                          call != graph.Callees(a).end() ? &*call
                          : calls_itself                 ? &replicas
                                                         : nullptr,
                          graph.map()));
  if (why.edges().empty() && std::ranges::any_of(graph.Incoming(a), [b](const Arc& arc) {
        return arc.other == b && arc.kind == Kind::kCalls;
      })) {
    why.mutable_verdict()->append(call == graph.Callees(a).end()
                                      ? fmt::format(" It is {} that calls {}.", to, from)
                                      : fmt::format(" {} also calls {}.", to, from));
  }
  for (const pb::Catalog::DeclaredCall& declared : graph.declared()) {
    if (declared.from() != from || declared.to() != to) continue;
    why.mutable_verdict()->append(fmt::format(" The catalog declares this call{}, which proves nothing.",
                                              declared.optional() ? " as optional" : ""));
    if (!declared.note().empty())
      why.mutable_verdict()->append(fmt::format(" Its note: {}", declared.note()));
  }
  why.mutable_verdict()->append(Inference(graph, a, b));
  for (const pb::Edge& edge : why.edges()) {
    if (edge.has_why_no_gain())
      unknowns.add_notes(fmt::format("The gain has no estimate: {}.", edge.why_no_gain()));
    if (edge.has_gain() && !IsGainShown(edge.gain(), edge.gain_low())) {
      unknowns.add_notes(
          "The gain is only a count of calls. Few of them are shown to pass a short delay on, and none does "
          "if a handler pads its answers to a fixed time.");
    }
    if (edge.has_gain_since())
      unknowns.add_notes(fmt::format("The gain is an average since {}.", TimeText(edge.gain_since())));
  }
  return why;
}

}  // namespace ripplemap::query
