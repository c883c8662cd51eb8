#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "plumbing/base/time.h"
#include "roles/collector/client/site_client.h"
#include "roles/collector/server/machines.h"

namespace ripplemap {

inline constexpr const char* kNoSecondCopy = "no collector on another machine can store a second copy";

// What one collector last heard from the others of its site. Times are steady ones. Thread-safe.
class PeerView {
 public:
  PeerView(std::string own_name, uint64_t own_disk, Machines machines, Micros gone_after, Micros now);

  void Update(const std::vector<CollectorStatus>& statuses, Micros now);

  // It is known to be on another machine, as far as the site has several.
  bool Apart(size_t peer) const;
  // It is apart, answered last time, takes copies, and has a disk of its own.
  bool CanStore(size_t peer) const;
  // No peer has been able to store for a few seconds.
  bool Alone() const;
  // Fills in `one_machine` and `unreached`.
  void Describe(pb::CollectorState& state) const;

  // Each peer's epoch, or 0 for one that has been silent for so long that its copies count as lost. Nothing
  // while some peer is silent but not yet gone.
  std::optional<std::vector<uint64_t>> Epochs() const;

  // Every peer has restored what this collector may have lost before `epoch` began.
  bool RestoredFor(uint64_t epoch) const;

  // The latest time of day that two of the site's machines have reached, or 0 if no other answered last time.
  // So one wrong clock can neither hasten it nor hold it back.
  Micros AgreedTime(Micros own_clock) const;

 private:
  struct Peer {
    std::string name;
    pb::CollectorState state;
    bool answering = false;
    Micros answered_at = 0;
    uint64_t restored_for = 0;
  };

  bool CanStoreLocked(size_t peer) const;

  const std::string own_name_;
  const uint64_t own_disk_;
  const Micros gone_after_;
  mutable std::mutex mutex_;
  Machines machines_;
  std::vector<Peer> peers_;
  Micros updated_at_;
  Micros accompanied_at_;
};

}  // namespace ripplemap
