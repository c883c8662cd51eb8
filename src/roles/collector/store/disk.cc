#include "roles/collector/store/disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <chrono>
#include <climits>
#include <utility>

#include "plumbing/base/file.h"
#include "plumbing/base/list_folder.h"

namespace ripplemap {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxReserve = 1024 * kMebibyte;
constexpr uint64_t kReserveDivisor = 100;

template <typename Failure, typename Result>
Result Checked(Result result, const fs::path& path) {
  if (result >= 0) return result;
  if (errno == ENOSPC || errno == EDQUOT) throw DiskFull();
  if (errno == EMFILE || errno == ENFILE) throw Exhausted("too many files are open");
  throw Failure("{}: {}", path.native(), std::generic_category().message(errno));
}

class PosixFile final : public DiskFile {
 public:
  explicit PosixFile(fs::path path)
      : path_(std::move(path)),
        file_(Checked<Unreadable>(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, kSecretFile), path_)) {}

  uint64_t Size() const override {
    struct stat status {};
    Checked<Unreadable>(fstat(file_.get(), &status), path_);
    return status.st_size;
  }

  std::string Read(uint64_t offset, size_t size) const override {
    std::string bytes(size, '\0');
    size_t done = 0;
    while (done < size) {
      const ssize_t got =
          Checked<Unreadable>(pread(file_.get(), &bytes[done], size - done, offset + done), path_);
      if (got == 0) break;
      done += got;
    }
    bytes.resize(done);
    return bytes;
  }

  void Write(uint64_t offset, std::span<const std::string_view> parts) override {
    std::vector<iovec> vectors;
    for (const std::string_view part : parts)
      vectors.push_back({const_cast<char*>(part.data()), part.size()});
    for (std::span<iovec> left(vectors); !left.empty();) {
      const int count = std::min<size_t>(left.size(), IOV_MAX);
      size_t written = Checked<Error>(pwritev(file_.get(), left.data(), count, offset), path_);
      offset += written;
      for (; !left.empty() && written >= left[0].iov_len; left = left.subspan(1)) written -= left[0].iov_len;
      if (written > 0) left[0] = {static_cast<char*>(left[0].iov_base) + written, left[0].iov_len - written};
    }
  }

  void Sync() override { CheckSystem(fdatasync(file_.get()), "syncing " + path_.native()); }

  void DropCache() override { posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED); }

 private:
  fs::path path_;
  Descriptor file_;
};

class PosixDisk final : public Disk {
 public:
  explicit PosixDisk(fs::path folder) : folder_(std::move(folder)) {
    CreateFolderDurably(folder_);
    handle_ = OpenFile(folder_, O_RDONLY | O_DIRECTORY);
  }

  std::vector<Entry> List() const override {
    std::vector<Entry> entries;
    std::error_code error;
    for (const fs::directory_entry& entry : ListFolder(folder_, error)) {
      std::error_code failure;
      if (entry.is_directory(failure)) continue;
      const uint64_t size = entry.file_size(failure);
      const fs::file_time_type written = failure ? fs::file_time_type() : entry.last_write_time(failure);
      if (failure == std::errc::no_such_file_or_directory || failure == std::errc::not_supported) continue;
      Check(failure);
      const Micros age = (fs::file_time_type::clock::now() - written) / std::chrono::microseconds(1);
      entries.push_back({entry.path().filename(), size, age});
    }
    Check(error);
    return entries;
  }

  std::unique_ptr<DiskFile> Open(const std::string& name) override {
    return std::make_unique<PosixFile>(folder_ / name);
  }

  // The old file becomes the spare for the next time, so that a full disk can still note a term or a version.
  void Replace(const std::string& name, std::string_view bytes) override {
    const fs::path file = folder_ / name;
    const fs::path spare = folder_ / (name + ".spare");
    const fs::path old = folder_ / (name + ".old");
    PosixFile fresh(spare);
    fresh.Write(0, {&bytes, 1});
    Checked<Error>(truncate(spare.c_str(), static_cast<off_t>(bytes.size())), spare);
    fresh.Sync();
    Open(name);
    Remove(old.filename());
    Checked<Error>(link(file.c_str(), old.c_str()), old);
    Checked<Error>(rename(spare.c_str(), file.c_str()), file);
    Checked<Error>(rename(old.c_str(), spare.c_str()), spare);
    SyncNames();
    if (PosixFile next(spare); next.Size() < bytes.size() && HasRoom()) next.Write(0, {&bytes, 1});
  }

  void Rename(const std::string& from, const std::string& to) override {
    Checked<Error>(rename((folder_ / from).c_str(), (folder_ / to).c_str()), folder_ / from);
  }

  void Remove(const std::string& name) override {
    std::error_code error;
    fs::remove(folder_ / name, error);
    Check(error);
  }

  void SyncNames() override { CheckSystem(fsync(handle_.get()), "syncing " + folder_.native()); }

  bool HasRoom() const override {
    std::error_code error;
    const fs::space_info space = fs::space(folder_, error);
    Check(error);
    return space.available > std::min(space.capacity / kReserveDivisor, kMaxReserve);
  }

 private:
  void Check(const std::error_code& error) const {
    if (error) throw Unreadable("{}: {}", folder_.native(), error.message());
  }

  fs::path folder_;
  Descriptor handle_;
};

}  // namespace

std::unique_ptr<Disk> OpenDisk(const fs::path& folder) { return std::make_unique<PosixDisk>(folder); }

}  // namespace ripplemap
