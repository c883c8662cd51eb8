#include <fmt/format.h>

#include "formats/catalog_file/catalog_file.h"
#include "plumbing/base/testing.h"

namespace ripplemap {
namespace {

std::string Repeating(size_t bytes) {
  return fmt::format(
      "x-a: &a {}\nx-b: &b [{}]\nx-c: [{}]\nhosts: [{{name: h, site: s, addresses: [10.0.0.1]}}]\n",
      std::string(bytes, 'a'), fmt::join(std::vector<std::string>(50, "*a"), ","),
      fmt::join(std::vector<std::string>(50, "*b"), ","));
}

TEST(Aliases, CountByTheirBytes) {
  EXPECT_EQ(ParseCatalog(Repeating(10), CatalogFormat::kYaml).hosts_size(), 1);
  EXPECT_THAT([] { ParseCatalog(Repeating(100'000), CatalogFormat::kYaml); },
              FailsWith("bytes once its aliases"));
}

}  // namespace
}  // namespace ripplemap
