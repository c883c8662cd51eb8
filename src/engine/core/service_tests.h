#pragma once

#include "engine/core/host_call_rates.h"
#include "engine/core/questions.h"
#include "engine/core/relay.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// One service on one host, where it has an owner to itself. It asks what the mapper has not settled, reports
// the evidence, and wishes for the marks that its tests need.
//
// An owner with several services proves nothing of its own, since no call is known to be one service's. But
// its holds move the requests of its quiet callees as well as any, so it relays them, in its first one's
// name.
class ServiceTests {
 public:
  ServiceTests(ServiceId service, bool only_relays)
      : service_(service), only_relays_(only_relays), questions_(service), relay_tests_(service) {}

  // `channels` are all of the owner's in the span, and may be none.
  void Analyze(SpanId span, std::span<const Channel* const> channels, const StreamMaker& maker,
               const pb::Briefing& briefing, pb::HostReport& report);
  void AddWishes(const HostCallRates& host, pb::Wishes& wishes) const;

 private:
  void Report(SpanId span, const Questions::Streams& streams, pb::HostReport& report) const;
  void KeepForRelays(SpanId span, const Questions::Streams& streams);
  bool WantsRelays(ServiceId callee, Micros age) const;
  double requests_per_s() const { return history_.PerSecond(KeyOf(service_, true)); }

  ServiceId service_;
  bool only_relays_;
  ChannelHistory history_;
  Questions questions_;
  RelayTests relay_tests_;
};

}  // namespace ripplemap
