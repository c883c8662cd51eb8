#include "formats/records/silences.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace ripplemap {

std::vector<Silence> FindSilences(const ChannelRecord& record, bool opens) {
  struct Connection {
    Silence next;
    Offset opened = -1;  // its client's first message, if it is new
    bool speaks = false;
    uint32_t pushes = 0;  // after long silences
  };
  absl::flat_hash_map<uint16_t, Connection> connections;
  auto request = record.requests.begin();
  const auto hear_until = [&](Offset time) {
    for (; request != record.requests.end() && request->at <= time; ++request) {
      Connection& connection = connections[request->connection];
      connection.speaks = true;
      connection.next.begin = request->at;
      if (request->turn == TurnKind::kOpening) connection.opened = request->at;
      if (!std::exchange(connection.next.asked, true)) connection.next.since = request->at;
    }
  };
  std::vector<Silence> silences;
  silences.reserve(record.replies.size());
  for (const Message& reply : record.replies) {
    hear_until(reply.at);
    // At the server, a push has this name too.
    if (!record.inbound && reply.name == kNameOfGoodbye) continue;
    Connection& connection = connections[reply.connection];
    Silence& silence =
        silences.emplace_back(std::exchange(connection.next, {.begin = reply.at, .since = reply.at}));
    silence.end = reply.at;
    silence.connection = reply.connection;
    connection.pushes += silence.length() >= kLongSilence;
  }
  hear_until(std::numeric_limits<Offset>::max());
  std::erase_if(silences, [&](const Silence& silence) {
    return !silence.asked && silence.end < connections.at(silence.connection).opened;
  });
  for (Silence& silence : silences) {
    if (silence.asked) continue;
    const Connection& connection = connections.at(silence.connection);
    silence.streamed = !connection.speaks && connection.pushes > 1;
    silence.may_greet = !connection.speaks && opens && silence.begin == 0;
  }
  return silences;
}

}  // namespace ripplemap
