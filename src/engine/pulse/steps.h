#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>

#include "engine/pulse/trace_counts.h"
#include "engine/stats/tally.h"

namespace ripplemap {

// What holds on single replies have shown, at all of one service's instances, of the services that its
// answers wait for. engine/analyzer/step_tests.h makes the bets.
class Steps {
 public:
  // One instance's bets of one span.
  struct Bets {
    ServiceId origin = kNoService;  // whose replies were held
    ServiceId via = kNoService;     // the callee that brought them
    bool on_tails = false;          // or else on prompt answers
    float critical_share = 0;       // of the calls to `via`
    float calls = 0;                // as in HeldAnswer
    TraceCounts traces;
  };

  void Add(const Bets& bets, const pb::Tally& tally);
  void CountRequests(double requests) { requests_ += requests; }
  // Starts again where a test is lost, or has looked won for over `life`. Returns how many have been opened
  // since the last call.
  uint32_t Review(Micros now, Micros life);
  void Restart(ServiceId origin) { steps_.erase(origin); }

  // The log of the e-value that proves an edge with no pulse.
  double Statistic(ServiceId origin) const;
  // `is_way` says whether edges are known to lead through a callee to the origin.
  bool Proves(ServiceId origin, double threshold, absl::FunctionRef<bool(ServiceId)> is_way) const;
  // Whether either bet on the callee's own replies has reached the threshold.
  bool IsShown(ServiceId callee, double threshold) const;
  // These two are guesses from traces, and have no bounds. The first is the share of a hold on a direct call
  // that reaches the answer.
  std::optional<double> CriticalShare(ServiceId callee) const;
  std::optional<double> Gain(ServiceId origin) const;

  // Each gives `record` a part: the one that Proves() the edge, or the one for which the step IsShown().
  void StoreProof(ServiceId origin, double threshold, pb::TestRecord& record) const;
  void StoreShown(ServiceId callee, double threshold, pb::TestRecord& record) const;

  void serialize(auto& archive) { archive(steps_, requests_); }

 private:
  struct Test {
    Tally tally;
    double statistic = 0;

    void Add(const pb::Tally& more);
    void serialize(auto& archive) { archive(tally, statistic); }
  };
  struct Step {
    Test prompt;
    Test direct;  // those of its trials that were not relayed
    Test tails;
    std::map<ServiceId, TraceCounts> traces;  // of the relayed trials, by callee
    float shares = 0;
    float reports = 0;
    double calls = 0;
    double requests_before = 0;
    bool counted = false;
    std::optional<Micros> promising_since;

    void serialize(auto& archive) {
      archive(prompt, direct, tails, traces, shares, reports, calls, requests_before, counted,
              promising_since);
    }
  };

  std::map<ServiceId, Step> steps_;  // by origin
  double requests_ = 0;
};

}  // namespace ripplemap
