// A pack is a tar archive with gzip's checksum, cut into pieces that each fit a Secret. The index is written
// last and deleted first.
#include "roles/chart/packs.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>

#include "plumbing/base/file.h"
#include "plumbing/base/process.h"

namespace ripplemap::chart {
namespace {
namespace fs = std::filesystem;

constexpr const char* kIndex = "ripplemap-packs";
constexpr const char* kVersion = "1";
constexpr size_t kPiece = 960 << 10;

std::string PieceName(size_t server, size_t index) {
  return fmt::format("ripplemap-pack-{}-{}", server, index + 1);
}

// From its end, so that a run that is cut short leaves no piece beyond a gap.
void DeletePack(Release& release, size_t server) {
  size_t pieces = 0;
  while (release.Get(release.Path("secrets", PieceName(server, pieces)))) ++pieces;
  while (pieces > 0) release.Delete(release.Path("secrets", PieceName(server, --pieces)));
}

}  // namespace

void Pack(Release& release, size_t server, const fs::path& folder, size_t largest) {
  const TemporaryFolder work;
  const fs::path file = work.path() / "pack.tar.gz";
  std::vector<std::string> command = {"tar", "-C", folder, "-czf", file};
  size_t bytes = 0;
  // etcd keeps nothing across a restart.
  for (const char* role : {"collector", "controller", "detector"}) {
    fs::create_directories(folder / role);
    command.emplace_back(role);
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder / role))
      bytes += entry.is_regular_file() ? entry.file_size() : 0;
  }
  if (bytes > largest) {
    throw Error("it has {} MiB, and its share of servers.packMiB is {}", (bytes + kMebibyte - 1) / kMebibyte,
                largest / kMebibyte);
  }
  RunProgram(command);
  const std::string archive = ReadFile(file);
  DeletePack(release, server);
  for (size_t i = 0; i * kPiece < archive.size(); ++i)
    release.WriteSecret(PieceName(server, i), {{"piece", archive.substr(i * kPiece, kPiece)}});
}

void Unpack(Release& release, size_t server, const fs::path& folder) {
  std::string archive;
  size_t pieces = 0;
  for (Files piece; !(piece = release.ReadSecret(PieceName(server, pieces))).empty(); ++pieces)
    archive += piece["piece"];
  const TemporaryFolder work;
  const fs::path file = work.path() / "pack.tar.gz";
  WriteFile(file, archive);
  try {
    RunProgram({"gzip", "-t", file});
  } catch (const Error&) {
    throw Error("the Secret {} is missing, or one before it is damaged", PieceName(server, pieces));
  }
  for (const fs::path& old : std::vector<fs::path>(fs::directory_iterator(folder), {})) fs::remove_all(old);
  RunProgram({"tar", "-C", folder, "-xzf", file});
  CheckSystem(syncfs(OpenFile(folder, O_RDONLY).get()), "syncing the unpacked files");
}

void CommitPacks(Release& release, size_t servers) {
  release.WriteSecret(kIndex, {{"version", kVersion}, {"servers", std::to_string(servers)}});
}

size_t CountPacks(Release& release) {
  Files index = release.ReadSecret(kIndex);
  size_t servers = 0;
  if (!index.empty() && (index["version"] != kVersion || !absl::SimpleAtoi(index["servers"], &servers)))
    throw Error("the Secret {} is damaged, or from a newer release", kIndex);
  return servers;
}

void DeletePacks(Release& release, size_t servers) {
  release.Delete(release.Path("secrets", kIndex));
  for (size_t server = 1; server <= servers; ++server) DeletePack(release, server);
}

}  // namespace ripplemap::chart
