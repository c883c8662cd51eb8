#pragma once

#include <vector>

#include "roles/agent/kernel/bpf/shared.h"

namespace ripplemap {

// Remembers who has spoken last on each TCP connection, so that the ends of answered ones need not be
// shipped.
//
// A lookup for each message would cost too much, so connections may push each other out of a small table.
// Invariant: an end is left out only if the table still shows that its own connection was answered. Otherwise
// a request would seem to wait for ever.
class LastSpeakers {
 public:
  // For a request or a reply.
  void Add(const Event& message) {
    if (message.udp != 0 || message.ping != 0) return;
    const Tuple& ends = message.tuple;
    Slot(ends.client_port, ends.server_port) = Tag(ends, ends.server_port) | (message.kind == kEventReply);
  }

  // For a FIN or a reset from either end. Adds the client's port, or both if it doesn't know which that is.
  void End(const Tuple& sent, std::vector<uint16_t>& unanswered) {
    const uint16_t forth = Slot(sent.client_port, sent.server_port) ^ Tag(sent, sent.server_port);
    if (forth == kAnswered) return;
    const uint16_t back = Slot(sent.server_port, sent.client_port) ^ Tag(sent, sent.client_port);
    if (back == kAnswered) return;
    if (back != 0) unanswered.push_back(sent.client_port);
    if (forth != 0) unanswered.push_back(sent.server_port);
  }

 private:
  static constexpr uint16_t kAnswered = 1;

  // Connections to one port never share one.
  uint16_t& Slot(uint16_t client, uint16_t server) {
    return slots_[static_cast<uint16_t>(client + 40'503U * server)];
  }
  // It is the same whichever end has sent the packet, and leaves a bit for kAnswered.
  static uint16_t Tag(const Tuple& ends, uint16_t server) {
    return static_cast<uint16_t>((ends.client.words[3] + ends.server.words[3] + server) * 0x9e3779b1 >>
                                 17 << 1);
  }

  std::vector<uint16_t> slots_ = std::vector<uint16_t>(1 << 16);
};

}  // namespace ripplemap
