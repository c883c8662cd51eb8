// Placed records, in the form in which they wait on disk. docs/internals/waiting-exports.md describes it.
#pragma once

#include <cstring>
#include <string_view>
#include <type_traits>
#include <vector>

#include "formats/records/batch.h"

namespace ripplemap::netflow {

// Which ends of a UDP flow have sent datagrams. With TCP, `client` says that the client's direction shows a
// whole handshake, and `server` that the server has sent more than a reset.
struct Senders {
  bool client = false;
  bool server = false;
};

// Millions of these pass each second, and writing them is much of the cost of a record.
struct [[gnu::packed]] PackedStart {
  uint64_t addresses;  // both IPv4 addresses, or a position in the list of IPv6 pairs
  uint16_t client_port;
  uint16_t server_port;
  uint32_t duration_us;
  uint32_t offset_and_flags;  // not bit-fields, which would be read before they are written
};

// A TCP connection that was already open, or a UDP flow.
struct ActiveRecord {
  Endpoints ends;
  Direction direction = Direction::kOutbound;
  bool udp = false;
  Senders senders;
};

// A record that does not show a connection by itself. With no marks, it is of a refused attempt.
struct RefusedRecord {
  static constexpr uint8_t kUnclear = 1;  // it may as well have been accepted
  static constexpr uint8_t kNoData = 2;   // it is no attempt, but a part of a connection that carried nothing
  // These three come with kNoData.
  static constexpr uint8_t kAnswer = 4;
  static constexpr uint8_t kClientStays = 8;  // that end sent something, and did not close
  static constexpr uint8_t kServerStays = 16;

  Endpoints ends;
  uint16_t direction = 0;
  uint8_t marks = 0;
  uint8_t watcher = 0;  // as in StartMarks
  Micros start = 0;
};

static_assert(sizeof(PackedStart) == 20 && sizeof(ActiveRecord) == 40 && sizeof(RefusedRecord) == 48);

// Some records of one host and span. Each member is the bytes of an array.
struct News {
  std::string_view starts;     // of PackedStart
  std::string_view v6_pairs;   // of a client's and a server's Address
  std::string_view active;     // of ActiveRecord
  std::string_view refused;    // of RefusedRecord
  bool shows_answers = false;  // the host's exporters are known to export what servers send

  size_t records() const {
    return starts.size() / sizeof(PackedStart) + active.size() / sizeof(ActiveRecord) +
           refused.size() / sizeof(RefusedRecord);
  }
};

template <typename Item>
std::string_view ArrayBytes(const std::vector<Item>& items) {
  static_assert(std::has_unique_object_representations_v<Item>);
  return {reinterpret_cast<const char*>(items.data()), items.size() * sizeof(Item)};
}

// The bytes need not be aligned.
template <typename Item, typename Visit>
void ForEachItem(std::string_view bytes, Visit visit) {
  for (Item item; bytes.size() >= sizeof item; bytes.remove_prefix(sizeof item)) {
    std::memcpy(&item, bytes.data(), sizeof item);
    visit(item);
  }
}

}  // namespace ripplemap::netflow
