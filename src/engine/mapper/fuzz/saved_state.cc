// A shard's saved evidence, under a correct checksum, and the round after it.
#include <xxhash.h>

#include "engine/mapper/mapper.h"
#include "engine/span/test_catalog.h"
#include "plumbing/base/fuzzing.h"

void ripplemap::Fuzz(std::string_view input) {
  static const auto kCatalog = std::make_shared<const Catalog>(TestCatalog());
  XXH64_canonical_t sum;
  XXH64_canonicalFromHash(&sum, XXH3_64bits(input.data(), input.size()));
  MayRefuse([&] {
    Mapper mapper(kCatalog, {});
    mapper.Restore(std::string(input).append(std::begin(sum.digest), std::end(sum.digest)));
    mapper.Round(SpanStart(kFirstSpan));
  });
}
