#include "mesh/faults/watch/log_audit.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>

#include "mesh/process/wire.h"

namespace ripplemesh {
namespace {

using history::LoggedHold;
using ripplemap::kMinute;
using Exchanges = std::vector<const LoggedExchange*>;
using Instance = std::pair<uint32_t, uint16_t>;  // host and port

// No call that was served takes longer.
constexpr Micros kLongestCall = 30 * ripplemap::kSecond;

Instance CalleeOf(const LoggedExchange& exchange) {
  return {exchange.server_host, exchange.call.request.port};
}
Instance CallerOf(const LoggedExchange& exchange) { return {exchange.client_host, exchange.call.cause.port}; }

int64_t CountBetween(const std::vector<Micros>& sorted, Micros first, Micros last) {
  return std::ranges::upper_bound(sorted, last) - std::ranges::lower_bound(sorted, first);
}

class LogAudit {
 public:
  // Both lists are in order of their starts.
  LogAudit(const Deployment& deployment, const std::vector<LoggedExchange>& exchanges,
           const std::vector<Stall>& stalls);

  // In order of time. Returns whether the logs have the call that was held.
  bool Add(TappedHold& hold);

 private:
  struct Account {
    std::string service;
    bool shakes_hands = false;
    std::vector<Micros> seen;
    std::map<uint32_t, std::vector<Micros>> seen_by_client;
    std::vector<Micros> held;
    absl::flat_hash_map<uint32_t, std::vector<const WireHold*>> holds;  // by the request's ID
  };

  uint32_t HostOf(const SocketName& end, const TappedHold& hold) const;
  Exchanges DelayedBy(const TappedHold& hold) const;
  void Charge(Account& account, const Exchanges& delayed, const WireHold& hold, LoggedHold& logged,
              bool has_one_holder = true) const;

