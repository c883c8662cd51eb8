// What tells the rows of the table of seen calls apart, and how that is written in reports and saved states.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <string>
#include <tuple>

#include "engine/catalog/catalog.h"
#include "engine/mapper/common/section.h"
#include "engine/mapper/common/shard.h"
#include "engine/mapper/seen/address_ranges.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Whose records a row comes from. The numbers are stored.
enum class Side : uint8_t {
  kCalls,     // the host's own calls, by one owner
  kRequests,  // all requests to one of its services' sockets. With no service, who took some at another port
  kClient,    // the requests of one client of the host's, which is known by its address
  kWitness,   // the host's calls, as their server recorded them, while its own rows lack them
};

// The services are those of the records' own time. Today's names are found when a map is drawn.
struct FlowKey {
  Side side = Side::kCalls;
  ServiceId service = kNoService;
  absl::InlinedVector<ServiceId, 2> owner_services;
  std::string owner_name;
  Destination socket;  // the server's, as in usual_socket.h
  std::string path;    // of a Unix socket, instead
  ClientRange client;  // of Side::kClient

  bool owner_unknown() const { return owner_services.empty() && owner_name.empty(); }
  // kNoService unless the owner is exactly one service.
  ServiceId caller() const { return owner_services.size() == 1 ? owner_services[0] : kNoService; }
  bool CouldBeFrom(ServiceId id) const {
    return owner_unknown() || std::ranges::find(owner_services, id) != owner_services.end();
  }
  FlowKey From(ServiceId id) const { return {side, service, {id}, "", socket, path, client}; }
  // The section that lists it, if it is a row of `host`.
  SectionKey SectionOn(HostId host) const {
    const ServiceId id = side == Side::kCalls ? caller() : service;
    return id == kNoService ? SectionOfHost(host) : SectionOfService(id);
  }

  friend bool operator<(const FlowKey& a, const FlowKey& b) {
    if (a.side != b.side || a.service != b.service)
      return std::pair(a.side, a.service) < std::pair(b.side, b.service);
    if (a.owner_services != b.owner_services) return a.owner_services < b.owner_services;
    return std::tie(a.owner_name, a.socket, a.path, a.client) <
           std::tie(b.owner_name, b.socket, b.path, b.client);
  }
};

Address AddressIn(const std::string& bytes);
// Empty for the address that is all zero.
std::string BytesOf(const Address& address);

FlowKey KeyIn(const pb::HostSummary::Flow& flow);
// Leaves out the client's free bits, and whether it is a witness's.
void StoreKey(const FlowKey& key, pb::HostSummary::Flow& flow);

// Whether the shard keeps a row for a flow that `host` reported.
bool Concerns(const pb::HostSummary::Flow& flow, HostId host, Shard shard);

}  // namespace ripplemap
