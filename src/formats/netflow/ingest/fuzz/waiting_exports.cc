// A collector's waiting exports. The input is a tally, a file of the first format, and the damage to a log.
#include "formats/netflow/ingest/sealer.h"
#include "formats/netflow/ingest/waiting_v1.h"
#include "plumbing/base/fuzzing.h"

void ripplemap::Fuzz(std::string_view input) {
  MayRefuse([&] { netflow::WaitingTally::Load(FileWith(input)); });
  MayRefuse([&] { netflow::ReadFirstWaitingFormat(FileWith(input, "1-1.v1"), [](auto&&...) {}); });

  const TemporaryFolder folder;
  Metrics metrics;
  {
    netflow::WaitingLog log(folder.path(), metrics);
    log.Recover();
    netflow::Chain chain;
    const std::string starts(2 * sizeof(netflow::PackedStart), '\0');
    for (int entry = 0; entry < 4; ++entry)
      log.Append({1, "a", 1}, {.starts = starts}, /*untimed=*/false, chain);
    log.Write();
  }
  for (const auto& file : std::filesystem::recursive_directory_iterator(folder.path())) {
    if (!file.is_regular_file() || !file.path().has_extension()) continue;
    std::string bytes = ReadFile(file);
    bytes.resize(input.size());
    for (size_t i = 0; i < input.size(); ++i) bytes[i] = static_cast<char>(bytes[i] ^ input[i]);
    WriteFile(file, bytes);
  }
  netflow::WaitingLog log(folder.path(), metrics);
  for (const auto& leftover : log.Recover().leftovers) log.Read(leftover.chain, [](const netflow::News&) {});
}
