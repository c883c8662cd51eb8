#include "mesh/faults/inflict/disk.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <unistd.h>

#include <cmath>
#include <random>
#include <set>

#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/process.h"

namespace ripplemesh {
namespace {

namespace fs = std::filesystem;
using ripplemap::CheckSystem;
using ripplemap::Descriptor;
using ripplemap::OpenFile;
using ripplemap::RunProgram;

// The image is sparse, so only what is written takes room.
constexpr uintmax_t kImageBytes = 1024 * ripplemap::kMebibyte;
constexpr off_t kBlockBytes = 4096;
// ext4's ioctl that stops a file system at once, and its flag for leaving even the journal unwritten.
constexpr unsigned long kShutDown = _IOR('X', 125, uint32_t);
constexpr uint32_t kFlushNothing = 2;
constexpr int kUnmountAttempts = 1000;
constexpr int kFilesForEachDamaged = 3;

void Copy(const fs::path& from, const fs::path& to) {
  fs::remove_all(to);
  RunProgram({"cp", "--archive", "--sparse=always", from, to});
}

void DamageFile(const fs::path& path, std::mt19937_64& random) {
  // Half of the places are near the start, since some files are mostly room that was set aside.
  const auto size = static_cast<double>(fs::file_size(path));
  const double share = std::uniform_real_distribution()(random);
  const auto place = static_cast<off_t>(random() % 2 == 0 ? size * share : std::pow(size, share) - 1);
  switch (random() % 4) {
    case 0:
      fs::remove(path);
      return;
    case 1:
      fs::resize_file(path, place);
      return;
    default:
      const Descriptor file = OpenFile(path, O_RDWR);
      uint8_t byte = 0;
      CheckSystem(pread(file.get(), &byte, 1, place), path.native());
      byte = ~byte;
      CheckSystem(pwrite(file.get(), &byte, 1, place), path.native());
  }
}

}  // namespace

Disk::Disk(fs::path folder, const fs::path& data) : folder_(std::move(folder)) {
  fs::create_directories(root_);
  ripplemap::WriteFile(folder_ / "image", "");
  fs::resize_file(folder_ / "image", kImageBytes);
  RunProgram({"mkfs.ext4", "-q", "-m0", "-E", "lazy_itable_init,lazy_journal_init", folder_ / "image"});
  Mount();
  ripplemap::CreateFolderDurably(data_);
  fs::create_directory_symlink(data_, data);
}

void Disk::Mount() { RunProgram({"mount", "-o", "loop,noinit_itable", folder_ / "image", root_}); }

void Disk::LosePower() {
  CheckSystem(ioctl(OpenFile(root_, O_RDONLY).get(), kShutDown, &kFlushNothing), "cannot stop a file system");
  // A killed node's children may take a moment to let go of their files.
  for (int attempt = 1; umount(root_.c_str()) != 0; ++attempt) {
    if (attempt == kUnmountAttempts) CheckSystem(-1, "cannot unmount " + root_.native());
    ripplemap::SleepFor(10 * ripplemap::kMillisecond);
  }
  Mount();
}

void Disk::Remember() { Copy(data_, folder_ / "old"); }

void Disk::RollBack() {
  Copy(folder_ / "old", data_);
  syncfs(OpenFile(root_, O_RDONLY).get());
}

void Disk::Erase() {
  fs::remove_all(data_);
  ripplemap::CreateFolderDurably(data_);
}

void Disk::Damage(uint64_t seed) {
  std::set<fs::path> files;
  for (const auto& entry : fs::recursive_directory_iterator(data_)) {
    if (entry.is_regular_file() && entry.file_size() > 0) files.insert(entry.path());
  }
  std::mt19937_64 random(seed);
  for (const fs::path& file : files) {
    if (random() % kFilesForEachDamaged == 0) DamageFile(file, random);
  }
  syncfs(OpenFile(root_, O_RDONLY).get());
}

void Disk::Fill() {
  const Descriptor filler = OpenFile(root_ / "filler", O_WRONLY | O_CREAT);
  off_t size = 0;
  for (off_t step = kImageBytes; step >= kBlockBytes; step /= 2) {
    while (fallocate(filler.get(), 0, size, step) == 0) size += step;
  }
}

void Disk::Unfill() {
  fs::remove(root_ / "filler");
  ripplemap::SyncFolder(root_);
}

}  // namespace ripplemesh
