#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "engine/mapper/shard.h"
#include "engine/pulse/turnout.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Joins the hosts' logs and sums by span. A bet needs those of two services, which different detectors report
// at different times, and minutes apart if one has a flow exporter. So a span stays open until every host
// that is reporting has passed it.
//
// Each span is given out once, in order. Open ones are not saved: after a restart they lack logs, and so have
// no trials.
class PulseSpans {
 public:
  // Two clocks that are this near to the median differ by less than a slot.
  static constexpr Micros kLargestClockError = kSpanLength / kSlotsPerSpan / 2;

  struct Joined {
    SpanId span = 0;
    std::vector<PulseTrials> trials;                     // by service
    std::map<ServiceId, std::vector<std::string>> sums;  // packed, of some instances of this shard's services
  };

  explicit PulseSpans(Shard shard) : shard_(shard) {}

  // For each report that counts, tested or not.
  void Add(const pb::HostReport& report, Micros now);
  // After a restart, for each host that has ever reported: it may be about to do so again.
  void Await(HostId host, SpanId last_span, Micros now);
  // The service's trials up to then are unknown, as when it has lost a host that may have taken part.
  void Void(ServiceId service, SpanId until);

  // The next span that can't get any more. Services that `trusts` refuses are left out of it.
  std::optional<Joined> Take(const Catalog& catalog, Micros now,
                             absl::FunctionRef<bool(ServiceId, SpanId)> trusts);

  // Whether its latest spans were complete.
  bool IsRecorded(HostId host, Micros now) const;

  SpanId last_taken() const { return last_taken_; }
  // Drops the open spans, and takes only those after this one.
  void RestartAfter(SpanId span);

  // How far the host's clock is from the others', if that has kept it out for a while.
  std::optional<Micros> WrongClock(HostId host) const;
  // The hosts for which that has begun or ended since the last call.
  std::vector<HostId> TakeClockNews() { return std::exchange(clock_news_, {}); }

 private:
  struct Part {
    HostId host = kNoHost;
    Micros clock_ahead = 0;
    std::vector<pb::HostPulses::Instance> instances;
  };
  struct Open {
    std::vector<Part> parts;
    size_t bytes = 0;
  };
  struct Host {
    SpanId last_span = -1;
    Micros heard = 0;     // when its last report came
    Micros complete = 0;  // and the last of a complete span
    Micros tested = 0;    // and the last such from an agent that can pulse
    Micros clock_error = 0;
    uint32_t wrong_spans = 0;  // in a row
    std::map<ServiceId, Turnout> turnouts;
  };

  Host& HostAt(HostId id);
  bool IsAwaited(SpanId span, Micros now) const;
  void LeaveOutWrongClocks(std::vector<Part>& parts);

  Shard shard_;
  std::vector<Host> hosts_;
  std::map<SpanId, Open> open_;
  size_t bytes_ = 0;
  std::map<ServiceId, SpanId> void_until_;
  std::vector<HostId> clock_news_;
  SpanId last_taken_ = -1;
};

}  // namespace ripplemap
