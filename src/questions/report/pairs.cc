// The layout of what is known of pairs: `why`, `test` and `coverage`.
#include <fmt/format.h>
#include <google/protobuf/util/time_util.h>

#include <utility>

#include "questions/query/pair_state.h"
#include "questions/query/step_rates.h"
#include "questions/query/unknowns.h"
#include "questions/report/answers.h"

namespace ripplemap::report {
namespace {

using query::Count;

Cell Names(const google::protobuf::RepeatedPtrField<std::string>& names) {
  return report::Names({names.begin(), names.end()});
}

Cell Time(google::protobuf::Timestamp at) {
  at.set_nanos(0);
  return at.seconds() == 0 ? "" : google::protobuf::util::TimeUtil::ToString(at);
}

Table EdgeTable(std::string title) {
  return {std::move(title),
          {"from", "to", "kind", "calls_per_request", "lag_ms", "statistic", "threshold", "stale",
           "experiment", "waits", "calls_per_s", "gain", "gain_low", "gain_high"}};
}

std::vector<Cell> EdgeRow(const pb::Edge& edge) {
  return {edge.from(),
          edge.to(),
          edge.kind(),
          Positive(edge.calls_per_request()),
          Positive(edge.lag_ms()),
          Number(edge.statistic()),
          Positive(edge.threshold()),
          Flag(edge.stale()),
          edge.experiment(),
          edge.waits().stale() ? "stale"
          : edge.has_waits()   ? "yes"
                               : "",
          Positive(edge.calls_per_s()),
          Number(If(edge.has_gain(), edge.gain())),
          Number(If(edge.has_gain(), edge.gain_low())),
          Number(If(query::MeasuredGain(edge).bounded(), edge.gain_high()))};
}

std::vector<std::string> Summary(const pb::Coverage& answer) {
  std::vector<std::string> lines = {
      fmt::format("Map version {}: {}; {} ({} waited for, {} stale), and {} more seen.", answer.version(),
                  Count(answer.services(), "service"), Count(answer.calls(), "proved call"), answer.waits(),
                  answer.stale(), answer.seen())};
  if (answer.has_explained_share()) {
    lines.push_back(fmt::format("Proved calls carry {} of the traffic between services.",
                                Percent(answer.explained_share()).text));
  }
  const auto count_of = [&](std::string_view state) {
    const auto found = answer.pair_counts().find(std::string(state));
    return found == answer.pair_counts().end() ? 0 : found->second;
  };
  lines.push_back(fmt::format("Pairs: {} proved to wait, {} shown not to, {} being tested, {} blocked.",
                              count_of(query::kProved), count_of(query::kNoWait), count_of(query::kTesting),
                              count_of(query::kBlocked)));
  if (answer.unexplained_count() > 0) {
    lines.push_back(fmt::format("No proved call accounts for {}. More time may prove {} of them.",
                                Count(answer.unexplained_count(), "flow"), answer.provable_count()));
  }
  const bool cut =
      std::cmp_less(answer.open_pairs_size(), count_of(query::kTesting) + count_of(query::kBlocked)) ||
      std::cmp_less(answer.unexplained_size(), answer.unexplained_count()) ||
      std::cmp_less(answer.unresolved_size(), answer.unresolved_count()) ||
      std::cmp_less(answer.untested_size(), answer.untested_count());
  if (cut) lines.emplace_back("The tables have only the largest entries. JSON and CSV have them all.");
  for (const auto& obstacle : answer.obstacles()) {
    lines.push_back(fmt::format("More time won't help with {}, such as {}, because {}. {}", obstacle.count(),
                                obstacle.example(), obstacle.reason(), obstacle.remedy()));
  }
  return lines;
}

}  // namespace

Report Describe(const pb::PairState& state) {
  Report report = {.summary = {state.summary()}};
  if (!state.remedy().empty()) report.summary.push_back(state.remedy());
  if (state.path_size() > 2)
    report.summary.push_back(fmt::format("Path: {}", fmt::join(state.path(), " -> ")));
  return report;
}

Report Describe(const pb::Why& answer) {
  Report report = Describe(answer.state());
  report.unknowns = Lines(answer.unknowns());
  std::erase(report.summary, "");
  report.summary.push_back(fmt::format("{} (map version {})", answer.verdict(), answer.version()));
  if (answer.path_size() > 2 && answer.state().path_size() <= 2)
    report.summary.push_back(fmt::format("Shortest chain of calls: {}", fmt::join(answer.path(), " -> ")));
  for (const pb::Why::Event& test : answer.history()) {
    const auto text = answer.explanations().find(test.experiment());
    if (text != answer.explanations().end())
      report.summary.push_back(fmt::format("Experiment {}: {}", test.experiment(), text->second));
  }
  Table edges = EdgeTable("Edges");
  for (const pb::Edge& edge : answer.edges()) edges.rows.push_back(EdgeRow(edge));
  Table history = {"History", {"at", "kind", "outcome", "statistic", "threshold", "experiment"}};
  for (const auto& event : answer.history()) {
    history.rows.push_back({Time(event.at()), event.kind(), event.outcome(), Number(event.statistic()),
                            Positive(event.threshold()), event.experiment()});
  }
  Table parts = {"Evidence", {"experiment", "statistic", "threshold", "part"}};
  for (const pb::TestRecord& test : answer.tests()) {
    for (const auto& part : test.parts()) {
      parts.rows.push_back({test.experiment(), Number(part.statistic()),
                            part.threshold() > 0 ? Number(part.threshold()) : Cell(""), part.name()});
    }
  }
  edges.notes = {
      "STATISTIC is the strength of the evidence, which had to pass THRESHOLD. A `reaches` edge follows from "
      "each call.",
      "Only a `depends` edge has a measured gain. A blast radius estimates the others from the calls for "
      "each request."};
  parts.notes = {"A part without a THRESHOLD is combined with the others."};
  report.tables = {std::move(edges), std::move(history), std::move(parts)};
  return report;
}

Report Describe(const pb::Coverage& answer) {
  Report report = {.summary = Summary(answer), .unknowns = {answer.notes().begin(), answer.notes().end()}};
  Table untested = {"Untested", {"service", "reason", "remedy"}};
  for (const auto& e : answer.untested()) untested.rows.push_back({e.service(), e.reason(), e.remedy()});
  Table unresolved = {"Unresolved", {"from", "to", "statistic", "suspects", "reason", "remedy"}};
  for (const auto& e : answer.unresolved()) {
    unresolved.rows.push_back(
        {e.from(), e.to(), Number(e.statistic()), Names(e.suspects()), e.reason(), e.remedy()});
  }
  Table unexplained = {"Unexplained",
                       {"from", "caller", "to", "transport", "requests_per_s", "connections_per_s", "open",
                        "suspects", "remedy"}};
  for (const auto& e : answer.unexplained()) {
    unexplained.rows.push_back(
        {query::ClientOf(e), e.from().empty() ? e.owner() : e.from(), query::ServerOf(e), e.transport(),
         Positive(e.requests_per_s()),
         e.open_connections() > 0 ? Number(e.connections_per_s()) : Positive(e.connections_per_s()),
         Number(e.open_connections()), Names(e.candidates()), e.remedy()});
  }
  Table obstacles = {"What blocks pairs", {"obstacle", "pairs", "example", "reason", "remedy"}};
  for (const auto& e : answer.pair_obstacles())
    obstacles.rows.push_back({e.name(), Number(e.count()), e.example(), e.reason(), e.remedy()});
  Table pairs = {"Open pairs",
                 {"from", "to", "state", "obstacle", "call", "holds", "statistic", "seconds_left"}};
  pairs.detail = true;
  for (const pb::PairState& e : answer.open_pairs()) {
    pairs.rows.push_back({e.from(), e.to(), e.state(), e.obstacle(),
                          fmt::format("{} -> {}", e.caller(), e.callee()), Number(e.holds()),
                          Number(e.statistic()), Positive(e.seconds_left())});
  }
  report.tables = {std::move(obstacles), std::move(pairs), std::move(untested), std::move(unresolved),
                   std::move(unexplained)};
  return report;
}

}  // namespace ripplemap::report
