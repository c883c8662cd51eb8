#include "questions/monitor/move.h"

#include <absl/container/btree_map.h>
#include <absl/strings/str_join.h>
#include <absl/time/time.h>

#include <algorithm>
#include <set>

#include "questions/monitor/change_words.h"
#include "questions/monitor/health.h"
#include "questions/monitor/round_trips.h"
#include "questions/query/amounts.h"
#include "questions/query/failure.h"
#include "questions/query/headlines.h"
#include "questions/query/unknowns.h"

namespace ripplemap::monitor {
namespace {

using query::Call;
using query::Count;
using query::Graph;
using query::ServiceSet;

constexpr size_t kNamesShown = 5;
constexpr size_t kMostCompanions = 6;
// Each further service must save this share of what the move costs without any.
constexpr double kWorthMoving = 0.1;

std::string FirstOf(const std::vector<std::string>& names) {
  return query::FirstOf(names, names.size(), kNamesShown);
}

double ParseRoundTripMs(const std::string& text) {
  absl::Duration time;
  if (!absl::ParseDuration(text, &time) || time <= absl::ZeroDuration() || time > absl::Seconds(10))
    throw Error("rtt: \"{:.40}\" is not a time of up to 10s, with its unit, such as 20ms", text);
  return absl::ToDoubleMilliseconds(time);
}

ServiceSet FindMoved(const Graph& graph, const std::vector<std::string>& names) {
  const query::Failure named = query::FindFailure(graph, names, std::nullopt, {});
  for (const query::Failure::Subject& subject : named.subjects) {
    if (subject.type == query::NameType::kOutside)
      throw Error("{} is an outside server, and only services can move", subject.name);
  }
  ServiceSet moved(graph.size());
  for (const ServiceId id : graph.services()) {
    if (named.lost[id] > 0 && named.lost[id] < 1)
      throw Error("only some instances of {} would move; name it too, or name services in place of hosts",
                  graph.name(id));
    moved[id] = named.lost[id] > 0;
  }
  return moved;
}

// Of the edges by and to these services, the busiest first.
pb::HealthCounts PastAround(Control& cluster, const Graph& graph, const std::vector<ServiceId>& ids) {
  pb::HealthRequest request;
  request.mutable_around()->Assign(ids.begin(), ids.end());
  request.set_limit(kMaxHealthEdges);
  request.set_busiest(true);
  try {
    return ids.empty() ? pb::HealthCounts() : NamedCounts(cluster, graph, request);
  } catch (const NotFound&) {  // a saved map
    return {};
  }
}

// Calls `visit` with the two ends and the caller's view of each call by or to a service.
void ForEachCall(const Graph& graph, ServiceId id, const auto& visit) {
  for (const Call& call : graph.Callees(id)) visit(id, call.other, call);
  for (Call call : graph.Callers(id)) {
    const ServiceId caller = std::exchange(call.other, id);
    visit(caller, id, call);
  }
}

// Takes along, again and again, the neighbour that leaves the fewest awaited round trips across the cut. A
// step may be for the worse, as when a pooler must go before its database can. Entry points stay where their
// users are.
std::vector<ServiceId> ChooseCompanions(const Graph& graph, const RoundTrips& trips, ServiceSet moved) {
  absl::btree_map<ServiceId, double> savings;
  double across = 0;
  const auto weigh = [&](ServiceId id) {
    double saving = 0;
    ForEachCall(graph, id, [&](ServiceId from, ServiceId to, const Call& call) {
      saving += (moved[from] != moved[to] ? 1 : -1) * trips.Awaited(from, call);
    });
    return saving;
  };
  const auto offer_neighbours = [&](ServiceId id, bool newly_moved) {
    ForEachCall(graph, id, [&](ServiceId from, ServiceId to, const Call& call) {
      const ServiceId other = from == id ? to : from;
      const double awaited = trips.Awaited(from, call);
      if (!newly_moved && !moved[other]) across += awaited;
      if (moved[other] || awaited == 0 || graph.IsEntryPoint(other)) return;
      if (newly_moved || !savings.contains(other)) savings[other] = weigh(other);
    });
  };
  for (const ServiceId id : graph.services()) {
    if (moved[id]) offer_neighbours(id, false);
  }
  std::vector<ServiceId> taken;
  size_t best = 0;
  for (double net = 0, best_net = 0; taken.size() < kMostCompanions && !savings.empty();) {
    const auto next = std::ranges::max_element(savings, {}, [](const auto& entry) { return entry.second; });
    net += next->second - kWorthMoving * across;
    moved[taken.emplace_back(next->first)] = true;
    savings.erase(next);
    offer_neighbours(taken.back(), true);
    if (net > best_net) std::tie(best, best_net) = std::pair(taken.size(), net);
  }
  for (; taken.size() > best; taken.pop_back()) moved[taken.back()] = false;
  std::erase_if(taken, [&](ServiceId id) {
    moved[id] = false;
    moved[id] = weigh(id) >= kWorthMoving * across;
    return !moved[id];
  });
  return taken;
}

pb::Move::Loss LossOf(const Trips& trips, double rtt_ms) {
  const Interval ms = trips.range * Interval::Exactly(rtt_ms);
  pb::Move::Loss loss;
  loss.set_least_ms(ms.low);
  if (ms.bounded()) loss.set_most_ms(ms.high);
  const std::string range = query::RangeText(ms, " ms");
  const double in_line = std::clamp(trips.estimate * rtt_ms, ms.low, ms.high);
  const double abreast = std::clamp(trips.abreast * rtt_ms, ms.low, ms.high);
  if (ms.high == 0) {
    loss.set_ms(0);
    loss.set_text("nothing");
  } else if (trips.guessed) {
    loss.set_text(range == "?" ? "an unknown time" : range);
  } else if (query::OrderMatters(in_line, abreast)) {
    loss.set_text(fmt::format("~{} ms if calls go one after another, and ~{} ms if side by side ({})",
                              query::Rough(in_line), query::Rough(abreast),
                              range == "?" ? query::kNoCeiling : range));
  } else {
    loss.set_ms(in_line);
    loss.set_text(
        fmt::format("~{} ms ({})", query::Rough(in_line), range == "?" ? query::kNoCeiling : range));
  }
  return loss;
}

// Returns the first, or kNoService.
ServiceId AddEntries(const Graph& graph, const std::vector<Trips>& trips, uint32_t limit, pb::Move& answer) {
  std::vector<ServiceId> entries;
  for (const ServiceId id : graph.services()) {
    if (graph.IsEntryPoint(id) && trips[id].range.high > 0) entries.push_back(id);
  }
  std::ranges::stable_sort(entries, std::greater<>(),
                           [&](ServiceId id) { return trips[id].estimate * graph.requests_per_s(id); });
  answer.set_entry_count(entries.size());
  for (size_t i = 0; i < entries.size() && i < std::max(limit, 1U); ++i) {
    pb::Move::Entry& entry = *answer.add_entries();
    entry.set_service(graph.name(entries[i]));
    entry.set_requests_per_s(graph.requests_per_s(entries[i]));
    *entry.mutable_loss() = LossOf(trips[entries[i]], answer.rtt_ms());
  }
  return entries.empty() ? kNoService : entries.front();
}

struct Cut {
  size_t uncounted = 0;  // the busy calls whose round trips no agent has counted
  double trips_per_s = 0;
};

Cut AddCrossings(const Graph& graph, const RoundTrips& trips, const ServiceSet& moved, uint32_t limit,
                 pb::Move& answer) {
  struct Crossing {
    ServiceId from;
    Call call;
    Trips trips;
  };
  std::vector<Crossing> crossings;
  Cut cut;
  for (const ServiceId id : graph.services()) {
    if (!moved[id]) continue;
    ForEachCall(graph, id, [&](ServiceId from, ServiceId to, const Call& call) {
      if (moved[from] == moved[to]) return;
      crossings.push_back({from, call, trips.OfCall(from, call)});
      cut.uncounted += call.calls_per_s.narrow() && !trips.IsCounted(from, to) ? 1 : 0;
      cut.trips_per_s += crossings.back().trips.estimate;
    });
  }
  std::ranges::stable_sort(crossings, std::greater<>(),
                           [](const Crossing& one) { return one.trips.estimate; });
  answer.set_crossing_count(crossings.size());
  for (const Crossing& one : std::span(crossings).first(std::min<size_t>(limit, crossings.size()))) {
    pb::Move::Crossing& crossing = *answer.add_crossings();
    crossing.set_from(graph.name(one.from));
    crossing.set_to(graph.name(one.call.other));
    crossing.set_basis(BasisOfWait(&one.call));
    if (!one.trips.guessed) crossing.set_round_trips_per_s(one.trips.estimate);
    if (const auto calls = one.call.calls_per_s.point(); calls > 0)
      crossing.set_round_trips_per_call(one.trips.estimate / *calls);
  }
  return cut;
}

void AddNotes(const Graph& graph, const ServiceSet& moved, const Cut& cut, pb::Move& answer) {
  std::set<std::string> silent;
  size_t unnamed = 0;
  size_t outside = 0;
  std::set<std::string> over_unix;
  for (const query::Channel& channel : graph.unexplained()) {
    const bool from_moved = channel.from != kNoService && moved[channel.from];
    if (channel.to == kNoService) {
      outside += from_moved && !channel.traffic->expected() ? 1 : 0;
    } else if (!channel.IsKnownCall()) {
      const auto crosses = [&](ServiceId client) { return moved[client] != moved[channel.to]; };
      unnamed += std::ranges::any_of(channel.clients, crosses) ? 1 : 0;
    } else if (from_moved != moved[channel.to] && channel.traffic->transport() == "unix") {
      over_unix.insert(fmt::format("{} -> {}", graph.name(channel.from), graph.name(channel.to)));
    }
  }
  if (!over_unix.empty()) {
    answer.add_summary(fmt::format("Calls over Unix sockets can't cross at all: {}.",
                                   FirstOf({over_unix.begin(), over_unix.end()})));
  }
  std::vector<std::string> gaps = {
      fmt::format("pools that fill up, as about {} more calls are open at a time",
                  query::Rough(cut.trips_per_s * answer.rtt_ms() / 1000))};
  if (outside > 0) gaps.push_back(Count(outside, "call") + " to outside servers");
  if (unnamed > 0) gaps.push_back(Count(unnamed, "call") + " whose caller is in doubt");
  if (const int hosts = graph.map().silent_hosts_size() + graph.map().unheard_hosts_size(); hosts > 0)
    gaps.push_back("the calls of " + Count(hosts, "silent host"));
  answer.add_notes(fmt::format("Not counted: {}; and the users' own distance.", absl::StrJoin(gaps, "; ")));
  if (cut.uncounted > 0) {
    answer.add_notes(
        fmt::format("The round trips of {} are worked out from the map's rates, which widens the range. "
                    "A running cluster's agents count them.",
                    Count(cut.uncounted, "call")));
  }
  answer.add_notes(
      "The figures are means over all of an entry point's requests. Some kinds of request lose far more.");
  answer.add_notes(
      "The range begins with the waits that are shown to pass a short delay on. A timeout may cut a long one "
      "short.");
  answer.add_notes(
      "The ceiling assumes that queues add at most half of the delay again, or one and a half times it where "
      "requests already queue.");
  answer.add_notes(
      "A reply of over about 14 kB on a new connection takes further round trips, which are not counted.");
}

}  // namespace

pb::Move PlanMove(Control* cluster, const Graph& graph, const MoveQuestion& question) {
  pb::Move answer;
  answer.set_version(graph.map().version());
  answer.set_rtt_ms(ParseRoundTripMs(question.rtt));
  ServiceSet moved = FindMoved(graph, question.names);
  std::vector<ServiceId> ids;
  std::vector<std::string> names;
  for (const ServiceId id : graph.services()) {
    if (!moved[id]) continue;
    ids.push_back(id);
    names.push_back(graph.name(id));
    if (ids.size() <= question.limit) answer.add_services(graph.name(id));
  }
  if (ids.empty()) throw Error("those names stand for no service");

  // The map's rates are enough to tell which other edges are worth asking for.
  pb::HealthCounts past;
  if (cluster != nullptr) {
    past = PastAround(*cluster, graph, ids);
    past.MergeFrom(PastAround(*cluster, graph, ChooseCompanions(graph, RoundTrips(graph, past), moved)));
  }
  const RoundTrips trips(graph, past);
  const double added_s = answer.rtt_ms() / 1000;
  const ServiceId first = AddEntries(graph, trips.Across(moved, added_s), question.limit, answer);
  const Cut cut = AddCrossings(graph, trips, moved, question.limit, answer);
  const std::string premise =
      fmt::format("With {} {} ms further away", FirstOf(names), query::Rounded(answer.rtt_ms()));
  if (first == kNoService) {
    answer.add_summary(fmt::format("{}, no entry point is known to wait for a call that crosses.", premise));
  } else {
    answer.add_summary(fmt::format("{}, a request to {} loses {}, or more if a pool fills up.", premise,
                                   graph.name(first), answer.entries(0).loss().text()));
    if (answer.entry_count() > 1)
      answer.add_summary(
          fmt::format("{} may lose time too.", Count(answer.entry_count() - 1, "other entry point")));
    ServiceSet more = moved;
    std::vector<std::string> companions;
    for (const ServiceId id : ChooseCompanions(graph, trips, moved)) {
      more[id] = true;
      pb::Move::Companion& companion = *answer.add_companions();
      companion.set_service(companions.emplace_back(graph.name(id)));
      *companion.mutable_loss() = LossOf(trips.Across(more, added_s)[first], answer.rtt_ms());
    }
    answer.add_summary(companions.empty()
                           ? "Taking a few more services along would save little."
                           : fmt::format("Move {} too, and it loses {}.",
                                         query::FirstOf(companions, companions.size(), kMostCompanions),
                                         answer.companions().rbegin()->loss().text()));
  }
  AddNotes(graph, moved, cut, answer);
  return answer;
}

report::Report Describe(const pb::Move& answer) {
  using report::If, report::Number;
  const auto add_loss = [](const pb::Move::Loss& loss, std::vector<report::Cell>& row) {
    for (const auto ms : {If(loss.has_ms(), loss.ms()), std::optional(loss.least_ms()),
                          If(loss.has_most_ms(), loss.most_ms())})
      row.push_back(Number(ms));
  };
  report::Table entries = {.title = "Entry points",
                           .columns = {"service", "requests_per_s", "loses_ms", "least_ms", "most_ms"},
                           .detail = answer.entry_count() <= 1};
  for (const pb::Move::Entry& entry : answer.entries()) {
    entries.rows.push_back({entry.service(), report::Positive(entry.requests_per_s())});
    add_loss(entry.loss(), entries.rows.back());
  }
  report::Table crossings = {"Calls that cross",
                             {"from", "to", "round_trips_per_s", "for_each_call", "wait"}};
  for (const pb::Move::Crossing& call : answer.crossings()) {
    crossings.rows.push_back(
        {call.from(), call.to(), Number(If(call.has_round_trips_per_s(), call.round_trips_per_s())),
         Number(If(call.has_round_trips_per_call(), call.round_trips_per_call())), call.basis()});
  }
  report::NoteCut(answer.entry_count(), entries);
  report::NoteCut(answer.crossing_count(), crossings);
  report::Table companions = {.title = "If these move too, one after another",
                              .columns = {"service", "loses_ms", "least_ms", "most_ms"},
                              .detail = true};
  for (const pb::Move::Companion& companion : answer.companions()) {
    companions.rows.push_back({companion.service()});
    add_loss(companion.loss(), companions.rows.back());
  }
  return {.summary = {answer.summary().begin(), answer.summary().end()},
          .tables = {std::move(entries), std::move(crossings), std::move(companions)},
          .unknowns = {answer.notes().begin(), answer.notes().end()}};
}

}  // namespace ripplemap::monitor
