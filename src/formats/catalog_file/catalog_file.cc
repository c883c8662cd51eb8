#include "formats/catalog_file/catalog_file.h"

#include <absl/strings/ascii.h>

#include <map>

#include "engine/catalog/catalog.h"
#include "formats/catalog_file/sheet.h"
#include "formats/catalog_file/text.h"
#include "formats/catalog_file/tree.h"
#include "plumbing/base/error.h"
#include "plumbing/base/file.h"

namespace ripplemap {
namespace {

constexpr size_t kMaxBytes = 64 * kMebibyte;

CatalogFormat FormatOf(const std::filesystem::path& file) {
  const std::string extension = absl::AsciiStrToLower(file.extension().string());
  if (extension == ".yaml" || extension == ".yml") return CatalogFormat::kYaml;
  if (extension == ".json") return CatalogFormat::kJson;
  if (extension == ".csv" || extension == ".tsv" || extension == ".txt") return CatalogFormat::kCsv;
  throw Error(
      "a catalog's name must end in .yaml, .yml, .json, .csv, .tsv or .txt; save a spreadsheet as CSV");
}

// "West" beside "west" would silently make two sites.
void CheckSites(const pb::Catalog& catalog) {
  std::map<std::string, std::string> spellings;
  for (const pb::Catalog::Host& host : catalog.hosts()) {
    const std::string& first =
        spellings.emplace(absl::AsciiStrToLower(host.site()), host.site()).first->second;
    if (first != host.site())
      throw Error("host \"{}\": site: \"{}\" is spelt \"{}\" above", host.name(), host.site(), first);
  }
}

}  // namespace

pb::Catalog LoadCatalogFile(const std::filesystem::path& file) {
  const std::string bytes = ReadFile(file, kMaxBytes);
  return catalog_file::Within(file.string(), [&] { return ParseCatalog(bytes, FormatOf(file)); });
}

pb::Catalog ParseCatalog(std::string_view bytes, CatalogFormat format) {
  using namespace catalog_file;
  const std::string text = DecodeText(bytes);
  if (Trim(text).empty()) throw Error("the catalog is empty");
  const Catalog catalog(format == CatalogFormat::kCsv
                            ? ReadSheet(text)
                            : ReadTree(format == CatalogFormat::kJson ? ParseJson(text) : ParseYaml(text)));
  CheckSites(catalog.data());
  return catalog.data();
}

std::string FormatCatalog(const pb::Catalog& catalog, CatalogFormat format) {
  using namespace catalog_file;
  if (format == CatalogFormat::kCsv) return WriteSheet(catalog);
  return format == CatalogFormat::kJson ? WriteTree(catalog).dump(2) + "\n" : EmitYaml(WriteTree(catalog));
}

}  // namespace ripplemap
