#include "formats/netflow/ingest/log_copy.h"

#include <absl/strings/numbers.h>

#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "plumbing/base/list_folder.h"

namespace ripplemap::netflow {
namespace {

namespace fs = std::filesystem;

void Remove(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (error) throw Error("{}: {}", path.native(), error.message());
}

}  // namespace

LogCopy::LogCopy(fs::path folder) : folder_(std::move(folder)) {
  std::error_code error;
  for (const fs::directory_entry& file : ListFolder(folder_ / kLogFolder, error)) {
    uint64_t start = 0;
    if (!error && file.path().extension() == kLogFormat &&
        absl::SimpleAtoi(file.path().stem().string(), &start))
      files_[start] = start + file.file_size(error);
  }
  if (error && error != std::errc::no_such_file_or_directory)
    throw Error("{}: {}", folder_.native(), error.message());
}

void LogCopy::Add(const Stretch& stretch) {
  if (files_.empty()) CreateFolderDurably(folder_ / kLogFolder);
  CheckRoomForLog(folder_);
  WriteFileDurably(folder_ / kLogFolder / LogFileName(stretch.position), stretch.bytes, kSecretFile);
  files_[stretch.position] = stretch.end();
}

// Oldest first, so that the entry which says that a piece is stored outlasts the piece's own.
void LogCopy::KeepOnly(const LogParts& needed) {
  std::erase_if(files_, [&](const auto& file) {
    if (Overlaps(needed, file.first, file.second)) return false;
    Remove(folder_ / kLogFolder / LogFileName(file.first));
    return true;
  });
  if (files_.empty()) Remove(folder_);
}

}  // namespace ripplemap::netflow
