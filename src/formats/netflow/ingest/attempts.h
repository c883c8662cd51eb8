#pragma once

#include <absl/container/flat_hash_map.h>

#include "formats/netflow/ingest/half.h"

namespace ripplemap::netflow {

// A client whose SYN gets no answer sends it again for up to two minutes, and exporters cut that into several
// records. This tells those from new attempts by their rhythm, for a limited number at a time. Not thread
// safe.
class Attempts {
 public:
  // Notes a client's record of SYNs alone, and returns whether it only goes on with an earlier one's attempt.
  bool Continues(const Half& half, const Endpoints& ends);
  // After a reset, the next SYN begins another attempt.
  void NoteReset(const Endpoints& ends, Micros time);
  // When the record's attempt has failed for sure, unless a further record shows that it went on: at its
  // start if it was turned down, and otherwise once the next SYN is overdue.
  Micros OverAt(const RefusedRecord& record) const;
  // Forgets what no record that starts after `instant` can continue.
  void ForgetBefore(Micros instant);

 private:
  struct Known {
    Micros first;  // its SYNs
    Micros last;
  };

  bool WasReset(const Endpoints& ends, const Known& known) const;

  // Both by Fingerprint, and the first with the exporter.
  absl::flat_hash_map<uint64_t, Known> known_;
  absl::flat_hash_map<uint64_t, Micros> last_resets_;
};

}  // namespace ripplemap::netflow
