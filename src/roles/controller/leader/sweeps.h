#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "engine/catalog/catalog.h"
#include "plumbing/base/time.h"
#include "proto/archive.pb.h"

namespace ripplemap::controller {

// For each host and site, the time of day up to which all that arrived there out of turn has been read. Each
// site has its own, so that one which is down holds back no other's. Not thread-safe.
class Sweeps {
 public:
  struct Sweep {
    HostId host = kNoHost;
    std::string site;
    Micros at = 0;
  };

  Sweeps() = default;
  Sweeps(const pb::SavedSpans& saved, const Catalog& catalog);

  void Note(const Sweep& sweep);
  // By site, the earliest time of those hosts that have one.
  std::map<std::string, Micros> OldestOf(std::span<const HostId> hosts) const;
  void Store(pb::SavedSpans& saved) const;

 private:
  std::map<std::string, std::vector<Micros>> times_;  // by site, then by host
};

}  // namespace ripplemap::controller
