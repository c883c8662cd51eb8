#include "roles/controller/leader/balance.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <vector>

namespace ripplemap::controller {
namespace {

class Balancing : public testing::Test {
 protected:
  Balancing() {
    std::mt19937 random(1);
    std::lognormal_distribution<double> load(6, 1.5);
    for (size_t i = 0; i < 1500; ++i) hosts_.push_back({sites_[i % 3], load(random)});
    Balance(detectors_, hosts_);
  }

  double HeaviestOverMean() const {
    std::vector<double> loads(detectors_.size());
    for (const Placement& host : hosts_) loads.at(host.detector) += host.load;
    return std::ranges::max(loads) * static_cast<double>(loads.size()) /
           std::reduce(loads.begin(), loads.end());
  }

  size_t MovesToBalance() {
    const std::vector<Placement> before = hosts_;
    Balance(detectors_, hosts_);
    size_t moves = 0;
    for (size_t i = 0; i < hosts_.size(); ++i) moves += hosts_[i].detector != before[i].detector ? 1 : 0;
    return moves;
  }

  const std::vector<std::string> sites_ = {"a", "b", "c"};
  std::vector<std::string> detectors_ = {"a", "b", "c", "a", "b", "c"};
  std::vector<Placement> hosts_;
};

TEST_F(Balancing, SpreadsTheLoadWithinSites) {
  EXPECT_LT(HeaviestOverMean(), 1.2);
  EXPECT_GT(
      std::ranges::count_if(hosts_, [&](const auto& host) { return detectors_[host.detector] == host.site; }),
      1200);
}

TEST_F(Balancing, SmallChangesMoveNothing) {
  for (size_t i = 0; i < hosts_.size(); i += 2) hosts_[i].load *= 1.1;
  EXPECT_EQ(MovesToBalance(), 0);
}

TEST_F(Balancing, ATriflingLoadIsNotWorthAMove) {
  for (Placement& host : hosts_) host = {host.site, 10, 0};
  EXPECT_EQ(MovesToBalance(), 0);
}

TEST_F(Balancing, ASurgeMovesFewHostsAndThenSettles) {
  for (Placement& host : hosts_) host.load *= host.detector == 0 ? 4 : 1;
  EXPECT_LT(MovesToBalance(), 100);
  EXPECT_LT(HeaviestOverMean(), 1.3);
  EXPECT_EQ(MovesToBalance(), 0);
}

TEST_F(Balancing, ADeathMovesOnlyTheDeadDetectorsHosts) {
  detectors_.pop_back();
  size_t orphans = 0;
  for (Placement& host : hosts_) {
    if (host.detector != detectors_.size()) continue;
    host.detector = Placement::kNowhere;
    ++orphans;
  }
  EXPECT_EQ(MovesToBalance(), orphans);
  EXPECT_LT(HeaviestOverMean(), 1.3);
}

TEST_F(Balancing, AHostHeavierThanAFairShareGetsADetectorToItselfAndStays) {
  hosts_[0].load = 1e7;
  MovesToBalance();
  EXPECT_EQ(std::ranges::count(hosts_, hosts_[0].detector, &Placement::detector), 1);
  EXPECT_EQ(MovesToBalance(), 0);
}

}  // namespace
}  // namespace ripplemap::controller
