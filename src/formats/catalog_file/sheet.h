// Catalogs kept in a spreadsheet: a row for each service instance, or for a host with no service.
#pragma once

#include <string>

#include "proto/catalog.pb.h"

namespace ripplemap::catalog_file {

// Throws Error naming the row and the column.
pb::Catalog ReadSheet(const std::string& text);
std::string WriteSheet(const pb::Catalog& data);

}  // namespace ripplemap::catalog_file
