#include "formats/records/unix_calls.h"

#include <algorithm>
#include <map>
#include <set>

namespace ripplemap {
namespace {

struct UnixSocket {
  std::string path;
  std::map<uint32_t, uint32_t> clients;  // messages, by the owner's place
  std::map<uint32_t, uint32_t> servers;
};

// A server that is no service matters only if it may pass calls on, as a pooler does. `unlisted` has the
// calls to each, by its place.
void AddCallsToRelays(std::multimap<uint32_t, OtherTraffic> unlisted, HostSpan& span) {
  if (unlisted.empty()) return;
  std::set<uint32_t> callers;
  for (const Channel& channel : span.channels) {
    if (!channel.inbound) callers.insert(channel.owner);
  }
  for (const OtherTraffic& other : span.other) {
    if (!other.inbound) callers.insert(other.owner);
  }
  while (!callers.empty()) {
    const uint32_t relay = callers.extract(callers.begin()).value();
    while (auto call = unlisted.extract(relay)) {
      callers.insert(call.mapped().owner);
      span.unlisted_servers.insert({.owner = relay, .path = call.mapped().path});
      span.other.push_back(std::move(call.mapped()));
    }
  }
}

}  // namespace

void AddUnixCalls(const HostOwners& owners, std::span<const Batch> batches, HostSpan& span) {
  std::map<std::pair<uint64_t, uint32_t>, UnixSocket> sockets;
  for (size_t batch = 0; batch < batches.size(); ++batch) {
    uint32_t number = 0;
    for (const OwnerRecord& owner : batches[batch].owners) {
      const uint32_t place = owners.Find(batch, ++number);
      span.sees_unix |= owner.sees_unix;
      for (const UnixEnd& end : owner.unix_ends) {
        UnixSocket& socket = sockets[{batches[batch].header.piece.boot, end.socket}];
        socket.path = end.path;
        (end.serves ? socket.servers : socket.clients)[place] += end.messages;
      }
    }
  }
  std::multimap<uint32_t, OtherTraffic> unlisted;
  for (const auto& [key, socket] : sockets) {
    uint32_t replies = 0;
    for (const auto& [server, answers] : socket.servers) replies += answers;
    const uint32_t answerer = socket.servers.size() == 1 ? socket.servers.begin()->first : kUnknownOwner;
    for (const auto& [client, messages] : socket.clients)
      span.unix_writes.push_back({socket.path, client, answerer, messages, replies});
    for (const auto& [server, answers] : socket.servers) {
      const std::vector<ServiceId>& services = span.owners[server].services;
      for (const auto& [client, messages] : socket.clients) {
        if (client == server) continue;
        // Either end may send a request or an answer in several writes.
        const OtherTraffic call = {.kind = OtherTraffic::Kind::kUnix,
                                   .peer = span.host,
                                   .count = std::min(messages, answers),
                                   .owner = client,
                                   .path = socket.path,
                                   .doubt = services.size() > 1 ? Doubt::kName : Doubt::kConfirmed};
        if (services.empty()) unlisted.emplace(server, call);
        for (const ServiceId service : services) span.other.emplace_back(call).service = service;
      }
    }
  }
  AddCallsToRelays(std::move(unlisted), span);
}

}  // namespace ripplemap
