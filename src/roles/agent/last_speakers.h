#pragma once

#include <bitset>
#include <memory>
#include <optional>

#include "roles/agent/kernel/bpf/shared.h"

namespace ripplemap {

// Remembers on which TCP connections the client has spoken last, so that the ends of only those are shipped.
//
// It keeps one bit for each hash of a pair of ports, since a lookup for each message would cost too much.
// When two connections share a bit, a request may be counted as waiting though its connection has ended.
class LastSpeakers {
 public:
  // For a request or a reply.
  void Add(const Event& message) {
    if (message.udp != 0 || message.ping != 0) return;
    (*asked_)[PlaceOf(message.tuple.client_port, message.tuple.server_port)] = message.kind == kEventRequest;
  }

  // For a FIN or a reset from either end. Returns the client's port if the client had spoken last.
  std::optional<uint16_t> End(const Tuple& sent) {
    if (Take(sent.client_port, sent.server_port)) return sent.client_port;
    if (Take(sent.server_port, sent.client_port)) return sent.server_port;
    return std::nullopt;
  }

 private:
  static constexpr size_t kBits = 1 << 18;

  // Connections to one port never collide, and those that are opened in turn share a cache line.
  static size_t PlaceOf(uint16_t client, uint16_t server) {
    return (client + server * size_t{40'503}) % kBits;
  }

  bool Take(uint16_t client, uint16_t server) {
    auto bit = (*asked_)[PlaceOf(client, server)];
    const bool asked = bit;
    bit = false;
    return asked;
  }

  std::unique_ptr<std::bitset<kBits>> asked_ = std::make_unique<std::bitset<kBits>>();
};

}  // namespace ripplemap
