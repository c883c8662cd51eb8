#include "engine/mapper/chain_book.h"

#include "engine/span/probe.h"

namespace ripplemap {

void ChainBook::Add(const pb::Probe& probe) {
  probes_[probe.client()].push_back(probe);
  due_.insert(probe.client());
}

void ChainBook::NoteEvidence(ClaimKey claim, HostId host, const Claims& claims) {
  if (!claims_of_hosts_.emplace(host, claim).second) return;
  hosts_of_claims_.emplace(claim, host);
  if (claims.Settled(claim)) due_.insert(host);
}

void ChainBook::NoteTurned(ClaimKey claim) {
  for (auto entry = hosts_of_claims_.lower_bound({claim, 0});
       entry != hosts_of_claims_.end() && entry->first == claim; ++entry)
    due_.insert(entry->second);
}

void ChainBook::Brief(const Claims& claims, Micros now, pb::Briefing& briefing) {
  const HostId host = briefing.host();
  for (auto entry = claims_of_hosts_.lower_bound({host, 0});
       entry != claims_of_hosts_.end() && entry->first == host; ++entry) {
    if (claims.Settled(entry->second)) briefing.add_settled(entry->second);
  }
  std::vector<pb::Probe>& probes = probes_[host];
  std::erase_if(probes, [&](const pb::Probe& probe) { return DueSpan(probe) < SpanOf(now); });
  briefing.mutable_probes()->Add(probes.begin(), probes.end());
}

}  // namespace ripplemap
