#pragma once

#include <string>
#include <vector>

#include "roles/controller/archive/history.h"

namespace ripplemap::controller {

// Deletes from the local replica the releases behind the horizon, and the blobs that only they lead to. It
// finds them by their own links, oldest first, so it can stop at any point, and it never touches a file that
// it merely doesn't know. Not thread-safe.
class Reaper {
 public:
  // A new version may have a blob with the same content as an expired one. Its head comes within this time.
  static constexpr Micros kGrace = 5 * kMinute;

  // All must outlive it.
  Reaper(LocalReplica& replica, History& history, const Clock& clock)
      : replica_(replica), history_(history), clock_(clock) {}

  // `head` is in force. Returns how many files it deleted. Throws Error if the disk or the index fails.
  size_t Step(const pb::Head& head);

 private:
  void ListExpired(const pb::Horizon& horizon);
  size_t DeleteBatch(const pb::Head& head);

  LocalReplica& replica_;
  History& history_;
  const Clock& clock_;
  std::string listed_from_;
  std::vector<std::string> releases_;   // expired ones, newest first
  std::vector<std::string> batch_;      // in the order of deleting
  std::vector<std::string> left_over_;  // of the last batch, for the next
  Micros batch_due_ = 0;
};

}  // namespace ripplemap::controller
