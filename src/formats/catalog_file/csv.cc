#include "formats/catalog_file/csv.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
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

class Parser {
 public:
  Parser(unsigned char options, char delimiter) {
    csv_init(&parser_, CSV_REPALL_NL | options);
    csv_set_delim(&parser_, delimiter);
  }
  Parser(const Parser&) = delete;
  Parser& operator=(const Parser&) = delete;
  ~Parser() { csv_free(&parser_); }

  // Returns whether it took all of the text.
  bool Add(std::string_view text) {
    return csv_parse(&parser_, text.data(), text.size(), EndCell, EndRow, &rows) == text.size();
  }

  std::vector<CsvRow> rows{1};  // the last is unfinished

 private:
  csv_parser parser_{};
};

// A stray quote does harm only if it has drawn a separator or a line's end into its cell.
bool IsMisquoted(const CsvRow& row, std::string_view text, char delimiter) {
  const auto may_have_swallowed = [&](const std::string& cell) {
    return absl::StrContains(cell, '"') && cell.find_first_of({delimiter, '\n'}) != std::string::npos;
  };
  return std::ranges::any_of(row, may_have_swallowed) && !Parser(CSV_STRICT, delimiter).Add(text);
}

}  // namespace

Csv ParseCsv(std::string_view text, char delimiter) {
  Csv csv;
  Parser parser(0, delimiter);
  std::string row;  // the text of the unfinished one
  for (const absl::string_view part : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    const std::string line = std::string(part) + '\n';
    const size_t number = parser.rows.size();
    row += line;
    parser.Add(line);
    if (parser.rows.size() == number) continue;
    if (csv.misquoted == 0 && IsMisquoted(parser.rows[number - 1], row, delimiter)) csv.misquoted = number;
    row.clear();
  }
  if (csv.misquoted == 0 && !row.empty()) csv.misquoted = parser.rows.size();
  csv.rows = std::move(parser.rows);
  csv.rows.pop_back();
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
