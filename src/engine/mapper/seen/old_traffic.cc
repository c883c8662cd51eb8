#include "engine/mapper/seen/old_traffic.h"

#include <cmath>
#include <map>
#include <set>

#include "engine/mapper/seen/host_traffic.h"

namespace ripplemap {
namespace {

using OldClient = pb::MapperState::OutsideClient;
using Row = pb::MapperState::Row;

// Old counts faded with this many spans.
constexpr double kSpansAveraged = 180;

Destination SocketIn(const OldClient& client) {
  return {AddressIn(client.server_address()), static_cast<uint16_t>(client.port()), client.udp()};
}

// It is shown until the first new count replaces it.
void SetRate(double count, double seconds, pb::MapperState::Average& average) {
  Rate::Of({static_cast<float>(count), static_cast<float>(seconds)}).Store(average);
}

class Converter {
 public:
  Converter(const Catalog& catalog, pb::MapperState& state) : catalog_(catalog), state_(state) {}

  void Convert() {
    for (HostId id = 0; id < static_cast<HostId>(state_.hosts_size()); ++id) ConvertHost(id);
    if (state_.hosts().empty()) return;
    for (const auto& silent : state_.silent_clients()) {
      const bool udp = udp_services_.contains(silent.service()) && !tcp_services_.contains(silent.service());
      for (const Destination& socket : SocketsOf(silent.service(), udp))
        AddRow(silent.host(), {.side = Side::kWitness, .service = silent.service(), .socket = socket},
               silent.last_seen());
    }
    for (const OldClient& client : state_.outside_clients()) {
      const std::span<const HostId> hosts = catalog_.HostsOf(client.service());
      OldClient copy = client;
      for (const Destination& socket : SocketsOf(client.service(), client.udp())) {
        AddClient(hosts.empty() ? 0 : hosts.front(), client.service(), socket, copy, Doubt::kConfirmed);
        copy.clear_requests_per_s();
        copy.clear_open_connections();
      }
    }
    for (const auto& [clients, doubt] : {std::pair(&state_.socket_clients(), Doubt::kConfirmed),
                                         {&state_.unanswered_socket_clients(), Doubt::kOneWay},
                                         {&state_.socket_clients_beside_agent(), Doubt::kUnanswered}}) {
      for (const OldClient& client : *clients)
        AddClient(client.host(), kNoService, SocketIn(client), client, doubt);
    }
    for (const auto& port : state_.exported_ports()) ConvertPort(port);
    ConvertFormerSockets();
  }

 private:
  // The old stores kept no port, so a client gets a row at each of its service's.
  std::set<Destination> SocketsOf(ServiceId service, bool udp) const {
    const pb::Catalog::Service& entry = catalog_.service(service);
    std::set<Destination> sockets;
    if (entry.port() != 0) sockets.insert({{}, static_cast<uint16_t>(entry.port()), udp});
    for (const pb::Catalog::Listener& listener : entry.listeners()) {
      if (listener.protocol() == (udp ? pb::Catalog::Listener::TCP : pb::Catalog::Listener::UDP)) continue;
      sockets.insert({Address::Parse(listener.address()).value_or(Address()),
                      static_cast<uint16_t>(listener.port()), udp});
    }
    if (sockets.empty()) sockets.insert({.udp = udp});
    return sockets;
  }

  Row& AddRow(HostId host, const FlowKey& key, Micros last_seen, Doubt doubt = Doubt::kConfirmed) {
    while (static_cast<HostId>(state_.hosts_size()) <= host) state_.add_hosts()->set_last_span(-1);
    Row& row = *state_.mutable_hosts(static_cast<int>(host))->add_rows();
    StoreKey(key, *row.mutable_what());
    row.mutable_what()->set_doubt(static_cast<uint32_t>(doubt));
    row.set_reason(static_cast<uint32_t>(doubt));
    row.set_witness(key.side == Side::kWitness);
    row.set_free_bits(key.client.free_bits);
    row.set_last_seen(last_seen);
    row.set_seen_tick(SpanOf(last_seen));
    return row;
  }

  Row& AddClient(HostId host, ServiceId service, const Destination& socket, const OldClient& client,
                 Doubt doubt) {
    const ClientRange range = {AddressIn(client.address()), static_cast<uint8_t>(client.free_bits())};
    Row& row = AddRow(host, {.side = Side::kClient, .service = service, .socket = socket, .client = range},
                      client.last_seen(), doubt);
    row.mutable_what()->set_open_connections(client.open_connections());
    row.set_lately(client.requests_per_s() * 60);
    SetRate(row.lately(), 60, *row.mutable_requests());
    return row;
  }

