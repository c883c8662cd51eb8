#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "mesh/faults/history/history.h"
#include "plumbing/tasks/repeater.h"

namespace ripplemesh {

// An operator who keeps one backup up to date with the product's own commands, and now and then restores it
// into the running cluster, which must change nothing. Update and Replace are for after Stop.
class Backups {
 public:
  // `history` must outlive it.
  Backups(std::filesystem::path config, std::filesystem::path folder, HistoryWriter& history);

  // Ends the commands that it runs by itself.
  void Stop() { repeater_.reset(); }
  // Both throw Error.
  void Update() { Run("backup", {}); }
  void Replace() { Run("restore", {"--replace"}); }

 private:
  void Step();
  void Run(const std::string& command, const std::vector<std::string>& options);

  const std::filesystem::path config_;
  const std::filesystem::path folder_;
  HistoryWriter& history_;
  uint64_t steps_ = 0;
  std::optional<ripplemap::Repeater> repeater_;
};

}  // namespace ripplemesh
