// A service with under 50 requests a minute can't be held. But a hold at one of its callers moves a request
// to it, and so its own calls. The caller's host relays its trials, through the mapper, and the quiet
// service's host tests them as one more input. A request that both ends name puts them on that host's clock.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "engine/core/pair_tester.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Whether an instance with so few requests needs them. It earns under two holds a minute.
constexpr bool NeedsRelays(double requests_per_s) { return requests_per_s < 100.0 / 60; }

// Relays each of the input's trials that a call of `output` follows as `law` expects, to one host.
void AddRelays(SpanId span, const Stream& input, const Stream& output, const LagLaw& law,
               pb::HostReport& report);

// The tests of one quiet instance's calls against the trials that are relayed to it.
class RelayTests {
 public:
  explicit RelayTests(ServiceId service) : service_(service) {}

  // Keeps a span's requests and open calls until its relays have come. `calls` need only their outputs.
  void Keep(SpanId span, const Channel& requests, std::vector<Stream> calls);
  // Call it for every span. It tests the relays that are due.
  void Analyze(SpanId span, const pb::Briefing& briefing, pb::HostReport& report);
  // Evidence to expect from one relayed mark on the calls to `callee`, or 0 if they show no lag.
  double Information(ServiceId callee) const;

 private:
  struct Kept {
    SpanId span = 0;
    std::vector<Message> requests;
    std::vector<Stream> calls;
  };

  Stream Join(const Kept& kept, const pb::Briefing& briefing) const;

  ServiceId service_;
  std::deque<Kept> kept_;
  absl::btree_map<ServiceId, PairTester> testers_;
};

}  // namespace ripplemap
