#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <functional>
#include <string>
#include <vector>

#include "formats/records/batch.h"
#include "roles/agent/kernel/bpf/shared.h"

namespace ripplemap {

// Gathers one span's messages by channel, and thins the busy channels. Not thread-safe.
class ChannelLog {
 public:
  // Together these take under 50 MiB.
  static constexpr size_t kMaxChannels = 65536;
  static constexpr size_t kMaxMessages = 1500000;

  // The log has room for messages that only sums read while it has fewer than this. That bounds their CPU
  // too.
  static constexpr size_t kMaxToSum = 800000;

  struct Placement {
    uint32_t group = 0;                // a wide key, as in RouteKeys
    Offset needed_until = kWholeSpan;  // for shipping
    bool timed = false;                // later messages are kept too
  };
  // The `owner` of each record is the kernel's ID of its caller.
  struct Entry {
    ChannelRecord record;
    uint32_t rounds = 0;  // as in bpf/labels.h
    uint64_t* group_requests = nullptr;
    Offset needed_until = kWholeSpan;
    std::vector<std::pair<size_t, uint64_t>> marks;  // a place in record.trials, and that event's time
    bool delivered = false;  // false while it has only datagrams that the host's firewall may have dropped
    int deliveries = 0;      // of such datagrams
  };
  // Is asked at a channel's first event.
  using Placer = absl::FunctionRef<Placement(const ChannelRecord&)>;

  // Adds a request or a reply, and its trial if it came in to this host. Returns false if there is no room.
  bool Add(const Event& event, Offset at, const Placer& place);
  // For a kEventDelivered.
  void NoteDelivery(const Event& event);
  uint64_t RequestsOf(uint32_t group) const;

  // Gives up the channels that were delivered, with their lists in order. `held_us` says how long the mark of
  // a given time lasted.
  std::vector<ChannelRecord> Take(const std::function<uint16_t(uint64_t time_ns)>& held_us);

 private:
  struct Key {
    WireAddress client;
    WireAddress server;
    uint32_t owner;
    uint16_t server_port;
    uint8_t side;
    uint8_t udp;

    using Words = std::array<uint64_t, 5>;
    friend bool operator==(const Key& a, const Key& b) { return std::memcmp(&a, &b, sizeof a) == 0; }
    template <typename H>
    friend H AbslHashValue(H state, const Key& key) {
      const auto words = std::bit_cast<Words>(key);
      return H::combine(std::move(state), words[0], words[1], words[2], words[3], words[4]);
    }
  };

  static Key KeyOf(const Event& event);

  absl::flat_hash_map<Key, Entry> channels_;
  absl::node_hash_map<uint32_t, uint64_t> requests_;
  size_t messages_ = 0;
};

Coin CoinOf(const Event& event);

}  // namespace ripplemap
