#include <fmt/format.h>

#include <algorithm>

#include "engine/budget/budget.h"
#include "mesh/score/report.h"
#include "mesh/sim/report/summary.h"

namespace ripplemesh::sim {
namespace {

constexpr size_t kIncidentsShown = 10;

double Percent(const Share& share) { return 100 * share.value(); }

std::string FormatIncidents(std::string_view label, const std::vector<Incident>& incidents) {
  std::string text;
  for (size_t index = 0; index < std::min(incidents.size(), kIncidentsShown); ++index) {
    const auto& [seconds, edge, ties] = incidents[index];
    text += fmt::format("  {} at {:g} s: {} {} {}{}{}\n", label, seconds, edge.from(), edge.kind(), edge.to(),
                        ties.empty() ? "" : "; ", fmt::join(ties, ", "));
  }
  return text;
}

std::string FormatHistory(const History& history) {
  std::string text = fmt::format("Over all {} versions:\n", history.versions);
  for (const Kind kind : kKinds) {
    const KindHistory& counts = history.kinds[kind];
    text += fmt::format("  {:<8} {} false of {} claims, worst rate {:.2g}, {} true edges removed\n",
                        kKindNames[kind], counts.false_claims, counts.claims, counts.worst_false_rate,
                        counts.true_edges_removed);
  }
  return text + FormatIncidents("false", history.false_claims) +
         FormatIncidents("removed", history.true_edges_removed);
}

std::string FormatChanges(const std::vector<Change>& changes, bool appeared) {
  size_t total = 0;
  std::vector<double> delays;
  for (const Change& change : changes) {
    if (change.appeared != appeared || change.was_in_map == appeared) continue;
    ++total;
    if (change.noticed_s) delays.push_back(*change.noticed_s - change.at_s);
  }
  if (total == 0) return "";
  std::string text = fmt::format("Calls that {}: {} of {} noticed", appeared ? "appeared" : "vanished",
                                 delays.size(), total);
  std::ranges::sort(delays);
  if (delays.empty()) return text + "\n";
  return text + fmt::format(", after {:g} s (median) and {:g} s at most\n", delays[delays.size() / 2],
                            delays.back());
}

std::string FormatTraffic(const TrafficCounters& counters, double seconds) {
  const AddedDelay delay = AddedDelayOf(counters);
  return fmt::format(
      "Traffic: {:.0f} requests and {:.0f} connections a second\n"
      "Holds: {} on requests, {} on replies, {} behind those; {:.1f}% of the budget\n"
      "Timers: {} holds over 5 ms; hosts at rest for {:.0f}% of the time\n"
      "User requests: {:.3f}% held once, {:.3f}% more than once\n"
      "Their added delay: {:.2f} ms on average, {:g} ms at the 99.9th percentile, {:.1f} ms at worst\n",
      static_cast<double>(counters.calls) / seconds, static_cast<double>(counters.connections) / seconds,
      counters.marks[kRequestIn], counters.marks[kReplyOut], counters.waited_behind,
      100 * BudgetUsed({}, counters), counters.timers.overruns, 100 * counters.timers.share_at_rest(),
      Percent({counters.runs_held_once, counters.runs()}),
      Percent({counters.runs_held_more, counters.runs()}), delay.mean, delay.one_in_1000, delay.worst);
}

}  // namespace

double BudgetUsed(const TrafficCounters& from, const TrafficCounters& to) {
  const Share held{to.holds() - from.holds(), to.seen_requests - from.seen_requests};
  return held.value() * int{kBudgetPpmScale} / int{kBudgetMaxPpm};
}

AddedDelay AddedDelayOf(const TrafficCounters& counters) {
  constexpr double kMs = ripplemap::kMillisecond;
  const RunDelays& delays = counters.run_delays;
  size_t bin = delays.bins.size() - 1;
  for (uint64_t longer = delays.bins[bin]; bin > 0 && longer <= counters.runs() / 1000;)
    longer += delays.bins[--bin];
  const double worst = delays.longest_us / kMs;
  return {.mean = Share{delays.sum_us, counters.runs()}.value() / kMs,
          .one_in_1000 =
              bin + 1 == delays.bins.size() ? worst : static_cast<double>(bin * RunDelays::kBinUs) / kMs,
          .worst = worst};
}

std::string TimelineHeading() {
  return "  seconds  version  due calls   calls  own: due     all   waits  reaches  depends: 0.5    0.1  "
         "false  budget "
         "used\n";
}

std::string FormatCheckpoint(const Checkpoint& checkpoint) {
  size_t false_claims = 0;
  for (const MapScore::OfKind& kind : checkpoint.kinds) false_claims += kind.false_claims.part;
  return fmt::format(
      "{:9g} {:8} {:9.1f}% {:6.1f}% {:8.1f}% {:6.1f}% {:6.1f}% {:7.1f}% {:12.1f}% {:5.1f}% {:6} {:11.1f}%\n",
      checkpoint.seconds, checkpoint.version, Percent(checkpoint.due_recall),
      Percent(checkpoint.kinds[kCalls].recall), Percent(checkpoint.own_due_recall),
      Percent(checkpoint.kinds[kCalls].own_recall), Percent(checkpoint.kinds[kWaits].recall),
      Percent(checkpoint.kinds[kReaches].recall), Percent(checkpoint.depends_recall[0]),
      Percent(checkpoint.depends_recall[1]), false_claims, 100 * checkpoint.budget_used);
}

std::string FormatSummary(const Summary& summary) {
  const WallSeconds& wall = summary.result.wall;
  return FormatScore(summary.score) + "\n" + FormatHistory(summary.history) +
         FormatChanges(summary.history.changes, true) + FormatChanges(summary.history.changes, false) +
         FormatTraffic(summary.result.counters, summary.options.seconds) +
         fmt::format(
             "Wall time: {:.1f} s (overlapping: traffic {:.1f}, analyzers {:.1f}, mapper {:.1f}, scoring "
             "{:.1f})\n",
             wall.total, wall.traffic, wall.analyzers, wall.mapper, wall.scoring);
}

}  // namespace ripplemesh::sim
