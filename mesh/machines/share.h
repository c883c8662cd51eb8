// Running one real machine's share of a plan, and putting the shares' results together.
#pragma once

#include <cstdint>
#include <filesystem>
#include <stop_token>
#include <string>
#include <vector>

#include "mesh/deploy/report.h"

namespace ripplemesh {

struct ShareOptions {
  std::filesystem::path plan;
  std::string address;  // this machine's, as the plan has it
  int64_t start_unix_s = 0;
  uint32_t seconds = 0;
  std::vector<uint32_t> snapshots;
  std::filesystem::path
      data;  // for the nodes' disks and the logs; what is there from an earlier call is kept
  std::filesystem::path out;
};

// Runs whatever the plan puts at the address, and packs its results into `out`: see archive.h. The watcher
// follows the map, or else each machine with a controller. Machines agree on nothing but the plan and the
// start. Throws Error.
void RunShare(const ShareOptions& options, const std::stop_token& stop);

// Unpacks and sums every share under `shares` as Summarize does, and adds `silent_machines`, which left none,
// and `map`, the history from the watcher that saw the newest version, with all the watchers' counts. Copies
// that watcher's maps into `out`. Throws Error.
Json GatherShares(const Deployment& deployment, const std::filesystem::path& shares,
                  const std::filesystem::path& out);

}  // namespace ripplemesh
