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
#include "mesh/sim/traffic/links.h"
#include "mesh/sim/traffic/nanos.h"
#include "mesh/sim/traffic/prefetch.h"
#include "mesh/sim/traffic/thread_links.h"

namespace ripplemesh::sim {

// A channel has two lists of messages.
constexpr uint32_t RequestsOf(ChannelId channel) { return 2 * channel; }
constexpr uint32_t RepliesOf(ChannelId channel) { return 2 * channel + 1; }

// In all entries, `at` is in true microseconds from the start of the span.
struct MessageEntry {
  ripplemap::Message message;
  uint32_t list = 0;
};
struct TrialEntry {
  ripplemap::Trial trial;
  ChannelId channel = 0;
};
struct ReplyTrialEntry {
  ripplemap::ReplyTrial trial;
  ripplemap::HostId client = 0;
};

struct SwapEntry {
  ripplemap::Swap swap;
  ripplemap::HostId server = 0;
};

struct MessageChunk {
  static constexpr size_t kEntries = 512;
  std::array<MessageEntry, kEntries> entries;
};
// Chunks that have been read, kept so that their pages need not be mapped again.
using SpareChunks = tbb::concurrent_queue<std::unique_ptr<MessageChunk>>;

class MessageList {
 public:
  void Append(const MessageEntry& entry, SpareChunks& spares) {
    if (next_ == end_) Grow(spares);
    PrefetchToWrite(reinterpret_cast<const char*>(next_) + kPrefetchBytes);
    *next_++ = entry;
  }

  void ForEach(const auto& visit) const {
    for (const auto& chunk : chunks_) {
      const MessageEntry* first = chunk->entries.data();
      const MessageEntry* last = chunk == chunks_.back() ? next_ : first + MessageChunk::kEntries;
      for (const MessageEntry& entry : std::span(first, last)) visit(entry);
    }
  }

  size_t chunks() const { return chunks_.size(); }
  void Clear(SpareChunks& spares);

 private:
  static constexpr size_t kPrefetchBytes = 128;

  void Grow(SpareChunks& spares);

  MessageEntry* next_ = nullptr;
  MessageEntry* end_ = nullptr;
  std::vector<std::unique_ptr<MessageChunk>> chunks_;
};

// Hosts are dealt into shards, which can be read in parallel.
inline constexpr uint32_t kLogShards = 64;

// One region's entries for one span, by shard.
struct SpanLog {
  std::array<MessageList, kLogShards> messages;
  std::array<std::vector<TrialEntry>, kLogShards> trials;
  std::array<std::vector<SwapEntry>, kLogShards> swaps;
  std::array<std::vector<ReplyTrialEntry>, kLogShards> reply_trials;
  std::array<std::vector<Deed>, kLogShards> deeds;
};

// One region's entries, for the spans that are not yet sealed.
class MessageLog {
 public:
  // The log of the span that contains `instant`, which must not be sealed.
  SpanLog& At(Nanos instant) {
    const int64_t span = instant / kNanosPerSpan;
    if (span != current_span_) Select(span);
    return *current_;
  }

  // Gives up the entries of a span, counted from the start of the simulation.
  SpanLog Seal(int64_t span);

 private:
  void Select(int64_t span);

  int64_t current_span_ = -1;
  SpanLog* current_ = nullptr;
  std::map<int64_t, SpanLog> spans_;
};

}  // namespace ripplemesh::sim
