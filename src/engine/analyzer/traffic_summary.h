#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <tuple>
#include <vector>

#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Adds up who called whom on one host, for the mapper's lists of what is seen. None of it is evidence.
class TrafficSummary {
 public:
  void Add(const HostSpan& span);
  // True once a minute, and at once if an owner has called something new.
  bool due() const;
  // All since the last call.
  pb::HostSummary Take();

 private:
  // The direction, service, owner, outside address, port, whether that address is reached by UDP, and
  // the host's own address if the socket is no service's.
  using Key = std::tuple<bool, ServiceId, uint32_t, Address, uint16_t, bool, Address>;
  struct Counts {
    uint32_t requests = 0;
    uint32_t holds = 0;
    uint32_t open_connections = 0;
    uint32_t open_now = 0;
    bool tcp = false;
    bool datagrams = false;
    bool answered = false;
    bool exported = false;
    bool seen = false;            // since the last summary
    std::vector<HostId> clients;  // in rising order
    // These are as in pb::HostSummary::Flow.
    HostId server = kNoHost;
    std::vector<uint32_t> answered_ports;
    bool unanswered = false;
    bool to_group = false;
  };

  uint32_t Number(const Owner& owner);
  Counts& At(const Key& key);
  void AddOther(const OtherTraffic& other, uint32_t owner);

  std::map<std::pair<std::vector<ServiceId>, std::string>, uint32_t> owners_;
  absl::flat_hash_map<Key, Counts> flows_;
  decltype(HostSpan::unlisted_sources) sources_;
  Sensor sensor_ = Sensor::kConnections;
  uint32_t spans_ = 0;
  uint32_t summaries_ = 0;
  bool news_ = true;
};

}  // namespace ripplemap
