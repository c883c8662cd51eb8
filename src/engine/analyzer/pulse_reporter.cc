#include "engine/analyzer/pulse_reporter.h"

#include <algorithm>

#include "engine/analyzer/call_samples.h"
#include "engine/analyzer/traffic_summary.h"
#include "engine/pairing/pairing.h"
#include "engine/pulse/wire.h"

namespace ripplemap {
namespace {

// A gain is for each request, however often that arrives.
void CountRequestsOnce(const HostSpan& span, pb::HostPulses& pulses) {
  const absl::flat_hash_map<ServiceId, uint32_t> again = SecondArrivals(span);
  for (pb::HostPulses::Instance& instance : *pulses.mutable_instances()) {
    if (!again.contains(instance.service())) continue;
    std::optional<SlotSums> sums = UnpackSums(instance.sums());
    if (!sums || again.at(instance.service()) >= sums->requests) continue;
    const double share = 1 - again.at(instance.service()) / sums->requests;
    sums->timed *= share;
    for (CallStream& stream : sums->streams) stream.totals.shown_requests *= static_cast<float>(share);
    instance.set_sums(Pack(*sums));
  }
}

}  // namespace

pb::HostPulses PulseReporter::Report(const Catalog& catalog, const HostSpan& span,
                                     const std::set<ServiceId>& busy, AgentsWork& agents) {
  pb::HostPulses pulses = agents.TakePulses();
  calls_.Add(catalog, span, pulses);

  auto& instances = *pulses.mutable_instances();
  const auto is_void = [&](const auto& instance) {
    return instance.service() >= catalog.service_count() ||
           (instance.log().empty() && instance.sums().empty());
  };
  instances.erase(std::remove_if(instances.begin(), instances.end(), is_void), instances.end());
  timed_.clear();
  for (const ServiceId service : catalog.ServicesOn(span.host)) {
    if (ShowsAnswers(span.sensor) && calls_.MayCall(service)) timed_.insert(service);
  }
  std::set<ServiceId> left = timed_;
  // An agent that can sum will soon be asked to, and would learn its laws anew.
  std::erase_if(left, [&](ServiceId service) {
    return agents.HasSummed(service) || (agents.CanSum() && busy.contains(service));
  });
  if (pulses.has_clock_ahead_us()) summer_.Sum(span, span.first_slot_at, left, pulses);
  CountRequestsOnce(span, pulses);
  AddCallSamples(pulses);
  return pulses;
}

}  // namespace ripplemap
