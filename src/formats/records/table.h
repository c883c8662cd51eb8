// The one table layout that stores flows, reply trials and the census.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "formats/records/batch.h"
#include "formats/records/routes.h"

namespace ripplemap {

// Rows as they are stored: grouped by route, and sorted by time within each group.
struct Table {
  struct Group {
    Route route;
    uint32_t first = 0;  // of its entries
    uint32_t size = 0;   // at least 1
  };
  struct Entry {
    uint64_t time = 0;  // differences wrap, so any value survives
    uint32_t value = 0;
    uint32_t extra = 0;
    uint16_t client_port = 0;
    Coin coin;
  };
  std::vector<Group> groups;
  std::vector<Entry> entries;

  std::span<const Entry> RowsOf(const Group& group) const {
    return std::span(entries).subspan(group.first, group.size);
  }
};

struct Row {
  Route route;
  Table::Entry entry;
};

Table GroupByRoute(const std::vector<Row>& rows);
std::string EncodeTable(Table table);

// Both throw Error unless `bytes` hold a table of `count` rows. The second reads only its start.
Table DecodeTable(std::string_view bytes, size_t count, BatchFormat format);
std::vector<Table::Group> DecodeGroups(std::string_view bytes, size_t count);

// The same table with its times rounded down to whole milliseconds, which saves ten bits a row, and if asked
// with 0 for each `extra`. Its other columns are copied. Times from before the table's origin leave it as it
// is.
std::string ThinTable(std::string_view bytes, size_t count, bool drops_extras);

}  // namespace ripplemap
