#pragma once

#include <map>

#include "engine/attribution/caller_races.h"
#include "engine/core/channel_history.h"

namespace ripplemap {

// The tests of one host's calls whose owner is unknown or has several services. Each trial is judged by its
// own span, so evidence stays valid when services come and go.
class HostRaces {
 public:
  void Analyze(const Catalog& catalog, const HostSpan& span, const StreamMaker& maker,
               const pb::Briefing& briefing, pb::HostReport& report);
  void AddWishes(pb::Wishes& wishes) const;
  // Lists the ripples that no race has attributed.
  void AddUnresolved(pb::HostSummary& summary) const;

 private:
  BlindSpots blind_spots_;
  ChannelHistory history_;
  std::map<ServiceId, CallerRaces> callers_;
};

}  // namespace ripplemap
