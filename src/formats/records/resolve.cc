#include "formats/records/resolve.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <tuple>

namespace ripplemap {
namespace {

// How far an exporter's stamp may be from the injector's for the same connection.
constexpr Micros kJoinTolerance = kSecond;
// An exporter may stamp a connection after its hold, and so file it under the next span. Whether a trial is
// used must not depend on its coin, so none this near the span's edges is.
constexpr Micros kEdgeMargin = 10 * kMillisecond;

HostId HostAt(const Catalog& catalog, HostId reporter, const Address& address) {
  return address.IsLoopback() ? reporter : catalog.FindHost(address);
}

// How far apart the two stamps are, or kDay if it is more.
Micros Distance(const FlowRecord& trial, const FlowRecord& flow) {
  return std::abs(std::clamp(flow.start, trial.start - kDay, trial.start + kDay) - trial.start);
}

// The trial of each flow, among those that an inject-only agent reported.
using LoneTrials = absl::flat_hash_map<const FlowRecord*, const FlowRecord*>;

LoneTrials MatchLoneTrials(SpanId span, std::span<const Batch> batches) {
  struct Match {
    const FlowRecord* trial = nullptr;
    const FlowRecord* flow = nullptr;
  };
  std::multimap<Endpoints, Match> matches;
  for (const Batch& batch : batches) {
    for (const FlowRecord& trial : batch.flows) {
      if (trial.kind != StartKind::kTrialOnly) continue;
      if (trial.start < SpanStart(span) + kEdgeMargin || trial.start >= SpanStart(span + 1) - kEdgeMargin)
        continue;
      matches.emplace(trial.ends, Match{&trial});
    }
  }
  if (matches.empty()) return {};
  for (const Batch& batch : batches) {
    for (const FlowRecord& flow : batch.flows) {
      if (flow.kind != StartKind::kConnection || flow.direction == Direction::kOutbound) continue;
      for (auto [entry, end] = matches.equal_range(flow.ends); entry != end; ++entry) {
        Match& match = entry->second;
        const Micros best = match.flow == nullptr ? kJoinTolerance : Distance(*match.trial, *match.flow);
        if (Distance(*match.trial, flow) < best) match.flow = &flow;
      }
    }
  }
  LoneTrials trials;
  for (const auto& [ends, match] : matches) trials.emplace(match.flow, match.trial);
  return trials;
}

// The connection takes the trial's start too, which was stamped before any hold.
void Join(const FlowRecord& trial, Connection& connection) {
  if (connection.duration_us != Connection::kStillOpen) {
    const Micros duration = connection.start + connection.duration_us - trial.start;
    connection.duration_us = std::clamp<Micros>(duration, 0, Connection::kStillOpen);
  }
  connection.start = trial.start;
  connection.coin = trial.coin;
}

class SpanBuilder {
 public:
  SpanBuilder(const Catalog& catalog, HostId host, SpanId span, std::span<const Batch> batches)
      : catalog_(catalog), result_{.host = host, .span = span}, lone_trials_(MatchLoneTrials(span, batches)) {
    for (const Batch& batch : batches) {
      for (const ReplyRecord& reply : batch.replies) {
        if (reply.coin.marked) held_replies_.emplace(reply.start, reply.ends.client_port);
      }
    }
  }

  void Add(const FlowRecord& flow) {
    if (flow.kind != StartKind::kConnection) return;
    const Parties& parties = PartiesOf(flow);
    if (flow.direction != Direction::kOutbound) AddEnd(flow, parties, true);
    if (flow.direction != Direction::kInbound) AddEnd(flow, parties, false);
  }

  void Add(const CensusRecord& entry) {
    const Endpoints ends = {entry.client, entry.server, 0, entry.server_port};
    const Parties parties = ResolveParties(catalog_, result_.host, ends, entry.direction);
    const auto kind = entry.udp ? OtherTraffic::Kind::kUdp : OtherTraffic::Kind::kOpen;
    if (entry.direction != Direction::kOutbound) Other(kind, ends, parties, true).count += entry.count;
    if (entry.direction != Direction::kInbound) Other(kind, ends, parties, false).count += entry.count;
  }

