#pragma once

#include <deque>
#include <vector>

#include "formats/netflow/ingest/exporter.h"
#include "plumbing/base/file.h"
#include "proto/intake.pb.h"

namespace ripplemap::netflow {

// Puts the sets that wait for their templates into a run's notes, and says there when each has stopped
// waiting. Notes are kept for the whole retention, and an exporter may never send its template, so after a
// first 64 MiB they get only 32 KiB a second. The sets beyond that wait for their turn. Not thread safe.
class SetCopier {
 public:
  // `exporters` must outlive it.
  explicit SetCopier(std::deque<Exporter>& exporters) : exporters_(exporters) {}

  // Whether some set should be copied now.
  bool IsDue(Micros now);
  // Adds the sets that have begun to wait, as far as there is room, and those that had stopped by `until`.
  // A later run may then forget those, so their flows must be stored by now.
  void Fill(pb::IntakeNote& note, Micros now, Micros until);

 private:
  static constexpr int64_t kMostCredit = 64 * kMebibyte;

  struct Ended {
    Micros at;
    size_t exporter;
    uint64_t digest;
  };

  std::deque<Exporter>& exporters_;
  std::deque<Ended> ended_;
  int64_t credit_ = kMostCredit;  // in bytes
  Micros credited_at_ = 0;
};

}  // namespace ripplemap::netflow
