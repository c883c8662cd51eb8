#pragma once

#include <absl/container/flat_hash_map.h>

#include "formats/netflow/ingest/half.h"

namespace ripplemap::netflow {

// Exporters cut a long connection into parts. Some give each part its own start and flags, some repeat the
// first part's, and some export no flags at all. This tells which part a record is. Not thread safe.
class Parts {
 public:
  static constexpr size_t kMaxUnfinished = 7'000'000;  // 210 MB

  enum class Kind {
    kFirst,
    kFirstAgain,
    kLater,
    kFirstOrLater,  // a port that is used again, or a connection that was idle
  };
  struct Part {
    Kind kind;
    Micros news_from;  // earlier records told of the time before
  };

  // `delay` is the exporter's.
  Part Add(const Half& half, const Endpoints& ends, Micros delay);
  // Whether it has no room for another connection, whose later parts would then pass for starts.
  bool full() const { return unfinished_.size() >= kMaxUnfinished; }
  void Prune(Micros now, Micros delay);
  // Adds the connections of an earlier run that it lacks, as far as there is room.
  void Merge(const Parts& earlier);

 private:
  struct Known {
    Micros start;
    Micros end : 62;
    uint64_t closed : 1;
    uint64_t brief : 1;  // its last part was
  };

  // By the Fingerprint of its direction, and of whether it is UDP.
  absl::flat_hash_map<uint64_t, Known> unfinished_;
};

}  // namespace ripplemap::netflow
