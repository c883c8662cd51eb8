#include "engine/mapper/survey.h"

#include <algorithm>

#include "engine/mapper/for_each_host.h"
#include "engine/span/pool_memory.h"

namespace ripplemap {
namespace {

constexpr Micros kMemory = kDay;
constexpr Micros kFresh = 2 * kMinute;
constexpr float kRateMemorySeconds = 60;
constexpr uint32_t kShortConnectionsNeeded = 3;
constexpr size_t kRoundTripsKept = 31;
constexpr size_t kRoundTripsWanted = 9;

PairKey PairOfLink(const LinkSummary& link) { return PairOf(link.caller(), link.callee()); }

std::pair<std::string, std::string> SitePair(const std::string& a, const std::string& b) {
  return std::minmax(a, b);
}

OtherKey KeyOf(const pb::HostSummary::Other& other) {
  return {static_cast<OtherTraffic::Kind>(other.kind()),
          other.inbound(),
          other.service(),
          other.peer(),
          other.peer_address(),
          other.server_port()};
}

// Folds one summary's counts into moving averages.
class Averager {
 public:
  Averager(const pb::HostSummary& summary, Micros now, bool first)
      : seconds_(static_cast<float>(std::max(summary.spans(), 1U) * kSpanLength) / kSecond), now_(now) {
    const float watched = static_cast<float>(summary.spans_learned() * kSpanLength) / kSecond;
    weight_ = first ? 1 : seconds_ / std::max(seconds_, std::min(watched, seconds_ + kRateMemorySeconds));
  }

  template <typename Rates>
  void Age(Rates& rates) const {
    absl::erase_if(rates, [&](const auto& entry) { return entry.second.last_seen < now_ - kMemory; });
    for (auto& [key, rate] : rates) {
      for (float* average : {&rate.per_s, &rate.holds_per_s, &rate.traced_per_s}) *average *= 1 - weight_;
    }
  }
  void Add(Rate& rate, uint32_t count, uint32_t holds, uint32_t traced) const {
    rate.per_s += weight_ * static_cast<float>(count) / seconds_;
    rate.holds_per_s += weight_ * static_cast<float>(holds) / seconds_;
    rate.traced_per_s += weight_ * static_cast<float>(traced) / seconds_;
    rate.last_seen = now_;
  }

