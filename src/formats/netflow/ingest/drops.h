#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <array>
#include <map>
#include <string>

#include "plumbing/base/time.h"
#include "plumbing/metrics/metrics.h"

namespace ripplemap::netflow {

// Why something that an exporter sent is not stored.
enum class Drop : uint8_t {
  // Records.
  kLoss,         // sequence numbers skipped them
  kFutureStart,  // by over 3 s
  kTooOld,
  kUnknownClient,  // nothing shows which end opened the connection
  kNoRoom,         // too many already wait for the disks, a catalog or a peer
  kDamagedLog,     // stored, but unreadable
  kCrash,          // in an earlier release's files
  kCollectorDown,
  kLostDisk,  // both copies were lost before their span was due
  // Messages, whose records can't be counted.
  kLostMessage,
  kSocketFull,
  kUnlistedSender,
  kMalformed,
  kSflow,
  kNoTemplate,
  kMessageWhileDown,
  kConnectionClosed,  // the exporter's idlest, to make room for another
  // Gaps, in which any number of records may be lost.
  kGapAtCrash,
  kGapWhileDown,
  // Records that tell of no watched host's call, and so are left out on purpose.
  kOtherProtocol,
  kUnwatched,
  kNoConnection,  // fragments, and the rest of failed handshakes
  kOwnTraffic,
};
inline constexpr size_t kDropCauses = static_cast<size_t>(Drop::kOwnTraffic) + 1;

// Counts all that is not stored, in the metrics and as a problem that `status` shows. Thread safe.
class Drops {
 public:
  static constexpr Micros kShownFor = 10 * kMinute;

  explicit Drops(Metrics& metrics) : metrics_(metrics) {}

  // It takes a lock, so add up first where there is one for each record. `exporter` is empty if unknown.
  void Add(Drop cause, uint64_t count, const std::string& exporter = "");

  // All that has been added so far, in the order of Drop.
  using Counts = std::array<uint64_t, kDropCauses>;
  Counts All();
  // All that has been lost so far, by NameOf.
  std::map<std::string, uint64_t> Totals();
  static std::string NameOf(Drop cause);

  // Call about once a second. The problem gives the total of each cause that has grown within kShownFor.
  void Publish(Micros now);

 private:
  struct Tally {
    uint64_t total = 0;
    uint64_t published = 0;
    Micros grew_at = 0;
  };

  Metrics& metrics_;
  absl::Mutex mutex_;
  std::array<Tally, kDropCauses> tallies_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace ripplemap::netflow
