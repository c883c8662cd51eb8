#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "engine/span/beat.h"
#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// For each service, how many of its requests from its own host only pass on one that has arrived before.
// Those are its calls to itself, and those of a sidecar, to which its clients are redirected.
absl::flat_hash_map<ServiceId, uint32_t> SecondArrivals(const HostSpan& span);
// For each peer, how many of its requests went to a sidecar, whose own requests to the service stand for
// them.
std::vector<uint32_t> TakenBySidecar(const HostSpan& span, const Channel& served);

// Adds up who called whom on one host, for the mapper's table of seen calls. None of it is evidence.
class TrafficSummary {
 public:
  // A rate needs one whole summary from after its change, and must be published within two minutes.
  static constexpr Micros kLongest = 45 * kSecond;

  void Add(const HostSpan& span);
  // True after kLongest, and at once if an owner has called another service.
  bool due() const;
  // All since the last call.
  pb::HostSummary Take();

 private:
  // As in pb::HostSummary::Flow.
  struct Key {
    bool inbound = false;
    ServiceId service = kNoService;
    uint32_t owner = 0;
    Destination socket;
    Address client;
    std::string path;

    friend auto operator<=>(const Key&, const Key&) = default;
    template <typename H>
    friend H AbslHashValue(H state, const Key& key) {
      return H::combine(std::move(state), key.inbound, key.service, key.owner, key.socket, key.client);
    }
  };
  struct Counts {
    bool seen = false;  // since the last summary
    Doubt doubt = Doubt::kConfirmed;
    bool unlisted = false;
    bool tried = false;
    HostId peer = kNoHost;
    ByBeat requests{};
    Margins margins;
    uint32_t holds = 0;
    uint32_t open_connections = 0;
    uint32_t open_now = 0;
    std::vector<HostId> clients;  // in rising order
    Lead lead = Lead::kUntimed;   // in the span that is being added
    std::array<uint32_t, 5> spans_by_lead{};
  };

  void CountSpan(SpanId span);
  uint32_t Number(const Owner& owner);
  Counts& At(const Key& key, Doubt doubt);
  // `owners` has the numbers of the span's owners.
  // Up to `again` of its requests from `host` have arrived before.
  void AddChannel(const Channel& channel, const std::vector<uint32_t>& owners, HostId host, uint32_t& again);
  void AddOther(const OtherTraffic& other, uint32_t owner);

  std::map<std::pair<std::vector<ServiceId>, std::string>, uint32_t> owners_;
  absl::flat_hash_map<Key, Counts> flows_;
  decltype(HostSpan::unlisted_sources) sources_;
  std::set<UnlistedServer> servers_;  // with the owners' numbers
  Sensor sensor_ = Sensor::kConnections;
  bool sees_unix_ = false;
  uint32_t spans_ = 0;
  ByBeat spans_by_beat_{};
  SpanId first_beat_ = 0;
  size_t beat_ = 0;  // the last span's place in a ByBeat
  uint32_t summaries_ = 0;
  bool news_ = true;
};

}  // namespace ripplemap
