#pragma once

#include <map>
#include <mutex>
#include <string>

#include "plumbing/base/clock.h"
#include "proto/collector.pb.h"
#include "roles/collector/store/disk.h"

namespace ripplemap {

// The holds of over 5 ms that agents have reported here. Each run of an agent counts from 0, so its count is
// kept on disk, for a day after it was last heard. Thread-safe.
class OverrunLog {
 public:
  // The references must outlive it.
  OverrunLog(Disk& disk, const Clock& clock);

  void Note(const std::string& host, const pb::AgentHealth& health);
  // Takes in a peer's log, so that the counts outlive any one disk.
  void Learn(const pb::Overruns& log);
  pb::Overruns List();
  // If it has changed. For one thread. A failure is left for the next call to mend.
  void Save();

 private:
  void Raise(const pb::Overruns::Run& heard);

  Disk& disk_;
  const Clock& clock_;
  std::mutex mutex_;
  std::map<std::pair<std::string, uint64_t>, pb::Overruns::Run> runs_;  // by host and boot
  bool changed_ = false;
};

}  // namespace ripplemap
