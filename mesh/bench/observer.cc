#include "mesh/bench/observer.h"

#include <algorithm>
#include <atomic>

#include "plumbing/base/clock.h"
#include "plumbing/tasks/in_parallel.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

constexpr size_t kThreads = 16;
constexpr Micros kRestorePatience = 3 * kMinute;

const PieceCopies* FindPiece(const Listing& listing, const PieceId& id) {
  const auto found = listing.host_spans.find({id.span, id.host});
  if (found == listing.host_spans.end()) return nullptr;
  const auto piece = std::ranges::find(found->second.pieces, id, &PieceCopies::id);
  return piece == found->second.pieces.end() ? nullptr : &*piece;
}

bool HasTwoCopies(const Listing& listing) {
  for (const auto& [key, copies] : listing.host_spans) {
    for (const PieceCopies& piece : copies.pieces) {
      if (std::ranges::any_of(piece.holders, [](const auto& batch) { return batch.second.size() < 2; }))
        return false;
    }
  }
  return true;
}

}  // namespace

Observer::Observer(const Testbed& testbed) {
  const pb::Config& config = testbed.client_config();
  for (const auto& [site, links] : DialCollectors(config, testbed.Issue({Role::kOperator, "bench"}))) {
    sites_.try_emplace(site, links);
  }
}

Observer::Totals Observer::Measure() {
  for (auto& [name, site] : sites_) {
    for (const CollectorStatus& status : site.Collectors()) {
      if (status.error.empty()) last_states_[status.name] = status.state;
    }
  }
  Totals totals;
  for (const auto& [name, state] : last_states_) {
    totals.cpu_seconds += state.cpu_seconds();
    totals.stored_bytes += state.stored_bytes();
    totals.stored_records += state.stored_records();
  }
  return totals;
}

Listing Observer::ListOnceCopied(SiteClient& site, SpanId span, const std::vector<std::string>& hosts) {
  const Micros deadline = SystemClock().Steady() + kRestorePatience;
  while (true) {
    Listing listing = site.List(span, span + 1, hosts);
    if (listing.unreachable.size() < 2 && HasTwoCopies(listing)) return listing;
    if (SystemClock().Steady() > deadline) throw Error("span {} still has batches with one copy", span);
    SleepFor(kSecond);
  }
}

uint64_t Observer::VerifySpan(const Agents& agents, const SentSpan& sent) {
  std::map<std::string, Listing> listings;
  std::map<std::string, std::vector<std::string>> hosts;
  for (HostId host = 0; host < sent.digests.size(); ++host)
    hosts[agents.site(host)].push_back(agents.name(host));
  for (const auto& [site, names] : hosts) listings[site] = ListOnceCopied(sites_.at(site), sent.span, names);
  std::atomic<uint64_t> records = 0;
  InParallel(sent.digests.size(), kThreads, [&](HostId host) {
    const std::string& site = agents.site(host);
    const PieceCopies* piece = FindPiece(listings.at(site), {sent.span, agents.name(host), agents.boot()});
    if (piece == nullptr || !piece->complete()) {
      throw Error("span {} of {} was acknowledged but is incomplete", sent.span, agents.name(host));
    }
    uint64_t digest = 0;
    for (const Batch& batch : sites_.at(site).ReadPiece(*piece)) {
      digest += Digest(batch);
      records += batch.flows.size();
      for (const ChannelRecord& channel : batch.channels) records += channel.requests.size();
    }
    if (digest != sent.digests[host])
      throw Error("span {} of {} came back changed", sent.span, agents.name(host));
  });
  return records;
}

uint64_t Observer::Verify(const Agents& agents) {
  uint64_t records = 0;
  for (const SentSpan& sent : agents.sent()) records += VerifySpan(agents, sent);
  return records;
}

}  // namespace ripplemesh::bench
