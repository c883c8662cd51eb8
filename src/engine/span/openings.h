#pragma once

#include <absl/container/btree_map.h>

#include "engine/catalog/catalog.h"
#include "engine/span/pair.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Some of the lasting connections from one host to one instance, and who may have opened them.
struct PoolOpenings {
  uint32_t count = 0;
  // At how many of the openings each of the host's services had a request in flight. A service whose
  // requests may have left no record is listed too, if need be with 0.
  absl::btree_map<ServiceId, uint32_t> in_flight;

  void Add(const PoolOpenings& more) {
    count += more.count;
    for (const auto& [service, times] : more.in_flight) in_flight[service] += times;
  }
  void Add(const pb::Openings& more) {
    count += more.count();
    for (const auto& one : more.in_flight()) in_flight[one.service()] += one.count();
  }
  // `flow` is the service and the server.
  void Store(PairKey flow, pb::Openings& out) const {
    out.set_service(FirstOf(flow));
    out.set_server(SecondOf(flow));
    out.set_count(count);
    for (const auto& [service, times] : in_flight) {
      pb::Openings::InFlight& one = *out.add_in_flight();
      one.set_service(service);
      one.set_count(times);
    }
  }
};

}  // namespace ripplemap
