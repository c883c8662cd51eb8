#pragma once

#include <filesystem>
#include <optional>

#include "plumbing/tasks/repeater.h"
#include "proto/etcd_member.pb.h"

namespace ripplemap {

// An etcd member's data folder, with the marks that its supervisor keeps there. Failures throw Error.
class MemberDisk {
 public:
  explicit MemberDisk(std::filesystem::path folder) : folder_(std::move(folder)) {}

  const std::filesystem::path& folder() const { return folder_; }

  // May be called while etcd runs.
  pb::EtcdDisk Inspect() const;
  // The same for a disk on which etcd fails: its log can't vote, but may hold changes that no other has.
  pb::EtcdDisk InspectRefused() const;

  // Records that the log is a voter's, and that these very files are up to date in this boot of the machine.
  void MarkAsVoter() const;
  // Raises a count both on the disk and in the machine's memory, so that a volume which is rolled back
  // without a reboot is no longer continuous. Throws nothing.
  void Beat() const;
  // Records that the log must never vote again.
  void Retire() const;
  void Erase() const;

 private:
  std::filesystem::path folder_;
};

// Beats for as long as it lives, which must be all the time that an etcd runs on the disk.
class Pulse {
 public:
  explicit Pulse(const MemberDisk& disk);
  ~Pulse();

 private:
  const MemberDisk& disk_;
  std::optional<Repeater> thread_;
};

}  // namespace ripplemap
