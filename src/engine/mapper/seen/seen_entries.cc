#include "engine/mapper/seen/seen_entries.h"

#include <algorithm>

#include "engine/catalog/transport.h"
#include "engine/mapper/common/rounding.h"
#include "engine/mapper/seen/late_leases.h"
#include "engine/mapper/seen/node_traffic.h"

namespace ripplemap {
namespace {

using Seen = SeenEntries::Seen;

const char* RemedyFor(Doubt doubt) {
  switch (doubt) {
    case Doubt::kOneWay:
      return "Nothing shows whether these datagrams arrive. Run the agent on the server's hosts to find out.";
    case Doubt::kUnanswered:
      return "Other senders get replies there, but not this one. The firewall may drop its datagrams. If it "
             "is "
             "a client, put it in the perimeter's reviewed list.";
    case Doubt::kUndelivered:
      return "The server gets no datagrams from this host's addresses. If they arrive from another address "
             "of "
             "its own, add that to the catalog.";
    case Doubt::kToGroup:
      return "These datagrams go to a multicast or broadcast address, which anyone on the link can send to. "
             "If "
             "the sender is a client, put it in the perimeter's reviewed list.";
    case Doubt::kDirection:
      return "Nothing shows which end is the client. List the server's port and protocol in the catalog.";
    case Doubt::kHandshake:
      return "The records don't show whether the connections were accepted. Have the exporter send TCP "
             "flags, and both directions.";
    default:
      return "The address may have been another's at the time. A new call settles it.";
  }
}

const char* RemedyFor(const Seen& seen, Sensor sensor) {
  const FlowKey& key = seen.key;
  if (key.service == kNoService && key.socket.port == 0 && key.path.empty())
    return "This caller has too many servers to list each. `ripplemap flows query` shows them.";
  if (key.service == kNoService && seen.doubt != Doubt::kDirection) return "Add the server to the catalog.";
  if (seen.doubt != Doubt::kConfirmed) return RemedyFor(seen.doubt);
  if (seen.host == kNoHost) return "Add the client to the catalog.";
  if (key.side != Side::kCalls && seen.client_watched) {
    return "Only the server recorded these calls, though the client's agent is reporting. A transparent "
           "proxy or NAT may make them from the client's address. Otherwise that agent was down at the time.";
  }
  if (key.side != Side::kCalls)
    return "Only the server recorded these calls. Check the agent on the client's host.";
  if (!key.path.empty()) return "Calls over a Unix socket are listed, and never delayed or proved.";
  if (key.caller() != kNoService) return "A call needs a few delayed requests or replies to be proved.";
  if (!key.owner_services.empty())
    return "Run these services as separate processes, so that their calls can be told apart.";
  if (!seen.suspects.empty())
    return "An adopted service runs under this name too, and may have made these calls before it was "
           "adopted.";
  if (!key.owner_unknown()) return "Add the program to the catalog if it is a service.";
  if (sensor != Sensor::kOwners)
    return "Run the agent on this host with its default sensor, so that it names the caller.";
  return "The agent could not tell which program makes these calls.";
}

// Programs that were written before `doubt` read it here.
std::string_view TransportOf(const Seen& seen, uint32_t open_connections) {
  if (!seen.key.path.empty()) return kUnix;
  if (!seen.key.socket.udp) return open_connections > 0 ? "pooled" : "tcp";
  if (seen.doubt == Doubt::kConfirmed || (seen.key.side == Side::kCalls && seen.key.service == kNoService))
    return "udp";
  if (seen.doubt == Doubt::kOneWay) return kOneWayUdp;
  return seen.doubt == Doubt::kUnanswered || seen.doubt == Doubt::kToGroup ? kUnansweredUdp : kUnconfirmedUdp;
}

void NameClient(const Catalog& catalog, const Seen& seen, pb::Unexplained& entry) {
  const FlowKey& key = seen.key;
  entry.set_owner(key.owner_name);
  if (seen.host == kNoHost) return entry.set_client_address(key.client.ToString());
  entry.set_host(catalog.host(seen.host).name());
  if (key.caller() != kNoService) entry.set_from(catalog.service(key.caller()).name());
  for (const ServiceId id : key.owner_unknown() ? catalog.ServicesOn(seen.host) : key.owner_services) {
    if (id != key.service) entry.add_candidates(catalog.service(id).name());
  }
  for (const ServiceId id : seen.suspects) entry.add_candidates(catalog.service(id).name());
  const bool may_call_itself =
      key.caller() == kNoService && std::ranges::count(key.owner_services, key.service) > 0;
  if (!seen.suspects.empty() || may_call_itself) entry.set_may_be_another(true);
}

bool Before(const Seen& a, const Seen& b) { return a.host != b.host ? a.host < b.host : a.key < b.key; }

}  // namespace

void SeenEntries::Add(Seen seen, const HostTraffic::Flow& flow, const HostTraffic& recorder, Micros now) {
  FlowKey& key = seen.key;
  const uint16_t port = key.socket.port;
  if (key.service != kNoService) key.socket = {.udp = key.socket.udp};
  if (key.side == Side::kWitness) key.side = Side::kClient;
  if (seen.host != kNoHost) key.client = {};
  parts_.push_back({std::move(seen), port, &flow, &recorder, recorder.CountedUntil(now)});
}

// Each instance has bounded its own clients, in its own way. Those in doubt must not widen the others.
void SeenEntries::BoundOutsiders() {
  std::map<std::tuple<ServiceId, Destination, bool>, std::vector<ClientRange*>> lists;
  for (Part& part : parts_) {
    FlowKey& key = part.seen.key;
    if (part.seen.host == kNoHost)
      lists[{key.service, key.socket, part.seen.doubt == Doubt::kConfirmed}].push_back(&key.client);
  }
  for (const auto& [server, clients] : lists) {
    std::vector<ClientRange> ranges;
    for (const ClientRange* client : clients) ranges.push_back(*client);
    ranges = Bounded(std::move(ranges));
    for (ClientRange* client : clients) *client = Covering(ranges, *client);
  }
}

// The first part is the surest, and the entry is of those that are as sure.
void SeenEntries::WriteEntry(const Catalog& catalog, std::span<const Part> parts, pb::Unexplained& entry) {
  const Seen& seen = parts.front().seen;
  const FlowKey& key = seen.key;
  RateSum rate;
  for (const ServiceId id : {key.caller(), key.service}) DistrustUnnamed(catalog, id, rate);
  uint32_t open_connections = 0;
  for (const Part& part : parts) {
    if (part.seen.doubt != seen.doubt) break;
    rate.Add(part.flow->requests, part.counted_until);
    if (!part.recorder->CountsAll()) rate.AddUncounted();
    open_connections += part.flow->open_connections;
    const pb::Lead lead = part.recorder->LeadOf(key, *part.flow);
    if (lead > entry.lead() && seen.host != kNoHost && (lead != pb::UNTIMED || key.service != kNoService))
      entry.set_lead(lead);
  }
  NameClient(catalog, seen, entry);
  if (key.service != kNoService) {
    entry.set_to(catalog.service(key.service).name());
  } else {
    entry.set_server_address(key.path.empty() ? key.socket.address.ToString() : key.path);
    entry.set_answered(key.side == Side::kCalls && key.socket.udp && seen.doubt == Doubt::kConfirmed);
  }
  entry.set_port(parts.front().port);
  entry.set_transport(std::string(TransportOf(seen, open_connections)));
  entry.set_doubt(static_cast<pb::Doubt>(seen.doubt));
  entry.set_share(1);
  entry.set_open_connections(open_connections);
  entry.set_requests_per_s(Rounded(rate.per_s()));
  if (const auto few = rate.few_calls(); few && entry.requests_per_s() == 0)
    *entry.mutable_few_calls() = *few;
  if (const auto range = rate.range()) *entry.mutable_requests_range() = *range;
  // Other sensors count requests, of which a connection may carry any number.
  if (open_connections == 0 && parts.front().recorder->sensor == Sensor::kConnections)
    entry.set_connections_per_s(entry.requests_per_s());
  entry.set_expected(IsExpected(catalog, seen));
  entry.set_remedy(entry.expected() ? "None is needed." : RemedyFor(seen, parts.front().recorder->sensor));
}

void SeenEntries::Write(const Catalog& catalog, pb::Map& map) && {
  BoundOutsiders();
  std::ranges::sort(parts_, [](const Part& a, const Part& b) {
    if (Before(a.seen, b.seen)) return true;
    return !Before(b.seen, a.seen) && std::pair(a.seen.doubt, a.port) < std::pair(b.seen.doubt, b.port);
  });
  for (auto first = parts_.begin(), end = first; first != parts_.end(); first = end) {
    end = std::find_if(first, parts_.end(), [&](const Part& part) { return Before(first->seen, part.seen); });
    WriteEntry(catalog, {&*first, static_cast<size_t>(end - first)}, *map.add_unexplained());
  }
}

}  // namespace ripplemap
