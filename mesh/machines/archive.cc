#include "mesh/machines/archive.h"

#include <algorithm>
#include <thread>

#include "plumbing/base/file.h"
#include "plumbing/base/process.h"
#include "plumbing/tasks/in_parallel.h"

namespace ripplemesh {
namespace {

namespace fs = std::filesystem;

constexpr const char* kArchive = "share.tar.zst";
// The long window finds what one version of a large map shares with the next.
constexpr const char* kCompressor = "--use-compress-program=zstd -6 --long -T0";
constexpr size_t kKeptLogBytes = 64 << 10;

}  // namespace

void PackShare(const fs::path& results, const fs::path& logs, const fs::path& out) {
  fs::create_directories(results / "logs");
  for (const fs::path& file : fs::directory_iterator(logs)) {
    const std::string log = ripplemap::ReadFile(file);
    ripplemap::WriteFile(results / "logs" / file.filename(),
                         log.substr(log.size() - std::min(log.size(), kKeptLogBytes)));
  }
  const ripplemap::TemporaryFolder scratch;
  const fs::path archive = scratch.path() / kArchive;
  ripplemap::RunProgram({"tar", "--create", kCompressor, "--file", archive, "--directory", results, "."});
  fs::create_directories(out);
  ripplemap::WriteFileDurably(out / kArchive, ripplemap::ReadFile(archive));
}

void UnpackShares(const fs::path& shares) {
  std::vector<fs::path> archives;
  for (const fs::path& file : fs::recursive_directory_iterator(shares)) {
    if (file.filename() == kArchive) archives.push_back(file);
  }
  ripplemap::InParallel(archives.size(), std::thread::hardware_concurrency(), [&](size_t i) {
    ripplemap::RunProgram(
        {"tar", "--extract", "--file", archives[i], "--directory", archives[i].parent_path()});
  });
}

}  // namespace ripplemesh
