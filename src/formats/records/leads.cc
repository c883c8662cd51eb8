#include "formats/records/leads.h"

#include <algorithm>

#include "engine/span/sampling_period.h"
#include "engine/span/scatter.h"

namespace ripplemap {
namespace {

// These are choices, and journal/connections-that-lead-back.md has what real programs gave. A client that is
// led rests for this little of its time, or responds in this little of the silence.
constexpr int kOneRestIn = 10;
constexpr int kOneResponseIn = 10;

Offset MeanGap(const ChannelRecord& calls) {
  return static_cast<Offset>(calls.recorded_until / (1 + calls.requests.size() + calls.replies.size()));
}

// How soon the client's next message follows, if one does.
std::optional<Offset> ResponseTo(const Silence& silence, const ChannelRecord& calls) {
  const auto next = std::ranges::upper_bound(calls.requests, silence.end, {}, &Message::at);
  return next == calls.requests.end() ? std::nullopt : std::optional(next->at - silence.end);
}

// A client rests from a server's message, or from the start of the span, until its own next message.
bool NeverRests(const ChannelRecord& calls, Offset until) {
  absl::flat_hash_map<uint16_t, std::optional<Offset>> resting_since;
  Micros rest = 0;
  auto reply = calls.replies.begin();
  const auto hear_until = [&](Offset time) {
    for (; reply != calls.replies.end() && reply->at < time; ++reply) {
      std::optional<Offset>& since = resting_since[reply->connection];
      since = since.value_or(reply->at);
    }
  };
  for (const Message& request : calls.requests) {
    if (request.at >= until) break;
    hear_until(request.at);
    std::optional<Offset>& since = resting_since.try_emplace(request.connection, 0).first->second;
    rest += request.at - std::exchange(since, std::nullopt).value_or(request.at);
  }
  hear_until(until);
  for (const auto& [connection, since] : resting_since) rest += until - since.value_or(until);
  return kOneRestIn * rest < std::ssize(resting_since) * until;
}

}  // namespace

Leads::Leads(const HostOwners& owners, std::span<const Batch> batches) : owners_(owners), batches_(batches) {
  const auto note = [this](const auto& ends, Direction direction) {
    ForEachEnd(direction, [&](bool inbound) { opened_.insert(PathOf(ends, false, inbound)); });
  };
  for (const Batch& batch : batches) {
    if (batch.header.sensor == Sensor::kConnections) continue;  // its records have no leads
    for (const FlowRecord& flow : batch.flows) note(flow.ends, flow.direction);
    for (const CensusRecord& flows : batch.counted_flows) note(flows, flows.direction);
  }
  for (size_t batch = 0; batch < batches.size(); ++batch) {
    for (const ChannelRecord& record : batches[batch].channels)
      messages_[owners.Find(batch, record.owner)] += record.requests.size() + record.replies.size();
  }
}

std::vector<Silence> Leads::SilencesOf(const ChannelRecord& record) const {
  return FindSilences(record, opened_.contains(PathOf(record, record.udp, record.inbound)));
}

Leads::Party& Leads::PartyOf(uint32_t owner) {
  const auto [entry, added] = parties_.try_emplace(owner);
  Party& party = entry->second;
  for (size_t batch = 0; added && batch < batches_.size(); ++batch) {
    for (const ChannelRecord& record : batches_[batch].channels) {
      if (owners_.Find(batch, record.owner) != owner) continue;
      if (!record.inbound) {
        party.calls.push_back(&record);
      } else if (!record.requests.empty() || !record.replies.empty()) {
        party.clients.push_back({&record, SilencesOf(record)});
        party.recorded_until = std::min(party.recorded_until, record.recorded_until);
      }
    }
  }
  return party;
}

// A proxy's wait for a push begins a little before its client's, so the second half is enough. A party whose
// records are thinned is so busy that it always has a client waiting.
bool Leads::Party::Covers(const Silence& silence) {
  if (silence.end >= recorded_until) return true;
  if (waits.empty()) {
    for (const Requests& client : clients) {
      for (const Silence& wait : client.silences) waits.emplace_back(wait.end, wait.since);
    }
    std::ranges::sort(waits);
    for (size_t i = waits.size(); i-- > 1;)
      waits[i - 1].second = std::min(waits[i - 1].second, waits[i].second);
  }
  const auto later = std::ranges::lower_bound(waits, silence.end, {}, &std::pair<Offset, Offset>::first);
  return later != waits.end() && later->second <= (silence.since + silence.end) / 2;
}

Lead Leads::OfClient(const ChannelRecord& calls, uint32_t owner) {
  if (calls.replies.empty()) return Lead::kUntimed;
  const Offset gap = MeanGap(calls);
  Micros waited = 0;
  Micros waited_alone = 0;
  Lead lead = Lead::kClient;
  for (const Silence& silence : SilencesOf(calls)) {
    if (silence.may_greet) continue;
    // It may have begun long before the span.
    const auto is_long = [&](Offset length) {
      return length >= kLongSilence && (length >= gap || silence.begin == 0);
    };
    const std::optional<Offset> response = ResponseTo(silence, calls);
    // The response to a push may come in a later span.
    if (response ? *response >= silence.unanswered() : silence.asked || silence.streamed) continue;
    const Offset wait = response && *response < silence.length() ? silence.length() : 0;
    const bool jumps = is_long(wait) && kOneResponseIn * Micros{response.value_or(0)} < wait;
    waited += wait;
    if (Party& client = PartyOf(owner); client.Covers(silence)) {
      if (jumps) lead = std::max(lead, Lead::kPassedOn);
      continue;
    }
    waited_alone += wait;
    if (is_long(silence.unanswered())) lead = std::max(lead, jumps ? Lead::kServer : Lead::kUnshown);
  }
  if (2 * waited <= calls.recorded_until) return lead;
  // A pool's connections rest between requests, but a standby's never do, whatever its own clients wait for.
  const bool is_led = 2 * waited_alone > std::min(calls.recorded_until, PartyOf(owner).recorded_until) ||
                      NeverRests(calls, calls.recorded_until);
  return std::max(lead, is_led ? Lead::kServer : Lead::kPassedOn);
}

Lead Leads::Of(const ChannelRecord& calls, uint32_t owner) {
  const PieceId& piece = batches_.front().header.piece;
  const uint64_t draw = Scatter(Scatter(piece.boot + owner) + piece.span);
  if (draw % SamplingPeriod(messages_[owner]) != 0) return Lead::kUntimed;
  if (!calls.inbound) return OfClient(calls, owner);
  Party& server = PartyOf(owner);
  if (!server.as_server) server.as_server = FindRelays(server.clients, server.calls);
  return *server.as_server;
}

}  // namespace ripplemap
