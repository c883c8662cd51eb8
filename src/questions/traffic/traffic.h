// Recorded flows, summed by who connected to whom.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "engine/catalog/catalog.h"
#include "formats/sums/host_sum.h"

namespace ripplemap::traffic {

struct Channel {
  Address client;
  Address server;
  uint16_t port = 0;
  bool pooled = false;  // its connections were already open
  bool udp = false;

  Destination destination() const { return {server, port, udp}; }
  friend auto operator<=>(const Channel&, const Channel&) = default;
};

// How one of the addresses at a host's end of its records was used.
struct End {
  // The other ends, each with whether the host would have recorded that end too, were it a container's there.
  std::map<Address, bool> peers;
  bool used_by_host = false;       // it was called, or a program outside any container called from it
  bool used_by_container = false;  // as the source of a call
};

// What one host's records say of itself.
struct Host {
  std::string site;
  std::set<Destination> served;     // where it took a completed connection or a datagram
  std::set<Destination> delivered;  // the UDP ones among them at which its agent saw a flow begin and arrive
  SpanCount spans;                  // that have records
  std::map<uint16_t, SpanCount> spans_called;  // by port
  std::set<OwnerRecord> owners;
  std::set<OwnerRecord> callers;  // the owners that made calls
  std::map<Address, End> ends;
  std::set<Address> guests;  // called there, but not the host's
  std::set<Address> own;     // called there while the host's. A floating address may be in both
  // By a container's name and socket, the listeners of the proxies that publish it.
  std::map<std::pair<std::string, Destination>, std::set<ListenerRecord>> proxied;
};

// The hosts that recorded each end of one channel, and in which spans.
struct Recorders {
  std::set<std::string> clients;
  std::set<std::string> servers;
  SpanId first = std::numeric_limits<SpanId>::max();
  SpanId last = 0;
};

using HostsByAddress = std::map<Address, std::set<std::string>>;

// Connections whose handshakes failed are left out.
struct Traffic {
  std::map<Channel, uint64_t> connections;  // as their servers recorded them, if the source tells
  std::map<Channel, uint64_t> outbound;     // as clients on other hosts did; mostly the same connections
  HostsByAddress reporters;                 // the hosts that reported each address as their own
  // Those whose exporters saw calls arrive for each address, which they may only have forwarded.
  HostsByAddress possible_servers;
  std::map<Channel, Recorders> recorders;  // if the source tells
  std::map<std::string, Host> hosts;
  std::vector<std::string> gaps;  // what the records lack, for people
};

void AddBatch(const std::string& site, const Batch& batch, Traffic& traffic);

}  // namespace ripplemap::traffic
