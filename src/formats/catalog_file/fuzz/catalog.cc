// A catalog in each format, and a CMDB's export.
#include "formats/catalog_file/adoption.h"
#include "formats/catalog_file/catalog_file.h"
#include "formats/catalog_file/text.h"
#include "plumbing/base/fuzzing.h"

void ripplemap::Fuzz(std::string_view input) {
  for (const auto format : {CatalogFormat::kYaml, CatalogFormat::kJson, CatalogFormat::kCsv})
    MayRefuse([&] { FormatCatalog(ParseCatalog(input, format), format); });
  pb::Catalog catalog;
  MayRefuse([&] { catalog_file::ReadCmdb(catalog_file::DecodeText(input), catalog); });
}
