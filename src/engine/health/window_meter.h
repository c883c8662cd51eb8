#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>
#include <string>

#include "engine/health/call_timer.h"

namespace ripplemap {

// Adds up one host's exchanges, span after span, into a pb::Window.
class WindowMeter {
 public:
  void Add(ServiceId caller, ServiceId callee, const pb::Exchanges& exchanges);
  // Adds what no caller's host times: the requests of outside clients, and the calls over Unix sockets.
  void AddOthers(const HostSpan& span, const EndedPorts* ended);
  // Returns a window if the span is its last. One that lacks a span is made up from the other.
  std::optional<pb::Window> EndSpan(SpanId span);

 private:
  using Edges = absl::btree_map<std::pair<ServiceId, ServiceId>, pb::Window::Edge>;

  void AddOutsideClients(const HostSpan& span, const EndedPorts* ended);
  void AddUnixCalls(const HostSpan& span);

  Edges in_span_;
  Edges in_window_;
  Micros until_ = 0;
  int spans_ = 0;
  std::map<ServiceId, CallTimer> outside_timers_;
  std::map<std::string, ServiceId> unix_servers_;  // by path. A server that writes nothing is not named
};

}  // namespace ripplemap
