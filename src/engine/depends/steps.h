#pragma once

#include <map>
#include <optional>
#include <vector>

#include "engine/stats/tally.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// What holds on single replies have shown, at all of one service's instances, of the services that its
// answers wait for. Each chain of calls is a test of its own, which is won once every one of its steps is.
// engine/analyzer/step_tests.h makes the bets.
class Steps {
 public:
  // The services between the one whose replies were held first, the origin, and this one, from the bottom.
  using Through = std::vector<ServiceId>;
  struct Proof {
    Through through;
    pb::TestRecord record;  // with only its threshold, its traces, and a part without a name for each step

    void serialize(auto& archive) { archive(through, record); }
  };

  // One instance's bets of one span.
  void Add(const pb::Evidence& evidence, SpanId span);
  // Give it the spans in order, each after its evidence. Only those count towards Gain().
  void CountRequests(SpanId span, double requests);
  // Starts again where a test is lost, or has looked won for over `life`. Returns how many have been opened
  // since the last call.
  uint32_t Review(Micros now, Micros life);
  void Restart(ServiceId origin) { origins_.erase(origin); }

  // Whether the first step of any chain from there has won more than it has lost.
  bool IsAhead(ServiceId origin) const;
  std::optional<Proof> Prove(ServiceId origin, double threshold) const;
  // The weakest step of the chain that is nearest to a proof, if any bets were made.
  std::optional<pb::TestRecord::Part> Nearest(ServiceId origin) const;

  // These two are guesses from traces, and have no bounds. The first is the share of a hold on a direct call
  // that reaches the answer.
  std::optional<double> CriticalShare(ServiceId callee) const;
  std::optional<double> Gain(ServiceId origin) const;

  void serialize(auto& archive) { archive(origins_, opened_); }

 private:
  struct Step {
    Tally tally;
    double statistic = 0;

    void Add(const pb::Tally& more);
    pb::TestRecord::Part Stored() const;
    void serialize(auto& archive) { archive(tally, statistic); }
  };
  struct Chain {
    std::vector<Step> steps;  // from the bottom
    pb::ChainTraces traces;
    std::optional<Micros> promising_since;

    const Step& Weakest() const;
    void serialize(auto& archive) { archive(steps, traces, promising_since); }
  };
  struct Origin {
    std::map<Through, Chain> chains;
    float shares = 0;
    float reports = 0;
    double calls = 0;  // as in HeldAnswer
    double requests = 0;
    std::map<SpanId, double> uncounted;  // the calls of spans whose requests are still to come

    void serialize(auto& archive) { archive(chains, shares, reports, calls, requests); }
  };

  const Origin& Find(ServiceId origin) const;

  std::map<ServiceId, Origin> origins_;
  uint32_t opened_ = 0;
};

}  // namespace ripplemap
