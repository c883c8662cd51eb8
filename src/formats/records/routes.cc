#include "formats/records/routes.h"

#include <endian.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace ripplemap {
namespace {

absl::uint128 ToNumber(const Address& address) {
  uint64_t halves[2];
  std::memcpy(halves, address.bytes.data(), sizeof halves);
  return absl::MakeUint128(be64toh(halves[0]), be64toh(halves[1]));
}

Address ToAddress(uint64_t high, uint64_t low) {
  const uint64_t halves[2] = {htobe64(high), htobe64(low)};
  Address address;
  std::memcpy(address.bytes.data(), halves, sizeof halves);
  return address;
}

// Returns the dictionary that it wrote.
std::vector<absl::uint128> PutAddresses(std::span<const Route> routes, ColumnWriter& out) {
  std::vector<absl::uint128> addresses;
  for (const Route& route : routes) {
    addresses.insert(addresses.end(), {ToNumber(route.server), ToNumber(route.client)});
  }
  std::sort(addresses.begin(), addresses.end());
  addresses.erase(std::unique(addresses.begin(), addresses.end()), addresses.end());
  Column high, low;
  for (const absl::uint128 address : addresses) {
    high.push_back(absl::Uint128High64(address));
    low.push_back(absl::Uint128Low64(address));
  }
  out.Put({addresses.size()});
  out.Put(Differences(high));
  out.Put(Differences(low));
  return addresses;
}

std::vector<Address> GetAddresses(ColumnReader& in, size_t limit) {
  const size_t count = in.GetCount(limit);
  const Column high = Sums(in.Get(count));
  const Column low = Sums(in.Get(count));
  std::vector<Address> addresses(count);
  std::ranges::transform(high, low, addresses.begin(), ToAddress);
  return addresses;
}

// Positions in a dictionary of `size` entries, each as the step forward from the one before.
Column Steps(Column positions, size_t size) {
  uint64_t previous = 0;
  for (uint64_t& value : positions) value = (value + size - std::exchange(previous, value)) % size;
  return positions;
}

uint32_t PortAndTag(const Route& route) { return uint32_t{route.server_port} << 8 | route.tag; }

}  // namespace

std::tuple<uint32_t, absl::uint128, absl::uint128> Route::SortKey() const {
  return {PortAndTag(*this), ToNumber(server), ToNumber(client)};
}

void PutRoutes(std::span<const Route> routes, ColumnWriter& out) {
  const std::vector<absl::uint128> addresses = PutAddresses(routes, out);
  const auto position = [&](const Address& address) {
    return std::lower_bound(addresses.begin(), addresses.end(), ToNumber(address)) - addresses.begin();
  };
  Column ports, servers, clients;
  for (const Route& route : routes) {
    ports.push_back(PortAndTag(route));
    servers.push_back(position(route.server));
    clients.push_back(position(route.client));
  }
  out.Put({routes.size()});
  out.Put(Differences(ports));
  out.Put(Steps(servers, addresses.size()));
  out.Put(Steps(clients, addresses.size()));
}

std::vector<Route> GetRoutes(ColumnReader& in, size_t limit) {
  const std::vector<Address> addresses = GetAddresses(in, 2 * limit);
  if (addresses.empty()) throw Error("a batch has records but no addresses");
  std::vector<Route> routes(in.GetCount(limit));
  const Column ports = Sums(in.Get(routes.size()));
  const Column servers = Sums(in.Get(routes.size()));
  const Column clients = Sums(in.Get(routes.size()));
  for (size_t i = 0; i < routes.size(); ++i) {
    routes[i] = {.client = addresses[clients[i] % addresses.size()],
                 .server = addresses[servers[i] % addresses.size()],
                 .server_port = static_cast<uint16_t>(ports[i] >> 8),
                 .tag = static_cast<uint8_t>(ports[i])};
  }
  return routes;
}

}  // namespace ripplemap
