#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "engine/mapper/common/shard.h"
#include "engine/pulse/turnout.h"
#include "proto/analysis.pb.h"
#include "proto/pulse.pb.h"

namespace ripplemap {

// Joins the hosts' logs and sums by span. A bet needs those of two services, which different detectors report
// at different times, and minutes apart if one has a flow exporter. So a span stays open until every host
// that is reporting has passed it.
//
// The shard then closes it: it joins the logs of each of its own services, and tells the other shards. Bets
// wait for theirs in turn.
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

  // Sums that came apart from their report, before or after it. They count only if that does.
  void AddSums(SpanId span, HostId host, ServiceId service, std::string sums, Micros now);
  // Closes the spans that can't get any more reports. Returns what the other shards need of them.
  std::vector<std::string> Close(const Catalog& catalog, Micros now);
  // Takes one of those. One that is malformed or too late is ignored.
  void AddTrials(const std::string& bytes, Micros now);

  struct Wants {
    Micros closed_for = 0;  // in which sums that come apart can arrive
    absl::FunctionRef<bool(ServiceId, SpanId)> trusts;
    absl::FunctionRef<bool(ServiceId)> reads;  // the trials of another shard's service
  };
  // The next span that is ready for bets.
  std::optional<Joined> Take(const Catalog& catalog, Micros now, const Wants& wants);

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
    std::vector<std::pair<ServiceId, std::string>> logs;
  };
  struct Open {
    std::vector<Part> parts;  // once it is closed, by rising host, and only those with right clocks
    std::map<std::pair<ServiceId, HostId>, std::string> sums;
    std::map<uint32_t, pb::JoinedLogs> logs;  // by shard
    std::optional<Micros> closed_at;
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
  // Null if the span has been taken, or has yet to begin.
  Open* Reserve(SpanId span, size_t bytes, Micros now);
  pb::JoinedLogs JoinOwnLogs(const Catalog& catalog, SpanId span, const std::vector<Part>& parts);

  Shard shard_;
  std::vector<Host> hosts_;
  std::map<SpanId, Open> open_;
  size_t bytes_ = 0;
  std::map<uint32_t, SpanId> last_told_;  // by each other shard
  SpanId last_closed_ = -1;
  std::map<ServiceId, SpanId> void_until_;
  std::vector<HostId> clock_news_;
  SpanId last_taken_ = -1;
};

}  // namespace ripplemap
