// Recorded flows, summed by who connected to whom.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "engine/catalog/catalog.h"
#include "formats/records/batch.h"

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

// What one host's records say of itself.
struct Host {
  std::string site;
  std::set<Destination> served;  // where it took a completed connection or a datagram
  std::set<OwnerRecord> owners;
  std::set<OwnerRecord> callers;  // the owners that made calls
};

using HostsByAddress = std::map<Address, std::set<std::string>>;

// Connections whose handshakes failed are left out.
struct Traffic {
  std::map<Channel, uint64_t> connections;  // as their servers recorded them, if the source tells
  std::map<Channel, uint64_t> outbound;     // as clients on other hosts did; mostly the same connections
  HostsByAddress reporters;                 // the hosts that reported each address as their own
  // Those whose exporters saw calls arrive for each address, which they may only have forwarded.
  HostsByAddress possible_servers;
  std::map<std::string, Host> hosts;
  std::vector<std::string> gaps;  // what the records lack, for people
};

void AddBatch(const std::string& site, const Batch& batch, Traffic& traffic);

}  // namespace ripplemap::traffic
