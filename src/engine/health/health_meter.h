#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <tuple>

#include "engine/health/call_timer.h"
#include "engine/health/window_meter.h"

namespace ripplemap {

inline constexpr Micros kHealthPeriod = 30 * kSecond;

// Counts one host's calls to services, by caller and callee.
//
// Nothing that was seen is left out. What can't be named or counted is unsure for each edge that it may be
// of.
class HealthMeter {
 public:
  // What the host's agent has said of a span.
  struct Told {
    // Null unless it has timed the calls to a service by an owner with these services, or by the unknown one.
    std::function<const pb::CallCounts*(ServiceId callee, std::span<const ServiceId> callers)> times;
    const EndedPorts* ended = nullptr;
  };

  // Returns the counts once in each kHealthPeriod. All hosts' periods end together, so that they add up.
  std::optional<pb::HealthPeriod> Add(const HostSpan& span, const Told& told);
  std::optional<pb::HealthPeriod> Add(const HostSpan& span) { return Add(span, {}); }
  // Call it after each Add.
  std::optional<pb::Window> TakeWindow(SpanId span) { return window_.EndSpan(span); }

 private:
  struct Caller {
    CallTimer timer;
    SpanId called = 0;
  };

  pb::HealthPeriod Take(const HostSpan& span);
  void AddChannel(const HostSpan& span, const Channel& channel, const Told& told);
  // For the callers that have no channel in the span.
  void AddSilences(SpanId span, const Told& told);
  void AddUncounted(const HostSpan& span, const OtherTraffic& other);
  void AddRefusals(const HostSpan& span, ServiceId callee, uint32_t refusals);
  // Adds to the owner's edge, and as unsure to those of the other services that may have made the calls.
  void AddCalls(const HostSpan& span, uint32_t owner, ServiceId callee, const pb::CallCounts& counts,
                bool suspected);
  void AddTo(ServiceId caller, ServiceId callee, const pb::CallCounts& counts, bool suspected);
  // The services that a call with no owner is likely to be from.
  std::set<ServiceId> SuspectsOf(const HostSpan& span, ServiceId callee) const;

  // By callee, caller, and the owner's name if it is no service.
  absl::btree_map<std::tuple<ServiceId, ServiceId, std::string>, Caller> callers_;
  absl::btree_map<std::pair<ServiceId, ServiceId>, pb::EdgeCounts> edges_;  // by caller and callee
  WindowMeter window_;
  Micros covered_ = 0;
  Micros until_ = 0;  // the end of their period
  bool misses_timeouts_ = false;
};

}  // namespace ripplemap
