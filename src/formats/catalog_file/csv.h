// Rows of delimited text.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace ripplemap {

using CsvRow = std::vector<std::string>;

// Lines must end in LF. Blank ones are kept as empty rows, so a row's position is its number in a
// spreadsheet.
std::vector<CsvRow> ParseCsv(std::string_view text, char delimiter);

// One line. A cell that a spreadsheet would run as a formula gets an apostrophe in front.
std::string FormatCsvRow(const CsvRow& row);

}  // namespace ripplemap
