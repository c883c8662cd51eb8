#include "engine/analyzer/summary.h"

namespace ripplemap {
namespace {

// Anyone can add to a host's traffic from outside the catalog, so only so many peers are told apart.
constexpr size_t kMostOtherEntries = 2000;
constexpr int kLongestSequence = 8;
constexpr float kMostVisits = 20;
constexpr float kEvidenceFromAnswer = 0.5F;  // for each held reply that was waited for

template <typename Map>
auto InKeyOrder(const Map& map) {
  std::vector<std::pair<typename Map::key_type, typename Map::mapped_type>> entries(map.begin(), map.end());
  std::ranges::sort(entries, {}, [](const auto& entry) { return entry.first; });
  return entries;
}

// For each step, how often a request gets to it.
std::vector<float> VisitsPerRequest(const ServiceModel& model) {
  std::vector<float> visits(model.steps().size(), model.service() == kNoService ? 1 : 0);
  if (model.service() == kNoService) return visits;
  std::vector<float> awaited(visits.size());  // as traced from the answer
  model.waits().ForEach([&](Slot channel, const WaitLink& link) {
    if (const size_t step = model.FindStepAfter(channel); step != 0)
      awaited[step] += link.presence.mass_per_anchor();
  });
  for (int round = 0; round < kLongestSequence; ++round) {
    std::vector<float> next(visits.size());
    next[0] = 1;
    for (size_t step = 0; step < visits.size(); ++step) {
      for (const Link& link : model.steps()[step].links()) {
        const size_t to = model.FindStepAfter(link.channel());
        if (to != 0 && link.leads_on())
          next[to] += visits[step] * link.calls_per_anchor() / link.law().share();
      }
    }
    // Repeats make cycles, and links that overlap would swell them without end.
    for (size_t step = 0; step < next.size(); ++step)
      next[step] = std::min(std::max(next[step], awaited[step]), kMostVisits);
    visits = std::move(next);
  }
  return visits;
}

void SummarizeWaits(const ServiceModel& model, const HostFacts& facts, Describe describe,
                    pb::HostSummary& summary) {
  std::vector<Offset> gaps(facts.channels.size());
  const auto add = [&](pb::HostSummary::Link::Tie tie, Slot replier, Slot channel,
                       const Presence& presence) -> auto& {
    pb::HostSummary::Link& out = *summary.add_links();
    out.set_tie(tie);
    out.set_caller(model.service());
    out.set_after(facts.channels.service(replier));
    out.set_callee(facts.channels.service(channel));
    out.set_calls_per_request(presence.mass_per_anchor());
    out.set_error(presence.relative_error());
    describe(channel, out);
    out.set_information(kEvidenceFromAnswer * presence.mass_per_anchor());
    out.set_lag_us(gaps[replier]);
    out.set_sharp(true);
    return out;
  };
  model.waits().ForEach([&](Slot channel, const WaitLink& link) {
    gaps[channel] = std::max(gaps[channel], link.law.mean() - Waits::kLead);
    if (!link.presence.genuine() || !link.peaked) return;
    auto& out = add(pb::HostSummary::Link::AWAITED, channel, channel, link.presence);
    out.set_clear(true);
    out.set_trusted(link.trust.trusted());
    out.set_refuted(link.trust.refuted());
  });
  model.companions().ForEach([&](Slot lead, Slot channel, const CompanionLink& link) {
    if (link.clear) add(pb::HostSummary::Link::BESIDE, lead, channel, link.presence).set_clear(true);
  });
  model.bursts().ForEach([&](Slot channel, Slot next_to, const Presence& presence) {
    add(pb::HostSummary::Link::IN_LINE, next_to, channel, presence).set_clear(true);
  });
}

}  // namespace

bool TrafficCounter::Add(const HostSpan& span) {
  ++spans_;
  for (const Connection& connection : span.inbound) {
    Count& count = inbound_[connection.service];
    ++count.connections;
    count.holds += connection.coin.marked ? 1 : 0;
  }
  for (const Connection& connection : span.outbound) {
    Count& count = outbound_[PairOf(connection.service, connection.peer)];
    ++count.connections;
    count.still_open += connection.duration_us == Connection::kStillOpen ? 1 : 0;
  }
  for (const ReplyTrial& trial : span.reply_trials) {
    if (trial.coin.marked) ++outbound_[PairOf(trial.service, trial.server)].holds;
  }
  bool news = false;
  for (const auto& [flow, count] : outbound_) news |= ever_called_.insert(FirstOf(flow)).second;
  for (const OtherTraffic& other : span.other) {
    OtherKey key(other.kind, other.inbound, other.service, other.peer, other.peer_address, other.server_port);
    if (other.peer == kNoHost && other_.size() >= kMostOtherEntries && !other_.contains(key))
      std::get<Address>(key) = {};
    const auto [entry, added] = other_.try_emplace(key, 0);
    const bool open = other.kind == OtherTraffic::Kind::kOpen;
    entry->second = open ? std::max(entry->second, other.count) : entry->second + other.count;
    news |= added && (open || other.peer != kNoHost);
  }
  return news;
}

void TrafficCounter::Flush(const HostFacts& facts, pb::HostSummary& summary) {
  summary.set_spans(std::exchange(spans_, 0));
  for (const auto& [service, count] : InKeyOrder(inbound_)) {
    pb::HostSummary::Instance& instance = *summary.add_instances();
    instance.set_service(service);
    instance.set_requests(count.connections);
    instance.set_holds(count.holds);
    instance.set_traced(count.traced);
  }
  for (const auto& [key, count] : InKeyOrder(outbound_)) {
    pb::HostSummary::Flow& flow = *summary.add_flows();
    flow.set_service(FirstOf(key));
    flow.set_server(SecondOf(key));
    flow.set_connections(count.connections);
    flow.set_holds(count.holds);
    flow.set_still_open(count.still_open);
    if (const auto path = facts.paths.find(key); path != facts.paths.end()) {
      flow.set_round_trip_us(static_cast<uint32_t>(std::max(path->second.usual_us, 1.0F)));
    }
  }
  inbound_.clear();
  outbound_.clear();
  // Entries stay for one more summary with a count of 0, so that Add() can tell what is new.
  absl::erase_if(other_, [](const auto& entry) { return entry.second == 0; });
  for (auto& [key, count] : other_) {
    const auto& [kind, inbound, service, peer, address, port] = key;
    pb::HostSummary::Other& other = *summary.add_other();
    other.set_kind(static_cast<uint32_t>(kind));
    other.set_inbound(inbound);
    other.set_service(service);
    other.set_peer(peer);
    if (peer == kNoHost || service == kNoService) other.set_peer_address(address.ToString());
    other.set_server_port(port);
    other.set_count(std::exchange(count, 0));
  }
}

void SummarizeLinks(const ServiceModel& model, const HostFacts& facts, Describe describe,
                    pb::HostSummary& summary) {
  const std::vector<float> visits = VisitsPerRequest(model);

  for (size_t step = 0; step < visits.size(); ++step) {
    for (const Link& link : model.steps()[step].links()) {
      const ServiceId callee = facts.channels.service(link.channel());
      if (!link.genuine()) continue;
      pb::HostSummary::Link& out = *summary.add_links();
      out.set_caller(model.service());
      out.set_after(model.steps()[step].after());
      out.set_callee(callee);
      out.set_calls_per_request(visits[step] * link.calls_per_anchor() / link.law().share());
      out.set_calls_per_step(link.calls_per_anchor());
      out.set_error(link.presence().relative_error());
      describe(link.channel(), out);
      out.set_lag_us(link.law().mean());
      out.set_information(visits[step] * link.law().information());
      out.set_clear(link.clear());
      out.set_awaited(link.awaited());
      out.set_sharp(link.law().narrow());
      out.set_trusted(step == 0 || link.trusted());
      out.set_refuted(link.refuted());
      out.set_after_answer(link.after_answer());
      out.set_behind_sibling(Contains(link.doors().suspects(), kSiblingDoor));
      out.set_contested(link.contested());
      out.set_multiple(link.multiple());
      for (Slot neighbour = 0; neighbour < facts.services.size(); ++neighbour) {
        if (Contains(link.doors().suspects(), DoorInto(neighbour)))
          out.add_doors(facts.services.service(neighbour));
      }
    }
  }
  SummarizeWaits(model, facts, describe, summary);
}

}  // namespace ripplemap
