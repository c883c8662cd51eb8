#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "engine/attribution/race_tester.h"
#include "engine/core/channel_history.h"
#include "engine/span/claim_key.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// The tests of one host's calls whose owner is unknown or has several services. Each service that could have
// made calls to B has two races:
//
//   input held    output that moves first   proves
//   its requests  the calls to B            it calls B
//   B's replies   its answers               it calls B, and waits for it
//
// Each trial is judged by its own span, so evidence stays valid when services come and go.
class HostRaces {
 public:
  void Analyze(const Catalog& catalog, const HostSpan& span, const StreamMaker& maker,
               const pb::Briefing& briefing, pb::HostReport& report);
  void AddWishes(pb::Wishes& wishes) const;
  // Lists the ripples that no race has attributed.
  void AddUnresolved(pb::HostSummary& summary) const;

 private:
  // Whether one service makes the calls to another.
  struct Question {
    RaceTester forwards;
    RaceTester backwards;
    bool call_open = true;
    bool wait_open = true;
    uint32_t spans = 0;              // for which it has been open
    std::vector<ServiceId> sharers;  // the services of the calls' owner; none if that is unknown
  };

  void UpdateQuestions(std::span<const ServiceId> here, const pb::Briefing& briefing);
  static void RunRaces(ClaimKey claim, Question& question, const Race& forwards, size_t work,
                       pb::HostReport& report);

  Sensor sensor_ = Sensor::kConnections;
  BlindSpots blind_spots_;
  ChannelHistory history_;
  absl::btree_map<ClaimKey, std::unique_ptr<Question>> questions_;  // by the claim of a call
};

}  // namespace ripplemap
