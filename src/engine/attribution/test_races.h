// For tests only: the races of a host on which kFront and kSide share a process.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <functional>
#include <map>
#include <set>

#include "engine/attribution/host_races.h"
#include "engine/budget/trial.h"
#include "engine/core/test_traffic.h"

namespace ripplemap {

inline constexpr ClaimKey kCall = ClaimOf(kFront, ClaimKind::kCalls, kStore);
inline constexpr ClaimKey kWait = ClaimOf(kFront, ClaimKind::kWaits, kStore);
inline constexpr double kProof = 20;
inline constexpr double kNoProof = 5;

class HostRacesTest : public testing::Test {
 protected:
  // The highest statistic that any one test of each claim reaches, once `change` has had its way with each
  // span.
  std::map<ClaimKey, double> Run(
      int spans, const std::function<void(HostSpan&)>& change = [](HostSpan&) {}) {
    std::map<std::pair<ClaimKey, uint32_t>, Tally> tallies;
    std::map<ClaimKey, double> highest;
    for (int i = 0; i < spans; ++i) {
      HostSpan span = traffic_.Next();
      span.owners[1].services = {kFront, kSide};
      if (catalog_.ServicesOn(kApp).size() == 1) {
        for (Channel& channel : span.channels) channel.owner = kUnknownOwner;
      }
      change(span);
      pb::HostReport report;
      races_.Analyze(catalog_, span, StreamMaker(span, 1), {}, report);
      for (const pb::Evidence& evidence : report.evidence()) {
        Tally& tally = tallies[{evidence.claim(), evidence.input()}];
        tally.Add(evidence.tally());
        for (const Tally::Entry& entry : tally.entries()) odds_.insert(entry.odds());
        highest[evidence.claim()] = std::max(highest[evidence.claim()], RippleStatistic(tally));
      }
    }
    return highest;
  }

  // kSide then stands for a program outside the catalog.
  void LeaveFrontAlone() {
    pb::Catalog catalog = TestCatalog();
    catalog.mutable_services(kSide)->set_hosts(0, "data");
    catalog_ = Catalog(catalog);
  }

  // Makes the records of a client on the host whose connections stay open until its calls have ended.
  static void AsLocalConnections(HostSpan& span) {
    span.sensor = Sensor::kConnections;
    AddLocalClient(span, 1);
  }

  // Makes kFront's requests the calls of one of the host's owners.
  static void AddLocalClient(HostSpan& span, uint32_t owner) {
    span.channels[0].peers[0].host = kApp;
    Channel local = span.channels[0];
    local.inbound = false;
    local.owner = owner;
    local.trials.clear();
    span.channels.push_back(local);
  }

  TestTraffic traffic_{.hold = kLongHold};
  Catalog catalog_{TestCatalog()};
  HostRaces races_;
  std::set<double> odds_;  // in all tallies
};

using KnownIssue = HostRacesTest;

// kSide gets a request 2 ms before each of kFront's, and answers `after` the reply to its call.
inline void AddEarlierNeighbour(HostSpan& span, Offset after) {
  constexpr Offset kAhead = 2000;
  Channel side{.inbound = true, .service = kSide, .owner = 1, .peers = {{.host = kEdge}}};
  for (const Message& request : span.channels[0].requests)
    side.requests.push_back({.at = std::max(request.at - kAhead, 0), .connection = request.connection});
  for (const Message& reply : span.channels[1].replies)
    side.replies.push_back({.at = reply.at + after, .connection = reply.connection});
  span.channels.push_back(side);
}

}  // namespace ripplemap
