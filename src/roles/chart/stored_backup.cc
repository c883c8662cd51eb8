// The folder is a tar archive, cut into pieces that each fit a Secret. The index gives their number. It is
// written last and deleted first.
#include "roles/chart/stored_backup.h"

#include <absl/strings/numbers.h>

#include "plumbing/base/file.h"
#include "plumbing/base/process.h"

namespace ripplemap::chart {
namespace {

constexpr const char* kIndex = "ripplemap-backup";
constexpr const char* kVersion = "1";
constexpr size_t kPiece = 960 << 10;
constexpr size_t kLargest = 64 * kMebibyte;

std::string PieceName(size_t index) { return fmt::format("{}-{}", kIndex, index + 1); }

size_t CountPieces(Release& release) {
  Files index = release.ReadSecret(kIndex);
  size_t pieces = 0;
  if (index["version"] != kVersion || !absl::SimpleAtoi(index["pieces"], &pieces))
    throw Error("the Secret {} is damaged, or from a newer release", kIndex);
  return pieces;
}

}  // namespace

bool HasStoredBackup(Release& release) { return !release.ReadSecret(kIndex).empty(); }

void StoreBackup(Release& release, const std::filesystem::path& folder) {
  const TemporaryFolder work;
  const std::filesystem::path file = work.path() / "backup.tar.gz";
  RunProgram({"tar", "-C", folder, "-czf", file, "."});
  const std::string archive = ReadFile(file, kLargest);
  size_t pieces = 0;
  for (; pieces * kPiece < archive.size(); ++pieces)
    release.WriteSecret(PieceName(pieces), {{"piece", archive.substr(pieces * kPiece, kPiece)}});
  release.WriteSecret(kIndex, {{"version", kVersion}, {"pieces", std::to_string(pieces)}});
}

void FetchBackup(Release& release, const std::filesystem::path& folder) {
  std::string archive;
  for (size_t i = 0, pieces = CountPieces(release); i < pieces; ++i) {
    const std::string piece = release.ReadSecret(PieceName(i))["piece"];
    if (piece.empty()) throw Error("the Secret {} is missing", PieceName(i));
    archive += piece;
  }
  const TemporaryFolder work;
  const std::filesystem::path file = work.path() / "backup.tar.gz";
  WriteFile(file, archive);
  RunProgram({"tar", "-C", folder, "-xzf", file});
}

void DeleteStoredBackup(Release& release) {
  const size_t pieces = CountPieces(release);
  release.Delete(release.Path("secrets", kIndex));
  for (size_t i = 0; i < pieces; ++i) release.Delete(release.Path("secrets", PieceName(i)));
}

}  // namespace ripplemap::chart
