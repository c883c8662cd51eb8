#include "formats/records/table.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <span>
#include <utility>

#include "formats/records/coin_codes.h"

namespace ripplemap {
namespace {

using Rows = std::span<const Table::Entry>;

std::vector<Table::Group> GetGroups(ColumnReader& in, size_t row_count) {
  const std::vector<Route> routes = GetRoutes(in, row_count);
  const Column sizes = in.Get(routes.size());
  std::vector<Table::Group> groups;
  groups.reserve(routes.size());
  uint32_t next = 0;
  for (size_t i = 0; i < routes.size(); ++i) {
    if (sizes[i] >= row_count - next) throw Error("a batch has more records than its header says");
    groups.push_back({.route = routes[i], .first = next, .size = static_cast<uint32_t>(sizes[i] + 1)});
    next += groups.back().size;
  }
  if (next != row_count) throw Error("a batch has fewer records than its header says");
  return groups;
}

// A group's first row is written whole, and the others as steps: the kernel hands out the client ports of
// one group in small steps too.
void PutStarts(const std::vector<Rows>& groups, size_t row_count, ColumnWriter& out) {
  Column first_times, first_ports;
  Column time_steps(row_count - groups.size()), port_steps(time_steps.size());
  size_t step = 0;
  for (const Rows rows : groups) {
    first_times.push_back(rows[0].time);
    first_ports.push_back(rows[0].client_port);
    for (size_t i = 1; i < rows.size(); ++i, ++step) {
      time_steps[step] = rows[i].time - rows[i - 1].time;
      port_steps[step] = static_cast<uint16_t>(rows[i].client_port - rows[i - 1].client_port);
    }
  }
  for (const Column* column : {&first_times, &first_ports, &time_steps, &port_steps}) out.Put(*column);
}

void GetStarts(ColumnReader& in, Table& table) {
  const Column first_times = in.Get(table.groups.size());
  const Column first_ports = in.Get(table.groups.size());
  const Column time_steps = in.Get(table.entries.size() - table.groups.size());
  const Column port_steps = in.Get(time_steps.size());
  Table::Entry* row = table.entries.data();
  size_t step = 0;
  for (size_t group = 0; group < table.groups.size(); ++group) {
    row->time = first_times[group];
    row->client_port = first_ports[group];
    ++row;
    for (size_t i = 1; i < table.groups[group].size; ++i, ++row, ++step) {
      row->time = row[-1].time + time_steps[step];
      row->client_port = row[-1].client_port + port_steps[step];
    }
  }
}

void PutValues(const std::vector<Rows>& groups, size_t row_count, ColumnWriter& out) {
  Column values(row_count), coins(row_count), extras(row_count), held;
  CoinCodes codes;
  size_t position = 0;
  for (const Rows rows : groups) {
    for (const Table::Entry& row : rows) {
      values[position] = row.value;
      extras[position] = row.extra;
      coins[position++] = codes.Encode(row.coin);
      if (row.coin.flipped() && row.coin.marked) held.push_back(row.coin.held_us);
    }
  }
  out.Put(values);
  codes.Put(out);
  out.Put(coins);
  out.Put(extras);
  out.Put(held);
}

// In the first format, the coins are followed by handshake times, which nothing reads any more.
void GetValues(ColumnReader& in, BatchFormat format, std::vector<Table::Entry>& rows) {
  const Column values = in.Get(rows.size());
  const CoinCodes codes(in, rows.size());
  const Column coins = in.Get(rows.size());
  size_t marks = 0;
  for (size_t i = 0; i < rows.size(); ++i) {
    rows[i].value = values[i];
    rows[i].coin = codes.Decode(coins[i]);
    marks += rows[i].coin.marked;
  }
  if (format == BatchFormat::kRmb1) return;
  const Column extras = in.Get(rows.size());
  const Column held = in.Get(marks);
  for (size_t i = 0, mark = 0; i < rows.size(); ++i) {
    rows[i].extra = extras[i];
    if (rows[i].coin.marked) rows[i].coin.held_us = held[mark++];
  }
}

}  // namespace

Table GroupByRoute(const std::vector<Row>& rows) {
  Table table{.entries = std::vector<Table::Entry>(rows.size())};
  absl::flat_hash_map<decltype(Route().SortKey()), uint32_t> positions;
  std::vector<uint32_t> group_of;
  group_of.reserve(rows.size());
  for (const Row& row : rows) {
    const auto [entry, added] = positions.try_emplace(row.route.SortKey(), table.groups.size());
    if (added) table.groups.push_back({.route = row.route});
    ++table.groups[group_of.emplace_back(entry->second)].size;
  }
  uint32_t next = 0;
  for (Table::Group& group : table.groups) {
    group.first = next;
    next += std::exchange(group.size, 0);
  }
  for (size_t i = 0; i < rows.size(); ++i) {
    Table::Group& group = table.groups[group_of[i]];
    table.entries[group.first + group.size++] = rows[i].entry;
  }
  for (const Table::Group& group : table.groups) {
    std::ranges::sort(std::span(table.entries).subspan(group.first, group.size), {}, &Table::Entry::time);
  }
  return table;
}

std::string EncodeTable(Table table) {
  if (table.entries.empty()) return {};
  const auto key = [](const Table::Group& group) { return group.route.SortKey(); };
  if (!std::ranges::is_sorted(table.groups, {}, key)) std::ranges::sort(table.groups, {}, key);
  std::vector<Route> routes;
  std::vector<Rows> groups;
  Column sizes;
  for (const Table::Group& group : table.groups) {
    routes.push_back(group.route);
    groups.push_back(table.RowsOf(group));
    sizes.push_back(group.size - 1);
  }
  ColumnWriter out;
  PutRoutes(routes, out);
  out.Put(sizes);
  PutStarts(groups, table.entries.size(), out);
  PutValues(groups, table.entries.size(), out);
  return std::move(out).Finish();
}

Table DecodeTable(std::string_view bytes, size_t count, BatchFormat format) {
  if (count == 0) return {};
  ColumnReader in(bytes);
  Table table{.groups = GetGroups(in, count), .entries = std::vector<Table::Entry>(count)};
  GetStarts(in, table);
  GetValues(in, format, table.entries);
  return table;
}

std::string ThinTable(std::string_view bytes, size_t count, bool drops_extras) {
  if (count == 0) return {};
  ColumnReader in(bytes);
  const std::vector<Table::Group> groups = GetGroups(in, count);
  ColumnWriter out;
  out.Copy(bytes, 0, in.position());
  Column first_times = in.Get(groups.size());
  const Column first_ports = in.Get(groups.size());
  Column steps = in.Get(count - groups.size());
  auto step = steps.begin();
  for (size_t group = 0; group < groups.size(); ++group) {
    uint64_t time = first_times[group];
    uint64_t rounded = first_times[group] /= kMillisecond;
    for (size_t i = 1; i < groups[group].size; ++i, ++step) {
      time += *step;
      *step = time / kMillisecond - rounded;
      rounded += *step;
    }
    if (static_cast<int64_t>(time) < 0) return std::string(bytes);
  }
  out.PutInUnits(first_times, kMillisecond);
  out.Put(first_ports);
  out.PutInUnits(steps, kMillisecond);
  if (drops_extras) {
    const size_t ports = in.position();
    in.Get(steps.size());
    in.Get(count);  // the values
    const CoinCodes codes(in, count);
    in.Get(count);  // the coins
    out.Copy(bytes, ports, in.position());
    in.Get(count);
    out.Put(Column(count));
  }
  out.Copy(bytes, in.position(), 8 * bytes.size());
  return std::move(out).Finish();
}

std::vector<Table::Group> DecodeGroups(std::string_view bytes, size_t count) {
  if (count == 0) return {};
  ColumnReader in(bytes);
  return GetGroups(in, count);
}

}  // namespace ripplemap
