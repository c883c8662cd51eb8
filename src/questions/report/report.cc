#include "questions/report/report.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "formats/catalog_file/csv.h"
#include "plumbing/base/printable.h"
#include "questions/query/headlines.h"

namespace ripplemap::report {
namespace {

// Longer cells push their row's other cells aside rather than widen the column.
constexpr size_t kWidestColumn = 60;
constexpr size_t kNamesShown = 8;

using query::Rounded;

std::string TableText(const Table& table) {
  std::vector<std::vector<std::string>> lines(1);
  for (const std::string& column : table.columns) lines[0].push_back(absl::AsciiStrToUpper(column));
  for (const std::vector<Cell>& row : table.rows) {
    lines.emplace_back();
    for (const Cell& cell : row) lines.back().push_back(cell.text.empty() ? "-" : Printable(cell.text));
  }
  std::vector<size_t> widths(table.columns.size());
  for (const auto& line : lines) {
    for (size_t i = 0; i < line.size(); ++i)
      widths[i] = std::max(widths[i], std::min(line[i].size(), kWidestColumn));
  }
  std::string text = fmt::format("\n{}\n", Printable(table.title));
  for (const auto& line : lines) {
    for (size_t i = 0; i + 1 < line.size(); ++i) text += fmt::format("  {:<{}}", line[i], widths[i]);
    text += fmt::format("  {}\n", line.back());
  }
  for (const auto* notes : {&table.notes, &table.detail_notes}) {
    for (const std::string& note : *notes) text += note.empty() ? "\n" : fmt::format("  {}\n", note);
  }
  return text;
}

}  // namespace

Cell Number(std::optional<double> value) {
  return value ? Cell(Rounded(*value), fmt::format("{:.12g}", *value)) : Cell("?", "");
}

Cell Percent(std::optional<double> share) {
  return share ? Cell(Rounded(*share * 100) + "%", Number(share).value) : Number(share);
}

Cell Names(const std::vector<std::string>& names) {
  return {query::FirstOf(names, names.size(), kNamesShown),
          query::FirstOf(names, names.size(), names.size())};
}

void NoteCut(size_t total, Table& table) {
  if (total > table.rows.size())
    table.notes.push_back(fmt::format("... and {} more. --all lists them.", total - table.rows.size()));
}

Report Briefly(Report report, std::vector<std::string> unknowns) {
  std::erase_if(report.tables, [](const Table& table) { return table.detail; });
  for (Table& table : report.tables) {
    table.detail_notes.clear();
    for (const std::string& name : table.detail_columns) {
      const ptrdiff_t column = std::ranges::find(table.columns, name) - table.columns.begin();
      table.columns.erase(table.columns.begin() + column);
      for (std::vector<Cell>& row : table.rows) row.erase(row.begin() + column);
    }
  }
  report.unknowns = std::move(unknowns);
  report.brief = true;
  return report;
}

std::string ToText(const Report& report) {
  std::string text;
  for (const std::string& line : report.summary) text += Printable(line) + "\n";
  for (const Table& table : report.tables) {
    if (!table.rows.empty()) text += TableText(table);
  }
  if (!report.unknowns.empty()) text += report.brief ? "\n" : "\nWhat the map doesn't know\n";
  for (const std::string& line : report.unknowns) text += (report.brief ? "" : "  ") + Printable(line) + "\n";
  return text;
}

std::string ToCsv(const Report& report) {
  const bool sections = report.tables.size() > 1;
  CsvRow header(sections, "section");
  for (const Table& table : report.tables) {
    for (const std::string& column : table.columns) {
      if (std::ranges::count(header, column) == 0) header.push_back(column);
    }
  }
  std::string text = FormatCsvRow(header);
  for (const Table& table : report.tables) {
    for (const std::vector<Cell>& row : table.rows) {
      CsvRow cells(header.size());
      if (sections) cells[0] = table.title;
      for (size_t i = 0; i < row.size(); ++i)
        cells[std::ranges::find(header, table.columns[i]) - header.begin()] = EscapeOddLetters(row[i].value);
      text += FormatCsvRow(cells);
    }
  }
  return text;
}

}  // namespace ripplemap::report
