#include "engine/health/health_book.h"

#include <algorithm>
#include <tuple>

#include "engine/health/call_counts.h"
#include "engine/health/change.h"
#include "engine/health/health_meter.h"
#include "engine/pairing/pairing.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr uint32_t kFormat = 2;
// Exporters report in bursts, up to a minute apart and eight minutes late.
constexpr Micros kLongestSilence = kHealthPeriod + kMinute;
constexpr Micros kLongestLag = 8 * kMinute + kLongestSilence;
// A host's silence may be why it has lost a service's lease, so for this long it may still be calling.
constexpr Micros kLongestDoubt = 10 * kMinute;
constexpr Micros kShortestDay = 10 * kHealthPeriod;
constexpr size_t kMostSilentHosts = 3;

pb::HealthPeriod Parsed(const std::string& bytes) {
  pb::HealthPeriod period;
  if (!period.ParseFromString(bytes)) throw Error("the saved health of edges is damaged");
  return period;
}

pb::EdgeCounts& AddEdge(std::pair<ServiceId, ServiceId> pair, Micros covered, pb::HealthPeriod& period) {
  pb::EdgeCounts& edge = *period.add_edges();
  edge.set_caller(pair.first);
  edge.set_callee(pair.second);
  edge.set_covered_us(covered);
  return edge;
}

// In format 1, a block had one time for all edges, even for those that made no call in it.
void CoverEachEdge(std::vector<pb::HealthPeriod>& periods) {
  std::set<std::pair<ServiceId, ServiceId>> pairs;
  for (const pb::HealthPeriod& period : periods) {
    for (const pb::EdgeCounts& edge : period.edges()) pairs.emplace(edge.caller(), edge.callee());
  }
  for (pb::HealthPeriod& period : periods) {
    for (const auto& pair : pairs) AddEdge(pair, period.covered_us(), period);
  }
}

}  // namespace

void RankEdges(const pb::HealthRequest& request, pb::HealthCounts& counts) {
  auto& edges = *counts.mutable_edges();
  const auto rank = [&](const pb::HealthCounts::Edge* edge) {
    // Refusals that are usual, or that have no past to be judged by, come between the grave and the slight.
    const double refusing = edge->now().refusals() > 0 ? 1 : edge->failing() ? 0.9 : 0;
    return std::tuple(request.busiest() ? 0 : std::max(GravityOf(edge->change()), refusing),
                      edge->day().requests() + edge->day().refusals(),
                      edge->total().requests() + edge->total().refusals(), edge->change().usual().requests(),
                      ~edge->caller(), ~edge->callee());
  };
  using Ranked = std::pair<decltype(rank(nullptr)), pb::HealthCounts::Edge*>;
  std::vector<Ranked> ranked;
  ranked.reserve(edges.size());
  for (pb::HealthCounts::Edge& edge : edges) ranked.emplace_back(rank(&edge), &edge);
  const int kept = static_cast<int>(std::min<uint32_t>(request.limit(), edges.size()));
  std::ranges::partial_sort(ranked, ranked.begin() + kept, std::greater<>(), &Ranked::first);
  std::transform(ranked.begin(), ranked.end(), edges.pointer_begin(),
                 [](const Ranked& one) { return one.second; });
  edges.DeleteSubrange(kept, edges.size() - kept);
}

bool HealthBook::IsCurrent(const Host& host) const {
  return host.report != 0 && std::abs(now_ - host.heard) <= kLongestSilence;
}

bool HealthBook::HasPaused(HostId host) const {
  const auto found = pulses_.find(host);
  return found != pulses_.end() && found->second.steady && found->second.heard != 0 &&
         now_ - found->second.heard > kHealthPeriod;
}

bool HealthBook::IsListed(HostId host) const {
  return host < catalog_->host_count() && !catalog_->host(host).retired();
}

