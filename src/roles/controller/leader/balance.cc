#include "roles/controller/leader/balance.h"

#include <algorithm>
#include <tuple>
#include <vector>

namespace ripplemap::controller {
namespace {

// As multiples of the mean load.
constexpr double kTooHeavy = 1.3;
constexpr double kLightEnough = 1.15;
// Records a second that take a small part of one core.
constexpr double kTrifling = 20'000;

class Balancer {
 public:
  Balancer(std::span<const std::string> sites, std::span<Placement> hosts)
      : sites_(sites), loads_(sites.size()) {
    for (Placement& host : hosts) {
      heaviest_first_.push_back(&host);
      mean_ += host.load / static_cast<double>(sites.size());
      if (host.detector != Placement::kNowhere) loads_[host.detector] += host.load;
    }
    std::ranges::stable_sort(heaviest_first_, std::greater<>(), &Placement::load);
  }

  void PlaceOrphans() {
    for (Placement* host : heaviest_first_) {
      const bool stranded = IsUnfit(*host, host->detector) && host->unfit.size() < loads_.size();
      if (host->detector == Placement::kNowhere || stranded) Move(*host, BestFor(*host));
    }
  }

  // Hosts that can go to their own site go first.
  void Relieve(size_t detector) {
    if (loads_[detector] <= std::max(kTooHeavy * mean_, kTrifling)) return;
    for (const bool only_home : {true, false}) {
      for (Placement* host : heaviest_first_) {
        if (loads_[detector] <= kLightEnough * mean_) return;
        if (host->detector != detector) continue;
        const size_t to = BestFor(*host);
        const double after = loads_[to] + host->load;
        const bool helps =
            after <= kLightEnough * mean_ || (!only_home && after * kLightEnough < loads_[detector]);
        if (helps && (!only_home || sites_[to] == host->site)) Move(*host, to);
      }
    }
  }

 private:
  static bool IsUnfit(const Placement& host, size_t detector) {
    return std::ranges::count(host.unfit, detector) > 0;
  }

  size_t BestFor(const Placement& host) const {
    const auto cost = [&](size_t detector) {
      const bool at_home =
          sites_[detector] == host.site && loads_[detector] + host.load <= kLightEnough * mean_;
      return std::tuple(IsUnfit(host, detector), !at_home, loads_[detector]);
    };
    size_t best = 0;
    for (size_t detector = 1; detector < loads_.size(); ++detector) {
      if (cost(detector) < cost(best)) best = detector;
    }
    return best;
  }

  void Move(Placement& host, size_t to) {
    if (host.detector != Placement::kNowhere) loads_[host.detector] -= host.load;
    loads_[to] += host.load;
    host.detector = to;
  }

  std::span<const std::string> sites_;
  std::vector<double> loads_;
  std::vector<Placement*> heaviest_first_;
  double mean_ = 0;
};

}  // namespace

void Balance(std::span<const std::string> detector_sites, std::span<Placement> hosts) {
  if (detector_sites.empty()) return;
  Balancer balancer(detector_sites, hosts);
  balancer.PlaceOrphans();
  for (size_t detector = 0; detector < detector_sites.size(); ++detector) balancer.Relieve(detector);
}

}  // namespace ripplemap::controller
