#include "questions/client/highest_version.h"

#include <fcntl.h>
#include <sys/file.h>

#include <sstream>
#include <string>
#include <utility>

#include "plumbing/base/durable_file.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"

namespace ripplemap {
namespace {

uint32_t ReadVersion(const std::filesystem::path& file) {
  std::error_code error;
  // A user who may not enter the folder has saved nothing there.
  if (!exists(file, error) && error == std::errc::permission_denied) return 0;
  uint32_t version = 0;
  std::istringstream(ReadIfPresent(file).value_or("")) >> version;
  return version;
}

}  // namespace

HighestVersion::HighestVersion(std::filesystem::path file)
    : file_(std::move(file)), version_(ReadVersion(file_)) {}

uint32_t HighestVersion::Get() const {
  const std::scoped_lock lock(mutex_);
  return version_;
}

void HighestVersion::Raise(uint32_t version) {
  const std::scoped_lock lock(mutex_);
  if (version <= version_) return;
  version_ = version;
  if (file_.empty()) return;
  try {
    CreateFolderDurably(file_.parent_path());
    // Another command may be saving a higher one. Where there are no locks, it is still better saved.
    const Descriptor folder = OpenFile(file_.parent_path(), O_RDONLY | O_DIRECTORY);
    flock(folder.get(), LOCK_EX);
    if (ReadVersion(file_) < version) WriteFileDurably(file_, std::to_string(version) + "\n");
  } catch (const std::exception& error) {
    LogDebug("highest version not saved", {{"error", error.what()}});
  }
}

}  // namespace ripplemap
