#include "engine/analyzer/short_pools.h"

#include <absl/container/btree_map.h>

#include <bitset>

#include "engine/span/pair.h"
#include "engine/span/pool_memory.h"

namespace ripplemap {
namespace {

constexpr uint32_t kLeastLongConnections = 2;

void AddPools(const std::vector<Connection>& connections, bool inbound, std::vector<OtherTraffic>& other) {
  struct Count {
    uint32_t lasting = 0;
    uint32_t all = 0;
  };
  absl::btree_map<PairKey, Count> flows;
  std::bitset<1024> services;  // a filter, as few flows have any
  for (const Connection& connection : connections) {
    if (connection.duration_us < kLongerThanARequestUs || connection.duration_us == Connection::kStillOpen ||
        connection.peer == kNoHost)
      continue;
    ++flows[PairOf(connection.service, connection.peer)].lasting;
    services.set(connection.service % services.size());
  }
  if (flows.empty()) return;
  for (const Connection& connection : connections) {
    if (!services.test(connection.service % services.size())) continue;
    if (const auto flow = flows.find(PairOf(connection.service, connection.peer)); flow != flows.end())
      ++flow->second.all;
  }
  for (const auto& [flow, count] : flows) {
    if (count.lasting < kLeastLongConnections || 2 * count.lasting < count.all) continue;
    other.push_back({.kind = OtherTraffic::Kind::kOpen,
                     .inbound = inbound,
                     .service = FirstOf(flow),
                     .peer = SecondOf(flow),
                     .count = 1});
  }
}

}  // namespace

void AddShortLivedPools(HostSpan& span) {
  AddPools(span.inbound, true, span.other);
  AddPools(span.outbound, false, span.other);
}

}  // namespace ripplemap
