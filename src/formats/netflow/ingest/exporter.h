#pragma once

#include <filesystem>
#include <limits>
#include <map>
#include <set>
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
  static constexpr Micros kMostClockError = kSecond;
  // A record's time may be this far off unnoticed, since headers have whole seconds and take time to come.
  static constexpr Micros kClockTolerance = 3 * kSecond;
  static constexpr Micros kLongestSilence = 5 * kMinute;
  static constexpr Micros kLongestDelay = 8 * kMinute;  // detectors look back 10

  // Causes for CountDoubt that are no fault of the exporter's, and so are not shown as its problem.
  static constexpr const char* kNewCatalog = "catalog changed";
  static constexpr const char* kUnknownClient = "client unknown";

  // `delay` is the longest time from a connection's start until its first record is sent. Templates, domains
  // and a delay that has grown are kept in `memory_file`.
  Exporter(const Address& address, Micros delay, std::filesystem::path memory_file, Metrics& metrics);

  // Decodes a message, and replaces `flows` with its own. A flow's unit becomes a second unless the starts of
  // its template have shown a fine clock.
  void Receive(Session session, std::string_view bytes, Micros now, std::vector<Flow>& flows);

  void OpenSession(Session session) { decoder_.ForgetTemplates(session); }

  // Whether the flow's start can time a hold: present, not sampled, and fine.
  static bool Times(const Flow& flow) {
    return flow.start && flow.unit <= TickMeter::kFine && flow.sampling == 1;
  }
  // Whether some starts of the spans that are still open may have passed for fine before that was found out.
  bool HasCoarseClock() const { return coarse_; }

  // A record brought news of the time from `from` to `end` after some of it was sealed. Later spans wait that
  // much longer. If they can't, they are incomplete for as long as another such record may be on its way.
  void NoteLate(Micros from, Micros end, Micros now);

  // Counts a reason why some span of its hosts is incomplete.
  void CountDoubt(const std::string& cause, Micros now);

  // Whole once every stream has run unbroken from before the span until `delay` after it.
  Progress ProgressOf(SpanId span, Micros now) const;

  // Whether it has sent anything within the time in which traffic on its hosts would show.
  bool IsSending(Micros now) const;

  // Call about once a second: looks for silent streams, saves the templates, and updates the metrics.
  void Maintain(Micros now);

  Micros delay() const { return delay_; }

 private:
  struct Stream {
    Sequence sequence;
    Micros export_time = 0;
    Micros heard = 0;
    bool has_flows = false;
    bool lost = false;        // it had flows and fell silent, so its share of the traffic is missing
    bool superseded = false;  // since then, another session has begun to send its domain
    // The number of the message that showed its last break. Templates may have changed in what was missed.
    uint64_t unbroken_from = 0;
    std::map<uint16_t, TickMeter> ticks;  // by template
  };

  Stream& StreamOf(const Header& header, Micros now);
  const char* Follow(Stream& stream, const Message& message, Micros now);
  void JudgeClock(Stream& stream, Micros now, std::vector<Flow>& flows);
  void Break(const std::string& cause, Micros now);
  bool HasLostStream() const;
  void Remember();
  std::string Problem(Micros now) const;

  const prometheus::Labels labels_;
  const std::filesystem::path memory_file_;
  Metrics& metrics_;
  prometheus::Counter& flows_total_;
  prometheus::Counter& untimed_total_;
  prometheus::Gauge& delay_seconds_;
  std::string problem_;
  pb::ExporterMemory memory_;  // as in the file
  Decoder decoder_;
  std::multiset<uint32_t> unheard_domains_;  // of each stream that had flows before the collector started
  std::map<std::tuple<Session, uint16_t, uint32_t>, Stream> streams_;  // by session, protocol and domain
  bool coarse_ = false;
  const Micros set_delay_;
  Micros delay_;
  Micros whole_since_ = std::numeric_limits<Micros>::max();
  Micros unbroken_since_ = 0;  // when a sequence last began or jumped
  Micros doubted_until_ = 0;
  Micros watched_since_ = 0;
  Micros last_break_ = 0;
  std::string break_cause_;
  uint64_t new_flows_ = 0;
  uint64_t new_untimed_flows_ = 0;
  Micros last_untimed_ = 0;
};

}  // namespace ripplemap::netflow
