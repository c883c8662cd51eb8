#include "engine/mapper/chain_book.h"

#include <algorithm>

#include "engine/span/channel_key.h"

namespace ripplemap {
namespace {

constexpr Micros kLongestWait = 2 * kMinute;

}  // namespace

void ChainBook::SetOrigins(HostId client, const pb::Origins& origins, const Catalog& catalog) {
  absl::btree_map<Link, float> links;
  for (const pb::Origin& origin : origins.list()) {
    if (!shard_.Has(origin.caller())) continue;
    for (const HostId server : catalog.HostsOf(origin.service()))
      links[{server, origin.service(), origin.caller()}] = origin.doubt();
  }
  for (const auto& [link, doubt] : by_client_[client]) {
    if (links.contains(link)) continue;
    const auto [server, service, caller] = link;
    by_server_[server].erase({client, service, caller});
    due_.insert(server);
  }
  for (const auto& [link, doubt] : links) {
    const auto [server, service, caller] = link;
    if (std::exchange(by_server_[server][{client, service, caller}], doubt) != doubt) due_.insert(server);
  }
  by_client_[client] = std::move(links);
}

void ChainBook::Add(const pb::Evidence& evidence, HostId host, SpanId span, const Claims& claims) {
  if (claims_of_hosts_.emplace(host, evidence.claim()).second) {
    hosts_of_claims_.emplace(evidence.claim(), host);
    if (claims.Settled(evidence.claim())) due_.insert(host);
  }
  // A mark is followed step by step: the replies that were held must be from a service that is reached.
  const ClaimKey claim = evidence.claim();
  const ClaimKey step_before = ClaimOf(FromOf(claim), ClaimKind::kReaches, ServiceOf(evidence.input()));
  if (KindOf(claim) == ClaimKind::kReaches && !IsInbound(evidence.input()) &&
      claims.Published(step_before) == nullptr)
    return;
  waiting_.push_back({.evidence = evidence, .host = host, .span = span});
}

void ChainBook::Release(const Inventory& inventory, const Claims& claims, Micros now, Ledger& ledger) {
  std::erase_if(waiting_, [&](const Waiting& waiting) {
    const Micros at = SpanStart(waiting.span + 1);
    for (const pb::Origin& origin : waiting.evidence.origins()) {
      if (inventory.host(origin.client()).last_span < waiting.span) return now - at > kLongestWait;
      const auto& links = by_client_[origin.client()];
      const auto link = links.find({waiting.host, origin.service(), origin.caller()});
      if (link == links.end() || link->second > origin.doubt()) return true;
    }
    ledger.Add(waiting.evidence, waiting.host, at, claims);
    return true;
  });
}

void ChainBook::NoteTurned(ClaimKey claim) {
  for (auto entry = hosts_of_claims_.lower_bound({claim, 0});
       entry != hosts_of_claims_.end() && entry->first == claim; ++entry)
    due_.insert(entry->second);
}

void ChainBook::Brief(const Claims& claims, pb::Briefing& briefing) const {
  const HostId host = briefing.host();
  for (auto entry = claims_of_hosts_.lower_bound({host, 0});
       entry != claims_of_hosts_.end() && entry->first == host; ++entry) {
    if (claims.Settled(entry->second)) briefing.add_settled(entry->second);
  }
  const auto links = by_server_.find(host);
  if (links == by_server_.end()) return;
  for (const auto& [link, doubt] : links->second) {
    const auto [client, service, caller] = link;
    pb::Origin& origin = *briefing.add_origins();
    origin.set_client(client);
    origin.set_service(service);
    origin.set_caller(caller);
    origin.set_doubt(doubt);
  }
}

}  // namespace ripplemap
