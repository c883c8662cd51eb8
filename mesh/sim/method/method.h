// What the simulator tests: a way of finding dependencies from flow records.
#pragma once

#include "engine/catalog/catalog.h"
#include "engine/mapper/mapper.h"
#include "engine/span/host_span.h"
#include "plumbing/base/time.h"

namespace ripplemesh {

// The instant at which every simulation begins: the start of a span and of a minute.
inline constexpr ripplemap::Micros kSimulationEpoch = 1'800'000'000 * ripplemap::kSecond;

// Chooses which requests to hold, in place of the plans' coins. The budget and the lanes still apply, but
// not the clients' credits. Only the requests that it held are recorded as trials.
class HoldSchedule {
 public:
  virtual ~HoldSchedule() = default;

  // `now` is by the injector's clock. Called from several threads, while the method is working, so the
  // answer must follow from the arguments alone.
  virtual bool WantsHold(ripplemap::ServiceId service, ripplemap::HostId host,
                         ripplemap::Micros now) const = 0;
};

// For each span in turn the simulator calls Analyze() once for every host, and then Round().
// A method must be deterministic whatever the order of one span's Analyze() calls.
class Method {
 public:
  virtual ~Method() = default;

  // Called for different hosts at once, and never during Round().
  virtual void Analyze(ripplemap::HostSpan span) = 0;

  // The simulator applies the result's plans, publishes its map and stores its tests.
  virtual ripplemap::RoundResult Round(ripplemap::Micros now) = 0;

  // Null unless the method holds by a schedule of its own. It then needs no plans.
  virtual const HoldSchedule* hold_schedule() const { return nullptr; }
};

}  // namespace ripplemesh
