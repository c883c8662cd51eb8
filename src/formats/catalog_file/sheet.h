// Catalogs kept in a spreadsheet: a row for each service instance, or for a host with no service.
#pragma once

#include <functional>
#include <string>

#include "formats/catalog_file/csv.h"
#include "proto/catalog.pb.h"

namespace ripplemap::catalog_file {

using TakeRow = std::function<void(const CsvRow&)>;
// Finds the separator and the header, and passes on that and each row below it, trimmed and equally long.
// Returns false if no row is a header. An Error gets its row's number.
bool ReadRows(const std::string& text, bool (*is_header)(const CsvRow&), const TakeRow& take_header,
              const TakeRow& take_row);
bool IsFormulaError(const std::string& cell);
std::string FoldTitle(const std::string& title);
std::string LabelKey(const std::string& title);

// Throws Error naming the row and the column.
pb::Catalog ReadSheet(const std::string& text);
std::string WriteSheet(const pb::Catalog& data);

}  // namespace ripplemap::catalog_file
