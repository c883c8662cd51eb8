#include "engine/mapper/plans/briefer.h"

#include <algorithm>
#include <utility>

#include "engine/span/due_span.h"

namespace ripplemap {
namespace {

// An analyzer repeats its wishes once a minute.
constexpr Micros kLifeOfWish = 3 * kMinute;

}  // namespace

void Briefer::SetCatalog(const Catalog& catalog) {
  hosts_.resize(std::max(hosts_.size(), catalog.host_count()));
  for (HostId host = 0; host < catalog.host_count(); ++host) due_.insert(host);
}

void Briefer::Add(const pb::HostReport& report) {
  hosts_[report.host()].last_span = report.span();
  for (const pb::Relay& relay : report.relays()) {
    if (!shard_.Has(relay.service())) continue;
    hosts_[relay.server()].relays.push_back(relay);
    due_.insert(relay.server());
  }
  for (const pb::Wish& wish : report.wishes().list()) {
    if (wish.kind() != pb::Wish::RELAYS || !shard_.Has(wish.caller())) continue;
    for (const HostId client : wish.servers()) {
      if (client != kNoHost &&
          relays_wanted_.insert_or_assign({client, wish.service()}, report.span()).second)
        due_.insert(client);
    }
  }
}

std::vector<pb::Briefing> Briefer::TakeBriefings(const Catalog& catalog, Micros now, Claims& claims,
                                                 Dependencies& dependencies) {
  for (const ServiceId service : dependencies.open_tests().TakeNewlyBriefed())
    MakeDue(catalog.HostsOf(service));
  for (const ClaimKey key : claims.TakeReopenedOrSettled()) {
    const std::span<const HostId> hosts = catalog.HostsOf(FromOf(key));
    due_.insert(hosts.begin(), hosts.end());
  }
  absl::erase_if(relays_wanted_, [&](const auto& wish) {
    const bool lapsed = wish.second < SpanOf(now - kLifeOfWish);
    if (lapsed) due_.insert(wish.first.first);
    return lapsed;
  });
  std::vector<pb::Briefing> briefings;
  for (const HostId host : std::exchange(due_, {})) {
    pb::Briefing& briefing = briefings.emplace_back(BriefingOf(host, catalog, now, claims));
    for (const ServiceId service : catalog.ServicesOn(host))
      dependencies.open_tests().Brief(service, briefing);
    std::sort(briefing.mutable_settled()->begin(), briefing.mutable_settled()->end());
  }
  return briefings;
}

pb::Briefing Briefer::BriefingOf(HostId id, const Catalog& catalog, Micros now, const Claims& claims) {
  Host& host = hosts_[id];
  pb::Briefing briefing;
  briefing.set_host(id);
  for (const ServiceId service : catalog.ServicesOn(id)) {
    for (auto entry = claims.all().lower_bound(ClaimOf(service, ClaimKind::kCalls, 0));
         entry != claims.all().end() && FromOf(entry->first) == service; ++entry) {
      const auto& [key, claim] = *entry;
      if (IsTested(KindOf(key)) && !claim.has_removal() && !claim.retest_due()) briefing.add_settled(key);
    }
  }
  // An analyzer runs some seconds behind the clock, or much longer if it has failed.
  const SpanId done = std::max(host.last_span, SpanOf(now - kMinute));
  std::erase_if(host.relays, [done](const pb::Relay& relay) { return DueSpan(relay) <= done; });
  briefing.mutable_relays()->Add(host.relays.begin(), host.relays.end());
  for (auto wish = relays_wanted_.lower_bound({id, 0});
       wish != relays_wanted_.end() && wish->first.first == id; ++wish)
    briefing.add_relay_to(wish->first.second);
  return briefing;
}

}  // namespace ripplemap
