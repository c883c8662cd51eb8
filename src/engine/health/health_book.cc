#include "engine/health/health_book.h"

#include <algorithm>
#include <tuple>

#include "engine/health/call_counts.h"
#include "engine/health/health_meter.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr uint32_t kFormat = 1;
// Exporters report in bursts, up to a minute apart and some minutes late.
constexpr Micros kLongestSilence = kHealthPeriod + kMinute;
constexpr Micros kLongestLag = 5 * kMinute;
// After this long, a silent host is taken to make no calls.
constexpr Micros kLongestDoubt = 10 * kMinute;
constexpr Micros kLongestGap = kMinute;

pb::HealthPeriod Parsed(const std::string& bytes) {
  pb::HealthPeriod period;
  if (!period.ParseFromString(bytes)) throw Error("the saved health of edges is damaged");
  return period;
}

}  // namespace

uint32_t HealthShardOf(const pb::EdgeCounts& edge, uint32_t shards) {
  return (edge.caller() == kNoService ? edge.callee() : edge.caller()) % shards;
}

void RankEdges(const pb::HealthRequest& request, pb::HealthCounts& counts) {
  auto& edges = *counts.mutable_edges();
  const auto rank = [&](const pb::HealthCounts::Edge* edge) {
    return std::tuple(request.busiest() ? 0 : edge->now().refusals(),
                      edge->day().requests() + edge->day().refusals(),
                      edge->total().requests() + edge->total().refusals(), ~edge->caller(), ~edge->callee());
  };
  const int kept = static_cast<int>(std::min<uint32_t>(request.limit(), edges.size()));
  std::partial_sort(edges.pointer_begin(), edges.pointer_begin() + kept, edges.pointer_end(),
                    [&](const auto* a, const auto* b) { return rank(a) > rank(b); });
  edges.DeleteSubrange(kept, edges.size() - kept);
}

std::string HealthBook::OpenBlock() const {
  pb::HealthPeriod one;
  pb::EdgeCounts& counts = *one.add_edges();
  std::string all;
  for (const auto& [pair, edge] : edges_) {
    if (edge.block.ByteSizeLong() == 0) continue;
    counts.set_caller(pair.first);
    counts.set_callee(pair.second);
    *counts.mutable_counts() = edge.block;
    one.AppendToString(&all);
  }
  return all;
}

void HealthBook::Forget(const Block& block) {
  const pb::HealthPeriod period = Parsed(block.period);
  for (const pb::EdgeCounts& old : period.edges())
    AddCounts(old.counts(), edges_[{old.caller(), old.callee()}].day, -1);
  absl::erase_if(edges_, [](const auto& entry) {
    const pb::CallCounts& day = entry.second.day;
    return day.requests() + day.refusals() + TimedRequests(day) == 0;
  });
}

void HealthBook::Advance(Micros now) {
  const absl::MutexLock lock(&mutex_);
  const Micros before = std::exchange(now_, now);
  if (before == 0) {
    opened_ = now;
    for (auto& [host, latest] : hosts_) latest.heard = now;
  }
  if (blocks_.empty() || now / kBlock > blocks_.rbegin()->first / kBlock) {
    if (before != 0) {
      blocks_.rbegin()->second.period += OpenBlock();
      for (auto& [pair, edge] : edges_) edge.block.Clear();
    }
    blocks_[now];
  }
  if (now > before && now - before <= kLongestGap) blocks_.rbegin()->second.covered += now - before;
  for (; blocks_.begin()->first / kBlock <= (now - kDay) / kBlock; blocks_.erase(blocks_.begin()))
    Forget(blocks_.begin()->second);
  absl::erase_if(hosts_,
                 [now](const auto& entry) { return std::abs(now - entry.second.heard) > kLongestDoubt; });
}

