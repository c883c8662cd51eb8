// A pack is a tar archive with gzip's checksum, cut into pieces that each fit a Secret. The index was written
// last, and is deleted first.
#include "roles/chart/packs.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>

#include <set>

#include "plumbing/base/file.h"
#include "plumbing/base/process.h"

namespace ripplemap::chart {
namespace {
namespace fs = std::filesystem;

constexpr const char* kIndex = "ripplemap-packs";
constexpr const char* kVersion = "1";

std::string PieceName(size_t server, size_t index) {
  return fmt::format("ripplemap-pack-{}-{}", server, index + 1);
}

// From its end, so that a run that is cut short leaves no piece beyond a gap.
void DeletePack(Release& release, size_t server) {
  size_t pieces = 0;
  while (release.Get(release.Path("secrets", PieceName(server, pieces)))) ++pieces;
  while (pieces > 0) release.Delete(release.Path("secrets", PieceName(server, --pieces)));
}

void Extract(Release& release, size_t server, const fs::path& folder) {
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
    throw Error(
        "the Secret {} is missing, or one before it is damaged: restore it, or give up the packs with {}",
        PieceName(server, pieces), GivingUpPacks(release));
  }
  fs::create_directory(folder);
  RunProgram({"tar", "-C", folder, "-xzf", file});
}

// The files that a pack would have, relative to the server's folder.
std::set<fs::path> FilesIn(const fs::path& folder) {
  std::set<fs::path> files;
  for (const char* role : {"collector", "controller", "detector"}) {
    if (!fs::exists(folder / role)) continue;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder / role)) {
      if (entry.is_regular_file()) files.insert(entry.path().lexically_relative(folder));
    }
  }
  return files;
}

void SyncAll(const fs::path& folder) {
  CheckSystem(syncfs(OpenFile(folder, O_RDONLY).get()), "syncing the unpacked files");
}

}  // namespace

// Files arrive whole, so a run that is cut short leaves a part of the pack, which the next one completes.
void Unpack(Release& release, size_t server, const fs::path& folder) {
  const fs::path stage = folder / "unpacking";
  fs::remove_all(stage);
  const absl::Cleanup tidy = [&] {
    std::error_code ignored;
    fs::remove_all(stage, ignored);
  };
  Extract(release, server, stage);
  SyncAll(folder);
  std::set<fs::path> packed = FilesIn(stage);
  const std::set<fs::path> present = FilesIn(folder);
  if (packed.empty()) {
    if (!present.empty()) return;
    throw Error(
        "its pack is empty, so the data may be in another folder: set servers.nodeFolder as at the first "
        "install, or start empty after {}",
        GivingUpPacks(release));
  }
  for (const fs::path& file : present) {
    if (packed.erase(file) == 0 || ReadFile(folder / file) != ReadFile(stage / file)) {
      throw Error(
          "it has other data than its pack, such as {}: move the folder away, or keep it and give up the "
          "packs with {}",
          file.native(), GivingUpPacks(release));
    }
  }
  for (const fs::path& file : packed) {
    fs::create_directories((folder / file).parent_path());
    fs::rename(stage / file, folder / file);
  }
  SyncAll(folder);
}

size_t CountPacks(Release& release) {
  Files index = release.ReadSecret(kIndex);
  size_t servers = 0;
  if (!index.empty() && (index["version"] != kVersion || !absl::SimpleAtoi(index["servers"], &servers)))
    throw Error("the Secret {} is damaged, or from a newer release", kIndex);
  return servers;
}

void DeletePacks(Release& release) {
  const size_t servers = CountPacks(release);
  release.Delete(release.Path("secrets", kIndex));
  for (size_t server = 1; server <= servers; ++server) DeletePack(release, server);
}

std::string GivingUpPacks(const Release& release) {
  return fmt::format("`kubectl -n {} delete secret {}`", release.name_space(), kIndex);
}

}  // namespace ripplemap::chart
