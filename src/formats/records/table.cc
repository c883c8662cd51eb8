#include "formats/records/table.h"

#include <absl/container/flat_hash_map.h>
#include <absl/numeric/int128.h>
#include <endian.h>

#include <algorithm>
#include <cstring>
#include <numeric>
#include <span>
#include <tuple>

#include "formats/records/column.h"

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

Column Differences(Column column) {
  std::adjacent_difference(column.begin(), column.end(), column.begin());
  return column;
}

Column Sums(Column column) {
  std::partial_sum(column.begin(), column.end(), column.begin());
  return column;
}

size_t GetCount(ColumnReader& in, size_t limit) {
  const uint64_t count = in.Get(1)[0];
  if (count > limit) throw Error("a batch has a list of {} entries where {} is the most", count, limit);
  return count;
}

template <typename T>
const T& Lookup(const std::vector<T>& dictionary, uint64_t index) {
  if (index >= dictionary.size()) throw Error("a batch refers to an entry that it doesn't have");
  return dictionary[index];
}

struct StoredChannel {
  absl::uint128 server;
  absl::uint128 client;
  uint32_t port_and_tag = 0;
  std::span<const Table::Entry> rows;
};

// By port first, so that the instances of one service, whose durations are alike, are neighbours.
std::vector<StoredChannel> InStoredOrder(const Table& table) {
  std::vector<StoredChannel> channels;
  channels.reserve(table.channels.size());
  for (const Table::Channel& channel : table.channels) {
    channels.push_back({ToNumber(channel.server), ToNumber(channel.client),
                        uint32_t{channel.server_port} << 8 | channel.tag,
                        std::span(table.entries).subspan(channel.first, channel.size)});
  }
  const auto key = [](const StoredChannel& c) { return std::tie(c.port_and_tag, c.server, c.client); };
  if (!std::ranges::is_sorted(channels, {}, key)) std::ranges::sort(channels, {}, key);
  return channels;
}

// Returns the dictionary that it wrote.
std::vector<absl::uint128> PutAddresses(const std::vector<StoredChannel>& channels, ColumnWriter& out) {
  std::vector<absl::uint128> addresses;
  for (const StoredChannel& channel : channels)
    addresses.insert(addresses.end(), {channel.server, channel.client});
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
  const size_t count = GetCount(in, limit);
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

void PutChannels(const std::vector<StoredChannel>& channels, ColumnWriter& out) {
  const std::vector<absl::uint128> addresses = PutAddresses(channels, out);
  const auto position = [&](absl::uint128 address) {
    return std::lower_bound(addresses.begin(), addresses.end(), address) - addresses.begin();
  };
  Column ports, servers, clients, sizes;
  for (const StoredChannel& channel : channels) {
    ports.push_back(channel.port_and_tag);
    servers.push_back(position(channel.server));
    clients.push_back(position(channel.client));
    sizes.push_back(channel.rows.size() - 1);
  }
  out.Put({channels.size()});
  out.Put(Differences(ports));
  out.Put(Steps(servers, addresses.size()));
  out.Put(Steps(clients, addresses.size()));
  out.Put(sizes);
}

// Fills in all that rows share with their channel. Returns each channel's size.
Column GetChannels(ColumnReader& in, size_t row_count, std::vector<Row>& rows) {
  const std::vector<Address> addresses = GetAddresses(in, 2 * row_count);
  if (addresses.empty()) throw Error("a batch has records but no addresses");
  const size_t count = GetCount(in, row_count);
  const Column ports = Sums(in.Get(count));
  const Column servers = Sums(in.Get(count));
  const Column clients = Sums(in.Get(count));
  Column sizes = in.Get(count);
  rows.reserve(row_count);
  for (size_t i = 0; i < count; ++i) {
    if (sizes[i] >= row_count - rows.size()) throw Error("a batch has more records than its header says");
    const Endpoints ends = {.client = addresses[clients[i] % addresses.size()],
                            .server = addresses[servers[i] % addresses.size()],
                            .server_port = static_cast<uint16_t>(ports[i] >> 8)};
    rows.insert(rows.end(), ++sizes[i], Row{.ends = ends, .tag = static_cast<uint8_t>(ports[i])});
  }
  if (rows.size() != row_count) throw Error("a batch has fewer records than its header says");
  return sizes;
}

// A channel's first row is written whole, and the others as steps: the kernel hands out the client ports of
// one channel in small steps too.
void PutStarts(const std::vector<StoredChannel>& channels, size_t row_count, ColumnWriter& out) {
  Column first_times, first_ports;
  Column time_steps(row_count - channels.size()), port_steps(time_steps.size());
  size_t step = 0;
  for (const StoredChannel& channel : channels) {
    const std::span<const Table::Entry> rows = channel.rows;
    first_times.push_back(rows[0].time);
    first_ports.push_back(rows[0].client_port);
    for (size_t i = 1; i < rows.size(); ++i, ++step) {
      time_steps[step] = rows[i].time - rows[i - 1].time;
      port_steps[step] = static_cast<uint16_t>(rows[i].client_port - rows[i - 1].client_port);
    }
  }
  for (const Column* column : {&first_times, &first_ports, &time_steps, &port_steps}) out.Put(*column);
}

void GetStarts(ColumnReader& in, const Column& sizes, std::vector<Row>& rows) {
  const Column first_times = in.Get(sizes.size());
  const Column first_ports = in.Get(sizes.size());
  const Column time_steps = in.Get(rows.size() - sizes.size());
  const Column port_steps = in.Get(rows.size() - sizes.size());
  Row* row = rows.data();
  size_t step = 0;
  for (size_t channel = 0; channel < sizes.size(); ++channel) {
    row->time = first_times[channel];
    row->ends.client_port = first_ports[channel];
    ++row;
    for (size_t i = 1; i < sizes[channel]; ++i, ++row, ++step) {
      row->time = row[-1].time + time_steps[step];
      row->ends.client_port = row[-1].ends.client_port + port_steps[step];
    }
  }
}

// A coin is 0 for no trial, or else a position in a dictionary of (odds, hold) with the outcome as its last
// bit. So a sham costs a bit or two.
void PutValuesAndCoins(const std::vector<StoredChannel>& channels, size_t row_count, ColumnWriter& out) {
  Column values(row_count), rules, coins(row_count);
  absl::flat_hash_map<uint32_t, uint64_t> positions;
  const auto code = [&](const Coin& coin) -> uint64_t {
    if (!coin.flipped()) return 0;
    const uint32_t rule = uint32_t{coin.odds} << 16 | coin.hold_us;
    const auto [entry, added] = positions.try_emplace(rule, rules.size());
    if (added) rules.push_back(rule);
    return 1 + 2 * entry->second + coin.marked;
  };
  size_t position = 0;
  for (const StoredChannel& channel : channels) {
    for (const Table::Entry& row : channel.rows) {
      values[position] = row.value;
      coins[position++] = code(row.coin);
    }
  }
  out.Put(values);
  out.Put({rules.size()});
  out.Put(rules);
  out.Put(coins);
}

void GetValuesAndCoins(ColumnReader& in, std::vector<Row>& rows) {
  const Column values = in.Get(rows.size());
  const Column rules = in.Get(GetCount(in, rows.size()));
  const Column coins = in.Get(rows.size());
  for (size_t i = 0; i < rows.size(); ++i) {
    rows[i].value = values[i];
    if (coins[i] == 0) continue;
    const uint64_t rule = Lookup(rules, (coins[i] - 1) / 2);
    rows[i].coin = {.odds = static_cast<uint16_t>(rule >> 16),
                    .hold_us = static_cast<uint16_t>(rule),
                    .marked = coins[i] % 2 == 0};
    if (!rows[i].coin.flipped()) throw Error("a batch has a trial with no odds");
  }
}

// Few rows have one. With none, this takes no bytes.
std::string EncodeRoundTrips(const std::vector<StoredChannel>& channels) {
  Column positions, units;
  size_t position = 0;
  for (const StoredChannel& channel : channels) {
    for (const Table::Entry& row : channel.rows) {
      if (row.round_trip.timed()) {
        positions.push_back(position);
        units.push_back(row.round_trip.units);
      }
      ++position;
    }
  }
  if (units.empty()) return {};
  ColumnWriter out;
  out.Put({units.size()});
  out.Put(Differences(positions));
  out.Put(units);
  return std::move(out).Finish();
}

void DecodeRoundTrips(std::string_view bytes, std::vector<Row>& rows) {
  if (bytes.empty()) return;
  ColumnReader in(bytes);
  const Column positions = Sums(in.Get(GetCount(in, rows.size())));
  const Column units = in.Get(positions.size());
  for (size_t i = 0; i < positions.size(); ++i) {
    if (positions[i] >= rows.size())
      throw Error("a batch has a round trip for a record that it doesn't have");
    rows[positions[i]].round_trip.units = static_cast<uint16_t>(units[i]);
  }
}

}  // namespace

