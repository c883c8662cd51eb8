#include "engine/health/window_meter.h"

#include <algorithm>
#include <set>

namespace ripplemap {
namespace {

constexpr size_t kMostUnixServers = 4096;

Channel FromOutside(const Channel& all, uint16_t peer) {
  Channel part = {.udp = all.udp, .recorded_until = all.recorded_until, .peers = {all.peers[peer]}};
  const auto copy = [peer](const std::vector<Message>& from, std::vector<Message>& to) {
    for (const Message& message : from) {
      if (message.peer == peer) to.emplace_back(message).peer = 0;
    }
  };
  copy(all.requests, part.requests);
  copy(all.replies, part.replies);
  return part;
}

}  // namespace

void WindowMeter::Add(ServiceId caller, ServiceId callee, const pb::Exchanges& exchanges) {
  MixExchanges(exchanges, 1, 1, *in_span_[{caller, callee}].mutable_exchanges());
}

void WindowMeter::AddOthers(const HostSpan& span, const EndedPorts* ended) {
  if (!ShowsAnswers(span.sensor)) return;
  AddOutsideClients(span, ended);
  AddUnixCalls(span);
}

void WindowMeter::AddOutsideClients(const HostSpan& span, const EndedPorts* ended) {
  std::set<ServiceId> called;
  for (const Channel& channel : span.channels) {
    if (!channel.inbound) continue;
    const auto peer = std::ranges::find(channel.peers, kNoHost, &Channel::Peer::host);
    if (peer == channel.peers.end()) continue;
    const Channel part = FromOutside(channel, static_cast<uint16_t>(peer - channel.peers.begin()));
    // A timer takes one channel in a span, and a service has several only if it has several owners.
    Add(kOutsideClients, channel.service,
        called.insert(channel.service).second
            ? outside_timers_[channel.service].Count(part, span.span, ended).exchanges()
            : CountMessages(part));
  }
  for (auto timer = outside_timers_.begin(); timer != outside_timers_.end();) {
    bool keep = called.contains(timer->first);
    if (!keep) {
      const pb::Exchanges left = timer->second.CountSilence(span.span, ended);
      keep = left.unanswered() + Waiting(left) > 0;
      if (keep) Add(kOutsideClients, timer->first, left);
    }
    timer = keep ? std::next(timer) : outside_timers_.erase(timer);
  }
}

void WindowMeter::AddUnixCalls(const HostSpan& span) {
  if (unix_servers_.size() > kMostUnixServers) unix_servers_.clear();
  for (const UnixWrites& writes : span.unix_writes) {
    const std::vector<ServiceId>& servers = span.owners[writes.server].services;
    const std::vector<ServiceId>& clients = span.owners[writes.client].services;
    if (servers.size() == 1) unix_servers_[writes.path] = servers[0];
    const auto server = unix_servers_.find(writes.path);
    if (server == unix_servers_.end() || clients.size() != 1 || clients[0] == server->second) continue;
    pb::Exchanges exchanges;
    exchanges.set_requests(static_cast<float>(writes.requests));
    exchanges.set_replies(static_cast<float>(writes.replies));
    exchanges.set_unwatched(true);
    Add(clients[0], server->second, exchanges);
    in_span_[{clients[0], server->second}].set_unix_socket(true);
  }
}

std::optional<pb::Window> WindowMeter::EndSpan(SpanId span) {
  const Micros until = (SpanStart(span) / kWindow + 1) * kWindow;
  if (std::exchange(until_, until) != until) {
    in_window_.clear();
    spans_ = 0;
  }
  ++spans_;
  for (auto& [pair, edge] : in_window_) {
    edge.mutable_exchanges()->clear_waiting();
    edge.mutable_exchanges()->clear_oldest_s();
  }
  const bool is_last = SpanStart(span + 1) == until;
  for (auto& [pair, part] : std::exchange(in_span_, {})) {
    pb::Window::Edge& edge = in_window_[pair];
    edge.set_unix_socket(edge.unix_socket() || part.unix_socket());
    MixExchanges(part.exchanges(), is_last && spans_ == 1 ? kWindow / kSpanLength : 1, 1,
                 *edge.mutable_exchanges());
    edge.mutable_exchanges()->mutable_waiting()->Swap(part.mutable_exchanges()->mutable_waiting());
  }
  if (!is_last) return std::nullopt;
  pb::Window window;
  window.set_until_us(until);
  for (auto& [pair, edge] : std::exchange(in_window_, {})) {
    edge.set_caller(pair.first);
    edge.set_callee(pair.second);
    *window.add_edges() = std::move(edge);
  }
  return window;
}

}  // namespace ripplemap