 private:
  float seconds_;
  Micros now_;
  float weight_ = 1;
};

void Index(HostView& view) {
  view.channels.clear();
  for (const auto& [flow, rate] : view.flows) {
    Rate& total = view.channels[FirstOf(flow)];
    total.per_s += rate.per_s;
    total.last_seen = std::max(total.last_seen, rate.last_seen);
  }
  view.pooled_services.clear();
  view.pooled_in.clear();
  view.pooled_out.clear();
  for (const auto& [key, rate] : view.other) {
    if (key.kind != OtherTraffic::Kind::kOpen || key.service == kNoService) continue;
    if (!PoolRemembered(rate.open_since, rate.last_seen, view.summarized)) continue;
    (key.inbound ? view.pooled_in : view.pooled_out).insert(PairOf(key.service, key.peer));
    if (!key.inbound) view.pooled_services.insert(key.service);
  }
}

void Update(HostView& view, const pb::HostSummary& summary, Micros now) {
  const Averager averager(summary, now, view.summarized == 0);
  view.summarized = now;
  view.tick_us = summary.tick_us();
  view.spans_learned = summary.spans_learned();
  averager.Age(view.instances);
  averager.Age(view.flows);
  averager.Age(view.other);
  for (const auto& instance : summary.instances()) {
    averager.Add(view.instances[instance.service()], instance.requests(), instance.holds(),
                 instance.traced());
  }
  for (const auto& flow : summary.flows()) {
    Rate& rate = view.flows[PairOf(flow.service(), flow.server())];
    averager.Add(rate, flow.connections(), flow.holds(), 0);
    rate.path_known = flow.round_trip_us() != 0;
    rate.short_connections =
        std::min(rate.short_connections + flow.connections() - flow.still_open(), kShortConnectionsNeeded);
  }
  for (const auto& other : summary.other()) {
    const OtherKey key = KeyOf(other);
    Rate& rate = view.other[key];
    if (!PoolRemembered(rate.open_since, rate.last_seen, now)) rate.open_since = now;
    averager.Add(rate, other.count(), 0, 0);
    if (key.kind == OtherTraffic::Kind::kOpen) rate.per_s = static_cast<float>(other.count());
  }
  Index(view);
  view.links.assign(summary.links().begin(), summary.links().end());
  std::ranges::stable_sort(view.links, {}, PairOfLink);
}

void StoreRate(const Rate& rate, pb::MapperState::Rate& out) {
  out.set_per_s(rate.per_s);
  out.set_holds_per_s(rate.holds_per_s);
  out.set_traced_per_s(rate.traced_per_s);
  out.set_path_known(rate.path_known);
  out.set_last_seen(rate.last_seen);
  out.set_short_connections(rate.short_connections);
  out.set_open_since(rate.open_since);
}

Rate LoadRate(const pb::MapperState::Rate& rate) {
  return {rate.per_s(),     rate.holds_per_s(),       rate.traced_per_s(), rate.path_known(),
          rate.last_seen(), rate.short_connections(), rate.open_since()};
}

template <typename Rates>
void StoreRates(const Rates& rates, google::protobuf::RepeatedPtrField<pb::MapperState::Host::Entry>& out) {
  for (const auto& [key, rate] : rates) {
    pb::MapperState::Host::Entry& entry = *out.Add();
    entry.set_key(key);
    StoreRate(rate, *entry.mutable_rate());
  }
}

void StoreHost(const HostView& view, pb::MapperState::Host& out) {
  out.set_last_span(view.last_span);
  out.set_summarized(view.summarized);
  out.set_tick_us(view.tick_us);
  out.set_spans_learned(view.spans_learned);
  StoreRates(view.instances, *out.mutable_instances());
  StoreRates(view.flows, *out.mutable_flows());
  for (const auto& [key, rate] : view.other) {
    pb::MapperState::Host::Other& other = *out.add_other();
    pb::HostSummary::Other& what = *other.mutable_what();
    what.set_kind(static_cast<uint32_t>(key.kind));
    what.set_inbound(key.inbound);
    what.set_service(key.service);
    what.set_peer(key.peer);
    what.set_peer_address(key.peer_address);
    what.set_server_port(key.server_port);
    StoreRate(rate, *other.mutable_rate());
  }
  out.mutable_links()->Add(view.links.begin(), view.links.end());
  view.pool_history.Store(out);
}

HostView LoadHost(const pb::MapperState::Host& stored) {
  HostView view{stored.last_span(), stored.summarized(), stored.tick_us(), stored.spans_learned()};
  for (const auto& entry : stored.instances()) view.instances[SecondOf(entry.key())] = LoadRate(entry.rate());
  for (const auto& entry : stored.flows()) view.flows[entry.key()] = LoadRate(entry.rate());
  for (const auto& other : stored.other()) view.other[KeyOf(other.what())] = LoadRate(other.rate());
  view.links.assign(stored.links().begin(), stored.links().end());
  view.pool_history.Load(stored);
  Index(view);
  return view;
}

}  // namespace

Rate HostView::RequestsTo(ServiceId service) const {
  const auto found = instances.find(service);
  return found == instances.end() ? Rate() : found->second;
}

Rate HostView::CallsTo(ServiceId service) const {
  const auto found = channels.find(service);
  return found == channels.end() ? Rate() : found->second;
}

Rate HostView::CallsTo(ServiceId service, HostId server) const {
  const auto found = flows.find(PairOf(service, server));
  return found == flows.end() ? Rate() : found->second;
}

bool HostView::TakesPooledRequests(ServiceId service) const {
  const auto pool = pooled_in.lower_bound(PairOf(service, 0));
  return pool != pooled_in.end() && FirstOf(*pool) == service;
}

FewHosts HostView::PooledInstances(ServiceId service) const {
  FewHosts servers;
  for (auto pool = pooled_out.lower_bound(PairOf(service, 0));
       pool != pooled_out.end() && *pool < PairOf(service, kNoHost); ++pool)
    servers.push_back(SecondOf(*pool));
  return servers;
}

bool HostView::OpensShortConnections(ServiceId service, HostId server) const {
  return CallsTo(service, server).short_connections >= kShortConnectionsNeeded;
}

std::span<const LinkSummary> HostView::LinksOf(ServiceId caller) const {
  return {std::ranges::lower_bound(links, caller, {}, &LinkSummary::caller),
          std::ranges::upper_bound(links, caller, {}, &LinkSummary::caller)};
}

std::span<const LinkSummary> HostView::LinksOf(ServiceId caller, ServiceId callee) const {
  const PairKey pair = PairOf(caller, callee);
  const auto first = std::ranges::lower_bound(links, pair, {}, PairOfLink);
  return {first, std::find_if(first, links.end(),
                              [&](const LinkSummary& link) { return PairOfLink(link) != pair; })};
}

bool HostView::Fresh(Micros now) const { return summarized != 0 && summarized >= now - kFresh; }

void Survey::Absorb(HostReports reports, const Catalog& catalog) {
  ++revision_;
  ForEachHost(reports.size(), [&](size_t i) {
    const pb::HostReport& report = *reports[i];
    HostView& view = hosts_[report.host()];
    if (report.span() != view.last_span + 1) view.pool_history.NoteGap();
    view.last_span = report.span();
    if (report.has_summary()) Update(view, report.summary(), SpanStart(report.span() + 1));
    view.pool_history.Absorb(report, view.pooled_out);
  });
  for (const pb::HostReport* report : reports) LearnRoundTrips(report->host(), report->summary(), catalog);
}

void Survey::LearnRoundTrips(HostId host, const pb::HostSummary& summary, const Catalog& catalog) {
  const std::string& site = catalog.host(host).site();
  for (const auto& flow : summary.flows()) {
    if (flow.round_trip_us() == 0 || flow.server() == kNoHost) continue;
    const std::string& other_site = catalog.host(flow.server()).site();
    if (other_site == site) continue;
    std::vector<uint32_t>& recent = round_trips_[SitePair(site, other_site)];
    // An analyzer repeats its last estimate until new trials come.
    if (recent.size() >= kRoundTripsWanted && flow.holds() == 0) continue;
    if (recent.size() == kRoundTripsKept) recent.erase(recent.begin());
    recent.push_back(flow.round_trip_us());
  }
}

void Survey::JudgePools() {
  // A pool of several connections is busy enough to have shown short ones by now, if it ever will.
  constexpr float kBusyPool = 3;
  constexpr int kPoolsToJudge = 30;
  constexpr int kPoolsForEachException = 100;
  int pools = 0;
  int exceptions = 0;
  for (const HostView& view : hosts_) {
    for (const auto& [key, rate] : view.other) {
      if (key.kind != OtherTraffic::Kind::kOpen || key.inbound || key.service == kNoService ||
          rate.per_s < kBusyPool)
        continue;
      ++pools;
      exceptions += view.OpensShortConnections(key.service, key.peer) ? 0 : 1;
    }
  }
  pools_are_sampled_ = pools >= kPoolsToJudge && exceptions * kPoolsForEachException <= pools;
}

uint32_t Survey::RoundTripUs(const std::string& a, const std::string& b) const {
  const auto found = round_trips_.find(SitePair(a, b));
  if (found == round_trips_.end() || found->second.empty()) return 0;
  std::vector<uint32_t> recent = found->second;
  std::ranges::sort(recent);
  return recent[recent.size() / 4];  // connections that go on after their first reply make too much of it
}

bool Survey::WantsRoundTrip(const std::string& a, const std::string& b) const {
  if (a == b) return false;
  const auto found = round_trips_.find(SitePair(a, b));
  return found == round_trips_.end() || found->second.size() < kRoundTripsWanted;
}

void Survey::Store(pb::MapperState& state) const {
  for (const HostView& view : hosts_) StoreHost(view, *state.add_hosts());
  for (const auto& [sites, recent] : round_trips_) {
    pb::MapperState::RoundTrip& out = *state.add_round_trips();
    out.set_from_site(sites.first);
    out.set_to_site(sites.second);
    out.mutable_recent_us()->Add(recent.begin(), recent.end());
  }
}

void Survey::Load(const pb::MapperState& state) {
  ++revision_;
  hosts_.clear();
  for (const pb::MapperState::Host& stored : state.hosts()) hosts_.push_back(LoadHost(stored));
  JudgePools();
  round_trips_.clear();
  for (const pb::MapperState::RoundTrip& stored : state.round_trips()) {
    round_trips_[{stored.from_site(), stored.to_site()}].assign(stored.recent_us().begin(),
                                                                stored.recent_us().end());
  }
}

}  // namespace ripplemap
