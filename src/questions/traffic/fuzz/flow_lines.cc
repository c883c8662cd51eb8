// The file of flows that a dry run or `catalog discover` takes.
#include <sstream>

#include "engine/span/test_catalog.h"
#include "plumbing/base/fuzzing.h"
#include "questions/traffic/sources.h"

void ripplemap::Fuzz(std::string_view input) {
  static const Catalog kCatalog(TestCatalog());
  std::istringstream lines{std::string(input)};
  MayRefuse([&] { traffic::ReadFlowLines(lines, "flows", kCatalog); });
}
