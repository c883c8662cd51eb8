// The files in which earlier releases kept waiting exports. The input is read in each format. As an entry of
// a log, it is given the position and the checksum that fit.
#include <xxhash.h>

#include "formats/records/codec.h"
#include "plumbing/base/fuzzing.h"
#include "roles/collector/exports/upgrade/old_exports.h"

void ripplemap::Fuzz(std::string_view input) {
  const auto word = [](uint64_t value) {
    return std::string(reinterpret_cast<const char*>(&value), sizeof value);
  };
  const auto checksum = [&](std::string_view bytes) { return word(XXH3_64bits(bytes.data(), bytes.size())); };
  const std::string entry = word(0) + std::string(input);
  for (const auto& [name, content] :
       {std::pair("0.v3", std::string(input)),
        {"0.v2", checksum(entry) + entry},
        {"1-1.v1", std::string(input)},
        {"1-2.v1", word(input.size()) + checksum(input) + std::string(input)}}) {
    const TemporaryFolder folder;
    create_directories(folder.path() / "exporters/waiting");
    WriteFile(folder.path() / "exporters/waiting" / name, content);
    Metrics metrics;
    netflow::Drops drops(metrics);
    MayRefuse([&] {
      netflow::StoreOldExports(
          folder.path(), drops, [](const std::string& batch) { DecodeBatch(batch); }, [] {});
    });
  }
}
