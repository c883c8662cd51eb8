// The one table layout that stores flows, reply trials and the census.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "formats/records/batch.h"

namespace ripplemap {

struct Row {
  Endpoints ends;
  uint64_t time = 0;  // differences wrap, so any value survives
  uint32_t value = 0;
  uint8_t tag = 0;
  Coin coin;
  RoundTrip round_trip;
};

// Rows as they are stored: grouped into channels by addresses, server port and tag, and sorted by time within
// each.
struct Table {
  struct Channel {
    Address client;
    Address server;
    uint16_t server_port = 0;
    uint8_t tag = 0;
    uint32_t first = 0;  // of its entries
    uint32_t size = 0;   // at least 1
  };
  struct Entry {
    uint64_t time = 0;
    uint32_t value = 0;
    uint16_t client_port = 0;
    Coin coin;
    RoundTrip round_trip;
  };
  std::vector<Channel> channels;
  std::vector<Entry> entries;
};

Table GroupByChannel(const std::vector<Row>& rows);
std::string EncodeTable(const Table& table);

// Throws Error unless `bytes` hold a table of `count` rows.
std::vector<Row> DecodeTable(std::string_view bytes, size_t count);

}  // namespace ripplemap
