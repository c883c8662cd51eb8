// The rows of a dry run.
#pragma once

#include "proto/answers.pb.h"
#include "questions/traffic/traffic.h"

namespace ripplemap::perimeter {

struct Cut {
  traffic::Channel channel;
  uint64_t connections = 0;
  HostId client = kNoHost;
  ServiceId service = kNoService;
  bool certain = false;  // on every way that it may have gone
  ServiceId caller = kNoService;
};

void AddCut(const Catalog& catalog, const Cut& cut, pb::Perimeter::DryRun& run);
// Puts the busiest first.
void SortCuts(pb::Perimeter::DryRun& run);

}  // namespace ripplemap::perimeter
