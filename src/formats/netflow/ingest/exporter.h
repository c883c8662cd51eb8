#pragma once

#include <absl/synchronization/mutex.h>

#include <array>
#include <atomic>
#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "formats/netflow/decode/decoder.h"
#include "formats/netflow/ingest/drops.h"
#include "formats/netflow/ingest/streams.h"
#include "plumbing/metrics/metrics.h"
#include "proto/config.pb.h"

namespace ripplemap::netflow {

enum class Progress { kWaiting, kWhole, kBroken };

using StreamPlaces = google::protobuf::RepeatedPtrField<pb::ExportAccount::Place>;

// One allowed exporter, and what its messages prove about which of its records have arrived. Thread safe: the
// Intake gives it the messages, and the Assembler asks it about spans.
class Exporter {
 public:
  static constexpr Micros kMostClockError = kSecond;
  // A record's time may be this far off unnoticed, since headers have whole seconds and take time to come.
  static constexpr Micros kClockTolerance = 3 * kSecond;
  static constexpr Micros kLongestSilence = Streams::kLongestSilence;
  static constexpr Micros kDefaultDelay = 90 * kSecond;
  static constexpr Micros kLongestDelay = 8 * kMinute;  // detectors look back 10

  // Causes for CountDoubt that are no fault of the exporter's, and so are not shown as its problem.
  static constexpr const char* kNewCatalog = "catalog changed";
  static constexpr const char* kUnknownClient = "client unknown";
  // One that is shown.
  static constexpr const char* kTooMany = "too many connections";

  struct Settings {
    Address address;
    // The longest time from a connection's start until its first record is sent, or 0 if nobody has said.
    Micros delay = 0;
    uint32_t generation = 0;
  };

  // `memory` has templates, waiting sets, domains and a delay that has grown.
  Exporter(const Settings& settings, pb::ExporterMemory memory, Metrics& metrics, Drops& drops);

  // Where one of its streams stood as the last run ended, and where they stand now.
  void Resume(const pb::ExportAccount::Place& place);
  void AddPlaces(StreamPlaces& places) const;

  bool SendsOverTcp() const;
  // Not if it sends only NetFlow v5.
  bool CanSendIpv6() const;

  // Decodes a message, and replaces `flows` with its own. A flow's unit becomes a second unless the starts of
  // its template have shown a fine clock, or are its first.
  void Receive(Session session, std::string_view bytes, Micros now, std::vector<Flow>& flows);

  // These are as the Decoder's, but Adopt replaces `flows`.
  std::optional<Micros> waiting_since() const;
  bool has_uncopied_sets() const;
  Decoder::SetNews TakeSetNews(int64_t& room);
  void Adopt(const pb::ExporterMemory::Set& set, Micros now, std::vector<Flow>& flows);

  // The collector's clock has stepped. No span is whole until the next message, and the Assembler
  // can't tell how late a record is until it has passed the step too.
  void NoteStep(Micros from, Micros now);
  void NoteStepPassed();

  // For a TCP connection that has ended, or whose port a new one takes.
  void EndSession(Session session);

  // Whether it has ever exported a server's direction of a TCP connection.
  bool shows_answers() const { return shows_answers_; }
  void NoteAnswer() {
    if (!shows_answers_) shows_answers_ = true;
  }

  // Whether the flow's start can time a hold: present, not sampled, and fine.
  static bool Times(const Flow& flow) {
    return flow.start && flow.unit <= TickMeter::kFine && flow.sampling == 1;
  }
  // Whether some starts of a span that is still open may have passed for fine, though they were not.
  bool HasCoarseClock(SpanId span) const;

  // Counts records or messages of its own that are not stored.
  void Count(Drop cause, uint64_t count = 1) { new_drops_[static_cast<size_t>(cause)] += count; }
  // Adds those counts to the Drops, as Maintain does.
  void PassOnDrops();
  // For flows that are judged again: its records from before `time` are out of view.
  void BeginAt(Micros time);
  // The flows of its last message found no room. That spoils the spans which they could be of.
  void NoteDropped(size_t flows, Micros now);

  // A record brought news of the time from `from` to `end` after some of it was sealed. Later spans wait that
  // much longer. If they can't, they are incomplete for as long as another such record may be on its way.
  // Returns the time from which complete spans may lack the record, unless it came within the set delay.
  std::optional<Micros> NoteLate(Micros from, Micros end, Micros now);
  // The time from which sealed spans have turned out to lack records or to misread them, since the last call.
  // `time` is the Assembler's, and no later call of ProgressOf has an earlier one.
  std::optional<Micros> TakeHindsight(Micros time);

