#pragma once

#include "formats/netflow/ingest/log_files.h"

namespace ripplemap::netflow {

// The copy of one run of a peer's WaitingLog, with a file for each stretch. A WaitingLog that is opened on
// the same folder reads it. Each call throws Error if the disk fails.
class LogCopy {
 public:
  explicit LogCopy(std::filesystem::path folder);

  // Of its last stretch, or 0.
  uint64_t end() const { return files_.empty() ? 0 : files_.rbegin()->second; }
  // Returns once it is synced.
  void Add(const Stretch& stretch);
  // Deletes the other stretches, and the folder once none is left.
  void KeepOnly(const LogParts& needed);

 private:
  const std::filesystem::path folder_;
  LogParts files_;
};

}  // namespace ripplemap::netflow
