#pragma once

#include <filesystem>
#include <limits>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "formats/netflow/decode/decoder.h"
#include "formats/netflow/decode/sequence.h"
#include "formats/netflow/ingest/tick.h"
#include "plumbing/metrics/metrics.h"

namespace ripplemap::netflow {

enum class Progress { kWaiting, kWhole, kBroken };

// One allowed exporter, and what its messages prove about which of its records have arrived. Not thread safe.
class Exporter {
 public:
  static constexpr Micros kClockTolerance = 3 * kSecond;
  static constexpr Micros kLongestSilence = 5 * kMinute;
  static constexpr Micros kLongestDelay = 8 * kMinute;  // detectors look back 10

  // `delay` is the longest time from a connection's start until its first record is sent. Templates are kept
  // in `memory_file`.
  Exporter(const Address& address, Micros delay, std::filesystem::path memory_file, Metrics& metrics);

  // Decodes a message that arrived from `port`. Replaces `flows` with its own.
  void Receive(uint16_t port, std::string_view bytes, Micros now, std::vector<Flow>& flows);

  // Whether the flow's start can time a watermark: present, not sampled, and not from a clock known to be
  // coarse.
  bool Times(const Flow& flow) const { return HasFineFormat(flow) && !tick_.coarse(); }
  bool HasFineClock() const { return tick_.fine(); }

  // A connection's first record came after its span was sealed, so later spans wait that much longer.
  void NoteLateStart(Micros start, Micros now);

  // Whole once every stream has run unbroken from before the span until `delay` after it.
  Progress ProgressOf(SpanId span, Micros now) const;

  // Call about once a second: forgets silent streams, saves the templates, and updates the metrics.
  void Maintain(Micros now);

  Micros delay() const { return delay_; }

 private:
  struct Stream {
    Sequence sequence;
    Micros export_time = 0;
    Micros heard = 0;
    bool superseded = false;  // since then, another port has begun to send its domain
  };

  static bool HasFineFormat(const Flow& flow) {
    return flow.start && flow.unit <= TickMeter::kFine && flow.sampling == 1;
  }
  const char* Follow(uint16_t port, const Message& message, const std::vector<Flow>& flows, Micros now);
  void Break(const std::string& cause, Micros now);
  std::string Problem(Micros now) const;

  const prometheus::Labels labels_;
  const std::filesystem::path memory_file_;
  Metrics& metrics_;
  prometheus::Counter& flows_total_;
  prometheus::Counter& untimed_total_;
  prometheus::Gauge& tick_seconds_;
  prometheus::Gauge& delay_seconds_;
  std::string problem_;
  Decoder decoder_;
  std::map<std::tuple<uint16_t, uint16_t, uint32_t>, Stream> streams_;  // by port, protocol and domain
  TickMeter tick_;
  Micros delay_;
  Micros whole_since_ = std::numeric_limits<Micros>::max();
  Micros watched_since_ = 0;
  Micros last_break_ = 0;
  std::string break_cause_;
  uint64_t new_flows_ = 0;
  uint64_t new_untimed_flows_ = 0;
  Micros last_untimed_ = 0;
};

}  // namespace ripplemap::netflow
