#include "formats/records/leads.h"

#include <algorithm>
#include <optional>

namespace ripplemap {
namespace {

// These two are choices, and journal/connections-that-lead-back.md has what real programs gave. A server lets
// a waiting client go this soon after the response that it needed, and does so for one summons in this many.
constexpr Offset kRelease = 5 * kMillisecond;
constexpr size_t kOneSummonsIn = 3;
// So are these: how many of a server's messages must be unprompted, and how much of its time a client may
// rest.
constexpr int kOneUnpromptedIn = 100;
constexpr int kOneRestIn = 10;

ptrdiff_t CountUntil(const std::vector<Message>& messages, Offset time) {
  return std::ranges::upper_bound(messages, time, {}, &Message::at) - messages.begin();
}

Offset MeanGap(const ChannelRecord& calls, Offset time) {
  return static_cast<Offset>(time / (1 + CountUntil(calls.requests, time) + CountUntil(calls.replies, time)));
}

}  // namespace

Leads::Leads(const HostOwners& owners, std::span<const Batch> batches) : owners_(owners), batches_(batches) {
  for (const Batch& batch : batches) {
    for (const FlowRecord& flow : batch.flows) new_ports_[flow.ends.client_port] = true;
  }
}

// An older connection's first silence is taken to begin with the span. A new one's greeting ends none.
void Leads::FindWaits(const ChannelRecord& record, std::vector<Wait>& waits) {
  last_message_.erase(last_message_.begin(), last_message_.end());
  auto request = record.requests.begin();
  for (const Message& reply : record.replies) {
    for (; request != record.requests.end() && request->at <= reply.at; ++request)
      last_message_[request->connection] = request->at;
    const Offset first = new_ports_[reply.connection] ? reply.at : 0;
    waits.push_back(
        {std::exchange(last_message_.try_emplace(reply.connection, first).first->second, reply.at),
         reply.at});
  }
}

const Leads::Served& Leads::ServedBy(uint32_t owner) {
  const auto [entry, added] = served_.try_emplace(owner);
  Served& served = entry->second;
  if (!added) return served;
  for (size_t batch = 0; batch < batches_.size(); ++batch) {
    for (const ChannelRecord& record : batches_[batch].channels) {
      if (!record.inbound || record.replies.empty() || owners_.Find(batch, record.owner) != owner) continue;
      FindWaits(record, served.waits);
      served.recorded_until = std::min(served.recorded_until, record.recorded_until);
    }
  }
  std::ranges::sort(served.waits, {}, &Wait::end);
  served.earliest_begins.resize(served.waits.size());
  Offset earliest = kWholeSpan;
  for (size_t i = served.waits.size(); i-- > 0;)
    served.earliest_begins[i] = earliest = std::min(earliest, served.waits[i].begin);
  return served;
}

// A proxy's wait for a push begins a little before its client's, so the second half is enough.
bool Leads::Served::Covers(Wait wait) const {
  const auto later = std::ranges::lower_bound(waits, wait.end, {}, &Wait::end);
  return later != waits.end() && earliest_begins[later - waits.begin()] <= wait.middle();
}

// The request that set off the summons came late in the silence before that.
bool Leads::Served::AreReleased(Wait summons, Offset response) const {
  return std::any_of(
      std::ranges::upper_bound(waits, response, {}, &Wait::end),
      std::ranges::upper_bound(waits, response + kRelease, {}, &Wait::end),
      [summons](Wait wait) { return wait.begin >= summons.middle() && wait.begin < summons.end; });
}

// Each message of the client's is taken for a response to the last summons.
bool Leads::KeepsOthersWaiting(const ChannelRecord& calls, const Served& served) const {
  size_t judged = 0;
  size_t awaited = 0;
  for (auto summons = summonses_.begin(); summons != summonses_.end() && summons->end < served.recorded_until;
       ++summons) {
    const Offset until = summons + 1 == summonses_.end() ? 2 * summons->end - summons->begin : summons[1].end;
    ++judged;
    awaited +=
        std::any_of(std::ranges::upper_bound(calls.requests, summons->end, {}, &Message::at),
                    std::ranges::upper_bound(calls.requests, until, {}, &Message::at),
                    [&](const Message& response) { return served.AreReleased(*summons, response.at); });
  }
  return kOneSummonsIn * awaited >= judged;
}

// A client rests from a server's message, or from the start of the span, until its own next message.
bool Leads::NeverRests(const ChannelRecord& calls, Offset until) {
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

bool Leads::FillHalfOf(Offset time) const {
  Micros sum = 0;
  for (const Wait wait : summonses_) sum += wait.end <= time ? wait.length() : 0;
  return 2 * sum > time;
}

// A client's other messages cut the silences short. But an answer comes early in one, and a push anywhere.
bool Leads::ComeUnprompted(const ChannelRecord& calls, Offset time) const {
  const Offset gap = MeanGap(calls, time);
  const auto unprompted =
      std::ranges::count_if(summonses_, [&](Wait wait) { return wait.end <= time && wait.length() >= gap; });
  return unprompted > 1 && kOneUnpromptedIn * unprompted >= CountUntil(calls.replies, time);
}

Lead Leads::Of(const ChannelRecord& calls, uint32_t owner) {
  if (calls.replies.empty()) return Lead::kUntimed;
  const Offset until = calls.recorded_until;
  summonses_.clear();
  FindWaits(calls, summonses_);
  std::erase_if(summonses_, [&](Wait wait) {
    const auto next = std::ranges::upper_bound(calls.requests, wait.end, {}, &Message::at);
    return next == calls.requests.end() || next->at - wait.end >= wait.length();
  });
  const auto lead_until = [&](Offset time) { return FillHalfOf(time) || ComeUnprompted(calls, time); };
  // A rare summons may come early in each span, and so end a silence that began in an earlier one.
  const Offset first = calls.replies[0].at;
  const bool speaks_first = !calls.requests.empty() && calls.requests[0].at > first &&
                            kOneRestIn * (calls.requests[0].at - first) < first && !summonses_.empty() &&
                            summonses_[0].begin == 0;
  const bool always_waits = (speaks_first || FillHalfOf(until)) && NeverRests(calls, until);
  if (!always_waits && !lead_until(until)) return Lead::kClient;
  if (!calls.inbound && always_waits) return Lead::kServer;
  const Served& served = ServedBy(owner);
  if (calls.inbound) {
    // The short ones may be answers that the client followed by chance.
    std::erase_if(summonses_, [gap = MeanGap(calls, until)](Wait wait) { return wait.length() < gap; });
    return KeepsOthersWaiting(calls, served) ? Lead::kServer : Lead::kPassedOn;
  }
  std::erase_if(summonses_, [&](Wait wait) { return served.Covers(wait); });
  return lead_until(std::min(until, served.recorded_until)) ? Lead::kServer : Lead::kPassedOn;
}

}  // namespace ripplemap
