#include "roles/etcd/member/disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <fstream>

#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "roles/etcd/member/wal.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

constexpr const char* kVoterFile = "voter";
constexpr const char* kAnchorFile = "anchor";
constexpr const char* kPulseFile = "pulse";
constexpr const char* kMemoryFolder = "/dev/shm";
constexpr Micros kBeatPause = kSecond;
constexpr const char* kWalFolder = "member/wal";

// A restored copy of a file has another inode or change time. A restored volume has neither.
std::string Stamp(const fs::path& anchor) {
  struct stat status {};
  stat(anchor.c_str(), &status);
  return fmt::format("version 1\ndevice {} inode {} changed {}.{:09}\nboot {}", status.st_dev, status.st_ino,
                     status.st_ctim.tv_sec, status.st_ctim.tv_nsec,
                     ReadFile("/proc/sys/kernel/random/boot_id"));
}

fs::path PulseInMemory(const fs::path& folder) {
  const std::string stamp = ReadFile(folder / kVoterFile);
  return fs::path(kMemoryFolder) /
         fmt::format("ripplemap-etcd-{:016x}", XXH3_64bits(stamp.data(), stamp.size()));
}

uint64_t ReadCount(const fs::path& file) {
  uint64_t count = 0;
  std::ifstream(file) >> count;
  return count;
}

// In place, so that it is never empty. It needs no sync, since it counts only within one boot.
void WriteCount(const fs::path& file, uint64_t count) {
  const std::string text = fmt::format("{:020}", count);
  CheckSystem(
      pwrite(OpenFile(file, O_WRONLY | O_CREAT | O_NOFOLLOW, kSecretFile).get(), text.data(), text.size(), 0),
      file.native());
}

bool HasGoneBack(const fs::path& folder) {
  const uint64_t in_memory = ReadCount(PulseInMemory(folder));  // first, as it is written last
  return ReadCount(folder / kPulseFile) < in_memory;
}

}  // namespace

pb::EtcdDisk MemberDisk::Inspect() const {
  const auto [term, index] = ReadLogEnd(folder_ / kWalFolder).last;
  pb::EtcdDisk disk;
  disk.set_term(term);
  disk.set_index(index);
  disk.set_voter(index > 0 && fs::exists(folder_ / kVoterFile));
  disk.set_continuous(disk.voter() && ReadFile(folder_ / kVoterFile) == Stamp(folder_ / kAnchorFile) &&
                      !HasGoneBack(folder_));
  return disk;
}

pb::EtcdDisk MemberDisk::InspectRefused() const {
  pb::EtcdDisk disk = Inspect();
  if (disk.voter()) {
    const auto [term, index] = ReadLogEnd(folder_ / kWalFolder).last_change;
    disk.set_stranded_term(term);
    disk.set_stranded_index(index);
  }
  disk.clear_voter();
  disk.clear_continuous();
  return disk;
}

void MemberDisk::MarkAsVoter() const {
  CreateFolderDurably(folder_);
  fs::permissions(folder_, fs::perms::owner_all);
  WriteFileDurably(folder_ / kAnchorFile, "");
  WriteFileDurably(folder_ / kVoterFile, Stamp(folder_ / kAnchorFile));
}

void MemberDisk::Beat() const try {
  if (!fs::exists(folder_ / kVoterFile) || HasGoneBack(folder_)) return;
  const uint64_t count = ReadCount(folder_ / kPulseFile) + 1;
  WriteCount(folder_ / kPulseFile, count);
  WriteCount(PulseInMemory(folder_), count);
} catch (const std::exception& error) {
  LogDebug("the disk's pulse can't be written", {{"cause", error.what()}});
}

void MemberDisk::Retire() const {
  if (fs::remove(folder_ / kVoterFile)) SyncFolder(folder_);
}

void MemberDisk::Erase() const {
  Retire();
  fs::remove_all(folder_);
  SyncFolder(folder_.parent_path());
}

Pulse::Pulse(const MemberDisk& disk) : disk_(disk) {
  disk_.Beat();
  thread_.emplace(kBeatPause, [this](const std::stop_token&) { disk_.Beat(); });
}

Pulse::~Pulse() {
  thread_.reset();
  disk_.Beat();
}

}  // namespace ripplemap
