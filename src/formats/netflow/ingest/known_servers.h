#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>
#include <vector>

#include "engine/catalog/catalog.h"
#include "proto/intake.pb.h"

namespace ripplemap::netflow {

// The sockets that were found to take calls in the last hour or so. Each is written into a note when it is
// found, and again every ten minutes while it is called, so the notes are enough to make the table again. Not
// thread safe.
class KnownServers {
 public:
  using Socket = std::pair<size_t, Destination>;  // as the exporter at that position sees it

  static constexpr Micros kRenewal = 10 * kMinute;
  static constexpr Micros kMemory = kHour + kRenewal;
  static constexpr size_t kMostSockets = 900'000;  // 43 MB, and 29 MB more while none is in a note

  bool contains(const Socket& socket) const { return entries_.contains(socket); }

  // If the table is full, the socket stays unknown.
  void Note(const Socket& socket, Micros now);
  void ForgetOld(Micros now);
  // For a clock that has stepped: all of them count as found at `now`.
  void Renew(Micros now);

  // Moves some of those that no note has yet into `servers`, up to its limit.
  void TakeNews(google::protobuf::RepeatedPtrField<pb::IntakeNote::Server>& servers);
  // These two add sockets that are in a note already.
  void Recall(size_t exporter, const pb::IntakeNote::Server& server);
  void Merge(const KnownServers& other);

 private:
  struct Entry {
    uint32_t minute = 0;
    bool is_news = false;
  };

  // Null if it is new, and there is no room.
  Entry* EntryOf(const Socket& socket);
  void Recall(const Socket& socket, uint32_t minute);

  absl::flat_hash_map<Socket, Entry> entries_;
  std::vector<Socket> news_;
};

}  // namespace ripplemap::netflow
