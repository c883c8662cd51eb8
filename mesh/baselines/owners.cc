#include <absl/container/flat_hash_map.h>

#include "mesh/baselines/baseline.h"

namespace ripplemesh::baselines {
namespace {

class Owners final : public Baseline {
 public:
  explicit Owners(const Catalog& catalog) : hosts_(catalog.host_count()) {}

  bool reads_flows() const override { return false; }

  void Analyze(const HostSpan& span, const Flows&) override {
    for (const ripplemap::Channel& channel : span.channels) {
      if (channel.inbound) continue;
      double calls = 0;
      for (const ripplemap::Channel::Peer& peer : channel.peers) calls += peer.requests;
      const std::vector<ServiceId>& services = span.owners[channel.owner].services;
      for (const ServiceId from : services) {
        if (from == channel.service) continue;
        Calls& sum = hosts_[span.host][{from, channel.service}];
        sum.all += calls;
        sum.as_sole_service += services.size() == 1 ? calls : 0;
      }
    }
  }

  // The score is the number of calls seen.
  std::vector<Ranking> Rank() const override {
    Pairs pairs;
    for (const Pairs& host : hosts_) {
      for (const auto& [pair, calls] : host) {
        pairs[pair].all += calls.all;
        pairs[pair].as_sole_service += calls.as_sole_service;
      }
    }
    std::vector<Ranking> rankings = {{"owners with one service"}, {"every service of an owner"}};
    for (const auto& [pair, calls] : pairs) {
      if (calls.as_sole_service > 0)
        rankings[0].candidates.push_back({pair.first, pair.second, calls.as_sole_service});
      rankings[1].candidates.push_back({pair.first, pair.second, calls.all});
    }
    return rankings;
  }

 private:
  struct Calls {
    double all = 0;
    double as_sole_service = 0;
  };
  using Pairs = absl::flat_hash_map<std::pair<ServiceId, ServiceId>, Calls>;

  std::vector<Pairs> hosts_;
};

}  // namespace

std::unique_ptr<Baseline> MakeOwners(const Catalog& catalog) { return std::make_unique<Owners>(catalog); }

}  // namespace ripplemesh::baselines
