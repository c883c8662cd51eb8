#pragma once

#include <memory>
#include <string>
#include <vector>

#include "formats/netflow/ingest/starts.h"
#include "formats/netflow/ingest/waiting_log.h"

namespace ripplemap::netflow {

// One host's span, while it takes records. It holds only those that have come since the last call of Log.
class WaitingPiece {
 public:
  // `offset` counts from the span's start.
  void AddStart(const Endpoints& ends, Direction direction, Micros offset, uint32_t duration_us,
                StartMarks marks) {
    fresh().starts.Add(ends, direction, offset, duration_us, marks);
  }
  void AddRefused(const RefusedRecord& record) { fresh().refused.push_back(record); }
  void AddActive(const Endpoints& ends, Direction direction, bool udp, Senders senders) {
    fresh().active.push_back({ends, direction, udp, senders});
  }
  void MarkUntimed() { untimed_ = true; }
  void MarkIncomplete() { incomplete_ = true; }

  // Moves its records to the log. `untimed` says that a seal would now mark it so, and `shows_answers` is as
  // in News.
  void Log(WaitingLog& log, SpanId span, const std::string& host, uint64_t boot, bool untimed,
           bool shows_answers);

  // These two are as of the last call of Log.
  const Chain& chain() const { return chain_; }
  bool untimed() const { return logged_untimed_; }
  bool incomplete() const { return incomplete_; }

 private:
  struct Fresh {
    StartList starts;
    std::vector<ActiveRecord> active;
    std::vector<RefusedRecord> refused;
  };

  Fresh& fresh() {
    if (!fresh_) fresh_ = std::make_unique<Fresh>();
    return *fresh_;
  }

  std::unique_ptr<Fresh> fresh_;  // only while records keep coming
  Chain chain_;
  bool untimed_ = false;
  bool logged_untimed_ = false;
  bool logged_shows_answers_ = false;
  bool incomplete_ = false;
};

}  // namespace ripplemap::netflow
