#pragma once

#include <vector>

#include "formats/netflow/ingest/starts.h"

namespace ripplemap::netflow {

// Which ends of a UDP flow have sent datagrams. With TCP, `client` says that the client's direction shows a
// whole handshake, and `server` that the server has sent more than a reset.
struct Senders {
  bool client = false;
  bool server = false;
};

// A TCP connection that was already open, or a UDP flow.
struct ActiveRecord {
  Endpoints ends;
  Direction direction = Direction::kOutbound;
  bool udp = false;
  Senders senders;
  SpanId last = 0;  // it is of each span up to this one too
};

// A record that does not show a connection by itself. With no marks, it is of an attempt to open one.
struct RefusedRecord {
  static constexpr uint8_t kUnclear = 1;  // it may as well have been accepted
  static constexpr uint8_t kNoData = 2;   // it is no attempt, but a part of a connection that carried nothing
  // These three come with kNoData.
  static constexpr uint8_t kAnswer = 4;
  static constexpr uint8_t kClientStays = 8;  // that end sent something, and did not close
  static constexpr uint8_t kServerStays = 16;
  static constexpr uint8_t kDenied = 32;  // the exporter itself turned the attempt down

  Endpoints ends;
  Direction direction = Direction::kOutbound;
  uint8_t marks = 0;
  uint8_t watcher = 0;  // as in StartMarks
  Micros start = 0;
  size_t exporter = 0;

  bool is_attempt() const { return (marks & (kUnclear | kNoData)) == 0; }
};

// The records that are filed under one host and span, in any order and with repeats.
struct SpanRecords {
  StartList starts;
  std::vector<ActiveRecord> active;
  std::vector<RefusedRecord> refused;
  bool incomplete = false;
  bool coarse = false;  // some starts may be over a millisecond off

  bool empty() const { return bytes() == 0; }
  size_t bytes() const {
    return starts.bytes() + active.size() * sizeof(ActiveRecord) + refused.size() * sizeof(RefusedRecord);
  }
  // About what sealing them takes, if each attempt is of another channel, as in a port scan.
  size_t bytes_to_seal() const { return starts.size() * 100 + active.size() * 250 + refused.size() * 800; }
};

}  // namespace ripplemap::netflow
