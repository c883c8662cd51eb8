#pragma once

#include "engine/mapper/host_traffic.h"

namespace ripplemap {

// The rate of one service's flows on all its hosts. Each host's average is over a time of its own, so they
// add up only while each host keeps its share. While traffic moves between Kubernetes nodes, this instead
// counts them all over the same two minutes.
class ServiceRate {
 public:
  static constexpr Micros kWindow = 2 * kMinute;

  explicit ServiceRate(Micros now) : now_(now) {}

  // Each of its hosts, with or without a flow, and then that host's flows. They must outlive this.
  void AddHost(const HostTraffic& host);
  void Add(const HostTraffic::Flow& flow);
  void AddPossible(const HostTraffic::Flow& flow) { averages_.AddPossible(flow.requests); }

  // 0 if it is unknown.
  double per_s() const;

 private:
  const Micros now_;
  RateSum averages_;
  const HostTraffic* host_ = nullptr;
  int reporting_hosts_ = 0;
  Micros counted_since_ = 0;  // on every host that still reports
  Micros counted_until_ = std::numeric_limits<Micros>::max();
  std::vector<const HostTraffic::Flow*> lately_used_;
  bool settled_ = true;
  bool brief_ = false;
};

}  // namespace ripplemap
