#include "plumbing/base/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <cstdlib>

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

constexpr size_t kReadChunk = size_t{64} * 1024;

void WriteAll(const Descriptor& file, std::string_view content, const fs::path& path) {
  while (!content.empty()) {
    content.remove_prefix(CheckSystem(write(file.get(), content.data(), content.size()), path.native()));
  }
}

}  // namespace

Descriptor OpenFile(const fs::path& path, int flags, mode_t mode) {
  return Descriptor(CheckSystem(open(path.c_str(), flags | O_CLOEXEC, mode), path.native()));
}

std::string ReadFile(const fs::path& path, size_t limit) {
  const Descriptor file = OpenFile(path, O_RDONLY);
  struct stat status {};
  CheckSystem(fstat(file.get(), &status), path.native());
  const auto check_size = [&](size_t size) {
    if (size > limit) throw Error("{}: longer than the limit of {} bytes", path.native(), limit);
  };
  check_size(status.st_size);
  std::string content;
  content.reserve(status.st_size);
  std::array<char, kReadChunk> chunk;
  while (const ssize_t count = CheckSystem(read(file.get(), chunk.data(), chunk.size()), path.native())) {
    content.append(chunk.data(), count);
    check_size(content.size());
  }
  return content;
}

void WriteFile(const fs::path& path, std::string_view content, mode_t mode) {
  WriteAll(OpenFile(path, O_WRONLY | O_CREAT | O_TRUNC, mode), content, path);
}

void WriteFileDurably(const fs::path& path, std::string_view content, mode_t mode) {
  std::string temporary = path.native() + ".tmp-XXXXXX";
  const Descriptor file(CheckSystem(mkostemp(temporary.data(), O_CLOEXEC), path.native()));
  try {
    CheckSystem(fchmod(file.get(), mode), path.native());
    WriteAll(file, content, path);
    CheckSystem(fsync(file.get()), path.native());
    CheckSystem(rename(temporary.c_str(), path.c_str()), path.native());
  } catch (const Error&) {
    unlink(temporary.c_str());
    throw;
  }
  SyncFolder(fs::absolute(path).parent_path());
}

void SyncFolder(const fs::path& folder) {
  CheckSystem(fsync(OpenFile(folder, O_RDONLY | O_DIRECTORY).get()), folder.native());
}

void CreateFolderDurably(const fs::path& folder) {
  fs::path ancestor;
  for (const fs::path& part : fs::absolute(folder)) {
    ancestor /= part;
    if (fs::is_directory(ancestor)) continue;
    if (mkdir(ancestor.c_str(), ACCESSPERMS) < 0 && errno != EEXIST) CheckSystem(-1, ancestor.native());
    SyncFolder(ancestor.parent_path());
  }
}

Descriptor LockFolder(const fs::path& folder) {
  CreateFolderDurably(folder);
  Descriptor lock = OpenFile(folder, O_RDONLY | O_DIRECTORY);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) < 0) throw Error("{}: in use by another process", folder.native());
  return lock;
}

TemporaryFolder::TemporaryFolder() {
  std::string name = fs::temp_directory_path() / "ripplemap-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) CheckSystem(-1, name);
  path_ = name;
}

TemporaryFolder::~TemporaryFolder() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

}  // namespace ripplemap
