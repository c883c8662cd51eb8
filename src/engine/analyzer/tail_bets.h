#pragma once

#include <array>
#include <map>
#include <span>

#include "engine/analyzer/prompt_bets.h"
#include "engine/pulse/latency_law.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// One instance's bets that a held reply makes answers later, however slowly they follow it. Other work that
// the reply sets off can do that too, so they prove no edge, and only let a route of pulses begin with the
// call.
class TailBets {
 public:
  // `channels` are all of its process's. They are `owned` if no other program's calls are among them.
  void Analyze(ServiceId caller, std::span<const ServiceId> callees, std::span<const TimedChannel> channels,
               bool owned, bool of_connections, const PromptBets& prompt, pb::HostReport& report);
  // Nats for each mark.
  double Information(ServiceId callee) const;

 private:
  using Lags = Latest<float, 16>;  // as in ConnectionEnds

  std::map<std::pair<ServiceId, HostId>, Lags> lags_;
  RemainderFinder finder_;
  std::map<ServiceId, std::array<LatencyLaw, 2>> laws_;  // by callee and family
};

}  // namespace ripplemap
