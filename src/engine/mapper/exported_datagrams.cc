#include "engine/mapper/exported_datagrams.h"

#include <algorithm>

#include "engine/mapper/stored_clients.h"

namespace ripplemap {
namespace {

// A port is remembered for this much longer than a client, so that a quiet week opens it to no stranger.
constexpr Micros kLongerForPorts = 7 * kDay;

}  // namespace

void ExportedDatagrams::NoteAnswer(ServiceId service, HostId host, uint32_t port, Micros at) {
  Micros& last = answered_[{service, host, port}];
  last = std::max(last, at);
}

bool ExportedDatagrams::Answers(ServiceId service) const {
  const auto first = answered_.lower_bound({service, 0, 0});
  return first != answered_.end() && std::get<0>(first->first) == service;
}

void ExportedDatagrams::Presume(ServiceId service, const Address& sender, HostId host, uint32_t port,
                                Micros at) {
  if (presumed_.size() >= OutsideClients::kMostEntries && !IsPresumed(service, sender)) return;
  Presumption& presumption = presumed_[{service, sender}];
  presumption.ports.emplace(host, port);
  presumption.last_seen = std::max(presumption.last_seen, at);
}

bool ExportedDatagrams::IsRefuted(ServiceId service, const Address& sender) const {
  const auto found = presumed_.find({service, sender});
  return found != presumed_.end() && std::ranges::all_of(found->second.ports, [&](const auto& port) {
           return Answers(service, port.first, port.second);
         });
}

void ExportedDatagrams::ForgetBefore(Micros instant) {
  std::erase_if(presumed_, [&](const auto& entry) { return entry.second.last_seen < instant; });
  absl::erase_if(answered_, [&](const auto& entry) { return entry.second < instant - kLongerForPorts; });
  for (auto& [service, senders] : unanswered_) senders.ForgetBefore(instant);
  std::erase_if(unanswered_, [](const auto& entry) { return entry.second.empty(); });
}

void ExportedDatagrams::Store(pb::MapperState& state) const {
  for (const auto& [place, last_seen] : answered_) {
    const auto& [service, host, port] = place;
    pb::MapperState::OutsideClient& out = *state.add_answering_ports();
    out.set_service(service);
    out.set_host(host);
    out.set_port(port);
    out.set_last_seen(last_seen);
  }
  for (const auto& senders : unanswered_) {
    senders.second.ForEach([&](const Address& address, const OutsideClients::Entry& entry) {
      (*state.add_unanswered_clients() = StoredClient(address, entry)).set_service(senders.first);
    });
  }
}

void ExportedDatagrams::Load(const pb::MapperState& state, Shard shard) {
  for (const auto& port : state.answering_ports())
    NoteAnswer(port.service(), port.host(), port.port(), port.last_seen());
  for (const auto& sender : state.unanswered_clients()) {
    if (shard.Has(sender.service()))
      AddUnanswered(sender.service(), AddressIn(sender.address()), EntryIn(sender));
  }
}

}  // namespace ripplemap
