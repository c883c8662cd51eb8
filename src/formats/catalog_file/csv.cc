#include "formats/catalog_file/csv.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <csv.h>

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

}  // namespace

std::vector<CsvRow> ParseCsv(std::string_view text, char delimiter) {
  std::vector<CsvRow> rows(1);
  csv_parser parser;
  csv_init(&parser, CSV_REPALL_NL);
  csv_set_delim(&parser, delimiter);
  csv_parse(&parser, text.data(), text.size(), EndCell, EndRow, &rows);
  csv_fini(&parser, EndCell, EndRow, &rows);
  csv_free(&parser);
  rows.pop_back();
  return rows;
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
