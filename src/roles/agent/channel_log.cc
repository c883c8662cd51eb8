#include "roles/agent/channel_log.h"

#include <algorithm>

#include "engine/span/cut_at.h"
#include "roles/agent/kernel/wire_address.h"

namespace ripplemap {
namespace {

// Events come nearly in order.
template <typename Item>
void SortByTime(std::vector<Item>& items) {
  if (!std::ranges::is_sorted(items, {}, &Item::at)) std::ranges::stable_sort(items, {}, &Item::at);
}

TurnKind TurnKindOf(const Event& request) {
  if (request.extra_turn == 0) return request.opens != 0 ? TurnKind::kOpening : TurnKind::kRequest;
  return request.alert != 0 ? TurnKind::kGoodbye : TurnKind::kExtra;
}

}  // namespace

Coin CoinOf(const Event& event) {
  return {.odds = event.odds, .hold_us = event.hold_us, .marked = event.marked != 0};
}

ChannelLog::Key ChannelLog::KeyOf(const Event& event) {
  const Tuple& tuple = event.tuple;
  return {tuple.client, tuple.server, event.detail, tuple.server_port, event.side, event.udp};
}

void ChannelLog::NoteDelivery(const Event& event) {
  if (const auto found = channels_.find(KeyOf(event)); found != channels_.end())
    found->second.deliveries += event.undone != 0 ? -1 : 1;
}

bool ChannelLog::Add(const Event& event, Offset at, const Placer& place) {
  const Tuple& tuple = event.tuple;
  const Key key = KeyOf(event);
  auto found = channels_.find(key);
  if (found == channels_.end()) {
    if (channels_.size() == kMaxChannels) return false;
    Entry entry{.record = {.client = FromWire(tuple.client),
                           .server = FromWire(tuple.server),
                           .server_port = tuple.server_port,
                           .inbound = event.side == kSideInbound,
                           .udp = event.udp != 0,
                           .owner = event.detail}};
    const Placement placement = place(entry.record);
    entry.record.recorded_until = placement.timed ? kWholeSpan : placement.needed_until;
    entry.needed_until = placement.needed_until;
    entry.group_requests = &requests_[placement.group];
    found = channels_.emplace(key, entry).first;
  }
  Entry& entry = found->second;
  ChannelRecord& record = entry.record;
  if (event.ping != 0) {
    ++record.pings;
    return true;
  }
  const bool request = event.kind == kEventRequest;
  entry.rounds += event.ends_round;
  record.redirected |= event.redirected != 0;
  entry.delivered |= !(record.udp && record.inbound && request && event.before_nat != 0);
  if (messages_ >= kMaxToSum && at >= entry.needed_until)
    record.recorded_until = std::min(record.recorded_until, at);
  const bool listed = record.recorded_until == kWholeSpan || at < record.recorded_until;
  const bool has_trial =
      (event.odds != 0 || event.marked != 0) && event.swap == 0 && request == record.inbound;
  if ((listed || has_trial) && ++messages_ > kMaxMessages) return false;
  if (request) {
    ++record.request_count;
    record.extra_turns += event.extra_turn;
    ++*entry.group_requests;
  }
  if (listed) {
    const bool goodbye =
        !request && event.extra_turn != 0 && (record.inbound || (event.alert != 0 && !record.udp));
    Message message = {
        .at = at, .name = goodbye ? kNameOfGoodbye : event.name, .connection = tuple.client_port};
    if (request && !record.udp && !record.inbound && event.swap == 0)
      message.handshake_us = event.handshake_steps * kHandshakeStepUs;
    if (request && (!record.udp || event.opens != 0)) message.turn = TurnKindOf(event);
    (request ? record.requests : record.replies).push_back(message);
  }
  if (has_trial) {
    if (event.marked != 0) entry.marks.emplace_back(record.trials.size(), event.time_ns);
    record.trials.push_back({.at = at, .name = event.name, .coin = CoinOf(event)});
  }
  return true;
}

uint64_t ChannelLog::RequestsOf(uint32_t group) const {
  const auto found = requests_.find(group);
  return found == requests_.end() ? 0 : found->second;
}

std::vector<ChannelRecord> ChannelLog::Take(const std::function<uint16_t(uint64_t)>& held_us) {
  std::vector<ChannelRecord> records;
  records.reserve(channels_.size());
  for (auto& [key, entry] : channels_) {
    if (!entry.delivered && entry.deliveries <= 0) continue;
    ChannelRecord& record = records.emplace_back(std::move(entry.record));
    for (const auto& [place, time_ns] : entry.marks) record.trials[place].coin.held_us = held_us(time_ns);
    // Datagrams that need no reply make no rounds.
    const uint32_t likely = record.request_count - record.extra_turns;
    record.doubtful = record.udp && entry.rounds == 0 ? 0 : likely - std::min(likely, entry.rounds);
    SortByTime(record.requests);
    SortByTime(record.replies);
    SortByTime(record.trials);
    CutAt(record.recorded_until, record);
  }
  channels_ = {};
  return records;
}

}  // namespace ripplemap
