#include "engine/mapper/relay_book.h"

#include <utility>

namespace ripplemap {
namespace {

constexpr Micros kLifeOfWish = 3 * kMinute;
constexpr Micros kLifeOfRelay = 40 * kSecond;

}  // namespace

void RelayBook::Add(const pb::HostReport& report) {
  for (const pb::Wish& wish : report.wishes().list()) {
    if (wish.kind() != pb::Wish::RELAYS || !shard_.Has(wish.caller())) continue;
    for (const HostId client : wish.servers()) {
      if (client != kNoHost && hosts_[client].wanted.insert_or_assign(wish.service(), report.span()).second)
        due_.insert(client);
    }
  }
  for (const pb::Relay& relay : report.relays()) {
    if (!shard_.Has(relay.service())) continue;
    hosts_[relay.server()].relays.push_back(relay);
    due_.insert(relay.server());
  }
}

absl::btree_set<HostId> RelayBook::TakeBriefingsDue(Micros now) {
  for (auto& [id, host] : hosts_) {
    std::erase_if(host.relays,
                  [&](const pb::Relay& relay) { return relay.span() < SpanOf(now - kLifeOfRelay); });
    if (absl::erase_if(host.wanted,
                       [&](const auto& wish) { return wish.second < SpanOf(now - kLifeOfWish); }) > 0)
      due_.insert(id);
  }
  return std::exchange(due_, {});
}

void RelayBook::Brief(pb::Briefing& briefing) const {
  const auto host = hosts_.find(briefing.host());
  if (host == hosts_.end()) return;
  for (const auto& [service, span] : host->second.wanted) briefing.add_relay_to(service);
  briefing.mutable_relays()->Add(host->second.relays.begin(), host->second.relays.end());
}

}  // namespace ripplemap