  void ConvertHost(HostId id) {
    pb::MapperState::Host& host = *state_.mutable_hosts(static_cast<int>(id));
    // Formats before 3 lack some of these.
    const Micros last_end = host.last_span() > 0 ? SpanStart(host.last_span() + 1) : 0;
    host.set_heard(std::max({host.heard(), host.summarized(), last_end}));
    host.set_arrived(host.heard());
    if (static_cast<Sensor>(host.sensor()) != Sensor::kConnections)
      host.set_watched(std::max(host.watched(), host.summarized()));
    for (const pb::MapperState::Flow& flow : host.flows()) {
      const auto& what = flow.what();
      if (what.inbound()) (what.udp() ? udp_services_ : tcp_services_).insert(what.service());
      const bool by_address = what.service() == kNoService || what.port() != 0;
      const Destination named = {AddressIn(what.address()), static_cast<uint16_t>(what.port()), what.udp()};
      bool counted = true;
      for (const Destination& socket : by_address ? std::set{named} : SocketsOf(what.service(), what.udp()))
        ConvertFlow(id, flow, socket, std::exchange(counted, false));
    }
  }

  void ConvertFlow(HostId id, const pb::MapperState::Flow& flow, const Destination& socket, bool counted) {
    const pb::MapperState::Host& host = state_.hosts(static_cast<int>(id));
    const auto& what = flow.what();
    const pb::MapperState::Rate& rate = flow.rate();
    const auto ago = [&](uint64_t spans) {
      return static_cast<int64_t>(host.spans() - std::min(host.spans(), spans));
    };
    const bool outside_udp = what.udp() && what.service() == kNoService;
    const bool answered =
        rate.has_answered_spans() && ago(rate.answered_spans()) * kSpanLength < kSilenceToRemove;
    const bool confirmed = what.inbound() || (outside_udp ? answered : !what.unconfirmed());
    const Doubt reason = what.udp() ? Doubt::kOneWay : Doubt::kNoMessage;
    Row& row =
        AddRow(id,
               {.side = what.inbound() ? Side::kRequests : Side::kCalls,
                .service = what.service(),
                .owner_services = {what.owner().services().begin(), what.owner().services().end()},
                .owner_name = what.owner().name(),
                .socket = socket},
               host.heard() - ago(rate.sign_spans()) * kSpanLength, confirmed ? Doubt::kConfirmed : reason);
    row.mutable_what()->set_unlisted(what.inbound() && what.port() != 0);
    if (what.has_server()) row.mutable_what()->set_peer(what.server());
    if (!what.inbound()) row.set_seen_tick(rate.sign_spans());
    row.set_uncalled_ticks(ago(rate.spans()) - ago(rate.sign_spans()));
    row.set_called_before(rate.requests() > 0 ? row.uncalled_ticks() * kSpanLength : row.last_seen());
    row.set_unconfirmed_ticks(outside_udp ? ago(rate.answered_spans()) - ago(rate.sign_spans())
                                          : static_cast<int64_t>(rate.unconfirmed_for()));
    if (row.unconfirmed_ticks() > 0) row.set_reason(static_cast<uint32_t>(reason));
    row.set_lately(rate.requests());
    if (!counted) return;
    row.mutable_what()->set_open_connections(rate.open_connections());
    const auto faded = [&](uint64_t spans) {
      return std::exp(-static_cast<double>(ago(spans)) / kSpansAveraged);
    };
    const double seconds = std::max(kSpansAveraged * (1 - faded(rate.first_spans())), 1.0) * kSpanSeconds;
    SetRate(rate.requests() * faded(rate.spans()), seconds, *row.mutable_requests());
  }

  void ConvertPort(const pb::MapperState::ExportedPort& port) {
    const Destination socket = {{}, static_cast<uint16_t>(port.port()), true};
    const Doubt doubt = port.last_reply() != 0 || port.beside_agent() ? Doubt::kUnanswered : Doubt::kOneWay;
    for (const OldClient& sender : port.outsiders())
      AddClient(port.host(), port.service(), socket, sender, doubt);
    for (OldClient sender : port.hosts()) {
      sender.set_address(BytesOf(Address::Parse(FirstAddressOf(sender.host())).value_or(Address())));
      AddClient(port.host(), port.service(), socket, sender, doubt).mutable_what()->set_peer(sender.host());
    }
  }

  std::string FirstAddressOf(HostId id) const {
    return catalog_.host(id).addresses().empty() ? "" : catalog_.host(id).addresses(0);
  }

  // Each client that a service had when it lost some sockets may have called any of them.
  void ConvertFormerSockets() {
    std::map<ServiceId, std::map<std::pair<Address, uint16_t>, const OldClient*>> sockets;
    for (const OldClient& lost : state_.former_sockets()) {
      const Destination socket = SocketIn(lost);
      if (socket.address.IsLoopback()) continue;
      const bool usual = socket.address.ToString() == FirstAddressOf(lost.host());
      sockets[lost.service()].try_emplace({usual ? Address() : socket.address, socket.port}, &lost);
    }
    for (const OldClient& client : state_.former_clients()) {
      for (const auto& [place, lost] : sockets[client.service()])
        AddClient(lost->host(), client.service(), {place.first, place.second, lost->udp()}, client,
                  Doubt::kConfirmed);
    }
  }

  const Catalog& catalog_;
  pb::MapperState& state_;
  std::set<ServiceId> udp_services_;
  std::set<ServiceId> tcp_services_;
};

}  // namespace

void ConvertOldTraffic(const Catalog& catalog, pb::MapperState& state) {
  Converter(catalog, state).Convert();
}

}  // namespace ripplemap
