#include "questions/report/answers.h"

#include <fmt/format.h>
#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <utility>

#include "questions/query/unknowns.h"

namespace ripplemap::report {
namespace {

using query::Count;

constexpr int kExamplesShown = 3;

std::string Join(const auto& items, std::string_view glue) {
  return fmt::format("{}", fmt::join(items, glue));
}

Cell Time(google::protobuf::Timestamp at) {
  at.set_nanos(0);
  return at.seconds() == 0 ? "" : google::protobuf::util::TimeUtil::ToString(at);
}

Cell Names(const google::protobuf::RepeatedPtrField<std::string>& names) {
  return report::Names({names.begin(), names.end()});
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
          Number(If(edge.has_gain_high(), edge.gain_high()))};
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
  if (answer.unexplained_count() > 0) {
    lines.push_back(fmt::format("No proved call accounts for {}. More time may prove {} of them.",
                                Count(answer.unexplained_count(), "flow"), answer.provable_count()));
  }
  const bool cut = std::cmp_less(answer.unexplained_size(), answer.unexplained_count()) ||
                   std::cmp_less(answer.unresolved_size(), answer.unresolved_count()) ||
                   std::cmp_less(answer.untested_size(), answer.untested_count());
  if (cut) lines.emplace_back("The tables have only the largest entries. JSON and CSV have them all.");
  for (const auto& obstacle : answer.obstacles()) {
    lines.push_back(
        fmt::format("More time won't help with {}, because {}. One example is {}. To settle it: {}.",
                    obstacle.count(), obstacle.reason(), obstacle.example(), obstacle.remedy()));
  }
  return lines;
}

void AddComparison(const pb::Perimeter::Comparison& comparison, Report& report) {
  report.summary.push_back(fmt::format("Against the rules in force, the new ones add {} and drop {}.",
                                       comparison.added(), comparison.dropped()));
  Table table = {"Changes", {"change", "direction", "service", "peer"}};
  for (const auto& c : comparison.changes())
    table.rows.push_back({c.change(), c.direction(), c.service(), c.peer()});
  report.tables.push_back(std::move(table));
}

void AddDryRun(const pb::Perimeter::DryRun& run, Report& report) {
  report.summary.push_back(fmt::format("Dry run: of {}, the rules would have checked {} and blocked {}.",
                                       Count(run.connections(), "recorded connection"),
                                       run.guarded_connections(), run.blocked_connections()));
  if (run.unknown_connections() > 0) {
    report.summary.push_back(
        fmt::format("It is unknown what they would have done to {}. A --trial on the hosts will tell.",
                    run.unknown_connections()));
  }
  const auto add = [&](const char* title, const auto& rows) {
    Table table = {title, {"from", "from_address", "to", "to_address", "port", "connections", "pooled"}};
    for (const auto& b : rows) {
      table.rows.push_back({b.client(), b.client_address(), b.service(), b.server_address(), Number(b.port()),
                            Number(b.connections()), Flag(b.pooled())});
    }
    report.tables.push_back(std::move(table));
  };
  add("Would be blocked", run.blocked());
  if (run.unknown_size() > 0) add("Unknown", run.unknown());
}

void AddTrial(const pb::Perimeter::Trial& trial, Report& report) {
  report.summary.push_back(fmt::format("Trial: by {}, the rules would have refused {}.",
                                       Count(trial.listings(), "listing"),
                                       Count(trial.noted_size(), "channel")));
  Table table = {"Noted", {"on", "from", "from_address", "to", "to_address", "port", "protocol", "packets"}};
  for (const auto& n : trial.noted()) {
    table.rows.push_back({n.host(), n.client(), n.client_address(), n.service(), n.server_address(),
                          Number(n.port()), n.udp() ? "udp" : "tcp", Number(n.packets())});
  }
  report.tables.push_back(std::move(table));
}

}  // namespace

std::vector<std::string> Lines(const pb::Unknowns& unknowns) {
  std::vector<std::string> lines(unknowns.notes().begin(), unknowns.notes().end());
  const auto examples = [&](const auto& entries, const auto& describe) {
    for (int i = 0; i < std::min(entries.size(), kExamplesShown); ++i) {
      lines.push_back(fmt::format("- {}: {}", describe(entries[i]), entries[i].remedy()));
    }
  };
  examples(unknowns.untested(), [](const auto& e) { return fmt::format("{} is untested", e.service()); });
  examples(unknowns.unresolved(),
           [](const auto& e) { return fmt::format("{} -> {} is unresolved", e.from(), e.to()); });
  examples(unknowns.unexplained(), [](const auto& e) {
    return fmt::format("{} -> {} ({}) is not proved", query::CallerOf(e), query::ServerOf(e), e.transport());
  });
  if (std::max({unknowns.untested_count(), unknowns.unresolved_count(), unknowns.unexplained_count()}) >
      kExamplesShown)
    lines.emplace_back("Those are the first few. `ripplemap coverage` lists every gap.");
  return lines;
}