  HostSpan Finish() && { return std::move(result_); }

 private:
  // Decoded flows come channel by channel, so the last answer usually stands.
  const Parties& PartiesOf(const FlowRecord& flow) {
    const auto channel = [](const FlowRecord& f) {
      return std::tie(f.ends.client.bytes, f.ends.server.bytes, f.ends.server_port, f.direction);
    };
    if (last_flow_ == nullptr || channel(flow) != channel(*last_flow_)) {
      last_parties_ = ResolveParties(catalog_, result_.host, flow.ends, flow.direction);
    }
    last_flow_ = &flow;
    return last_parties_;
  }

  void AddEnd(const FlowRecord& flow, const Parties& parties, bool inbound) {
    if (parties.service == kNoService || parties.client == kNoHost) {
      ++Other(OtherTraffic::Kind::kOutside, flow.ends, parties, inbound).count;
    }
    if (parties.service == kNoService) return;
    Connection& connection = (inbound ? result_.inbound : result_.outbound).emplace_back();
    connection = {.start = flow.start,
                  .duration_us = flow.duration_us,
                  .service = parties.service,
                  .peer = inbound ? parties.client : parties.server,
                  .client_port = flow.ends.client_port};
    if (!inbound) return;
    connection.coin = flow.coin;
    connection.round_trip = flow.round_trip;
    connection.reply_held = held_replies_.contains({flow.start, flow.ends.client_port});
    if (const auto lone = lone_trials_.find(&flow); lone != lone_trials_.end())
      Join(*lone->second, connection);
  }

  OtherTraffic& Other(OtherTraffic::Kind kind, const Endpoints& ends, const Parties& parties, bool inbound) {
    const Address& peer = inbound ? ends.client : ends.server;
    const auto [entry, added] =
        other_positions_.try_emplace({kind, inbound, peer, ends.server_port}, result_.other.size());
    if (added) {
      result_.other.push_back({.kind = kind,
                               .inbound = inbound,
                               .service = parties.service,
                               .peer = inbound ? parties.client : parties.server,
                               .peer_address = peer,
                               .server_port = ends.server_port});
    }
    return result_.other[entry->second];
  }

  const Catalog& catalog_;
  HostSpan result_;
  LoneTrials lone_trials_;
  absl::flat_hash_set<std::pair<Micros, uint16_t>> held_replies_;  // by start and client port
  const FlowRecord* last_flow_ = nullptr;
  Parties last_parties_;
  absl::flat_hash_map<std::tuple<OtherTraffic::Kind, bool, Address, uint16_t>, size_t> other_positions_;
};

}  // namespace

Parties ResolveParties(const Catalog& catalog, HostId reporter, const Endpoints& ends, Direction direction) {
  Parties parties{
      .client = direction == Direction::kInbound ? HostAt(catalog, reporter, ends.client) : reporter,
      .server = direction == Direction::kOutbound ? HostAt(catalog, reporter, ends.server) : reporter};
  if (parties.server != kNoHost)
    parties.service = catalog.FindService(parties.server, {ends.server, ends.server_port});
  return parties;
}

HostSpan ResolveHostSpan(const Catalog& catalog, HostId host, SpanId span, std::span<const Batch> batches) {
  SpanBuilder builder(catalog, host, span, batches);
  for (const Batch& batch : batches) {
    for (const FlowRecord& flow : batch.flows) builder.Add(flow);
    for (const CensusRecord& entry : batch.census) builder.Add(entry);
  }
  return std::move(builder).Finish();
}

void ResolveReplies(const Catalog& catalog, HostId server, std::span<const ReplyRecord> replies,
                    ReplyTrialsByClient& trials) {
  for (const ReplyRecord& reply : replies) {
    const Parties parties = ResolveParties(catalog, server, reply.ends, Direction::kInbound);
    if (parties.client == kNoHost || parties.service == kNoService) continue;
    trials[parties.client].push_back({.start = reply.start,
                                      .reply_after_us = reply.reply_after_us,
                                      .service = parties.service,
                                      .server = server,
                                      .client_port = reply.ends.client_port,
                                      .coin = reply.coin});
  }
}

}  // namespace ripplemap