  const Mesh& mesh_;
  const std::vector<Stall>& stalls_;
  std::map<ripplemap::Address, uint32_t> hosts_;
  std::map<Instance, Account> accounts_;
  // By callee, and the client's host and port.
  absl::flat_hash_map<std::tuple<Instance, uint32_t, uint16_t>, Exchanges> connections_;
};

LogAudit::LogAudit(const Deployment& deployment, const std::vector<LoggedExchange>& exchanges,
                   const std::vector<Stall>& stalls)
    : mesh_(deployment.mesh), stalls_(stalls) {
  for (uint32_t host = 0; host < deployment.host_addresses.size(); ++host)
    hosts_[ripplemap::Address::Parse(deployment.host_addresses[host]).value()] = host;
  for (const Service& service : deployment.mesh.services) {
    for (const uint32_t host : service.hosts)
      accounts_[{host, service.port}] = {.service = service.name,
                                         .shakes_hands = service.handshake_turns > 0};
  }
  for (const LoggedExchange& exchange : exchanges) {
    connections_[{CalleeOf(exchange), exchange.client_host, exchange.served.client_port}].push_back(
        &exchange);
    Account& account = accounts_[CalleeOf(exchange)];
    account.seen.push_back(exchange.served.began);
    account.seen_by_client[exchange.client_host].push_back(exchange.served.began);
  }
  for (auto& [instance, account] : accounts_) {
    std::ranges::sort(account.seen);
    for (auto& [client, seen] : account.seen_by_client) std::ranges::sort(seen);
  }
}

// An address of no host is that of a container on the tapped one.
uint32_t LogAudit::HostOf(const SocketName& end, const TappedHold& hold) const {
  const auto found = hosts_.find(end.address);
  return found == hosts_.end() ? hold.host : found->second;
}

// The call whose message was held, and those whose messages followed it on its connection before the release.
Exchanges LogAudit::DelayedBy(const TappedHold& hold) const {
  const WireHold& wire = hold.wire;
  const Instance callee(HostOf(wire.server, hold), wire.server.port);
  const auto connection = connections_.find(std::tuple(callee, HostOf(wire.client, hold), wire.client.port));
  if (connection == connections_.end()) return {};
  const auto sent = [&](const LoggedExchange* exchange) {
    return wire.reply ? exchange->served.ended : exchange->call.began;
  };
  Exchanges open;
  Micros held_sent = 0;
  auto next = std::ranges::lower_bound(connection->second, wire.from - kLongestCall, {},
                                       [](const LoggedExchange* exchange) { return exchange->call.began; });
  for (; next != connection->second.end() && (*next)->call.began < wire.until; ++next) {
    if ((*next)->call.ended != 0 && (*next)->call.ended < wire.from) continue;
    open.push_back(*next);
    if (sent(*next) <= wire.from) held_sent = std::max(held_sent, sent(*next));
  }
  if (held_sent == 0) return open;  // a reply in the handshake, for which they all wait
  std::erase_if(
      open, [&](const auto* exchange) { return sent(exchange) < held_sent || sent(exchange) >= wire.until; });
  // A message that was sent in time may still have been on its way. Those that waited, in the line or at the
  // sender, came out of the line together. But all wait for a handshake.
  if (wire.bytes == 0 || wire.udp || accounts_.at(callee).shakes_hands) return open;
  std::ranges::sort(open, {}, sent);
  open.resize(std::min(open.size(), wire.bytes / (wire.reply ? sizeof(Reply) : sizeof(Request))));
  return open;
}

void LogAudit::Charge(Account& account, const Exchanges& delayed, const WireHold& hold, LoggedHold& logged,
                      bool has_one_holder) const {
  Micros last_seen = hold.until;
  for (const LoggedExchange* exchange : delayed) {
    const bool by_callee = logged.payer() == LoggedHold::CALLEE;
    if (by_callee) last_seen = std::max(last_seen, exchange->served.began);
    std::vector<const WireHold*>& holds =
        account.holds[by_callee ? exchange->call.request.id : exchange->call.cause.id];
    if (!holds.empty() && holds.back() == &hold) continue;
    holds.push_back(&hold);
    if (holds.size() == 1) {
      account.held.push_back(hold.from);
      logged.set_requests(logged.requests() + 1);
      continue;
    }
    Micros total = 0;
    for (const WireHold* each : holds) total += each->length() - StalledDuring(stalls_, *each);
    logged.set_total(std::max(logged.total(), total));
  }
  const Micros minute_began = hold.from - (hold.from + hold.clock_step) % kMinute;
  for (const Micros since : {minute_began, has_one_holder ? hold.from - kMinute : minute_began}) {
    const auto seen = static_cast<double>(std::max<int64_t>(1, CountBetween(account.seen, since, last_seen)));
    logged.set_share(
        std::max(logged.share(), static_cast<double>(CountBetween(account.held, since, hold.from)) / seen));
  }
}

bool LogAudit::Add(TappedHold& hold) {
  const Exchanges delayed = DelayedBy(hold);
  if (delayed.empty()) return false;
  const LoggedExchange& first = *delayed.front();
  Account& callee = accounts_[CalleeOf(first)];
  LoggedHold& logged = *hold.entry.mutable_logged();
  logged.set_callee(callee.service);
  logged.set_caller(accounts_[CallerOf(first)].service);
  logged.set_client_host(first.client_host);
  logged.set_client_calls(CountBetween(callee.seen_by_client[first.client_host], 0, hold.wire.until));
  logged.set_server_host(mesh_.hosts[first.server_host].name);
  if (first.server_host != hold.host) {
    LoggedHold at_callee = logged;
    at_callee.set_payer(LoggedHold::CALLEE);
    Charge(callee, delayed, hold.wire, at_callee, /*has_one_holder=*/false);
    *logged.mutable_at_callee() = at_callee;
    logged.set_payer(LoggedHold::CALLER);
    if (!logged.caller().empty()) Charge(accounts_[CallerOf(first)], delayed, hold.wire, logged);
  } else if (hold.wire.payer) {
    logged.set_payer(LoggedHold::CALLEE);
    Charge(callee, delayed, hold.wire, logged);
  }
  return true;
}

}  // namespace

std::vector<LoggedExchange> ReadExchanges(const Deployment& deployment) {
  absl::flat_hash_map<std::pair<uint16_t, uint32_t>, LoggedExchange> by_name;
  for (const auto& folder : std::filesystem::directory_iterator(deployment.request_logs)) {
    const auto host = static_cast<uint32_t>(std::stoul(folder.path().filename()));
    for (const auto& file : std::filesystem::directory_iterator(folder)) {
      for (const LogEntry& entry : ReadRequestLog(file)) {
        LoggedExchange& exchange = by_name[{entry.request.port, entry.request.id}];
        (entry.served ? exchange.served : exchange.call) = entry;
        (entry.served ? exchange.server_host : exchange.client_host) = host;
      }
    }
  }
  std::vector<LoggedExchange> exchanges;
  for (const auto& [name, exchange] : by_name) {
    if (exchange.call.began != 0 && exchange.served.began != 0) exchanges.push_back(exchange);
  }
  return exchanges;
}

history::LogTotals AuditByLogs(const Deployment& deployment, std::vector<LoggedExchange> exchanges,
                               const std::vector<Stall>& stalls, std::vector<TappedHold>& holds) {
  std::ranges::sort(exchanges, {}, [](const LoggedExchange& exchange) { return exchange.call.began; });
  std::ranges::sort(holds, {}, [](const TappedHold& hold) { return hold.wire.from; });
  LogAudit audit(deployment, exchanges, stalls);
  history::LogTotals totals;
  totals.set_requests(exchanges.size());
  for (TappedHold& hold : holds)
    totals.set_holds_not_found(totals.holds_not_found() + (audit.Add(hold) ? 0 : 1));
  return totals;
}

}  // namespace ripplemesh