HealthBook::Cover HealthBook::CoverOf(Pair pair, const Edge& edge) const {
  Cover cover;
  const Host unheard = {.heard = opened_};
  const auto find = [&](HostId id) -> const Host& {
    mutex_.AssertHeld();
    const auto found = hosts_.find(id);
    return found == hosts_.end() ? unheard : found->second;
  };
  const auto await = [&](HostId id, const Host& host, bool current) {
    if (current) {
      cover.current.push_back(id);
      cover.until = cover.until == 0 ? host.until : std::min(cover.until, host.until);
      cover.report = std::min(cover.report, host.report);
      cover.resumed = std::max(cover.resumed, host.resumed);
      cover.blind = std::max(cover.blind, host.blind);
    } else if (cover.silent.size() < kMostSilentHosts && std::ranges::count(cover.silent, id) == 0) {
      cover.silent.push_back(id);
    }
  };
  const bool is_service = pair.first != kNoService;
  if (pair.first < catalog_->service_count()) {
    for (const HostId id : catalog_->HostsOf(pair.first)) await(id, find(id), IsCurrent(find(id)));
  }
  for (const auto& [id, called] : edge.callers) {
    const Host& host = find(id);
    const bool may_call =
        called >= host.until && IsListed(id) && now_ - host.heard <= (is_service ? kLongestDoubt : kDay);
    if (IsCurrent(host) || may_call) await(id, host, IsCurrent(host));
  }
  if (!is_service && !unheard_.empty()) await(*unheard_.begin(), unheard, false);
  return cover;
}

void HealthBook::Settle(Pair pair, Edge& edge) {
  const Cover cover = CoverOf(pair, edge);
  const bool covered = cover.silent.empty() && cover.until != 0;
  if (covered && edge.pending_from != 0 && cover.resumed <= edge.pending_after) {
    if (cover.report <= edge.pending_after || cover.until <= edge.pending_from) return;
    edge.pending.set_blind_periods(cover.blind > edge.pending_after ? 1 : 0);
    for (Sum* sum : {&edge.block, &edge.day}) {
      AddCounts(edge.pending, sum->counts);
      sum->covered += cover.until - edge.pending_from;
    }
  }
  edge.pending.Clear();
  edge.pending_from = covered ? cover.until : 0;
  edge.pending_after = reports_;
}

// Its host has been seen not to make the call until now.
HealthBook::Edge& HealthBook::NewEdge(Pair pair, HostId host) {
  Edge& edge = edges_[pair];
  for (auto& [start, block] : blocks_) {
    const auto idle = block.covered.find(host);
    if (idle == block.covered.end()) continue;
    pb::HealthPeriod one;
    AddEdge(pair, idle->second, one);
    one.AppendToString(&block.period);
    edge.day.covered += idle->second;
  }
  return edge;
}

std::string HealthBook::OpenBlock() const {
  pb::HealthPeriod one;
  std::string all;
  for (const auto& [pair, edge] : edges_) {
    one.Clear();
    pb::EdgeCounts& counts = AddEdge(pair, edge.block.covered, one);
    *counts.mutable_counts() = edge.block.counts;
    for (const auto& [id, called] : edge.callers) {
      const auto host = hosts_.find(id);
      if (host == hosts_.end() || called >= host->second.until) counts.add_hosts(id);
    }
    one.AppendToString(&all);
  }
  return all;
}

void HealthBook::Forget(const Block& block) {
  const pb::HealthPeriod period = Parsed(block.period);
  for (const pb::EdgeCounts& old : period.edges()) {
    Sum& day = edges_[{old.caller(), old.callee()}].day;
    AddCounts(old.counts(), day.counts, -1);
    day.covered -= old.covered_us();
  }
  const Micros start = blocks_.begin()->first;
  const bool loaded_lately = opened_ >= start;
  for (auto& [pair, edge] : edges_) {
    std::erase_if(edge.callers, [&](const auto& caller) {
      return caller.second == 0 ? !loaded_lately : caller.second < start;
    });
  }
  absl::erase_if(hosts_, [&](const auto& entry) { return entry.second.heard < start; });
  absl::erase_if(pulses_, [&](const auto& entry) { return entry.second.heard < start; });
  absl::erase_if(edges_, [](const auto& entry) {
    const pb::CallCounts& day = entry.second.day.counts;
    return day.requests() + day.refusals() == 0 && entry.second.callers.empty();
  });
  // The other blocks still have the idle time of the edges that went.
  for (auto& [began, other] : blocks_) {
    pb::HealthPeriod all = Parsed(other.period);
    pb::HealthPeriod kept;
    for (pb::EdgeCounts& edge : *all.mutable_edges()) {
      if (edges_.contains({edge.caller(), edge.callee()})) *kept.add_edges() = std::move(edge);
    }
    other.period = kept.SerializeAsString();
  }
}

