#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "clients/collector/uplink.h"
#include "mesh/bench/feed.h"
#include "mesh/bench/testbed.h"
#include "plumbing/tasks/repeater.h"

namespace ripplemesh::bench {

// What each host sent in one span.
struct SentSpan {
  ripplemap::SpanId span = 0;
  std::vector<uint64_t> digests;
};

// A simulated agent for each host of the catalog, each with its own certificate, connection and real uplink.
// One thread may call it.
class Agents {
 public:
  // Since the last call of TakeTally.
  struct Tally {
    uint64_t records = 0;
    std::vector<ripplemap::Micros>
        latencies;                      // of each batch, from being handed over until acknowledged; sorted
    ripplemap::Micros sender_late = 0;  // the most that any of them owes to the benchmark itself
    uint64_t failovers = 0;
    std::map<std::string, uint64_t> failovers_by_cause;

    double Milliseconds(double quantile) const;
  };

  // `prefix` goes before each host's name. Returns when all are connected.
  Agents(const Testbed& testbed, const ripplemap::Catalog& catalog, const std::string& prefix)
      : Agents(testbed, catalog, prefix, 0, catalog.host_count()) {}
  // Only for the hosts from `first` to before `end`. Feeds, and the methods below, number those from 0.
  Agents(const Testbed& testbed, const ripplemap::Catalog& catalog, const std::string& prefix,
         ripplemap::HostId first, ripplemap::HostId end);

  // Sends the feed as that span, which begins at the steady time `start` and is stretched to `length`.
  void SendPaced(const SpanFeed& feed, ripplemap::SpanId span, ripplemap::Micros start,
                 ripplemap::Micros length);
  // Sends it as fast as it is acknowledged, with up to a span of records in flight.
  void SendFlatOut(const SpanFeed& feed, ripplemap::SpanId span);
  // Throws Error if acknowledgements stop coming.
  void Drain() { WaitForRoom(0); }

  Tally TakeTally();
  // From now on, tallies leave out the latencies of that site's agents.
  void StopTiming(const std::string& site);
  std::vector<ripplemap::pb::HostPlan> TakeNewPlans();

  uint64_t boot() const { return boot_; }
  const std::string& name(ripplemap::HostId host) const { return agents_[host].name; }
  const std::string& site(ripplemap::HostId host) const { return agents_[host].site; }
  const std::vector<SentSpan>& sent() const { return sent_; }

 private:
  struct InFlight {
    ripplemap::Micros since = 0;
    uint64_t records = 0;
  };
  struct Agent {
    std::string name;
    std::string site;
    ripplemap::pb::AgentHealth health;
    std::deque<InFlight> in_flight;
    uint64_t acknowledged = 0;
    bool connected = false;
    bool timed = true;
  };

  ripplemap::Uplink::Listener Listen(ripplemap::HostId host);
  void OnAcknowledged(Agent& agent, uint64_t batches);
  // Calls `wait` with each part's time in the span. It returns the steady time at which that part was due.
  void Send(const SpanFeed& feed, ripplemap::SpanId span,
            const std::function<ripplemap::Micros(ripplemap::Micros into_span)>& wait);
  void ReportHealth();
  void WaitForConnections(size_t count);
  void WaitForRoom(uint64_t window);

  const uint64_t boot_;
  std::vector<SentSpan> sent_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Agent> agents_;
  size_t connected_ = 0;
  uint64_t load_in_flight_ = 0;  // records, and one for each batch
  std::string last_failure_;
  Tally tally_;
  std::map<ripplemap::HostId, ripplemap::pb::HostPlan> new_plans_;
  std::vector<ripplemap::EventLoop> loops_;
  std::vector<std::unique_ptr<ripplemap::Uplink>> uplinks_;
  std::optional<ripplemap::Repeater> health_reports_;
};

}  // namespace ripplemesh::bench
