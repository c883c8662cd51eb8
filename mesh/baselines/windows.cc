#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "mesh/arrivals/random.h"
#include "mesh/baselines/baseline.h"
#include "mesh/model/semantics.h"

namespace ripplemesh::baselines {
namespace {

// An instance holds in one window of each frame: 1.8% of the time, so that the budget seldom cuts in.
constexpr int64_t kWindowsPerFrame = 55;

// Of the differences between a channel's counts in the following window and in the held one.
struct Sums {
  double sum = 0;
  double squares = 0;
  double pairs = 0;

  // The paired t statistic, on the normal scale so that short and long tests compare.
  double Score() const {
    const double explained = std::min(sum * sum / (pairs * squares), 1 - 1 / pairs);
    return std::copysign(std::sqrt(-pairs * std::log1p(-explained)), sum);
  }
};

class Windows final : public Baseline, public HoldSchedule {
 public:
  Windows(const Catalog& catalog, const std::vector<Host>& clocks, Micros window)
      : catalog_(catalog), clocks_(clocks), window_(window), hosts_(catalog.host_count()) {}

  const HoldSchedule* hold_schedule() const override { return this; }

  bool WantsHold(ServiceId service, HostId host, Micros now) const override {
    const int64_t window = WindowAt(host, now);
    return window == HeldWindow(service, host, window / kWindowsPerFrame);
  }

  void Analyze(const HostSpan& span, const Flows& flows) override {
    HostState& host = hosts_[span.host];
    for (const ServiceId from : catalog_.ServicesOn(span.host)) CountPairs(from, span.host, flows);
    const int64_t unfinished = WindowAt(span.host, ripplemap::SpanStart(span.span + 1)) / kWindowsPerFrame;
    for (auto open = host.open.begin(); open != host.open.end();) {
      const auto [frame, pair] = open->first;
      if (frame >= unfinished) {
        ++open;
        continue;
      }
      Sums& sums = host.sums[pair];
      sums.sum += open->second;
      sums.squares += open->second * open->second;
      host.open.erase(open++);
    }
    host.frames = unfinished - WindowAt(span.host, kSimulationEpoch) / kWindowsPerFrame;
  }

  std::vector<Ranking> Rank() const override {
    absl::flat_hash_map<Pair, Sums> pooled;
    for (const HostState& host : hosts_) {
      for (const auto& [pair, sums] : host.sums) {
        Sums& total = pooled[pair];
        total.sum += sums.sum;
        total.squares += sums.squares;
        total.pairs += static_cast<double>(std::max<int64_t>(host.frames, 1));
      }
    }
    Ranking ranking{fmt::format("window {:g} ms", static_cast<double>(window_) / ripplemap::kMillisecond)};
    for (const auto& [pair, sums] : pooled) {
      if (sums.squares > 0) ranking.candidates.push_back({pair.first, pair.second, sums.Score()});
    }
    return {std::move(ranking)};
  }

 private:
  using Pair = std::pair<ServiceId, ServiceId>;
  struct HostState {
    absl::flat_hash_map<std::pair<int64_t, Pair>, double> open;  // differences, by frame
    absl::flat_hash_map<Pair, Sums> sums;
    int64_t frames = 0;
  };

  int64_t WindowAt(HostId host, Micros now) const {
    const auto read = [&](Micros at) {
      return RecordTime(clocks_[host], kSimulationEpoch, at - kSimulationEpoch);
    };
    const Micros origin = ripplemap::SpanStart(ripplemap::SpanOf(now));
    return (origin + read(now) - read(origin)) / window_;
  }

  // Never a frame's last, so that the following window is in the frame too.
  static int64_t HeldWindow(ServiceId service, HostId host, int64_t frame) {
    Random random(uint64_t{service} << 32 | host, Random::Purpose::kInjector, frame);
    return frame * kWindowsPerFrame + random.Below(kWindowsPerFrame - 1);
  }

  void CountPairs(ServiceId from, HostId id, const Flows& flows) {
    HostState& host = hosts_[id];
    const auto first_in = [&](int64_t window) {
      return std::ranges::lower_bound(flows.outbound, window * window_, {}, &Flow::start);
    };
    for (auto next = flows.outbound.begin(); next != flows.outbound.end();) {
      const int64_t frame = next->start / window_ / kWindowsPerFrame;
      const int64_t held = HeldWindow(from, id, frame);
      for (auto flow = first_in(held), end = first_in(held + 2); flow != end; ++flow) {
        if (flow->service == from) continue;
        host.open[{frame, {from, flow->service}}] += flow->start / window_ == held ? -1 : 1;
      }
      next = first_in((frame + 1) * kWindowsPerFrame);
    }
  }

  const Catalog& catalog_;
  const std::vector<Host>& clocks_;
  const Micros window_;
  std::vector<HostState> hosts_;
};

}  // namespace

std::unique_ptr<Baseline> MakeWindows(const Catalog& catalog, const std::vector<Host>& hosts, Micros window) {
  return std::make_unique<Windows>(catalog, hosts, window);
}

}  // namespace ripplemesh::baselines