void HealthBook::Advance(Micros now, std::shared_ptr<const Catalog> catalog,
                         absl::FunctionRef<SpanId(HostId)> last_span) {
  const absl::MutexLock lock(&mutex_);
  catalog_ = std::move(catalog);
  const Micros before = std::exchange(now_, now);
  if (before == 0) {
    opened_ = now;
    for (auto& [id, host] : hosts_) host.heard = now;
  }
  for (HostId host = 0; now - opened_ <= kHealthPeriod && host < catalog_->host_count(); ++host) {
    if (last_span(host) >= 0 && SpanStart(last_span(host)) > saved_at_ - kLongestSilence)
      unheard_.insert(host);
  }
  for (auto host = unheard_.begin(); host != unheard_.end();) {
    const bool awaited =
        !hosts_.contains(*host) && IsListed(*host) && now - SpanStart(last_span(*host)) < kDay;
    host = awaited ? std::next(host) : unheard_.erase(host);
  }
  for (auto& [pair, edge] : edges_) Settle(pair, edge);
  changes_.Advance(now);
  if (blocks_.empty() || now / kBlock > blocks_.rbegin()->first / kBlock) {
    if (before != 0) {
      blocks_.rbegin()->second.period += OpenBlock();
      for (auto& [pair, edge] : edges_) edge.block = {};
    }
    blocks_[now];
  }
  while (blocks_.begin()->first / kBlock <= (now - kDay) / kBlock)
    Forget(blocks_.extract(blocks_.begin()).mapped());
}

void HealthBook::Add(HostId id, const pb::HealthPeriod& period, Micros heard) {
  if (period.covered_us() <= 0) return;
  const absl::MutexLock lock(&mutex_);
  Host& host = hosts_[id];
  const Micros until = period.start_us() + period.covered_us();
  // The counts stand for a few incomplete spans among theirs too.
  const bool goes_on = until > host.until && until - host.until <= kLongestSilence;
  const Micros length = goes_on ? until - host.until : period.covered_us();
  ++reports_;
  host = {.heard = heard,
          .until = until,
          .report = reports_,
          .resumed = goes_on ? host.resumed : reports_,
          .blind = period.misses_timeouts() ? reports_ : host.blind,
          .periods = std::move(host.periods)};
  std::erase_if(host.periods,
                [&](const auto& old) { return old.first >= until || old.first < until - kLongestLag; });
  if (period.covered_us() >= kHealthPeriod / 2) host.periods[until] = period.SerializeAsString();
  for (const pb::EdgeCounts& counts : period.edges()) {
    const Pair pair = {counts.caller(), counts.callee()};
    const auto found = edges_.find(pair);
    const bool is_new = found == edges_.end();
    if (is_new && counts.suspected()) continue;
    Edge& edge = is_new ? NewEdge(pair, id) : found->second;
    if (is_new) {
      edge.pending_from = until - length;
      edge.pending_after = reports_;
    }
    if (!counts.suspected()) edge.callers[id] = until;
    // The counters of the book before this one may have had an earlier period.
    if (opened_ != 0 && until > opened_) AddCounts(counts.counts(), edge.total);
    AddCounts(counts.counts(), edge.pending,
              static_cast<double>(length) / static_cast<double>(period.covered_us()));
  }
  if (!blocks_.empty()) blocks_.rbegin()->second.covered[id] += period.covered_us();
}

void HealthBook::Add(HostId id, const pb::Window& window, Micros heard) {
  const absl::MutexLock lock(&mutex_);
  changes_.Add(id, window, heard);
  pulses_[id].heard = heard;
}

void HealthBook::SetSensor(HostId id, Sensor sensor) {
  const absl::MutexLock lock(&mutex_);
  pulses_[id].steady = ShowsAnswers(sensor);
}

pb::HealthCounts HealthBook::Read(const pb::HealthRequest& request) const {
  const absl::MutexLock lock(&mutex_);
  pb::HealthCounts counts;
  const bool only_changes = request.changed() || !request.around().empty();
  only_changes ? changes_.Read(request, counts) : ReadCounts(request, counts);
  counts.set_edge_count(counts.edges_size());
  RankEdges(request, counts);
  if (only_changes || request.busiest()) return counts;
  for (pb::HealthCounts::Edge& edge : *counts.mutable_edges()) {
    if (const pb::Change* change = changes_.Find(edge.caller(), edge.callee()))
      *edge.mutable_change() = *change;
  }
  return counts;
}

