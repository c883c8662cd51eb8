#pragma once

#include <array>
#include <deque>
#include <filesystem>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "formats/netflow/decode/decoder.h"
#include "formats/netflow/decode/sequence.h"
#include "formats/netflow/ingest/drops.h"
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
  static constexpr Micros kDefaultDelay = 90 * kSecond;
  static constexpr Micros kLongestDelay = 8 * kMinute;  // detectors look back 10

  // Causes for CountDoubt that are no fault of the exporter's, and so are not shown as its problem.
  static constexpr const char* kNewCatalog = "catalog changed";
  static constexpr const char* kUnknownClient = "client unknown";

  // `delay` is the longest time from a connection's start until its first record is sent, or 0 if nobody has
  // declared that. It recalls templates, domains and a delay that has grown from `memory_file`.
  Exporter(const Address& address, Micros delay, std::filesystem::path memory_file, Metrics& metrics,
           Drops& drops);

  // Decodes a message, and replaces `flows` with its own. A flow's unit becomes a second unless the starts of
  // its template have shown a fine clock, or are its first.
  void Receive(Session session, std::string_view bytes, Micros now, std::vector<Flow>& flows);

  void OpenSession(Session session) { decoder_.ForgetTemplates(session); }

  // Whether the flow's start can time a hold: present, not sampled, and fine.
  static bool Times(const Flow& flow) {
    return flow.start && flow.unit <= TickMeter::kFine && flow.sampling == 1;
  }
  // Whether some starts of a span that is still open may have passed for fine, though they were not.
  bool HasCoarseClock(SpanId span) const;

  // Counts records or messages of its own that are not stored.
  void Count(Drop cause, uint64_t count = 1) { new_drops_[static_cast<size_t>(cause)] += count; }
  // Some records that it exported after `after` are missing. That spoils the spans which they could be of.
  void NoteMissed(const std::string& cause, Micros after, Micros now);

  // A record brought news of the time from `from` to `end` after some of it was sealed. Later spans wait that
  // much longer. If they can't, they are incomplete for as long as another such record may be on its way.
  void NoteLate(Micros from, Micros end, Micros now);

  // Counts a reason why some span of its hosts is incomplete.
  void CountDoubt(const std::string& cause, Micros now);

  // Whole once every stream has run unbroken from before the span until `delay` after it.
  Progress ProgressOf(SpanId span, Micros now) const;
  // Whether the span is overdue, and a stream of flows has sent nothing since it was due.
  bool IsSilentAbout(SpanId span, Micros now) const;

  // Whether it has sent anything within the time in which traffic on its hosts would show.
  bool IsSending(Micros now) const;

  // Call about once a second: looks for silent streams, and updates the metrics.
  void Maintain(Micros now);

  // What `memory_file` should now hold, if that has changed.
  std::optional<std::string> TakeChangedMemory();
  const std::filesystem::path& memory_file() const { return memory_file_; }

  Micros delay() const { return delay_; }
  // No message tells an exporter's timeouts, and a span that lacks late records looks complete.
  bool has_declared_delay() const { return declared_; }

 private:
  struct Stream {
    Sequence sequence;
    Micros export_time = 0;
    Micros heard = 0;
    bool has_flows = false;
    bool lost = false;        // it had flows and fell silent, so its share of the traffic is missing
    bool superseded = false;  // since then, another session has begun to send its domain
    // The number of the message with which it last began or was unreadable. Older templates are in doubt.
    uint64_t unbroken_from = 0;
    std::map<uint16_t, TickMeter> ticks;  // by template
  };

  struct Gap {
    Micros after = 0;  // the missing records were exported later than this
    Micros until = 0;  // and started before this
  };

  Stream& StreamOf(const Header& header, Micros now);
  const char* Follow(Stream& stream, const Message& message, Micros now);
  void JudgeClock(Stream& stream, Micros now, std::vector<Flow>& flows);
  void Break(const std::string& cause, Micros now);
  bool HasLostStream() const;
  std::string Problem(Micros now) const;

  const prometheus::Labels labels_;
  const std::filesystem::path memory_file_;
  Metrics& metrics_;
  Drops& drops_;
  prometheus::Counter& flows_total_;
  prometheus::Counter& untimed_total_;
  prometheus::Gauge& delay_seconds_;
  std::string problem_;
  pb::ExporterMemory memory_;  // as in the file
  Decoder decoder_;
  std::multiset<uint32_t> unheard_domains_;  // of each stream that had flows before the collector started
  std::map<std::tuple<Session, uint16_t, uint32_t>, Stream> streams_;  // by session, protocol and domain
  bool coarse_ = false;
  std::vector<TickMeter> unproven_ticks_;
  std::deque<Gap> gaps_;
  const bool declared_;
  const Micros set_delay_;
  Micros delay_;
  Micros whole_since_ = std::numeric_limits<Micros>::max();
  Micros unbroken_since_ = 0;  // when a sequence last began or jumped
  Micros doubted_until_ = 0;
  Micros watched_since_ = 0;
  Micros last_break_ = 0;
  std::string break_cause_;
  std::array<uint64_t, kDropCauses> new_drops_{};
  uint64_t new_flows_ = 0;
  uint64_t new_untimed_flows_ = 0;
  Micros last_untimed_ = 0;
};

}  // namespace ripplemap::netflow
