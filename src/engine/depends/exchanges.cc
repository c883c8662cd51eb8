#include "engine/depends/exchanges.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "engine/span/scatter.h"

namespace ripplemap {
namespace {

constexpr float kAtOnceUs = 250;
// A turn of a handshake is answered this soon, and the next exchange follows within a round trip.
constexpr float kLongestTurnUs = 400;
constexpr float kLongestRoundTripUs = 30'000;
// An older request without a reply is taken to need none.
constexpr float kLongestOverlapUs = 500'000;
constexpr int kNone = -1;

// These are places in the list of exchanges.
struct OnConnection {
  int last = kNone;
  int open = kNone;  // the latest without a reply
};

// Where in its tick a time lay is unknown. A guess makes the laws smooth.
float Dithered(const Message& message, Offset tick, uint64_t end) {
  if (tick == 1) return static_cast<float>(message.at);
  const uint64_t bits = Scatter(uint64_t{message.name} << 1 | end);
  return static_cast<float>(message.at) +
         static_cast<float>(bits >> 40) * 0x1p-24F * static_cast<float>(tick);
}

void Follow(const Exchange& last, Exchange& next) {
  if (last.end == Exchange::kNever) return;
  next.continues = next.start - last.end < kAtOnceUs;
  next.moved |=
      last.moved && last.end - last.start < kLongestTurnUs && next.start - last.end < kLongestRoundTripUs;
}

}  // namespace

std::vector<Exchange> ExchangesOf(const Channel& channel, Offset tick) {
  absl::flat_hash_map<std::pair<Offset, uint32_t>, uint16_t> holds;  // by the request's time and name
  for (const Trial& trial : channel.trials) {
    if (trial.coin.marked) holds[{trial.at, trial.name}] = trial.coin.held_us;
  }
  std::vector<Exchange> exchanges;
  std::vector<int> open_before;  // for each, the one that was open on its connection when it came
  exchanges.reserve(channel.requests.size());
  absl::flat_hash_map<uint32_t, OnConnection> connections(channel.requests.size());
  const auto connection_of = [&](const Message& message) -> OnConnection& {
    return connections[uint32_t{message.peer} << 16 | message.connection];
  };
  const auto begin = [&](const Message& request) {
    Exchange exchange{.start = Dithered(request, tick, 0), .peer = channel.peers[request.peer].host};
    if (const auto hold = holds.find({request.at, request.name}); hold != holds.end()) {
      exchange.start += static_cast<float>(hold->second);
      exchange.moved = true;
    }
    exchange.sure_from = exchange.busy_since = exchange.start;
    OnConnection& connection = connection_of(request);
    if (connection.last != kNone) Follow(exchanges[connection.last], exchange);
    if (connection.open != kNone && exchange.start - exchanges[connection.open].start < kLongestOverlapUs) {
      exchange.overlaps = exchanges[connection.open].overlaps = true;
      exchange.busy_since = exchanges[connection.open].busy_since;
    }
    open_before.push_back(connection.open);
    connection.last = connection.open = static_cast<int>(exchanges.size());
    exchanges.push_back(exchange);
  };
  auto request = channel.requests.begin();
  for (const Message& reply : channel.replies) {
    for (; request != channel.requests.end() && request->at <= reply.at; ++request) begin(*request);
    OnConnection& connection = connection_of(reply);
    if (connection.open == kNone) continue;
    Exchange& exchange = exchanges[connection.open];
    exchange.end = Dithered(reply, tick, 1);
    exchange.reply = static_cast<uint32_t>(&reply - channel.replies.data());
    exchange.sure_from = std::max(exchange.start, exchanges[connection.last].start);
    connection.open = open_before[connection.open];
  }
  std::for_each(request, channel.requests.end(), begin);
  if (!holds.empty() || tick != 1) std::ranges::stable_sort(exchanges, {}, &Exchange::start);
  return exchanges;
}

}  // namespace ripplemap