Report Describe(const pb::Why& answer) {
  Report report = {
      {fmt::format("{} (map version {})", answer.verdict(), answer.version())}, {}, Lines(answer.unknowns())};
  if (answer.path_size() > 2)
    report.summary.push_back("Shortest chain of calls: " + Join(answer.path(), " -> "));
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

Report Describe(const pb::Diff& answer) {
  Report report = Frame(answer);
  Table table = {.title = "Changes",
                 .columns = {"change", "from", "to", "kind", "statistic", "experiment", "detail"},
                 .detail_columns = {"statistic", "experiment"}};
  for (const auto& c : answer.changes()) {
    table.rows.push_back(
        {c.change(), c.from(), c.to(), c.kind(), Number(c.statistic()), c.experiment(), c.detail()});
  }
  report.tables = {std::move(table)};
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
  report.tables = {std::move(untested), std::move(unresolved), std::move(unexplained)};
  return report;
}

Report Describe(const pb::Perimeter& answer) {
  Report report = {.unknowns = Lines(answer.unknowns())};
  report.summary = {
      fmt::format("Inside (map version {}): {}.", answer.version(), Names(answer.services()).text),
      fmt::format("{} inside, and {} across.", Count(answer.internal_edges(), "call"),
                  answer.edges_in() + answer.edges_out())};
  if (answer.seen_inside() + answer.seen_in() + answer.seen_out() > 0) {
    report.summary.push_back(fmt::format("Seen but not yet proved: {} more inside, and {} more across.",
                                         answer.seen_inside(), answer.seen_in() + answer.seen_out()));
  }
  if (answer.neighbours_size() > 0) {
    report.summary.push_back(
        fmt::format("Address rules can't keep out these, which share hosts with the inside: {}.",
                    Names(answer.neighbours()).text));
  }
  Table crossing = {"Crossing", {"direction", "from", "to", "calls_per_request", "stale", "experiment"}};
  crossing.detail_columns = {"experiment"};
  for (const auto& entry : answer.crossing()) {
    const pb::Edge& edge = entry.edge();
    crossing.rows.push_back({entry.direction(), edge.from(), edge.to(), Positive(edge.calls_per_request()),
                             Flag(edge.stale()), edge.experiment()});
  }
  Table unproven = {
      "Unproven",
      {"direction", "from", "caller", "to", "cause", "requests_per_s", "connections_per_s", "rules"}};
  for (const auto& d : answer.unproven()) {
    unproven.rows.push_back({d.direction(), d.client(), d.caller(), d.server(), d.cause(),
                             Positive(d.requests_per_s()), Positive(d.connections_per_s()),
                             d.undecided()   ? "IN DOUBT"
                             : d.blocked()   ? "BLOCK"
                             : d.unguarded() ? "NOT GUARDED"
                                             : "allow"});
  }
  report.tables = {std::move(crossing), std::move(unproven)};
  report.summary.insert(report.summary.end(), answer.warnings().begin(), answer.warnings().end());
  if (answer.has_comparison()) AddComparison(answer.comparison(), report);
  if (answer.has_dry_run()) AddDryRun(answer.dry_run(), report);
  if (answer.has_trial()) AddTrial(answer.trial(), report);
  return report;
}

Report Describe(const pb::PerimeterSuggestions& answer) {
  Table table = {
      "Perimeters that cut few calls",
      {"size", "calls_inside", "calls_in", "calls_out", "unexplained", "label", "around", "services"}};
  for (const auto& s : answer.suggestions()) {
    table.rows.push_back({Number(s.services_size()), Number(s.internal_edges()), Number(s.edges_in()),
                          Number(s.edges_out()), Number(s.unexplained()), s.label(), s.around(),
                          Names(s.services())});
  }
  return {{fmt::format("{} for map version {}.", Count(answer.suggestions_size(), "suggestion"),
                       answer.version())},
          {std::move(table)},
          Lines(answer.unknowns())};
}

}  // namespace ripplemap::report
