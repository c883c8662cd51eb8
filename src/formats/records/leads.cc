#include "formats/records/leads.h"

#include <algorithm>

namespace ripplemap {
namespace {

// Of a busy record only this many of the server's messages are read, which bounds the work.
constexpr size_t kSample = 64;

}  // namespace

// A connection's first silence is taken to begin with the span.
void Leads::FindWaits(const ChannelRecord& record, size_t most, std::vector<Wait>& waits) {
  last_message_.erase(last_message_.begin(), last_message_.end());
  auto request = record.requests.begin();
  for (const Message& reply : std::span(record.replies).first(std::min(most, record.replies.size()))) {
    for (; request != record.requests.end() && request->at <= reply.at; ++request)
      last_message_[request->connection] = request->at;
    waits.push_back({std::exchange(last_message_[reply.connection], reply.at), reply.at});
  }
}

const Leads::Served& Leads::ServedBy(uint32_t owner) {
  const auto [entry, added] = served_.try_emplace(owner);
  Served& served = entry->second;
  if (!added) return served;
  for (size_t batch = 0; batch < batches_.size(); ++batch) {
    for (const ChannelRecord& record : batches_[batch].channels) {
      if (!record.inbound || record.replies.empty() || owners_.Find(batch, record.owner) != owner) continue;
      FindWaits(record, SIZE_MAX, served.waits);
      served.recorded_until = std::min(served.recorded_until, record.recorded_until);
    }
  }
  std::ranges::sort(served.waits, {}, &Wait::end);
  for (size_t i = served.waits.size(); i-- > 1;)
    served.waits[i - 1].begin = std::min(served.waits[i - 1].begin, served.waits[i].begin);
  return served;
}

// A proxy's wait for a push begins a little before its client's, so the second half is enough.
bool Leads::Served::Covers(Wait wait) const {
  const auto later = std::ranges::lower_bound(waits, wait.end, {}, &Wait::end);
  return later != waits.end() && later->begin <= (wait.begin + wait.end) / 2;
}

Lead Leads::Of(const ChannelRecord& calls, uint32_t owner) {
  if (calls.inbound || calls.replies.empty()) return Lead::kUntimed;
  const Offset until = calls.replies.size() > kSample ? calls.replies[kSample - 1].at : calls.recorded_until;
  summonses_.clear();
  FindWaits(calls, kSample, summonses_);
  std::erase_if(summonses_, [&](Wait wait) {
    const auto next = std::ranges::upper_bound(calls.requests, wait.end, {}, &Message::at);
    return next == calls.requests.end() || next->at - wait.end >= wait.end - wait.begin;
  });
  const auto fill_half_of = [&](Offset time) {
    Micros sum = 0;
    for (const Wait wait : summonses_) sum += wait.end <= time ? wait.end - wait.begin : 0;
    return 2 * sum > time;
  };
  if (!fill_half_of(until)) return Lead::kClient;
  const Served& served = ServedBy(owner);
  std::erase_if(summonses_, [&](Wait wait) { return served.Covers(wait); });
  return fill_half_of(std::min(until, served.recorded_until)) ? Lead::kServer : Lead::kPassedOn;
}

}  // namespace ripplemap
