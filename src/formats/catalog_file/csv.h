// Rows of delimited text.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace ripplemap {

using CsvRow = std::vector<std::string>;

struct Csv {
  std::vector<CsvRow> rows;  // blank lines too, so a row's position is its number in a spreadsheet
  size_t misquoted = 0;      // the number of a row whose stray quote may have swallowed other cells, or 0
};

// Lines must end in LF. A stray quote that stays within its cell, as in 5" disk, is text.
Csv ParseCsv(std::string_view text, char delimiter);

// One line. A cell that a spreadsheet would run as a formula gets an apostrophe in front.
std::string FormatCsvRow(const CsvRow& row);

}  // namespace ripplemap
