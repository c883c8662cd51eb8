#include "engine/analyzer/pulse_reporter.h"

#include <algorithm>

#include "engine/analyzer/call_samples.h"
#include "engine/pairing/pairing.h"

namespace ripplemap {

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
  AddCallSamples(pulses);
  return pulses;
}

}  // namespace ripplemap
