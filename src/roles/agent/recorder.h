#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <functional>
#include <future>
#include <map>
#include <set>
#include <vector>

#include "formats/records/piece_writer.h"
#include "formats/shipping/shipper.h"
#include "plumbing/base/kernel_clocks.h"
#include "proto/plan.pb.h"
#include "roles/agent/channel_log.h"
#include "roles/agent/doubted_flows.h"
#include "roles/agent/followed_span.h"
#include "roles/agent/kernel/bpf/shared.h"
#include "roles/agent/kernel/open_connections.h"
#include "roles/agent/last_speakers.h"
#include "roles/agent/swap_log.h"

namespace ripplemap {

// Turns the kernel's events into one sealed piece for every span. A seal claims completeness only if nothing
// at all went missing. It has no clock, socket or disk of its own, and is not thread-safe.
class Recorder {
 public:
  // Connections that have not been seen to end. Each takes about 100 bytes.
  static constexpr size_t kMaxOpenConnections = 200000;

  struct Options {
    PieceId first;  // names the span in which watching began, which is therefore incomplete
    Sensor sensor = Sensor::kOwners;
    bool inject_only = false;  // these two are as in AgentConfig
    bool whole_records = false;
    bool ignores_interfaces = false;
    PieceWriter::Sink sink;
    // As in Owners. The first three are asked only with Sensor::kOwners.
    std::function<const OwnerRecord*(uint32_t id)> caller;
    std::function<const OwnerRecord*(const Destination&)> server;
    std::function<bool(const Address&)> is_hosts;
    std::function<bool(uint32_t id)> is_agent;
    // Those to list at each seal, though no record names them. It may be unset.
    std::function<std::vector<OwnerRecord>()> other_owners;
  };
  struct Totals {
    uint64_t records = 0;
    uint64_t dropped = 0;
    uint64_t incomplete_spans = 0;
  };

  explicit Recorder(Options options);

  // Takes the plan's rules for thinning and timing.
  void SetPlan(const pb::HostPlan& plan);
  // `clocks` should be recent.
  void Add(const Event& event, const ClockReading& clocks);
  // Takes the connections that are open now. A span's census is those that were open at both its ends, so
  // call it as each span begins.
  void AddCensus(OpenConnections open, const ClockReading& clocks);
  // Takes the rows of the oldest span, just before its seal.
  void AddTraces(const FollowedSpan& followed, const ClockReading& clocks);
  // Something went unseen at an unknown time since the last seal: `events` of them, or 0 if uncounted.
  void AddLoss(uint64_t events, const ClockReading& clocks);
  // While the spool is full, records are dropped and counted.
  void set_spool_full(bool full) { spool_full_ = full; }
  // An interface that can't be hooked leaves the host partly watched, as an ignored one does.
  void set_has_unhooked_interfaces(bool has) { has_unhooked_interfaces_ = has; }

  // Whether SealNext is due. Every event up to the reading must have been added before it is called.
  bool SealIsDue(const ClockReading& clocks, Micros overdue_by = 0) const;
  SpanId oldest_span() const { return next_seal_.span; }
  // A span whose calls are to be timed has that done on another thread, and its last batch goes out with a
  // later Poll().
  void SealNext();
  void Poll();
  // Seals what is open as incomplete, and goes on as another boot: for a stop, or a jump of the span clock.
  void Restart(uint64_t boot, SpanId span);

  uint64_t boot() const { return next_seal_.boot; }
  const Totals& totals() const { return totals_; }