// An edge gets its `change` only if the ranking needs it.
void HealthBook::ReadCounts(const pb::HealthRequest& request, pb::HealthCounts& counts) const {
  if (!blocks_.empty()) counts.set_day_start_us(blocks_.begin()->first);
  const auto daily = [](Micros time) { return static_cast<double>(kDay) / static_cast<double>(time); };
  std::map<std::pair<HostId, Micros>, absl::flat_hash_map<Pair, pb::HealthCounts::Edge*>> wanted;
  for (const auto& [pair, edge] : edges_) {
    if (request.has_service() && pair.first != request.service() && pair.second != request.service())
      continue;
    pb::HealthCounts::Edge& out = *counts.add_edges();
    out.set_caller(pair.first);
    out.set_callee(pair.second);
    *out.mutable_total() = edge.total;
    const pb::Change* change = changes_.Find(pair.first, pair.second);
    if (change != nullptr && change->kind() != pb::Change::NONE) *out.mutable_change() = *change;
    if (edge.day.covered >= kShortestDay)
      AddCounts(edge.day.counts, *out.mutable_day(), daily(edge.day.covered));
    if (!catalog_) continue;
    // Now is the last period that all of its hosts have reported.
    const Cover cover = CoverOf(pair, edge);
    std::set<HostId> silent(cover.silent.begin(), cover.silent.end());
    for (const HostId id : cover.current) {
      if (hosts_.at(id).periods.contains(cover.until) && !HasPaused(id)) {
        wanted[{id, cover.until}][pair] = &out;
      } else if (silent.size() < kMostSilentHosts) {
        silent.insert(id);
      }
    }
    out.mutable_silent_hosts()->Assign(silent.begin(), silent.end());
    if (silent.empty()) out.mutable_now();
  }
  for (const auto& [place, edges] : wanted) {
    const pb::HealthPeriod period = Parsed(hosts_.at(place.first).periods.at(place.second));
    for (const auto& [pair, out] : edges) {
      if (period.misses_timeouts() && out->has_now()) out->mutable_now()->set_blind_periods(1);
    }
    for (const pb::EdgeCounts& edge : period.edges()) {
      const auto found = edges.find({edge.caller(), edge.callee()});
      if (found == edges.end()) continue;
      pb::HealthCounts::Edge& out = *found->second;
      if (edge.counts().refusals() + edge.counts().unsure_refusals() > 0) out.set_failing(true);
      if (out.has_now()) AddCounts(edge.counts(), *out.mutable_now(), daily(period.covered_us()));
    }
  }
}

std::string HealthBook::Save() const {
  const absl::MutexLock lock(&mutex_);
  pb::SavedHealth saved;
  saved.set_format(kFormat);
  saved.set_saved_at_us(unheard_.empty() ? now_ : saved_at_);
  saved.set_usual(changes_.Save());
  for (const auto& [start, block] : blocks_) {
    pb::HealthPeriod head;
    head.set_start_us(start);
    for (const auto& [id, covered] : block.covered) {
      pb::HealthPeriod::Host& host = *head.add_hosts();
      host.set_host(id);
      host.set_covered_us(covered);
    }
    saved.add_periods(head.SerializeAsString() + block.period +
                      (start == blocks_.rbegin()->first ? OpenBlock() : ""));
  }
  return saved.SerializeAsString();
}

void HealthBook::Load(const std::string& saved) {
  pb::SavedHealth stored;
  if (!stored.ParseFromString(saved) || stored.format() == 0 || stored.format() > kFormat)
    throw Error("the saved health of edges is damaged, or from a later release");
  std::vector<pb::HealthPeriod> periods;
  for (const std::string& bytes : stored.periods()) periods.push_back(Parsed(bytes));
  if (stored.format() == 1) CoverEachEdge(periods);
  const absl::MutexLock lock(&mutex_);
  changes_.Load(stored.usual(), shard_, shards_);
  saved_at_ = blocks_.empty() ? stored.saved_at_us() : std::min(saved_at_, stored.saved_at_us());
  for (const pb::HealthPeriod& period : periods) {
    pb::HealthPeriod own;
    for (const pb::EdgeCounts& counts : period.edges()) {
      if (HealthShardOf(counts.caller(), counts.callee(), shards_) != shard_) continue;
      Edge& edge = edges_[{counts.caller(), counts.callee()}];
      AddCounts(counts.counts(), edge.day.counts);
      edge.day.covered += counts.covered_us();
      if (&period == &periods.back()) {
        for (const HostId host : counts.hosts()) edge.callers[host] = 0;
      }
      *own.add_edges() = counts;
    }
    // Each shard begins a block at its own first round in it.
    const auto same = blocks_.lower_bound(period.start_us() / kBlock * kBlock);
    const bool known = same != blocks_.end() && same->first / kBlock == period.start_us() / kBlock;
    Block& block = known ? same->second : blocks_[period.start_us()];
    for (const pb::HealthPeriod::Host& host : period.hosts())
      block.covered[host.host()] = std::max(block.covered[host.host()], host.covered_us());
    own.AppendToString(&block.period);
  }
}

}  // namespace ripplemap