  // Counts a reason why some span of its hosts is incomplete.
  void CountDoubt(const std::string& cause, Micros now);

  // Whole if every stream has run unbroken from before the span until `delay` after it, and that had arrived
  // by `time`.
  Progress ProgressOf(SpanId span, Micros time) const;

  // Whether it has sent anything within the time in which traffic on its hosts would show.
  bool IsSending(Micros now) const;

  // Call several times a second.
  void CountLosses(Micros now);
  // Call about once a second, when all its flows are on the shelf: looks for silent streams, and updates the
  // metrics.
  void Maintain(Micros now);

  // The ExporterMemory for the next run, if that has changed.
  std::optional<std::string> TakeChangedMemory();
  // Before the last call of Maintain: nothing is put off any longer.
  void Settle();

  const std::string& address() const { return labels_.begin()->second; }
  Micros delay() const { return delay_; }
  // No message tells an exporter's timeouts, and a span that lacks late records looks complete.
  bool has_declared_delay() const { return declared_; }

 private:
  struct Gap {
    Micros after = 0;  // the missing records were exported later than this
    Micros until = 0;  // and started before this
  };

  struct Mark {
    Micros at = 0;
    Micros exported_until = 0;  // by each stream, in the messages that had arrived
  };

  // These need the mutex.
  void NoteMissed(const std::string& cause, Micros after, Micros now);
  void NoteDoubt(const std::string& cause, Micros now);
  void CountMissing(const Streams::Key& key, uint64_t missing);
  void CountUnheardEnd(pb::ExportAccount::Place& place);
  void CountMissedWhileDown(const Message& message);
  void DoubtSealedSpans(Micros exported_after);
  const char* Follow(Stream& stream, const Message& message, Continuity continuity, Micros now);
  void JudgeClock(Stream& stream, Micros now, std::vector<Flow>& flows);
  void Break(const std::string& cause, Micros now);
  std::string Problem(Micros now) const;

  const prometheus::Labels labels_;
  Metrics& metrics_;
  Drops& drops_;
  prometheus::Counter& flows_total_;
  prometheus::Counter& untimed_total_;
  prometheus::Gauge& delay_seconds_;
  mutable absl::Mutex mutex_;  // for all that follows and is neither constant nor atomic
  std::string problem_;
  pb::ExporterMemory memory_;  // as in the file
  Decoder decoder_;
  Streams streams_;
  std::map<Streams::Key, pb::ExportAccount::Place> earlier_places_;  // of streams not heard in this run
  std::optional<Micros> hindsight_;
  std::atomic<bool> shows_answers_;
  std::deque<Mark> marks_;  // since the Assembler's time
  bool coarse_ = false;
  std::vector<TickMeter> unproven_ticks_;
  std::deque<Gap> gaps_;
  const uint32_t generation_;
  const bool declared_;
  const Micros set_delay_;
  std::atomic<Micros> delay_;
  Micros whole_since_ = std::numeric_limits<Micros>::max();
  Micros unbroken_since_ = 0;  // when a sequence last began or jumped
  Micros held_up_ = 0;         // how long the last message was on its way, at least
  Micros doubted_until_ = 0;
  Micros watched_since_ = 0;
  Micros last_break_ = 0;
  std::string break_cause_;
  std::array<std::atomic<uint64_t>, kDropCauses> new_drops_{};
  uint64_t new_flows_ = 0;
  uint64_t new_untimed_flows_ = 0;
  Micros last_untimed_ = 0;
  size_t steps_ahead_ = 0;  // of the Assembler
  // The collector's clock may be slow. A break at its time would then leave the true time's spans whole, so
  // the next message makes another.
  bool may_be_slow_ = false;
};

Micros LongestDelay(const std::deque<Exporter>& exporters);

// In the order of the config. `recall`, if given, has each one's memory. Throws Error that names the field if
// the config is wrong.
std::deque<Exporter> MakeExporters(const pb::FlowExports& config,
                                   const std::function<pb::ExporterMemory(const Address&)>& recall,
                                   Metrics& metrics, Drops& drops);

}  // namespace ripplemap::netflow
