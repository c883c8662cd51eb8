#include "questions/report/answers.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "questions/query/unknowns.h"

namespace ripplemap::report {
namespace {

using query::Count;

constexpr int kExamplesShown = 3;

Cell Names(const google::protobuf::RepeatedPtrField<std::string>& names) {
  return report::Names({names.begin(), names.end()});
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
