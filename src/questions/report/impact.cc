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
constexpr std::pair<std::string_view, std::string_view> kMeanings[] = {
    {"measured", "Measured: a test showed the wait."},
    {"inferred", "Inferred: other evidence implies it."},
    {"possible", "Possible: calls lead there."},
    {"no delay passed",
     "No delay passed: it answers without waiting, though a long outage can fill a queue."}};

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
  Table table = {
      .title = std::move(title),
      .columns = {std::move(subject), "basis", "weakest step", "requests/s", "share", "gain", "path"},
      .detail_columns = {"weakest step", "gain"}};
  if (slow) table.columns.insert(table.columns.end() - 1, "slower");
  for (const Hit& hit : hits) {
    const Hit::Words& words = hit.words();
    std::vector<Cell> row = {
        hit.service(),          words.basis(), hit.traced() ? "traced" : hit.dependence(),
        words.requests_per_s(), words.share(), words.gain()};
    if (slow) row.emplace_back(words.slower());
    row.push_back(Path(hit));
    table.rows.push_back(std::move(row));
  }
  NoteCut(total, table);
  return table;
}

// A brief answer explains only the words that its rows have.
void AddLegend(const Hits& hits, Table& table) {
  std::vector<std::string_view> meanings;
  for (const auto& [basis, meaning] : kMeanings) {
    const auto has = [wanted = basis](const Hit& hit) { return hit.words().basis().starts_with(wanted); };
    if (std::ranges::any_of(hits, has)) meanings.push_back(meaning);
  }
  meanings.emplace_back("~ marks an estimate.");
  table.notes.push_back(fmt::to_string(fmt::join(meanings, " ")));
  table.detail_notes = {
      "SHARE is of the caller's requests. GAIN is the ms that they lose for each ms of delay. Figures "
      "without ~ "
      "are bounds, and ? is unknown.",
      "An inferred row is no claim. A possible row's estimates assume that every call is waited for."};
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
  table.detail_notes = {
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
  AddLegend(answer.affected(), table);
  if (answer.has_slow_ms())
    table.notes.emplace_back(
        "SLOWER is an extrapolation from a few ms. Timeouts, retries and queues can make it far worse.");
  report.tables.push_back(OptionalTable(answer));
  return report;
}

Report DescribeForPeople(const pb::Dependencies& answer) {
  Report report = Frame(answer);
  report.tables = {ShortTable("Services", "service", answer.dependencies(), RowCount(answer)),
                   ShortTable("Outside servers", "server", answer.outside(), answer.outside_count())};
  AddLegend(answer.dependencies(), report.tables[answer.dependencies().empty() ? 1 : 0]);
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
  table.detail_columns = {"named_by"};
  if (std::ranges::all_of(answer.groups(), [](const auto& group) { return group.dns_names().empty(); }))
    table.detail_columns.emplace_back("dns_names");
  NoteCut(answer.group_count(), table);
  return {{fmt::format("The estate calls {} of servers outside the catalog (map version {}).",
                       query::Count(answer.group_count(), "group"), answer.version())},
          {std::move(table)},
          Lines(answer.unknowns())};
}

void AddWholeLists(const pb::BlastRadius& answer, Report& report) {
  Table failed = {answer.has_slow_ms() ? "Slowed" : "Instances lost",
                  {"service", "instances", "entry_point"}};
  for (const auto& entry : answer.failed())
    failed.rows.push_back({entry.service(), Percent(entry.share()), Flag(entry.entry_point())});
  Table others = {"Other clients", {"client", "program", "to", "requests_per_s"}};
  for (const auto& other : answer.other_clients()) {
    Cell rate = Positive(other.requests_per_s());
    if (other.requests_per_s() > 0) rate.text = fmt::format("~{}", rate.text);
    others.rows.push_back({other.client(), other.owner(), other.to(), rate});
  }
  Table suspects = {"Perhaps hit, by calls in doubt", {"service"}};
  for (const std::string& name : answer.suspects()) suspects.rows.push_back({name});
  report.tables.insert(
      report.tables.end(),
      {failed, ShortTable("Entry points hit", "service", answer.entry_points(), 0, answer.has_slow_ms()),
       others, suspects});
}

}  // namespace ripplemap::report
