// An answer laid out for a terminal or a spreadsheet.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace ripplemap::report {

struct Cell {
  // NOLINTBEGIN(google-explicit-constructor): rows are written as lists of strings.
  Cell(std::string content) : text(content), value(std::move(content)) {}
  Cell(const char* content) : Cell(std::string(content)) {}
  // NOLINTEND(google-explicit-constructor)
  Cell(std::string shown, std::string exact) : text(std::move(shown)), value(std::move(exact)) {}

  std::string text;   // for people
  std::string value;  // for CSV
};

inline std::optional<double> If(bool known, double value) {
  return known ? std::optional(value) : std::nullopt;
}
Cell Number(std::optional<double> value);
Cell Percent(std::optional<double> share);
// For a figure that is 0 if it is unknown.
inline Cell Positive(double value) { return Number(If(value > 0, value)); }
inline Cell Flag(bool set) { return set ? "yes" : "no"; }
// People get the first few.
Cell Names(const std::vector<std::string>& names);

struct Table {
  std::string title;
  std::vector<std::string> columns;
  std::vector<std::vector<Cell>> rows;
  std::vector<std::string> notes;  // for people, below the rows
  // A brief answer leaves out these columns and notes, or else the whole table.
  std::vector<std::string> detail_columns;
  std::vector<std::string> detail_notes;
  bool detail = false;
};

// Says below the table if it has fewer rows than `total`.
void NoteCut(size_t total, Table& table);

struct Report {
  std::vector<std::string> summary;
  std::vector<Table> tables;
  std::vector<std::string> unknowns;
  bool brief = false;  // so the unknowns need no heading
};

// Leaves out the details, and puts `unknowns` in the place of the report's own.
Report Briefly(Report report, std::vector<std::string> unknowns);

// Control characters are shown as escapes. Empty tables are left out.
std::string ToText(const Report& report);

// The tables as one, with a "section" column if there are several. Neither summary nor unknowns are in it.
std::string ToCsv(const Report& report);

}  // namespace ripplemap::report
