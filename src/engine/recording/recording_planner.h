#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <vector>

#include "engine/recording/ration.h"
#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"
#include "proto/recording.pb.h"

namespace ripplemap {

// The analyzer's side of a Recording. It remembers how the catalog has named one host's traffic, and asks the
// agent to time the busy services' calls itself, and to ship only samples of what no open test reads.
class RecordingPlanner {
 public:
  // With more requests than this in a span, a channel's latencies and a sample are smaller than its
  // messages.
  static constexpr uint32_t kBusy = 128;

  // `share` is as in HostAnalyzer::Analyze(). While it is low, so is the host's ration.
  void Add(const HostSpan& span, double share = 1);
  // `wishes` are those of the host's tests.
  pb::Recording Plan(const pb::Briefing& briefing, const pb::Wishes& wishes);

 private:
  struct Server {
    ServiceId service = kNoService;
    SpanId last_seen = 0;
  };
  // The routes with one wide key.
  struct Group {
    KeyedRoute route;  // the last, with the requests of them all in its span
    std::vector<ServiceId> callers;
    bool is_jobs = false;
    SpanId last_seen = -1;
    SpanId busy_until = -1;
    absl::flat_hash_map<uint32_t, Server> servers;  // by narrow key, once the port has had two services
  };
  class Draft;

  void Note(const KeyedRoute& route, const HostSpan& span);
  void Forget(SpanId now);

  absl::flat_hash_map<uint32_t, Group> groups_;
  std::set<ServiceId> busy_;  // the services that have lately had a busy channel
  SpanId now_ = 0;
  Ration ration_;
  double share_ = 1;  // over the last minute or so
};

}  // namespace ripplemap
