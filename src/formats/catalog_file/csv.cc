#include "formats/catalog_file/csv.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <csv.h>

#include <algorithm>

namespace ripplemap {
namespace {

constexpr std::string_view kFormulaStarts = "=+-@\t\r";

bool LooksLikeFormula(const std::string& cell) {
  double number = 0;
  return !cell.empty() && kFormulaStarts.find(cell[0]) != std::string_view::npos &&
         !absl::SimpleAtod(cell, &number);
}

void EndCell(void* data, size_t size, void* rows) {
  std::string cell = size == 0 ? "" : std::string(static_cast<char*>(data), size);
  if (cell.starts_with('\'') && LooksLikeFormula(cell.substr(1))) cell.erase(0, 1);
  static_cast<std::vector<CsvRow>*>(rows)->back().push_back(std::move(cell));
}

void EndRow(int, void* rows) { static_cast<std::vector<CsvRow>*>(rows)->emplace_back(); }

Csv ParseWith(unsigned char options, std::string_view text, char delimiter) {
  Csv csv{.rows = {{}}};
  csv_parser parser;
  csv_init(&parser, CSV_REPALL_NL | options);
  csv_set_delim(&parser, delimiter);
  const bool whole =
      csv_parse(&parser, text.data(), text.size(), EndCell, EndRow, &csv.rows) == text.size() &&
      csv_fini(&parser, EndCell, EndRow, &csv.rows) == 0;
  csv_free(&parser);
  if (!whole) csv.misquoted = csv.rows.size();
  csv.rows.pop_back();
  return csv;
}

}  // namespace

Csv ParseCsv(std::string_view text, char delimiter) {
  Csv csv = ParseWith(CSV_STRICT | CSV_STRICT_FINI, text, delimiter);
  if (csv.misquoted == 0) return csv;
  const size_t first_stray = csv.misquoted;
  // With a line feed and a letter at the end, the last row is that letter unless a quote is still open.
  csv = ParseWith(0, std::string(text) + "\nx", delimiter);
  const bool closed = csv.rows.back() == CsvRow{"x"};
  if (closed) csv.rows.pop_back();
  const auto may_have_swallowed = [&](const std::string& cell) {
    return absl::StrContains(cell, '"') && cell.find_first_of({delimiter, '\n'}) != std::string::npos;
  };
  const auto suspect =
      std::find_if(csv.rows.begin() + static_cast<ptrdiff_t>(first_stray) - 1, csv.rows.end(),
                   [&](const CsvRow& row) { return std::ranges::any_of(row, may_have_swallowed); });
  if (!closed) csv.misquoted = csv.rows.size();
  if (suspect != csv.rows.end()) csv.misquoted = suspect - csv.rows.begin() + 1;
  return csv;
}

std::string FormatCsvRow(const CsvRow& row) {
  std::string line;
  for (const std::string& cell : row) {
    if (&cell != &row.front()) line += ',';
    const std::string text = LooksLikeFormula(cell) ? "'" + cell : cell;
    const bool plain = text.find_first_of(",;\"\t\r\n") == std::string::npos;
    line += plain ? text : '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
  }
  return line + '\n';
}

}  // namespace ripplemap
