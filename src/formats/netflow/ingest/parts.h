#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>

#include "formats/netflow/ingest/piece.h"

namespace ripplemap::netflow {

// The direction of a record that tells most: the client's, if the record has it.
struct Half {
  bool of_client = false;
  bool udp = false;
  Senders senders;
  uint8_t flags = 0;
  bool pushed = false;  // either end sent data, by the record's flags
  bool closed = false;  // by its flags or by the exporter's word
  bool has_end = false;
  size_t exporter = 0;
  Micros start = 0;
  Micros end = 0;
};

// Exporters cut a long connection into parts. Some give each part its own start and flags, some repeat the
// first part's, and some export no flags at all. This tells which part a record is. Not thread safe.
class Parts {
 public:
  static constexpr size_t kMaxUnfinished = 16 << 20;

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

 private:
  struct Known {
    Micros start;
    Micros end;
    bool closed;
    bool brief;  // its last part was
  };

  // By direction, and whether it is UDP.
  absl::flat_hash_map<std::pair<Endpoints, bool>, Known> unfinished_;
};

}  // namespace ripplemap::netflow
