#pragma once

#include <map>

#include "engine/mapper/seen/host_traffic.h"
#include "proto/map.pb.h"

namespace ripplemap {

// Gathers rows that have been given today's names into entries of the map. Rows that differ only in what an
// entry doesn't show, such as the instance that recorded them, make one.
class SeenEntries {
 public:
  // The key's socket matters only if it has no service, and its client only if `host` is kNoHost.
  struct Seen {
    FlowKey key;
    HostId host = kNoHost;  // the client's
    Doubt doubt = Doubt::kConfirmed;
    std::vector<ServiceId> suspects;  // that its owner may have become
    bool client_watched = false;      // an agent records all of the traffic of `host`
  };

  // `recorder` is the host whose row it is.
  void Add(Seen seen, const HostTraffic::Flow& flow, const HostTraffic& recorder, Micros now);
  void Write(const Catalog& catalog, pb::Map& map) &&;

 private:
  struct Part {
    Seen seen;
    uint16_t port = 0;
    const HostTraffic::Flow* flow = nullptr;
    const HostTraffic* recorder = nullptr;
    SpanId counted_until = 0;
  };

  void BoundOutsiders();
  static void WriteEntry(const Catalog& catalog, std::span<const Part> parts, pb::Unexplained& entry);

  std::vector<Part> parts_;
};

}  // namespace ripplemap
