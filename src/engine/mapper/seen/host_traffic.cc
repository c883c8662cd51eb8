#include "engine/mapper/seen/host_traffic.h"

#include <cmath>
#include <utility>

#include "plumbing/base/port.h"

namespace ripplemap {
namespace {

constexpr float kHoldsMemorySeconds = 45;
// A host whose spans are older than this has a wrong clock, and its counts go by their arrival.
constexpr Micros kOldestCounts = 5 * kMinute;
constexpr uint64_t kTicksKept = kSilenceToRemove / kSpanLength;
constexpr uint64_t kTicksAhead = kMinute / kSpanLength;  // that a client's reports may be of its server's
// How early or late a daily job may be, so that two runs are within kSilenceToRemove.
constexpr Micros kJobsJitter = (kSilenceToRemove - kDay) / 2;
// Two summaries.
constexpr Micros kLongestUncounted = 90 * kSecond;
// One odd beat passes for a hiccup.
constexpr int kBeatsToShowChange = 2;
constexpr uint64_t kLongestUnheldSpans = 3 * kMinute / kSpanLength;
// With fewer requests a service often goes unheld for that long, and the map says nothing of it.
constexpr double kSurelyTriedPerSecond = 8;
constexpr Micros kShortestStop = 15 * kMinute;
constexpr double kCallsMissed = 20;
// A port with more addresses than this is most likely that of calls which the host forwards.
constexpr size_t kFewAddresses = 8;
constexpr const char* kOtherPrograms = "other programs";

bool IsOfProgram(const FlowKey& key) { return key.owner_services.empty() && !key.owner_name.empty(); }

bool IsToOutside(const FlowKey& key) {
  return key.side == Side::kCalls && key.service == kNoService && (key.socket.port != 0 || !key.path.empty());
}

bool IsUnheld(const HostTraffic::Flow& flow) { return flow.untried_spans >= kLongestUnheldSpans; }

bool SameSocket(const FlowKey& a, const FlowKey& b) {
  return a.side == b.side && a.service == b.service && a.socket == b.socket;
}

}  // namespace

double HostTraffic::RequestsPerSecondTo(ServiceId service) const {
  double sum = 0;
  ForEachFlow(Side::kRequests, service,
              [&](const FlowKey&, const Flow& flow) { sum += flow.requests.per_s(); });
  return sum;
}

bool HostTraffic::IsNeverHeld(ServiceId service, absl::FunctionRef<bool(ServiceId)> is_unproved) const {
  bool unheld = true;
  ForEachFlow(Side::kRequests, service, [&](const FlowKey&, const Flow& flow) { unheld &= IsUnheld(flow); });
  return unheld && std::ranges::any_of(flows_, [&](const Row& row) {
           const auto& [key, flow] = row;
           return key.side == Side::kCalls && key.caller() == service && key.service != kNoService &&
                  key.service != service && key.path.empty() && flow.confirmed() &&
                  flow.requests.quiet_s() == 0 && spans >= flow.first_tick + kLongestUnheldSpans &&
                  is_unproved(key.service);
         });
}

Micros HostTraffic::DateOf(SpanId span, Micros now) const {
  if (last_span < 0 || heard == 0) return now;
  const Micros advance = (span - last_span) * kSpanLength;
  // A lateness that lasts becomes the usual one, as fast as time passes.
  const Micros gain = std::clamp<Micros>(now - arrived, 0, kSpanLength);
  return std::clamp(heard + advance + gain, SpanStart(span + 1), now);
}

bool HostTraffic::IsCurrent(Micros now) const {
  return summarized != 0 && summarized >= now - kLongestUncounted;
}

bool HostTraffic::HasCurrentRates(Micros now) const { return rated != 0 && rated >= now - kLongestUncounted; }

SpanId HostTraffic::CountedUntil(Micros now) const {
  if (!HasCurrentRates(now)) return RateSum::kNotCurrent;
  return counted_until != 0 ? counted_until : SpanOf(summarized);
}

bool HostTraffic::HasStopped(const Flow& flow) const {
  const double stops = static_cast<double>(Silence(flow)) / kShortestStop;
  return stops > 1 && flow.lately * stops > kCallsMissed;
}

pb::Lead HostTraffic::LeadOf(const FlowKey& key, const Flow& flow) const {
  const bool timed = key.side == Side::kCalls && key.path.empty() &&
                     (sensor != Sensor::kConnections || flow.open_connections == 0);
  return std::max(flow.leads.lead(), timed || key.socket.udp ? pb::CLIENT_LEADS : pb::UNTIMED);
}

void HostTraffic::Count(const FlowKey& key, bool called) {
  rows_of_programs_ += IsOfProgram(key);
  has_new_clients_ |= key.side == Side::kClient;
  if (!IsToOutside(key)) return;
  Usage& usage = usage_[{key.owner_services, key.owner_name}];
  ++usage.servers;
  usage.idle += !called;
}

HostTraffic::Flows::iterator HostTraffic::Place(FlowKey key, bool called, bool& added) {
  const auto after = flows_.upper_bound(key);
  if (after != flows_.begin()) {
    const auto row = std::prev(after);
    const bool found = key.side == Side::kClient
                           ? SameSocket(row->first, key) && row->first.client.Covers(key.client)
                           : !(row->first < key);
    if (found) return row;
  }
  if (IsOfProgram(key) && rows_of_programs_ >= kMostRowsOfPrograms) key.owner_name = kOtherPrograms;
  if (IsToOutside(key)) {
    const Usage& usage = usage_[{key.owner_services, key.owner_name}];
    if (usage.servers >= kMostServers || (!called && usage.idle >= kMostIdleServers)) {
      key.socket = {.udp = key.socket.udp};
      key.path.clear();
    }
  }
  const size_t before = flows_.size();
  const auto row = flows_.try_emplace(after, std::move(key));
  added = flows_.size() > before;
  if (added) Count(row->first, called);
  return row;
}

HostTraffic::Row& HostTraffic::Add(FlowKey key, const Sighting& sighting, Listener changed) {
  const bool called = sighting.called || sensor == Sensor::kConnections;
  bool added = false;
  Row& row = *Place(std::move(key), called, added);
  Flow& flow = row.second;
  const uint64_t tick = TickOf(row.first.side, sighting.arrived);
  // A time ahead of the arrival is from before a clock was set back.
  const auto is_news = [&](Micros last) {
    return !sighting.late || sighting.at > last || last > sighting.arrived;
  };
  const auto shown = [&] { return std::tuple(flow.doubt, flow.unlisted, flow.reason == Doubt::kName); };
  const auto before = shown();
  if (added) flow.first_tick = tick;
  if (added || is_news(flow.last_seen)) {
    flow.last_seen = sighting.at;
    flow.seen_tick = tick;
    flow.reason = sighting.doubt;
    flow.peer = sighting.peer;
    if (added || !flow.confirmed()) flow.doubt = sighting.doubt;
  }
  if (sighting.doubt == Doubt::kConfirmed) {
    flow.doubt = Doubt::kConfirmed;
    flow.confirmed_tick = flow.seen_tick;
  }
  if (added || (called && is_news(flow.last_called))) {
    const auto since = static_cast<double>(tick - std::min(tick, flow.called_tick)) * kSpanLength;
    flow.lately *= static_cast<float>(std::exp(-since / kShortestStop));
    flow.last_called = called ? sighting.at : 0;
    flow.called_tick = tick;
  }
  flow.unlisted |= sighting.unlisted;
  if (added || before != shown()) changed(row.first);
  return row;
}

void HostTraffic::EndSummary(const pb::HostSummary& summary, Listener changed, RateListener moved) {
  const SpanId until = std::max(last_span + 1, SpanOf(summarized - kOldestCounts));
  const CountedBeats counted(summary, std::exchange(counted_until, until), until);
  beats_in_a_row_ = (counted.goes_on ? beats_in_a_row_ : 0) +
                    std::ranges::count(counted.parts, true, &CountedBeats::Part::ends_beat);
  if (rated == 0 || counted.after_outage || beats_in_a_row_ >= kBeatsToShowChange) rated = summarized;
  for (auto& [key, flow] : flows_) {
    if (key.side == Side::kWitness) break;
    const uint32_t requests = std::exchange(flow.new_requests, 0);
    flow.lately += static_cast<float>(requests);
    if (requests > 0 || flow.new_connections > 0)
      flow.open_connections = std::exchange(flow.new_connections, 0);
    // An open connection with no owner makes suspects of a whole host, so the map must say when it has ended.
    const bool ended = key.side == Side::kCalls && key.owner_unknown() && sensor == Sensor::kOwners &&
                       flow.seen_tick < spans;
    if (ended && std::exchange(flow.open_connections, 0) > 0) changed(key);
    const bool was_unheld = IsUnheld(flow);
    if (key.side == Side::kRequests) {
      flow.holds.Add({static_cast<float>(std::exchange(flow.new_holds, 0)), counted.seconds},
                     kHoldsMemorySeconds);
      flow.untried_spans = std::exchange(flow.newly_tried, false) ? 0 : flow.untried_spans + summary.spans();
    }
    const Rate::Change change = flow.requests.Add(counted, requests, std::exchange(flow.new_by_beat, {}),
                                                  std::exchange(flow.new_margins, {}));
    if (change != Rate::Change::kNone) moved(key, change);
    if (IsUnheld(flow) != was_unheld && RequestsPerSecondTo(key.service) >= kSurelyTriedPerSecond)
      changed(key);
  }
}

void HostTraffic::Confirm(ServiceId service, Listener changed) {
  for (auto row = flows_.lower_bound({.service = service});
       row != flows_.end() && row->first.side == Side::kCalls && row->first.service == service; ++row) {
    if (!row->first.socket.udp) continue;
    row->second.confirmed_tick = spans;
    if (std::exchange(row->second.doubt, Doubt::kConfirmed) != Doubt::kConfirmed) changed(row->first);
  }
}

void HostTraffic::DoubtNewRows(ServiceId service, Micros now, Listener changed) {
  for (const Side side : {Side::kCalls, Side::kClient, Side::kWitness}) {
    for (auto row = flows_.lower_bound({.side = side, .service = service});
         row != flows_.end() && row->first.side == side && row->first.service == service; ++row) {
      Flow& flow = row->second;
      if (!flow.confirmed() || TickOf(side, now) > flow.first_tick + kTicksAhead) continue;
      flow.doubt = flow.reason = Doubt::kName;
      changed(row->first);
    }
  }
}

void HostTraffic::EraseWitnesses(ServiceId service, absl::FunctionRef<bool(const Flow&)> is_spare,
                                 Listener changed) {
  auto row = flows_.lower_bound({.side = Side::kWitness, .service = service});
  while (row != flows_.end() && row->first.service == service) {
    if (!is_spare(row->second)) {
      ++row;
      continue;
    }
    changed(row->first);
    row = flows_.erase(row);
  }
}

void HostTraffic::EraseRows(absl::FunctionRef<bool(const Row&)> is_spare, Listener changed) {
  std::erase_if(flows_, [&](const Row& row) {
    if (!is_spare(row)) return false;
    changed(row.first);
    rows_of_programs_ -= IsOfProgram(row.first);
    return true;
  });
}

// A range has the newest times and the least doubt of its clients, and its rate is counted anew.
void HostTraffic::MergeClients(Flows::iterator first, Flows::iterator end) {
  const std::vector<std::pair<FlowKey, Flow>> rows(first, end);
  flows_.erase(first, end);
  std::vector<ClientRange> ranges;
  for (const auto& [key, flow] : rows) ranges.push_back(key.client);
  ranges = Bounded(std::move(ranges));
  for (auto [key, flow] : rows) {
    key.client = Covering(ranges, key.client);
    const auto [row, added] = flows_.try_emplace(key, flow);
    if (added) continue;
    Flow& range = row->second;
    range.doubt = Surer(range.doubt, flow.doubt);
    range.peer = kNoHost;
    range.last_seen = std::max(range.last_seen, flow.last_seen);
    range.seen_tick = std::max(range.seen_tick, flow.seen_tick);
    range.confirmed_tick = std::max(range.confirmed_tick, flow.confirmed_tick);
    range.requests = {};
  }
}

// Those that have gone longest without a call make way, and first those of calls that are only forwarded.
void HostTraffic::DropSpareSockets() {
  std::map<Destination, uint64_t> ticks;
  ForEachFlow(Side::kClient, kNoService, [&](const FlowKey& key, const Flow& flow) {
    ticks[key.socket] = std::max(ticks[key.socket], flow.seen_tick);
  });
  if (ticks.size() <= kMostSockets) return;
  std::map<std::pair<uint16_t, bool>, size_t> addresses;
  std::map<std::pair<bool, bool>, std::vector<Destination>> kinds;
  for (const auto& [socket, tick] : ticks) {
    ++addresses[{socket.port, socket.udp}];
    kinds[{socket.udp, IsEphemeralPort(socket.port)}].push_back(socket);
  }
  for (auto& [kind, sockets] : kinds) {
    std::ranges::stable_sort(sockets, std::greater(), [&](const Destination& socket) {
      return std::pair(addresses[{socket.port, socket.udp}] <= kFewAddresses, ticks[socket]);
    });
    for (size_t spare = kMostSockets; spare < sockets.size(); ++spare) ticks.erase(sockets[spare]);
  }
  std::erase_if(flows_, [&](const Row& row) {
    return row.first.side == Side::kClient && row.first.service == kNoService &&
           !ticks.contains(row.first.socket);
  });
}

void HostTraffic::BoundClients() {
  if (!std::exchange(has_new_clients_, false) || flows_.size() <= kMostSockets) return;
  DropSpareSockets();
  auto first = flows_.lower_bound({.side = Side::kClient, .service = 0});
  while (first != flows_.end() && first->first.side == Side::kClient) {
    const auto end = std::find_if(first, flows_.end(),
                                  [&](const Row& row) { return !SameSocket(row.first, first->first); });
    if (std::cmp_greater(std::distance(first, end), kMostRanges)) MergeClients(first, end);
    first = end;
  }
}

void HostTraffic::BeginSummary(uint64_t complete_spans, Micros at) {
  const Micros before = std::exchange(summarized, at);
  spans += complete_spans;
  if (before == 0 || at - before - static_cast<Micros>(complete_spans) * kSpanLength <= kLongestUncounted)
    return;
  for (auto& [key, flow] : flows_) {
    const Micros due = flow.last_seen + (at + kJobsJitter - flow.last_seen) / kDay * kDay;
    if (key.side == Side::kWitness || due <= flow.last_seen || due < before - kJobsJitter) continue;
    const uint64_t tick = std::max(flow.seen_tick, TickOf(key.side, at));
    flow.confirmed_tick += tick - std::exchange(flow.seen_tick, tick);
  }
}

void HostTraffic::ForgetOld(Micros now, absl::FunctionRef<bool(ServiceId)> is_here, Listener changed) {
  usage_.clear();
  rows_of_programs_ = 0;
  for (auto row = flows_.begin(); row != flows_.end();) {
    auto& [key, flow] = *row;
    const bool unwatched = key.side == Side::kClient && !IsCurrent(now) && is_here(key.service);
    const uint64_t tick = TickOf(key.side, unwatched ? summarized : now);
    if (tick >= flow.seen_tick + kTicksKept) {
      changed(key);
      row = flows_.erase(row);
      continue;
    }
    if (flow.doubt != flow.reason && tick >= flow.confirmed_tick + kTicksKept) {
      flow.doubt = flow.reason;
      changed(key);
    }
    if (key.side == Side::kCalls) Count(key, flow.last_called != 0);
    ++row;
  }
}

void HostTraffic::Load(const FlowKey& key, const Flow& flow) {
  const auto [row, added] = flows_.try_emplace(key, flow);
  if (added) Count(key, flow.last_called != 0);
  if (std::pair(flow.seen_tick, flow.confirmed()) > std::pair(row->second.seen_tick, row->second.confirmed()))
    row->second = flow;
}

}  // namespace ripplemap
