#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>
#include <utility>
#include <vector>

#include "formats/records/batch.h"

namespace ripplemap {

template <typename H>
H AbslHashValue(H state, const Endpoints& ends) {
  return H::combine_contiguous(std::move(state), reinterpret_cast<const char*>(&ends), sizeof ends);
}
static_assert(std::has_unique_object_representations_v<Endpoints>);

}  // namespace ripplemap

namespace ripplemap::netflow {

// In place of a duration: the start is that of the server's direction, which only shows that there was a
// connection. A start from its client replaces it.
inline constexpr uint32_t kOnlyAnswered = FlowRecord::kStillOpen - 1;

struct StartMarks {
  static constexpr unsigned kWatchers = 16;

  uint8_t watcher = 0;       // which of the host's exporters sent it. Their clocks may differ
  bool answered = false;     // the server's direction came with it
  bool may_be_tail = false;  // it has no flags, and may be only a connection's last acknowledgement
};

// Its ends have no client port.
using ChannelKey = std::pair<Endpoints, Direction>;

inline ChannelKey ChannelOf(Endpoints ends, Direction direction) {
  ends.client_port = 0;
  return {ends, direction};
}

// The starts that were exported for one host and span, in any order and with repeats.
class StartList {
 public:
  // `offset` counts from the span's start, and may be as low as -kSameStart.
  void Add(const Endpoints& ends, Direction direction, Micros offset, uint32_t duration_us,
           StartMarks marks = {}) {
    const bool v4 = ends.client.IsV4() && ends.server.IsV4();
    const uint64_t addresses = v4 ? uint64_t{ends.server.ToV4()} << 32 | ends.client.ToV4() : NumberOf(ends);
    const uint32_t flags = static_cast<uint32_t>(direction) | (v4 ? 0 : kV6Flag) |
                           (marks.answered ? kAnsweredFlag : 0) | (marks.may_be_tail ? kTailFlag : 0) |
                           uint32_t{marks.watcher} << kWatcherShift;
    starts_.push_back({addresses, ends.client_port, ends.server_port, duration_us,
                       static_cast<uint32_t>(offset + kSameStart) << kFlagBits | flags});
    // Thousands of lists grow at once, which is more than the processor can follow by itself.
    __builtin_prefetch(reinterpret_cast<const char*>(&starts_.back()) + kPrefetchBytes, 1);
  }

  size_t size() const { return starts_.size(); }
  size_t bytes() const { return starts_.size() * sizeof(PackedStart) + v6_pairs_.size() * kBytesOfV6Pair; }
  // Keeps the memory.
  void Clear();
  void Add(const StartList& other);
  // Visits the channel of each start that shows a server's answer.
  void ForEachAnswer(const std::function<void(const ChannelKey&)>& visit) const;
  // Visits each start, with its offset.
  void ForEach(const std::function<void(const Endpoints&, Direction, Micros)>& visit) const;

 private:
  friend class StartSorter;

  // Millions of these pass each second, and writing them is much of the cost of a record.
  struct [[gnu::packed]] PackedStart {
    uint64_t addresses;  // both IPv4 addresses, or a position in the list of IPv6 pairs
    uint16_t client_port;
    uint16_t server_port;
    uint32_t duration_us;
    uint32_t offset_and_flags;  // not bit-fields, which would be read before they are written
  };

  static constexpr size_t kBytesOfV6Pair = 80;  // in the list and in the table
  static constexpr unsigned kFlagBits = 3;
  static constexpr uint32_t kV6Flag = 4;              // above the direction
  static constexpr uint32_t kAnsweredFlag = 1 << 26;  // above the offset
  static constexpr uint32_t kTailFlag = 1 << 27;
  static constexpr unsigned kWatcherShift = 28;
  static constexpr size_t kPrefetchBytes = 128;
  static_assert((kSpanLength + kSameStart) << kFlagBits < kAnsweredFlag);

  static bool ShowsAnswer(const PackedStart& start) {
    return start.duration_us == kOnlyAnswered || (start.offset_and_flags & kAnsweredFlag) != 0;
  }
  uint64_t NumberOf(const Endpoints& ends);
  ChannelKey KeyOf(const PackedStart& start) const;

  std::vector<PackedStart> starts_;
  std::vector<std::array<Address, 2>> v6_pairs_;  // client and server
  absl::flat_hash_map<std::pair<Address, Address>, uint64_t> v6_numbers_;
};

// Turns lists of starts into channels, with each connection once. It keeps its memory between lists.
//
// Two records of one exporter with the same ends are of one connection only if their times overlap. Records
// of different exporters are paired off, if they start within kSameStart.
class StartSorter {
 public:
  struct Channel : FlowChannel {
    bool answered = false;  // if so, it may have no starts
  };

  // A connection has the earliest of its starts. Those that started before the span are left out. The result
  // lasts until the next call. `carry` gets the starts that records of the next span may belong to.
  std::span<const Channel> Sort(const StartList& list, SpanId span, StartList* carry = nullptr);

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  struct Item {
    FlowChannel::Start start;
    StartMarks marks;
    uint32_t previous = kNone;    // the last one from its port
    uint32_t connection = kNone;  // its place in `starts_`
  };

  void Group(const StartList& list, SpanId span);
  uint32_t ConnectionOf(const Item& item, std::span<const Item> items) const;
  void MergeRepeats(std::span<Item> items);

  absl::flat_hash_map<std::pair<uint64_t, uint32_t>, uint32_t> numbers_;
  std::vector<uint32_t> channel_of_;  // by start
  std::vector<uint32_t> ends_;        // by channel: where its items end
  std::vector<Channel> channels_;
  std::vector<Item> items_;
  std::vector<FlowChannel::Start> starts_;
  std::vector<uint16_t> watchers_;  // as `starts_`: a bit for each that has sent the client's direction
  // Where each client port was last seen in the channel at hand. Never cleared, so entries must be checked.
  std::vector<uint32_t> last_use_ = std::vector<uint32_t>(1 << 16);
};

}  // namespace ripplemap::netflow
