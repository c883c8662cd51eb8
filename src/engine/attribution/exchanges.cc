#include "engine/attribution/exchanges.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "engine/attribution/race_rules.h"

namespace ripplemap {
namespace {

// A reply is surely a call's own only if nothing else was unanswered on their connection. A reply that nobody
// asked for shows that the count is off. Replies are taken in the order that they would have had with no
// holds.
std::vector<uint32_t> PairCalls(const Channel& channel, std::vector<Flip> replies) {
  struct Connection {
    int unanswered = 0;
    uint32_t lone_call = kUnrecorded;
    bool miscounted = false;
  };
  absl::flat_hash_map<uint32_t, Connection> connections(replies.size());
  const auto connection_of = [&](const Message& message) -> Connection& {
    return connections[uint32_t{message.peer} << 16 | message.connection];
  };
  std::ranges::stable_sort(replies, {}, &Flip::ready);
  std::vector<uint32_t> pairs(channel.requests.size(), kUnrecorded);
  uint32_t call = 0;
  for (const Flip& reply : replies) {
    for (; call < pairs.size() && channel.requests[call].at < reply.ready; ++call) {
      Connection& connection = connection_of(channel.requests[call]);
      connection.lone_call = connection.unanswered++ == 0 ? call : kUnrecorded;
    }
    Connection& connection = connection_of(channel.replies[reply.message]);
    connection.miscounted |= --connection.unanswered < 0;
    if (!connection.miscounted && connection.lone_call != kUnrecorded)
      pairs[connection.lone_call] = reply.message;
  }
  return pairs;
}

}  // namespace

Exchanges::Exchanges(const Channel& channel, const StreamMaker& maker) : stream(maker.Make(channel)) {
  for (const Message& input : Coming(channel))
    inputs.push_back({.ready = input.at, .message = static_cast<uint32_t>(inputs.size())});
  for (const Flip& flip : stream.flips) {
    if (flip.message != kUnrecorded) inputs[flip.message] = flip;
  }
  if (!channel.inbound) replies = PairCalls(channel, inputs);
}

}  // namespace ripplemap
