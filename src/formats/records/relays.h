// Finds whether a server's clients may wait for each other.
//
// A worker may hide its few jobs among its own calls, or poll like any other client, so its own records can't
// clear it. But whatever carries the job and its result, the server must pass something from one client to
// another. It then ends a long silence on one connection just after a message on another. A slow answer ends
// at a moment that has nothing to do with the other clients.
//
// So each of the longest silences is a bet on how soon it ends after the last message of another client. The
// odds come from that client's own pace, so one that seldom speaks gives a win at once, however often the
// others do. They take it as given that the client spoke during the silence, because an answer is often late
// just when another client keeps the server busy. Traffic is no coin, so this claims nothing.
//
// A broker relays too, and keeps nobody waiting. A server does that if the relay comes back: the client that
// it summoned sets off its next message to the one that set off the summons.
#pragma once

#include <span>

#include "formats/records/silences.h"

namespace ripplemap {

// What one client address has asked of a server.
struct Requests {
  const ChannelRecord* record = nullptr;
  std::vector<Silence> silences;
};

// For one server in one span, with all of its own `calls`. Gives kUntimed if it ended no long silence,
// kClient if the bets were lost, kUnshown if they were ahead, kPassedOn if they were won, and kServer if the
// relays came back too.
Lead FindRelays(std::span<const Requests> clients, std::span<const ChannelRecord* const> calls);

}  // namespace ripplemap
