#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <set>
#include <span>
#include <string>

#include "engine/span/host_span.h"
#include "proto/recording.pb.h"

namespace ripplemap {

// A Recording, indexed by its keys. Thread-safe.
class RouteNames {
 public:
  // Bytes that are malformed ask for nothing.
  explicit RouteNames(std::string bytes = "");
  RouteNames(const RouteNames&) = delete;
  RouteNames& operator=(const RouteNames&) = delete;

  const std::string& bytes() const { return bytes_; }
  const pb::Recording& recording() const { return recording_; }
  // Null if it is in none.
  const pb::Recording::Channel* Find(const RouteKeys& keys) const;
  bool IsTimed(ServiceId service) const { return timed_.contains(service); }
  // Whether the agent times its calls.
  bool IsTimed(const pb::Recording::Channel* channel) const;

  // Holds these names against the catalog's, which the span has. Returns nothing if the agent has timed any
  // calls under a wrong name. Otherwise it returns the services whose times lack too many calls, because
  // those had no name yet.
  std::optional<std::set<ServiceId>> Check(const HostSpan& span) const;

 private:
  std::string bytes_;
  pb::Recording recording_;
  std::set<ServiceId> timed_;
  absl::flat_hash_map<uint32_t, const pb::Recording::Channel*> channels_;
};

// As in pb::Recording::Channel.
std::span<const ServiceId> CallersOn(const KeyedRoute& route, const HostSpan& span);
// Whether it has the calls of an owner that is known to be no service.
bool IsJobs(const KeyedRoute& route, const HostSpan& span);

}  // namespace ripplemap
