#include "questions/report/ranking.h"

#include <fmt/format.h>

#include "questions/query/headlines.h"
#include "questions/report/answers.h"

namespace ripplemap::report {
namespace {

using Row = pb::Ranking::Row;
using Rows = google::protobuf::RepeatedPtrField<Row>;

struct List {
  const char* title;
  const char* subject;
  const Rows& rows;
  uint32_t count;
  bool of_services;
};

std::array<List, 4> ListsIn(const pb::Ranking& answer) {
  return {{{"Services", "service", answer.services(), answer.service_count(), true},
           {"Hosts", "host", answer.hosts(), answer.host_count(), false},
           {"Sites", "site", answer.sites(), answer.site_count(), false},
           {"Entry points", "service", answer.entry_points(), answer.entry_point_count(), true}}};
}

std::string Down(const Row& row) {
  const std::vector<std::string> names(row.down().begin(), row.down().end());
  return query::FirstOf(names, row.down_count(), names.size());
}

Table WholeTable(const List& list) {
  Table table = {list.title,
                 {"name", "hit", "waiting", "entry_points", "users_per_s", "single_point", "hosts"}};
  if (list.of_services) {
    table.columns.insert(table.columns.end(),
                         {"entry_point", "requests_per_s", "callers", "callees", "group"});
  } else {
    table.columns.insert(table.columns.end(), {"down", "weakened", "site"});
  }
  for (const Row& row : list.rows) {
    std::vector<Cell>& cells = table.rows.emplace_back();
    cells = {row.name(),
             Number(row.hit_count()),
             Number(row.waiting_count()),
             Number(row.entry_point_count()),
             Number(If(row.has_users_per_s(), row.users_per_s())),
             row.single_point(),
             Number(row.host_count())};
    if (list.of_services) {
      cells.insert(cells.end(),
                   {Flag(row.entry_point()), Number(If(row.has_requests_per_s(), row.requests_per_s())),
                    Number(row.caller_count()), Number(row.callee_count()), row.group()});
    } else {
      cells.insert(cells.end(), {Number(row.down_count()), Number(row.weakened_count()), row.site()});
    }
  }
  return table;
}

Table ShortTable(const List& list, const std::string& sort) {
  Table table = {list.title, {list.subject, "hits", "waiting", "entry points", "users' requests/s"}};
  if (!list.of_services) table.columns.insert(table.columns.begin() + 1, "down");
  const bool shows_sort =
      list.of_services && (sort == "requests" || sort == "callers" || sort == "callees" || sort == "group");
  if (shows_sort) table.columns.push_back(sort == "requests" ? "requests/s" : sort);
  table.columns.emplace_back(list.of_services ? "runs on" : "runs only there");
  for (const Row& row : list.rows) {
    std::vector<Cell>& cells = table.rows.emplace_back();
    cells = {row.name(), Number(row.hit_count()), Number(row.waiting_count()),
             Number(row.entry_point_count()), row.words().users_per_s()};
    if (!list.of_services) cells.insert(cells.begin() + 1, Number(row.down_count()));
    if (shows_sort) {
      cells.push_back(sort == "group" ? Cell(row.group())
                      : sort == "requests"
                          ? Number(If(row.has_requests_per_s(), row.requests_per_s()))
                          : Number(sort == "callers" ? row.caller_count() : row.callee_count()));
    }
    const std::string_view mark = row.single_point().empty() ? "" : " (single point)";
    cells.emplace_back(list.of_services ? row.words().runs_on() + std::string(mark) : Down(row));
  }
  NoteCut(list.count, table);
  return table;
}

}  // namespace

Report Describe(const pb::Ranking& answer) {
  Report report = Frame(answer);
  for (const List& list : ListsIn(answer)) {
    if (!list.rows.empty()) report.tables.push_back(WholeTable(list));
  }
  if (report.tables.empty()) report.tables.push_back(WholeTable(ListsIn(answer)[0]));
  return report;
}

Report DescribeForPeople(const pb::Ranking& answer) {
  Report report = Frame(answer);
  for (const List& list : ListsIn(answer)) {
    if (list.rows.empty()) continue;
    Table& table = report.tables.emplace_back(ShortTable(list, answer.sort()));
    // Beside the services, the first lines name the entry points, and a lone site says nothing.
    table.detail = !answer.services().empty() && (&list.rows == &answer.entry_points() ||
                                                  (&list.rows == &answer.sites() && list.count == 1));
  }
  if (!report.tables.empty()) {
    report.tables[0].notes.emplace_back(
        "HITS are the services whose calls lead there. Those shown to be WAITING count twice in the rank.");
  }
  return report;
}

}  // namespace ripplemap::report
