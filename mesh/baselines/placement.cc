#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "mesh/baselines/baseline.h"

namespace ripplemesh::baselines {
namespace {

// The settings: how many requests make an instance busy.
constexpr std::array<uint64_t, 3> kBusyRequests = {100, 1, 10000};

class Placement final : public Baseline {
 public:
  explicit Placement(const Catalog& catalog) : catalog_(catalog), hosts_(catalog.host_count()) {}

  bool reads_flows() const override { return false; }

  void Analyze(const HostSpan& span, const Flows&) override {
    HostState& host = hosts_[span.host];
    for (const ripplemap::Channel& channel : span.channels) {
      if (channel.inbound) {
        host.requests[channel.service] += channel.requests.size();
      } else {
        host.channels.insert(channel.service);
      }
    }
  }

  std::vector<Ranking> Rank() const override {
    std::vector<Ranking> rankings;
    for (const uint64_t busy : kBusyRequests) {
      rankings.push_back({fmt::format("busy from {} requests", busy)});
      for (ServiceId from = 0; from < catalog_.service_count(); ++from) {
        AddCandidates(from, busy, rankings.back().candidates);
      }
    }
    return rankings;
  }

 private:
  struct HostState {
    absl::flat_hash_map<ServiceId, uint64_t> requests;
    absl::flat_hash_set<ServiceId> channels;
  };

  // The score is the number of hosts that agree.
  void AddCandidates(ServiceId from, uint64_t busy, std::vector<Candidate>& candidates) const {
    std::vector<const HostState*> hosts;
    for (const HostId id : catalog_.HostsOf(from)) {
      const auto requests = hosts_[id].requests.find(from);
      if (requests != hosts_[id].requests.end() && requests->second >= busy) hosts.push_back(&hosts_[id]);
    }
    if (hosts.empty()) return;
    for (const ServiceId to : hosts.front()->channels) {
      if (to != from &&
          std::ranges::all_of(hosts, [&](const HostState* h) { return h->channels.contains(to); })) {
        candidates.push_back({from, to, static_cast<double>(hosts.size())});
      }
    }
  }

  const Catalog& catalog_;
  std::vector<HostState> hosts_;
};

}  // namespace

std::unique_ptr<Baseline> MakePlacement(const Catalog& catalog) {
  return std::make_unique<Placement>(catalog);
}

}  // namespace ripplemesh::baselines
