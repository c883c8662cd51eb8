// What the traffic writes down as it runs: true times, in few streams. SealedSpan does the rest later.
#pragma once

#include <oneapi/tbb/concurrent_queue.h>

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "engine/span/host_span.h"
#include "mesh/sim/traffic/nanos.h"
#include "mesh/sim/traffic/prefetch.h"

namespace ripplemesh::sim {

// Times are true microseconds from the start of the entry's span.
struct FlowEntry {
  enum class Kind : uint8_t { kInbound, kOutbound, kReplyTrial };

  uint32_t start_us;
  uint32_t end_us;         // Connection::kStillOpen until it is known; for a reply trial, the reply's time
  ripplemap::HostId host;  // whose span it belongs to
  ripplemap::HostId peer;
  ripplemap::ServiceId service;
  uint16_t client_port;
  ripplemap::Coin coin;
  Kind kind;
  bool reply_held = false;
  ripplemap::RoundTrip round_trip;
};

// Hosts are dealt into shards, which can be read in parallel.
inline constexpr uint32_t kFlowShards = 64;

struct FlowChunk {
  static constexpr size_t kEntries = 512;
  std::array<FlowEntry, kEntries> entries;
};
// Chunks that have been read, kept so that their pages need not be mapped again.
using SpareChunks = tbb::concurrent_queue<std::unique_ptr<FlowChunk>>;

// A growing list whose entries never move.
class FlowList {
 public:
  FlowEntry* Append(SpareChunks& spares) {
    if (next_ == end_) Grow(spares);
    PrefetchToWrite(reinterpret_cast<const char*>(next_) + kPrefetchBytes);
    return next_++;
  }

  void ForEach(const auto& visit) const {
    for (const auto& chunk : chunks_) {
      const FlowEntry* first = chunk->entries.data();
      const FlowEntry* last = chunk == chunks_.back() ? next_ : first + FlowChunk::kEntries;
      for (const FlowEntry& entry : std::span(first, last)) visit(entry);
    }
  }

  size_t chunks() const { return chunks_.size(); }
  void Clear(SpareChunks& spares);

 private:
  static constexpr size_t kPrefetchBytes = 128;

  void Grow(SpareChunks& spares);

  FlowEntry* next_ = nullptr;
  FlowEntry* end_ = nullptr;
  std::vector<std::unique_ptr<FlowChunk>> chunks_;
};

using SpanFlows = std::array<FlowList, kFlowShards>;

// One region's entries, for the spans that are not yet sealed.
class FlowLog {
 public:
  explicit FlowLog(SpareChunks& spares) : spares_(spares) {}

  // Files an entry under the span of `start`, which must not be sealed. It has no coin yet.
  FlowEntry* Open(FlowEntry::Kind kind, Nanos start, ripplemap::HostId host, ripplemap::HostId peer,
                  ripplemap::ServiceId service, uint16_t client_port) {
    const int64_t span = start / kNanosPerSpan;
    if (span != current_span_) Select(span);
    const auto start_us = static_cast<uint32_t>(start % kNanosPerSpan / kNanosPerMicro);
    return new ((*current_)[host % kFlowShards].Append(spares_))
        FlowEntry{start_us, ripplemap::Connection::kStillOpen, host, peer, service, client_port, {}, kind};
  }

  // Does nothing if the entry is sealed by `end`, so it need not exist any longer then.
  static void Close(FlowEntry* entry, Nanos start, Nanos end) {
    if (end >= SealTime(start)) return;
    entry->end_us = static_cast<uint32_t>((end - start + start % kNanosPerSpan) / kNanosPerMicro);
  }

  // Gives up the entries of a span, counted from the start of the simulation.
  SpanFlows Seal(int64_t span);

 private:
  void Select(int64_t span);

  SpareChunks& spares_;
  int64_t current_span_ = -1;
  SpanFlows* current_ = nullptr;
  std::map<int64_t, SpanFlows> spans_;
};

}  // namespace ripplemesh::sim
