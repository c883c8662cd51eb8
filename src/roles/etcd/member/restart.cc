#include "roles/etcd/member/restart.h"

#include <algorithm>
#include <vector>

#include "roles/etcd/member/wal.h"

namespace ripplemap {
namespace {
constexpr uint64_t kFoundingTerm = 1;

bool IsSound(const pb::EtcdDisk& disk) { return disk.continuous() && disk.running(); }

bool IsLost(const pb::EtcdDisk& disk) {
  return !disk.voter() && !disk.joining() && (disk.index() == 0 || disk.stranded_index() > 0);
}

bool IsLostOneOfTwoVoters(std::span<const std::optional<pb::EtcdDisk>> disks, size_t self) {
  return disks.size() == 3 && !disks[self]->voter() && !disks[self]->joining() &&
         std::ranges::any_of(disks, [](const auto& disk) { return disk->joining(); }) &&
         std::ranges::any_of(disks, [](const auto& disk) { return IsSound(*disk); });
}

bool IsLostBesideStoppedJoiner(std::span<const std::optional<pb::EtcdDisk>> disks, size_t self) {
  for (size_t i = 0; i < disks.size(); ++i) {
    if (IsLost(*disks[self]) && !disks[i]->started() && StandsInTheWay(disks, i)) return true;
  }
  return false;
}

bool HasStrandedChange(std::span<const std::optional<pb::EtcdDisk>> disks) {
  LogPosition stranded;
  LogPosition usable;
  for (const auto& disk : disks) {
    stranded = std::max(stranded, {disk->stranded_term(), disk->stranded_index()});
    if (disk->voter()) usable = std::max(usable, {disk->term(), disk->index()});
  }
  return stranded > usable;
}

// etcd may still have a seat for a member that the config no longer lists.
size_t Majority(std::span<const std::optional<pb::EtcdDisk>> disks) {
  size_t seats = disks.size();
  for (const auto& disk : disks) seats = std::max<size_t>(seats, disk ? disk->seats() : 0);
  return seats / 2 + 1;
}

}  // namespace

bool OthersCanElect(std::span<const std::optional<pb::EtcdDisk>> disks, size_t self) {
  size_t voters = 0;
  for (size_t i = 0; i < disks.size(); ++i) {
    if (i != self && disks[i] && disks[i]->voter() && disks[i]->started()) ++voters;
  }
  return voters >= Majority(disks);
}

bool StandsInTheWay(std::span<const std::optional<pb::EtcdDisk>> disks, size_t self) {
  if (disks.size() != 3 || std::ranges::any_of(disks, [](const auto& disk) { return !disk; })) return false;
  const pb::EtcdDisk& own = *disks[self];
  if (own.voter() || own.joining() || IsLost(own)) return false;
  const auto has_all = [&](const auto& disk) {
    return IsSound(*disk) && LogPosition(disk->term(), disk->index()) >= LogPosition(own.term(), own.index());
  };
  return std::ranges::any_of(disks, has_all) &&
         std::ranges::any_of(disks, [](const auto& disk) { return IsLost(*disk); });
}

bool OthersAreEmpty(std::span<const std::optional<pb::EtcdDisk>> disks, size_t self) {
  for (size_t i = 0; i < disks.size(); ++i) {
    if (i != self && (!disks[i] || disks[i]->index() > 0)) return false;
  }
  return true;
}

Restart DecideRestart(std::span<const std::optional<pb::EtcdDisk>> disks, size_t self) {
  if (disks[self] && disks[self]->continuous()) return Restart::kResume;
  if (std::ranges::any_of(disks, [](const auto& disk) { return !disk; })) return Restart::kWait;
  if (std::ranges::all_of(disks, [](const auto& disk) { return disk->term() <= kFoundingTerm; })) {
    return Restart::kFound;
  }
  if (HasStrandedChange(disks)) return Restart::kStranded;
  if (IsLostOneOfTwoVoters(disks, self) || IsLostBesideStoppedJoiner(disks, self)) return Restart::kRefill;
  std::vector<size_t> voters;
  for (size_t i = 0; i < disks.size(); ++i) {
    if (disks[i]->voter()) voters.push_back(i);
  }
  const auto rank = [&](size_t i) {
    return std::tuple(disks[i]->term(), disks[i]->index(), disks[i]->continuous());
  };
  std::ranges::stable_sort(voters, std::greater(), rank);

  const size_t majority = Majority(disks);
  size_t resuming = std::ranges::count_if(voters, [&](size_t i) { return disks[i]->continuous(); });
  for (const size_t voter : voters) {
    if (resuming >= majority) break;
    if (voter == self) return Restart::kResume;
    if (!disks[voter]->continuous()) ++resuming;
  }
  return Restart::kWait;
}

}  // namespace ripplemap
