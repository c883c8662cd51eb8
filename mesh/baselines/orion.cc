#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "mesh/baselines/baseline.h"

namespace ripplemesh::baselines {
namespace {

constexpr size_t kBins = 100;
// Gaps grow as the square of a host's rate, so busy instances have only some of their requests followed.
constexpr double kMostGapsPerSpan = 30000;

using Histogram = std::array<uint32_t, kBins>;

// How many standard deviations the highest smoothed bin is above the mean. 0 with under one gap a bin.
double Spike(const Histogram& counts) {
  if (std::accumulate(counts.begin(), counts.end(), uint64_t{0}) < kBins) return 0;
  double sum = 0;
  double squares = 0;
  double highest = 0;
  for (size_t bin = 0; bin < kBins; ++bin) {
    const double smooth =
        counts[bin == 0 ? 0 : bin - 1] + 2.0 * counts[bin] + counts[std::min(bin + 1, kBins - 1)];
    sum += smooth;
    squares += smooth * smooth;
    highest = std::max(highest, smooth);
  }
  const double mean = sum / kBins;
  const double variance = squares / kBins - mean * mean;
  return variance > 0 ? (highest - mean) / std::sqrt(variance) : 0;
}

class Orion final : public Baseline {
 public:
  Orion(const Catalog& catalog, Micros bin) : catalog_(catalog), bin_(bin), hosts_(catalog.host_count()) {}

  void Analyze(const HostSpan& span, const Flows& flows) override {
    HostState& host = hosts_[span.host];
    std::vector<uint32_t> channel_of;
    channel_of.reserve(flows.outbound.size());
    for (const Flow& out : flows.outbound) {
      channel_of.push_back(host.channels.emplace(out.service, host.channels.size()).first->second);
    }
    for (const ServiceId service : catalog_.ServicesOn(span.host)) {
      Instance& instance = host.instances[service];
      instance.gaps.resize(host.channels.size());
      CountGaps(flows.outbound, channel_of, instance);  // from the requests of the span before
      instance.requests = ChooseRequests(service, flows);
      CountGaps(flows.outbound, channel_of, instance);
    }
  }

  std::vector<Ranking> Rank() const override {
    struct Spikes {
      double sum = 0;
      double highest = 0;
    };
    absl::flat_hash_map<std::pair<ServiceId, ServiceId>, Spikes> pairs;
    for (const HostState& host : hosts_) {
      for (const auto& [from, instance] : host.instances) {
        for (const auto& [to, channel] : host.channels) {
          const double spike = Spike(instance.gaps[channel]);
          if (spike == 0 || to == from) continue;
          Spikes& spikes = pairs[{from, to}];
          spikes = {spikes.sum + spike, std::max(spikes.highest, spike)};
        }
      }
    }
    const std::string bins =
        fmt::format("bins of {:g} ms", static_cast<double>(bin_) / ripplemap::kMillisecond);
    std::vector<Ranking> rankings = {{bins + ", mean of hosts"}, {bins + ", any host"}};
    for (const auto& [pair, spikes] : pairs) {
      const auto instances = static_cast<double>(catalog_.HostsOf(pair.first).size());
      rankings[0].candidates.push_back({pair.first, pair.second, spikes.sum / instances});
      rankings[1].candidates.push_back({pair.first, pair.second, spikes.highest});
    }
    return rankings;
  }

 private:
  struct Instance {
    std::vector<Micros> requests;
    std::vector<Histogram> gaps;  // by channel
  };
  struct HostState {
    absl::flat_hash_map<ServiceId, uint32_t> channels;
    absl::flat_hash_map<ServiceId, Instance> instances;
  };

  Micros Horizon() const { return bin_ * static_cast<Micros>(kBins); }

  std::vector<Micros> ChooseRequests(ServiceId service, const Flows& flows) const {
    const double gaps_each = static_cast<double>(flows.outbound.size() * Horizon()) / ripplemap::kSpanLength;
    const auto requests = static_cast<double>(std::ranges::count(flows.inbound, service, &Flow::service));
    const auto stride = static_cast<size_t>(1 + requests * gaps_each / kMostGapsPerSpan);
    std::vector<Micros> chosen;
    size_t seen = 0;
    for (const Flow& in : flows.inbound) {
      if (in.service == service && seen++ % stride == 0) chosen.push_back(in.start);
    }
    return chosen;
  }

  void CountGaps(const std::vector<Flow>& outbound, const std::vector<uint32_t>& channel_of,
                 Instance& instance) const {
    for (const Micros request : instance.requests) {
      size_t next = std::ranges::lower_bound(outbound, request, {}, &Flow::start) - outbound.begin();
      for (; next < outbound.size() && outbound[next].start < request + Horizon(); ++next) {
        const auto gap = static_cast<uint32_t>(outbound[next].start - request);
        ++instance.gaps[channel_of[next]][gap / static_cast<uint32_t>(bin_)];
      }
    }
  }

  const Catalog& catalog_;
  const Micros bin_;
  std::vector<HostState> hosts_;
};

}  // namespace

std::unique_ptr<Baseline> MakeOrion(const Catalog& catalog, Micros bin) {
  return std::make_unique<Orion>(catalog, bin);
}

}  // namespace ripplemesh::baselines
