#include "engine/mapper/exported_datagrams.h"

#include <algorithm>
#include <utility>

#include "engine/mapper/stored_clients.h"

namespace ripplemap {
namespace {

// A reply is remembered for this much longer than a sender, so that a quiet week opens its port to no
// stranger.
constexpr Micros kLongerForReplies = 7 * kDay;

}  // namespace

bool ExportedDatagrams::AddReply(const Place& place, Micros at) {
  Micros& last = ports_[place].last_reply;
  return std::exchange(last, std::max(last, at)) == 0;
}

bool ExportedDatagrams::AddHost(const Place& place, HostId sender, const OutsideClients::Entry& entry) {
  const auto [known, added] = ports_[place].hosts.try_emplace(sender, entry);
  if (std::pair(entry.last_seen, entry.requests_per_s) >
      std::pair(known->second.last_seen, known->second.requests_per_s))
    known->second = entry;
  return added;
}

bool ExportedDatagrams::AddOutsider(const Place& place, const Address& sender,
                                    const OutsideClients::Entry& entry, Shard shard) {
  OutsideClients& outsiders = ports_[place].outsiders;
  if (!shard.Has(place.service)) outsiders.ForgetBefore(entry.last_seen);
  return outsiders.Add(sender, entry);
}

bool ExportedDatagrams::Replies(const Place& place) const {
  const auto port = ports_.find(place);
  return port != ports_.end() && port->second.replies();
}

bool ExportedDatagrams::Replies(ServiceId service) const {
  bool found = false;
  ForEachPort(service, [&](const Place&, const Port& port) { found |= port.replies(); });
  return found;
}

bool ExportedDatagrams::SendsOneWay(HostId sender, ServiceId service) const {
  bool found = false;
  ForEachPort(service, [&](const Place& place, const Port& port) {
    found |= !WouldShow(place, port) && port.hosts.contains(sender);
  });
  return found;
}

bool ExportedDatagrams::HasOneWayOutsiders(ServiceId service) const {
  bool found = false;
  ForEachPort(service, [&](const Place& place, const Port& port) {
    found |= !WouldShow(place, port) && !port.outsiders.empty();
  });
  return found;
}

void ExportedDatagrams::ForgetBefore(Micros instant) {
  for (auto& [place, port] : ports_) {
    if (port.last_reply < instant - kLongerForReplies) port.last_reply = 0;
    port.outsiders.ForgetBefore(instant);
    std::erase_if(port.hosts, [&](const auto& sender) { return sender.second.last_seen < instant; });
  }
  std::erase_if(ports_, [](const auto& entry) {
    return !entry.second.replies() && entry.second.outsiders.empty() && entry.second.hosts.empty();
  });
}

void ExportedDatagrams::Store(pb::MapperState& state) const {
  for (const auto& [place, port] : ports_) {
    pb::MapperState::ExportedPort& out = *state.add_exported_ports();
    out.set_service(place.service);
    out.set_host(place.host);
    out.set_port(place.port);
    out.set_beside_agent(place.beside_agent);
    out.set_last_reply(port.last_reply);
    port.outsiders.ForEach([&](const Address& address, const OutsideClients::Entry& entry) {
      *out.add_outsiders() = StoredClient(address, entry);
    });
    for (const auto& [sender, entry] : port.hosts)
      (*out.add_hosts() = StoredClient({}, entry)).set_host(sender);
  }
}

void ExportedDatagrams::Load(const pb::MapperState& state, Shard shard) {
  for (const pb::MapperState::ExportedPort& port : state.exported_ports()) {
    const Place place = {port.service(), port.host(), port.port(), port.beside_agent()};
    AddReply(place, port.last_reply());
    for (const auto& sender : port.outsiders())
      AddOutsider(place, AddressIn(sender.address()), EntryIn(sender), shard);
    for (const auto& sender : port.hosts()) AddHost(place, sender.host(), EntryIn(sender));
  }
}

}  // namespace ripplemap
