#include "roles/etcd/member/disk.h"

#include <sys/stat.h>

#include "plumbing/base/file.h"
#include "roles/etcd/member/wal.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

constexpr const char* kVoterFile = "voter";
constexpr const char* kAnchorFile = "anchor";
constexpr const char* kWalFolder = "member/wal";

// A restored copy of a file has another inode or change time, and a restored volume comes with a reboot.
std::string Stamp(const fs::path& anchor) {
  struct stat status {};
  stat(anchor.c_str(), &status);
  return fmt::format("version 1\ndevice {} inode {} changed {}.{:09}\nboot {}", status.st_dev, status.st_ino,
                     status.st_ctim.tv_sec, status.st_ctim.tv_nsec,
                     ReadFile("/proc/sys/kernel/random/boot_id"));
}

}  // namespace

pb::EtcdDisk MemberDisk::Inspect() const {
  const auto [term, index] = ReadLogEnd(folder_ / kWalFolder).last;
  pb::EtcdDisk disk;
  disk.set_term(term);
  disk.set_index(index);
  disk.set_voter(index > 0 && fs::exists(folder_ / kVoterFile));
  disk.set_continuous(disk.voter() && ReadFile(folder_ / kVoterFile) == Stamp(folder_ / kAnchorFile));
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

void MemberDisk::Retire() const {
  if (fs::remove(folder_ / kVoterFile)) SyncFolder(folder_);
}

void MemberDisk::Erase() const {
  Retire();
  fs::remove_all(folder_);
  SyncFolder(folder_.parent_path());
}

}  // namespace ripplemap
