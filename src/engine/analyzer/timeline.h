// One host's span, laid out for searching by time.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>

#include <span>
#include <vector>

#include "engine/analyzer/end_index.h"
#include "engine/analyzer/rivals.h"
#include "engine/analyzer/stream.h"
#include "engine/span/host_span.h"
#include "engine/span/pair.h"
#include "engine/span/scatter.h"

namespace ripplemap {

// Calls that start, or end, closer together than this did so for one reason.
inline constexpr Offset kTogether = 40;
// A request ends when its client closes, which may be this long after that client's next call.
inline constexpr Offset kCloseAfterAnswer = 150;

// A connection into one of the host's services.
struct Request {
  Offset start = 0;
  Offset end = kNever;
  Slot service = 0;
  Coin coin;
  bool reply_held = false;
  bool local = false;  // its client is on this host
  // From a far host, `start` has been moved on by this much. So has the end, if the client closed first.
  Offset handshake = 0;
  // How long a client on this host may carry on, and call elsewhere, between getting the answer and closing.
  // 0 if it closes promptly, and kNever until that is known.
  Offset lingers = 0;
  HostId client = kNoHost;
  uint32_t tag = 0;  // the same as the call's, at the other end

  Offset released() const { return start + (coin.marked ? coin.hold_us : 0); }
  // When it would have ended had it come from a near host.
  Offset answered() const { return end != kNever && end - start >= handshake ? end - handshake : end; }
};

// A connection out of the host.
struct Call {
  Offset start = 0;  // placed at random within the clock's tick, so that background calls look flat
  Offset end = kNever;
  Slot channel = 0;
  // The soonest that this call could have led to another call from this host without a record to show
  // it, by coming back over a pooled connection.
  Offset returns_unseen = kNever;
  Offset reply = kNever;        // with a trial: when the reply would have arrived if not held
  Offset reply_ready = kNever;  // ...and the soonest that it could have, leaving out the path and the close
  Coin reply_coin;
  bool local = false;  // to a service on this host
  uint32_t tag = 0;

  // Whether its reply was held, by the records and not by the coin, which a score must not see.
  bool late() const { return reply_coin.flipped() && end - reply > reply_coin.hold_us / 2; }
};

// How much longer a connection lasts here than it takes its server to reply.
struct Path {
  float usual_us = 0;
  float slow_us = 0;  // for the slowest tenth
};

// What an analyzer keeps knowing about its host from span to span.
struct HostFacts {
  Slots services;   // those that accept connections here
  Slots channels;   // those that are called from here
  Micros tick = 0;  // of the record clock, as far as seen
  // Hosts with a pooled connection into this one, and when each was first and last seen.
  absl::flat_hash_map<HostId, std::pair<Micros, Micros>> pooled_from;
  absl::flat_hash_map<PairKey, Path> paths;  // by service and server
  Rivals rivals;                             // as earlier spans taught
};

class Timeline {
 public:
  // How much longer than from a near host a handshake takes from this one.
  using HandshakeOf = absl::FunctionRef<Micros(HostId)>;

  // Brings `facts` up to date with the span.
  Timeline(HostSpan& span, HandshakeOf handshakes, HostFacts& facts);
  Timeline(const Timeline&) = delete;
  Timeline& operator=(const Timeline&) = delete;

  const Stream<Request>& requests() const { return requests_; }
  const Stream<Call>& calls() const { return calls_; }
  // Leaves out those whose clients may linger for any time.
  std::span<const Request> RequestsTo(Slot service) const { return by_service_[service]; }
  const Stream<Call>& CallsTo(Slot channel) const { return by_channel_[channel]; }
  // Whether a channel's connections stay open long after their first reply, as one to a database may until
  // the
  // request is over.
  bool KeptOpen(Slot channel) const { return kept_open_[channel]; }
  // The calls with a trial on their reply.
  std::span<const Call* const> reply_trials() const { return reply_trials_; }
  size_t channel_count() const { return by_channel_.size(); }
  // Calls by their end, and requests by answered().
  const EndIndex<Call>& replies() const { return replies_; }
  const EndIndex<Request>& answers() const { return answers_; }
  const EndIndex<Request>& local_answers() const { return local_answers_; }

  // The usual hold of the span's reply trials.
  Offset reply_hold() const { return reply_hold_; }

  Offset tick() const { return tick_; }
  // The recorded time of a call's start.
  Offset TickOf(Offset time) const { return time - time % tick_; }
  // Some moment within the tick that begins at `time`.
  Offset WithinTick(Offset time) const {
    return tick_ == 1 ? time : time + static_cast<Offset>(Scatter(time) % tick_);
  }
  // Whether the span holds all the records from `before` ahead of `time` until `after` it.
  bool Covers(Offset time, Offset before, Offset after) const {
    return time - before >= first_ && time + after <= last_;
  }
  // Whether another host has a pooled connection into this one.
  bool calls_can_return() const { return calls_can_return_; }
  bool AnyRequestInFlight(Offset time) const;
  // Whether any request was answered, and so may have freed a worker, between these times.
  bool AnyAnswer(Offset from, Offset until) const;
  // Whether another call on the same channel, made at or after `since`, ended together with this one.
  bool EndsWithAnother(const Call& call, Offset since) const;

 private:
  Offset OffsetOf(Micros time) const { return static_cast<Offset>(time - base_); }
  Offset EndOf(const Connection& connection) const;
  void LayOutRequests(const HostSpan& span, HandshakeOf handshakes, HostFacts& facts);
  void LayOutCalls(HostSpan& span, HostFacts& facts);

  Micros base_ = 0;
  Offset tick_ = 1;
  Offset first_ = -kNever;
  Offset last_ = kNever;
  bool calls_can_return_ = false;
  Stream<Request> requests_;
  std::vector<Offset> busy_until_;  // the latest end among the requests up to each one
  Stream<Call> calls_;
  std::vector<std::vector<Request>> by_service_;
  std::vector<Stream<Call>> by_channel_;
  std::vector<const Call*> reply_trials_;
  std::vector<bool> kept_open_;
  EndIndex<Call> replies_;
  EndIndex<Request> answers_;
  EndIndex<Request> local_answers_;
  Offset reply_hold_ = 3 * kMillisecond;
};

}  // namespace ripplemap