Table GroupByChannel(const std::vector<Row>& rows) {
  Table table{.entries = std::vector<Table::Entry>(rows.size())};
  absl::flat_hash_map<std::tuple<absl::uint128, absl::uint128, uint32_t>, uint32_t> positions;
  std::vector<uint32_t> channel_of;
  channel_of.reserve(rows.size());
  for (const Row& row : rows) {
    const Endpoints& ends = row.ends;
    const auto [entry, added] =
        positions.try_emplace({ToNumber(ends.server), ToNumber(ends.client), ends.server_port << 8 | row.tag},
                              table.channels.size());
    if (added) table.channels.push_back({ends.client, ends.server, ends.server_port, row.tag});
    ++table.channels[channel_of.emplace_back(entry->second)].size;
  }
  uint32_t next = 0;
  for (Table::Channel& channel : table.channels) {
    channel.first = next;
    next += std::exchange(channel.size, 0);
  }
  for (size_t i = 0; i < rows.size(); ++i) {
    Table::Channel& channel = table.channels[channel_of[i]];
    const Row& row = rows[i];
    table.entries[channel.first + channel.size++] = {row.time, row.value, row.ends.client_port, row.coin,
                                                     row.round_trip};
  }
  for (const Table::Channel& channel : table.channels) {
    std::ranges::sort(std::span(table.entries).subspan(channel.first, channel.size), {}, &Table::Entry::time);
  }
  return table;
}

std::string EncodeTable(const Table& table) {
  if (table.entries.empty()) return {};
  const std::vector<StoredChannel> channels = InStoredOrder(table);
  ColumnWriter out;
  PutChannels(channels, out);
  PutStarts(channels, table.entries.size(), out);
  PutValuesAndCoins(channels, table.entries.size(), out);
  return std::move(out).Finish() + EncodeRoundTrips(channels);
}

std::vector<Row> DecodeTable(std::string_view bytes, size_t count) {
  std::vector<Row> rows;
  if (count == 0) return rows;
  ColumnReader in(bytes);
  const Column sizes = GetChannels(in, count, rows);
  GetStarts(in, sizes, rows);
  GetValuesAndCoins(in, rows);
  DecodeRoundTrips(in.Rest(), rows);
  return rows;
}

}  // namespace ripplemap