void HealthBook::Add(HostId host, const pb::HealthPeriod& period) {
  const absl::MutexLock lock(&mutex_);
  hosts_[host] = {.heard = now_, .period = period.SerializeAsString()};
  for (const pb::EdgeCounts& counts : period.edges()) {
    Edge& edge = edges_[{counts.caller(), counts.callee()}];
    for (pb::CallCounts* sum : {&edge.block, &edge.day, &edge.total}) AddCounts(counts.counts(), *sum);
  }
}

pb::HealthCounts HealthBook::Read(const pb::HealthRequest& request) const {
  const absl::MutexLock lock(&mutex_);
  pb::HealthCounts counts;
  Micros covered = 0;
  for (const auto& [start, block] : blocks_) covered += block.covered;
  if (!blocks_.empty()) counts.set_day_start_us(blocks_.begin()->first);
  const auto daily = [](Micros time) { return static_cast<double>(kDay) / static_cast<double>(time); };
  absl::flat_hash_map<Pair, pb::HealthCounts::Edge*> wanted;
  for (const auto& [pair, edge] : edges_) {
    if (request.has_service() && pair.first != request.service() && pair.second != request.service())
      continue;
    pb::HealthCounts::Edge& out = *(wanted[pair] = counts.add_edges());
    out.set_caller(pair.first);
    out.set_callee(pair.second);
    *out.mutable_total() = edge.total;
    // Counts come in periods, so their mean is within a tenth only after ten of those.
    if (covered >= 10 * kHealthPeriod) AddCounts(edge.day, *out.mutable_day(), daily(covered));
    // Until then, some hosts have yet to report.
    if (now_ - opened_ > kHealthPeriod + 2 * kSpanLength) out.mutable_now();
  }
  for (const auto& [host, latest] : hosts_) {
    const pb::HealthPeriod period = Parsed(latest.period);
    const bool current = now_ - latest.heard <= kLongestSilence && now_ - period.start_us() <= kLongestLag &&
                         period.covered_us() > 0;
    for (const pb::EdgeCounts& edge : period.edges()) {
      const auto found = wanted.find({edge.caller(), edge.callee()});
      if (found == wanted.end() || !found->second->has_now()) continue;
      current ? AddCounts(edge.counts(), *found->second->mutable_now(), daily(period.covered_us()))
              : found->second->clear_now();
    }
  }
  counts.set_edge_count(counts.edges_size());
  RankEdges(request, counts);
  return counts;
}

std::string HealthBook::Save() const {
  const absl::MutexLock lock(&mutex_);
  pb::SavedHealth saved;
  saved.set_format(kFormat);
  for (const auto& [start, block] : blocks_) {
    pb::HealthPeriod head;
    head.set_start_us(start);
    head.set_covered_us(block.covered);
    saved.add_periods(head.SerializeAsString() + block.period +
                      (start == blocks_.rbegin()->first ? OpenBlock() : ""));
  }
  return saved.SerializeAsString();
}

void HealthBook::Load(const std::string& saved) {
  pb::SavedHealth stored;
  if (!stored.ParseFromString(saved) || stored.format() != kFormat)
    throw Error("the saved health of edges is damaged, or from a later release");
  const absl::MutexLock lock(&mutex_);
  for (const std::string& bytes : stored.periods()) {
    const pb::HealthPeriod period = Parsed(bytes);
    pb::HealthPeriod own;
    for (const pb::EdgeCounts& edge : period.edges()) {
      if (HealthShardOf(edge, shards_) != shard_) continue;
      AddCounts(edge.counts(), edges_[{edge.caller(), edge.callee()}].day);
      *own.add_edges() = edge;
    }
    // Each shard begins a block at its own first round in it.
    const auto same = blocks_.lower_bound(period.start_us() / kBlock * kBlock);
    const bool known = same != blocks_.end() && same->first / kBlock == period.start_us() / kBlock;
    Block& block = known ? same->second : blocks_[period.start_us()];
    block.covered = std::max(block.covered, period.covered_us());
    own.AppendToString(&block.period);
  }
}

}  // namespace ripplemap
