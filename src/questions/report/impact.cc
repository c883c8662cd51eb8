#include "questions/report/impact.h"

#include <fmt/format.h>

#include <algorithm>

#include "questions/query/headlines.h"
#include "questions/query/unknowns.h"
#include "questions/report/answers.h"

namespace ripplemap::report {
namespace {

using Hit = pb::BlastRadius::Hit;
using Hits = google::protobuf::RepeatedPtrField<Hit>;

constexpr size_t kNamesInACell = 3;
constexpr int kLongestPathShown = 4;

uint32_t RowCount(const auto& answer) {
  return answer.measured_count() + answer.inferred_count() + answer.possible_count();
}

Cell Path(const Hit& hit) {
  const auto& path = hit.path();
  const std::string_view gaps = hit.path_has_gaps() ? " (with unmapped steps)" : "";
  const std::string whole = fmt::format("{}{}", fmt::join(path, " -> "), gaps);
  if (path.size() <= kLongestPathShown) return whole;
  return {
      fmt::format("{} -> {} -> ({} more) -> {}{}", path[0], path[1], path.size() - 3, *path.rbegin(), gaps),
      whole};
}

Table WholeTable(std::string title, const Hits& hits) {
  Table table = {std::move(title),
                 {"service",
                  "dependence",
                  "basis",
                  "share",
                  "requests_per_s",
                  "calls_per_s",
                  "stale",
                  "experiment",
                  "path",
                  "gain",
                  "gain_low",
                  "gain_high",
                  "no_delay_passed",
                  "estimated_share",
                  "estimated_per_s",
                  "estimated_gain",
                  "slower_ms",
                  "entry_point",
                  "group",
                  "share_low",
                  "share_high",
                  "optional"}};
  for (const Hit& hit : hits) {
    table.rows.push_back({hit.service(),
                          hit.dependence(),
                          hit.basis(),
                          Percent(If(hit.has_share(), hit.share())),
                          Positive(hit.requests_per_s()),
                          Positive(hit.calls_per_s()),
                          Flag(hit.stale()),
                          hit.experiment(),
                          Path(hit),
                          Number(If(hit.has_gain(), hit.gain())),
                          Number(If(hit.has_gain_low(), hit.gain_low())),
                          Number(If(hit.has_gain_high(), hit.gain_high())),
                          Flag(hit.no_delay_passed()),
                          Percent(If(hit.has_estimated_share(), hit.estimated_share())),
                          Number(If(hit.has_estimated_per_s(), hit.estimated_per_s())),
                          Number(If(hit.has_estimated_gain(), hit.estimated_gain())),
                          Number(If(hit.has_slower_ms(), hit.slower_ms())),
                          Flag(hit.entry_point()),
                          hit.group(),
                          Percent(hit.share_range().low()),
                          Percent(If(hit.share_range().has_high(), hit.share_range().high())),
                          Flag(hit.optional())});
  }
  return table;
}

// CSV gets only the estimate, which is 0 if there is none.
Cell RateCell(double estimate, const pb::Interval& stored) {
  const Interval range = query::IntervalIn(stored);
  if (range.narrow()) return Number(estimate > 0 ? estimate : range.point());
  return {query::FigureText(If(estimate > 0, estimate), range), Positive(estimate).value};
}

Table ShortTable(std::string title, std::string subject, const Hits& hits, size_t total, bool slow = false) {
  Table table = {std::move(title), {std::move(subject), "basis", "requests/s", "share", "gain", "path"}};
  if (slow) table.columns.insert(table.columns.end() - 1, "slower");
  for (const Hit& hit : hits) {
    const Hit::Words& words = hit.words();
    std::vector<Cell> row = {hit.service(), words.basis(), words.requests_per_s(), words.share(),
                             words.gain()};
    if (slow) row.emplace_back(words.slower());
    row.push_back(Path(hit));
    table.rows.push_back(std::move(row));
  }
  NoteCut(total, table);
  return table;
}

void AddLegend(const auto& answer, Table& table) {
  const auto explain = [&](bool needed, const char* text) {
    if (needed) table.notes.emplace_back(text);
  };
  table.notes.emplace_back();
  explain(answer.measured_count() + answer.inferred_count() > 0,
          "measured: an experiment showed the wait. inferred: it follows from other measured waits, or the "
          "kernels traced it. That is no claim.");
  explain(answer.possible_count() > answer.no_delay_count(),
          "possible: calls lead there, and no test has settled it. Its estimates assume that every call is "
          "waited for.");
  explain(answer.no_delay_count() > 0,
          "no delay passed: the answers leave before those calls end. Later requests can still queue behind "
          "them.");
  explain(true,
          "SHARE is of the caller's requests. GAIN is the ms that they lose for each ms of "
          "delay. ~ is an estimate, the other figures are bounds, and ? is unknown.");
}

Table OptionalTable(const auto& answer) {
  Table table = {"Optional calls, as the catalog declares", {"from", "to", "note", "but"}};
  for (const pb::Declaration& call : answer.optional_calls())
    table.rows.push_back({call.from(), call.to(), call.note(), call.contradiction()});
  NoteCut(answer.optional_call_count(), table);
  return table;
}

Table TimeTable(const pb::Dependencies& answer) {
  Table table = {"Time", {"service", "calls_per_request", "call_ms", "ms_per_request"}};
  for (const auto& time : answer.times())
    table.rows.push_back({time.service(), Number(time.calls_per_request()), Number(time.call_ms()),
                          Number(time.ms_per_request())});
  table.notes = {
      "These are means. Calls that overlap, or that nobody waits for, add up to more than the request's own "
      "time."};
  return table;
}

Cell Some(const google::protobuf::RepeatedPtrField<std::string>& listed, size_t total) {
  const std::vector<std::string> names(listed.begin(), listed.end());
  return {query::FirstOf(names, total, kNamesInACell), query::FirstOf(names, total, names.size())};
}

}  // namespace

Report Describe(const pb::BlastRadius& answer) {
  Report report = Frame(answer);
  Table& table = report.tables.emplace_back(WholeTable("Affected", answer.affected()));
  for (const auto& failed : answer.failed()) {
    if (answer.scope() == "service" || failed.share() < 1) continue;
    table.rows.push_back({failed.service(), "down", "", Percent(1)});
    table.rows.back().resize(table.columns.size(), "");
  }
  return report;
}

Report Describe(const pb::Dependencies& answer) {
  Report report = Frame(answer);
  report.tables = {WholeTable("Services", answer.dependencies()), WholeTable("Outside", answer.outside()),
                   TimeTable(answer)};
  return report;
}

Report DescribeGroups(const pb::BlastRadius& answer) {
  Report report = Frame(answer);
  Table& table = report.tables.emplace_back(
      Table{"By " + answer.by(),
            {"group", "down", "measured", "inferred", "requests_per_s", "possible", "possible_per_s"}});
  for (const auto& group : answer.groups()) {
    table.rows.push_back(
        {group.name(), Number(group.down_count()), Number(group.measured_count()),
         Number(group.inferred_count()), RateCell(group.requests_per_s(), group.requests_range()),
         Number(group.possible_count()), RateCell(group.possible_per_s(), group.possible_range())});
  }
  NoteCut(answer.group_count(), table);
  table.notes.emplace_back(
      "REQUESTS_PER_S are hit at the down, measured and inferred services. POSSIBLE_PER_S may be hit too.");
  return report;
}

Report DescribeForPeople(const pb::BlastRadius& answer) {
  Report report = Frame(answer);
  Table& table = report.tables.emplace_back(ShortTable(
      "Affected, by requests hit", "service", answer.affected(), RowCount(answer), answer.has_slow_ms()));
  AddLegend(answer, table);
  if (answer.has_slow_ms())
    table.notes.emplace_back(
        "SLOWER is an extrapolation from delays of a few ms. Timeouts, retries and full queues can make it "
        "far worse.");
  report.tables.push_back(OptionalTable(answer));
  return report;
}

Report DescribeForPeople(const pb::Dependencies& answer) {
  Report report = Frame(answer);
  report.tables = {ShortTable("Services", "service", answer.dependencies(), RowCount(answer)),
                   ShortTable("Outside servers", "server", answer.outside(), answer.outside_count())};
  AddLegend(answer, report.tables[answer.outside().empty() ? 0 : 1]);
  report.tables.push_back(OptionalTable(answer));
  report.tables.push_back(TimeTable(answer));
  return report;
}

Report Describe(const pb::OutsideServers& answer) {
  Table table = {"Outside servers",
                 {"name", "named_by", "calls_per_s", "servers", "callers", "other_clients", "dns_names"}};
  for (const auto& group : answer.groups()) {
    table.rows.push_back({group.name(), group.named_by(), RateCell(group.calls_per_s(), group.calls_range()),
                          Some(group.servers(), group.server_count()),
                          Some(group.callers(), group.caller_count()),
                          Some(group.other_clients(), group.other_client_count()),
                          Some(group.dns_names(), group.dns_names_size())});
  }
  NoteCut(answer.group_count(), table);
  return {{fmt::format("Map version {} has calls to {} of servers outside the catalog.", answer.version(),
                       query::Count(answer.group_count(), "group"))},
          {std::move(table)},
          Lines(answer.unknowns())};
}

void AddWholeLists(const pb::BlastRadius& answer, Report& report) {
  Table failed = {answer.has_slow_ms() ? "Slowed" : "Instances lost",
                  {"service", "instances", "entry_point"}};
  for (const auto& entry : answer.failed())
    failed.rows.push_back({entry.service(), Percent(entry.share()), Flag(entry.entry_point())});
  Table others = {"Other clients", {"client", "program", "to", "requests_per_s"}};
  for (const auto& other : answer.other_clients())
    others.rows.push_back({other.client(), other.owner(), other.to(), Positive(other.requests_per_s())});
  Table suspects = {"Suspects", {"service"}};
  for (const std::string& name : answer.suspects()) suspects.rows.push_back({name});
  report.tables.insert(
      report.tables.end(),
      {failed, ShortTable("Entry points hit", "service", answer.entry_points(), 0, answer.has_slow_ms()),
       others, suspects});
}

std::vector<std::string> Briefly(const pb::Unknowns& unknowns) {
  std::vector<std::string> gaps;
  const auto add = [&](uint32_t count, std::string_view noun) {
    if (count > 0) gaps.push_back(query::Count(count, noun));
  };
  add(unknowns.untested_count(), "untested service");
  add(unknowns.unresolved_count(), "unresolved call");
  add(unknowns.unexplained_count(), "unexplained flow");
  if (unknowns.silent_host_count() > 0) gaps.push_back(query::SilentHosts(unknowns));
  std::vector<std::string> lines = {
      "Rare calls may be missing, and a service that waits may have a fallback."};
  lines.insert(lines.end(), unknowns.warnings().begin(), unknowns.warnings().end());
  if (!gaps.empty())
    lines.push_back(fmt::format("{} may bear on this. --all says more.", fmt::join(gaps, ", ")));
  return lines;
}

}  // namespace ripplemap::report
