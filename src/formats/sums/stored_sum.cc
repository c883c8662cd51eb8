// A HostSum's bytes are columns, packed as a batch's are. First come the routes, and then five values for
// each: its connections, the most that were open, its facts, and its first and last span. Last come four for
// the host and for each port that was called: the port, the number of spans with records, and the first and
// last of those. Spans count from the file's first.
#include <algorithm>
#include <array>

#include "formats/records/owner_table.h"
#include "formats/records/routes.h"
#include "formats/sums/host_sum.h"
#include "proto/sums.pb.h"

namespace ripplemap {
namespace {

constexpr uint8_t kUdpTag = 4;  // above the direction
constexpr size_t kRowColumns = 5;
constexpr size_t kRowsPerOwner = 8;  // in memory

void PutRows(const HostSum& sum, SpanId origin, ColumnWriter& out) {
  std::vector<std::pair<Route, const HostSum::Row*>> rows;
  rows.reserve(sum.rows.size());
  for (const auto& [key, row] : sum.rows) {
    const uint8_t tag = static_cast<uint8_t>(key.direction) | (key.udp ? kUdpTag : 0);
    rows.emplace_back(Route{key.client, key.server, key.port, tag}, &row);
  }
  std::ranges::sort(rows, {}, [](const auto& row) { return row.first.SortKey(); });
  std::vector<Route> routes;
  std::array<Column, kRowColumns> columns;
  for (const auto& [route, row] : rows) {
    routes.push_back(route);
    const std::array<uint64_t, kRowColumns> values = {row->connections, row->most_open, row->facts,
                                                      static_cast<uint64_t>(row->first - origin),
                                                      static_cast<uint64_t>(row->last - origin)};
    for (size_t i = 0; i < kRowColumns; ++i) columns[i].push_back(values[i]);
  }
  PutRoutes(routes, out);
  for (const Column& column : columns) out.Put(column);
}

void AddRows(ColumnReader& in, size_t count, SpanId origin, HostSum& sum) {
  const std::vector<Route> routes = GetRoutes(in, count);
  std::array<Column, kRowColumns> columns;
  for (Column& column : columns) column = in.Get(routes.size());
  const auto& [connections, most_open, facts, first, last] = columns;
  sum.rows.reserve(routes.size());
  for (size_t i = 0; i < routes.size(); ++i) {
    const Route& route = routes[i];
    sum.rows[{route.client, route.server, route.server_port, (route.tag & kUdpTag) != 0,
              static_cast<Direction>(route.tag % kUdpTag)}]
        .Add({connections[i], static_cast<uint32_t>(most_open[i]), static_cast<uint32_t>(facts[i]),
              static_cast<SpanId>(origin + first[i]), static_cast<SpanId>(origin + last[i])});
  }
}

std::string BytesOf(const Destination& socket) {
  BitWriter out;
  out.PutAddress(socket.address);
  out.Put(socket.port, 16);
  out.Put(socket.udp, 8);
  return std::move(out).Finish();
}

Destination SocketIn(std::string_view bytes) {
  BitReader in(bytes);
  return {in.GetAddress(), static_cast<uint16_t>(in.Get(16)), in.Get(8) != 0};
}

pb::StoredSum Parse(std::string_view bytes) {
  pb::StoredSum stored;
  if (!stored.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      std::cmp_not_equal(stored.calls_size(), stored.owner_count()))
    throw Error("a sum of records is malformed");
  return stored;
}

size_t Weigh(size_t rows, size_t ports, size_t owners, size_t proxied) {
  return rows + ports + kRowsPerOwner * (owners + proxied);
}

}  // namespace

size_t HostSum::weight() const {
  return Weigh(rows.size(), spans_called.size(), owners.size(), proxied.size());
}

size_t HostSum::WeightOf(std::string_view bytes) {
  const pb::StoredSum stored = Parse(bytes);
  return Weigh(stored.row_count(), stored.port_count(), stored.owner_count(), stored.proxied_size());
}

std::string HostSum::Encode(SpanId origin) const {
  pb::StoredSum stored;
  ColumnWriter out;
  stored.set_row_count(rows.size());
  if (!rows.empty()) PutRows(*this, origin, out);
  const auto put = [&](uint16_t port, const SpanCount& seen) {
    out.Put({port, seen.count, static_cast<uint64_t>(seen.first - origin),
             static_cast<uint64_t>(seen.last - origin)});
  };
  put(0, spans);
  stored.set_port_count(spans_called.size());
  for (const auto& [port, seen] : spans_called) put(port, seen);
  stored.set_columns(std::move(out).Finish());
  std::vector<OwnerRecord> records;
  for (const auto& [owner, calls] : owners) {
    records.push_back(owner);
    stored.add_calls(calls);
  }
  stored.set_owner_count(records.size());
  stored.set_owners(EncodeOwners(records));
  for (const auto& [inner, published] : proxied) {
    pb::StoredSum::Proxied& entry = *stored.add_proxied();
    entry.set_container(inner.first);
    entry.add_sockets(BytesOf(inner.second));
    for (const ListenerRecord& socket : published) entry.add_sockets(BytesOf(socket));
  }
  return stored.SerializeAsString();
}

void HostSum::AddEncoded(std::string_view bytes, SpanId origin) {
  const pb::StoredSum stored = Parse(bytes);
  ColumnReader in(stored.columns());
  if (stored.row_count() > 0) AddRows(in, stored.row_count(), origin, *this);
  for (uint32_t i = 0; i <= stored.port_count(); ++i) {
    const Column seen = in.Get(4);
    (i == 0 ? spans : spans_called[seen[0]])
        .Add({seen[1], static_cast<SpanId>(origin + seen[2]), static_cast<SpanId>(origin + seen[3])});
  }
  int place = 0;
  for (OwnerRecord& owner : DecodeOwners(stored.owners(), stored.owner_count()))
    owners[std::move(owner)] |= stored.calls(place++);
  for (const pb::StoredSum::Proxied& entry : stored.proxied()) {
    if (entry.sockets().empty()) continue;
    std::set<ListenerRecord>& published = proxied[{entry.container(), SocketIn(entry.sockets(0))}];
    for (int i = 1; i < entry.sockets_size(); ++i) published.insert(SocketIn(entry.sockets(i)));
  }
}

}  // namespace ripplemap
