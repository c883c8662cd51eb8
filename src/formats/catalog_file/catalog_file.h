// Reads and writes the catalog files that operators keep. docs/catalog.md describes the formats.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "proto/catalog.pb.h"

namespace ripplemap {

enum class CatalogFormat { kYaml, kJson, kCsv };

// Reads a catalog, in the format that the file's extension names. The result is valid input for Catalog,
// with entries in the file's order and version 0. Throws Error naming the file, the field and the cause.
pb::Catalog LoadCatalogFile(const std::filesystem::path& file);

// The same for a file's bytes. Errors don't name a file. It may name a CMDB's export only if it has a folder.
pb::Catalog ParseCatalog(std::string_view bytes, CatalogFormat format,
                         const std::filesystem::path& folder = {});

// Text that ParseCatalog reads back as a catalog with the same meaning, less its retired entries.
std::string FormatCatalog(const pb::Catalog& catalog, CatalogFormat format);

}  // namespace ripplemap
