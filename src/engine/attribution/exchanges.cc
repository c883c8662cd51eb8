#include "engine/attribution/exchanges.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "engine/attribution/race_rules.h"

namespace ripplemap {

Exchanges::Exchanges(const Channel& channel, const StreamMaker& maker) : stream(maker.Make(channel)) {
  for (const Message& input : Coming(channel))
    inputs.push_back({.ready = input.at, .message = static_cast<uint32_t>(inputs.size())});
  for (const Flip& flip : stream.flips) {
    if (flip.message != kUnrecorded) inputs[flip.message] = flip;
  }
  if (!channel.inbound) PairCalls(channel);
}

// Replies are taken in the order that they would have had with no holds.
void Exchanges::PairCalls(const Channel& channel) {
  struct Connection {
    int unanswered = 0;
    bool miscounted = false;  // a reply came that nobody was seen to ask for
    uint32_t last_reply = kUnrecorded;
    absl::InlinedVector<uint32_t, 2> new_calls;
  };
  absl::flat_hash_map<uint32_t, Connection> connections(inputs.size());
  const auto connection_of = [&](const Message& message) -> Connection& {
    return connections[uint32_t{message.peer} << 16 | message.connection];
  };
  std::vector<Flip> replies = inputs;
  std::ranges::stable_sort(replies, {}, &Flip::ready);
  calls.resize(channel.requests.size());
  next_replies.assign(replies.size(), kUnrecorded);
  uint32_t call = 0;
  for (const Flip& reply : replies) {
    for (; call < calls.size() && channel.requests[call].at < reply.ready; ++call) {
      Connection& connection = connection_of(channel.requests[call]);
      if (connection.unanswered++ == 0) connection.last_reply = kUnrecorded;
      connection.new_calls.push_back(call);
    }
    Connection& connection = connection_of(channel.replies[reply.message]);
    for (const uint32_t one : connection.new_calls)
      calls[one] = {.reply = reply.message, .sure = connection.unanswered == 1 && !connection.miscounted};
    connection.new_calls.clear();
    if (connection.last_reply != kUnrecorded) next_replies[connection.last_reply] = reply.message;
    connection.last_reply = reply.message;
    connection.miscounted |= connection.unanswered == 0;
    connection.unanswered = std::max(connection.unanswered - 1, 0);
  }
}

}  // namespace ripplemap
