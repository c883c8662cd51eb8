// Whole-file operations. Each throws Error, naming the path and the cause.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>

#include "plumbing/base/descriptor.h"

namespace ripplemap {

inline constexpr size_t kMebibyte = size_t{1} << 20;
inline constexpr mode_t kPublicFile = 0644;
inline constexpr mode_t kSecretFile = 0600;

// open(2), with O_CLOEXEC.
Descriptor OpenFile(const std::filesystem::path& path, int flags, mode_t mode = kPublicFile);

// Reads a file or a pipe, and refuses one longer than `limit`.
std::string ReadFile(const std::filesystem::path& path, size_t limit = 1024 * kMebibyte);

// Creates or overwrites a file, with no promise about crashes.
void WriteFile(const std::filesystem::path& path, std::string_view content, mode_t mode = kPublicFile);

// Replaces a file in one step, and returns once that would survive a power loss. After a failure or a crash
// the file has its old content or its new one, and a temporary "<path>.tmp-*" may remain.
void WriteFileDurably(const std::filesystem::path& path, std::string_view content, mode_t mode = kPublicFile);

// Makes the folder's list of names durable.
void SyncFolder(const std::filesystem::path& folder);

// Creates the folder and its missing parents, so that they survive a power loss.
void CreateFolderDurably(const std::filesystem::path& folder);

// Creates the folder if needed, and keeps other processes from locking it until the result is closed.
[[nodiscard]] Descriptor LockFolder(const std::filesystem::path& folder);

// A new, private folder under $TMPDIR, removed with its content on destruction.
class TemporaryFolder {
 public:
  TemporaryFolder();
  TemporaryFolder(const TemporaryFolder&) = delete;
  TemporaryFolder& operator=(const TemporaryFolder&) = delete;
  ~TemporaryFolder();

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace ripplemap