 private:
  struct MarkedReply {
    ReplyRecord record;
    uint64_t time_ns = 0;
  };
  // As its socket saw it, so before any translation.
  struct Failure {
    FlowRecord record;
    uint32_t owner = 0;
  };
  struct OpenSpan {
    PieceWriter writer;
    Seal seal;
    std::optional<Micros> origin;             // the record clock's reading at its start
    std::map<CensusRecord, uint32_t> census;  // keys have a count of 0, and the kernel's owner IDs
    ChannelLog channels;
    absl::flat_hash_set<Address> called;  // the servers of its inbound flows
    // By the SYN's sequence number, which no translation changes. They wait for their flows until the seal.
    std::multimap<uint32_t, Failure> failures;
    // Marks wait here until it is known how long they lasted.
    std::vector<MarkedReply> marked_replies;
    std::map<uint32_t, Offset> followed;  // these two have the kernel's owner IDs
    std::vector<CallTrace> traces;
    EndedPorts ended;  // in any order, and with repeats
  };
  struct Closing {
    PieceWriter writer;
    Seal seal;
    std::future<std::string> notes;
  };
  // Kept past its span's seal for a while, so that a late repeat of its SYN is known.
  struct OpenFlow {
    FlowRecord record;
    uint64_t start_ns = 0;
    SpanId span = 0;
    uint32_t sequence = 0;
  };
  struct RetiredRefusal {
    Endpoints ends;
    SpanId written_in = 0;
    SpanId retired_in = 0;
  };
  struct EndsHash {
    size_t operator()(const Endpoints& ends) const;
  };

  void AddStart(const Event& event, const ClockReading& clocks);
  void AddEnd(const Event& event, const ClockReading& clocks);
  void AddFailure(const Event& event, const ClockReading& clocks);
  // For a handshake that has failed in `span`. If its client's record is sealed already, it gets another
  // there.
  void Fail(OpenFlow& flow, SpanId span, Micros duration) const;
  void TakeFailure(OpenFlow& flow);
  // Readers match the count to a refused flow, so it takes the span and ends of that flow's record.
  void CountFailure(SpanId span, const Endpoints& ends, uint32_t owner);
  // Writes a flow that is about to be forgotten.
  void Retire(const OpenFlow& flow, SpanId span);
  void AddSwap(const Event& event, const ClockReading& clocks);
  void AddMessage(const Event& event, const ClockReading& clocks);
  ChannelLog::Placement Place(const ChannelRecord& record, SpanId span) const;
  void Count(SpanId span, CensusRecord record, bool undone = false);
  void WriteFlow(const OpenFlow& flow);
  void WriteReply(SpanId span, const ReplyRecord& reply, uint64_t time_ns);
  Shipper::Timing WriteOwned(SpanId span);
  // Waits for the times of the span that is closing, if there is one.
  void Close();
  void NoteIgnoredInterfaces(SpanId span);
  // Gives a listed owner's number.
  using OwnerNumbers = std::function<uint32_t(const OwnerRecord*)>;
  std::vector<ChannelRecord> TakeDoubted(SpanId span, const OwnerNumbers& number_of);
  template <typename Record>
  void Write(SpanId span, Record record, uint64_t count = 1);
  void Drop(SpanId span, uint64_t records);
  uint16_t HeldUs(uint64_t time_ns) const;
  OpenSpan& SpanFor(SpanId span);
  Micros OriginOf(SpanId span, const ClockReading& clocks);

  Options options_;
  bool has_unhooked_interfaces_ = false;
  PieceId next_seal_;
  Shipper shipper_;
  std::optional<Closing> closing_;
  SpanId first_span_;  // of this boot
  std::map<SpanId, OpenSpan> spans_;
  DoubtedFlows doubted_;
  SwapLog swaps_;
  LastSpeakers speakers_;
  EndedPorts just_ended_;   // only within AddEnd
  ChannelLog last_sealed_;  // for its counts
  absl::flat_hash_map<Endpoints, OpenFlow, EndsHash> flows_;
  absl::flat_hash_map<uint32_t, RetiredRefusal> retired_refusals_;  // by sequence number
  struct Release {
    uint16_t held_us = 0;
    SpanId span = 0;
  };
  absl::flat_hash_map<uint64_t, Release> releases_;  // by the time of the mark
  OpenConnections last_census_;
  SpanId last_census_span_;
  bool spool_full_ = false;
  Totals totals_;
};

}  // namespace ripplemap
