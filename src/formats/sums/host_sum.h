// One host's records over any number of spans, summed by who called whom.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <string>

#include "formats/records/outline.h"

namespace ripplemap {

// In how many spans something was seen.
struct SpanCount {
  uint64_t count = 0;
  SpanId first = kMaxSpan;
  SpanId last = 0;

  // A span that both have counts twice, unless it is this one's last, or that would make more than fit.
  void Add(const SpanCount& other);
};

// Each batch may be added once, in any order.
struct HostSum {
  struct Key {
    Address client;
    Address server;
    uint16_t port = 0;
    bool udp = false;
    Direction direction = Direction::kOutbound;

    friend bool operator==(const Key&, const Key&) = default;
    template <typename H>
    friend H AbslHashValue(H state, const Key& key) {
      return H::combine_contiguous(std::move(state), reinterpret_cast<const char*>(&key), sizeof key);
    }
  };
  enum Fact : uint32_t {
    kOpen = 1,          // a census has it, with no doubt of its handshake
    kMessages = 2,      // a channel has it
    kCall = 4,          // it was neither refused nor sent to a group
    kWouldShow = 8,     // the host would have recorded the other end too, were it a container's there
    kByHost = 16,       // its caller was known, and in no container
    kByContainer = 32,  // its caller was in one
    kOwnAddress = 64,   // the server's address was then the host's own
    kDelivered = 128,   // the agent saw a UDP flow begin and arrive
  };
  struct Row {
    uint64_t connections = 0;  // that were completed
    uint32_t most_open = 0;    // in any census
    uint32_t facts = 0;
    SpanId first = kMaxSpan;
    SpanId last = 0;

    void Add(const Row& other);
  };

  void Add(const Outline& outline) { Add(outline.batch, outline.flows); }
  void Add(const Batch& batch);
  // It ignores the batch's own flows.
  void Add(const Batch& batch, std::span<const FlowCount> flows);

  // Spans are stored as their distance from `origin`, which must not be later than any.
  std::string Encode(SpanId origin) const;
  // Throws Error if Encode didn't write the bytes.
  void AddEncoded(std::string_view bytes, SpanId origin);

  // A measure of its memory, in rows of about 100 bytes.
  size_t weight() const;
  // That of an encoded sum, without decoding it. Throws like AddEncoded.
  static size_t WeightOf(std::string_view bytes);

  absl::flat_hash_map<Key, Row> rows;
  SpanCount spans;
  std::map<uint16_t, SpanCount> spans_called;  // by port
  std::map<OwnerRecord, bool> owners;          // without their Unix sockets; true for those that made calls
  // By a container's name and socket, the listeners of the proxies that publish it.
  std::map<std::pair<std::string, Destination>, std::set<ListenerRecord>> proxied;
};

static_assert(std::has_unique_object_representations_v<HostSum::Key>);

}  // namespace ripplemap
