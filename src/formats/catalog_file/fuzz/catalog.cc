#include "formats/catalog_file/catalog_file.h"
#include "plumbing/base/error.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using enum ripplemap::CatalogFormat;
  for (const auto format : {kYaml, kJson, kCsv}) {
    try {
      FormatCatalog(ParseCatalog({reinterpret_cast<const char*>(data), size}, format), format);
    } catch (const ripplemap::Error&) {
      // Refusing is the one failure allowed.
    }
  }
  return 0;
}
