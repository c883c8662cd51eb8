#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "engine/stats/tally.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// What links and held replies have shown, at all of one service's instances, of the services that its answers
// wait for. Each chain of calls is a test of its own, which is won once every one of its steps is. Links
// alone open a test, and only open tests get marks. engine/analyzer/chain_tests.h makes the bets.
class Steps {
 public:
  // The services between the one whose replies come first, the origin, and this one, from the bottom.
  using Through = std::vector<ServiceId>;
  struct Proof {
    Through through;
    pb::TestRecord record;  // with only its threshold, and a part without a name for each step

    void serialize(auto& archive) { archive(through, record); }
  };
  // As pb::Trace.
  struct Trace {
    ServiceId origin = kNoService;
    bool ignored = false;
    Through through;

    friend bool operator==(const Trace&, const Trace&) = default;
  };
  // The services that must be followed, each with the callees whose replies must be held.
  using Needs = std::map<ServiceId, std::set<ServiceId>>;

  // One instance's bets and counts of one span.
  void Add(const pb::Evidence& evidence, SpanId span);
  // Starts again where a test is lost, or is older than `life`. Returns how many have had their first bet
  // since the last call.
  uint32_t Review(Micros now, Micros life);
  // The origin's tests end, and none opens until Restart().
  void Settle(ServiceId origin);
  void Restart(ServiceId origin);

  // Those that have tests, in rising order.
  std::vector<ServiceId> Origins() const;
  // Whether the first step of any chain from there has won more than it has lost.
  bool IsAhead(ServiceId origin) const;
  std::optional<Proof> Prove(ServiceId origin, double threshold) const;
  // The weakest step of the chain that is nearest to a proof, if any bets were made.
  std::optional<pb::TestRecord::Part> Nearest(ServiceId origin) const;
  // Adds what the open tests need. `top` is this service.
  void AddNeeds(ServiceId top, double threshold, Micros now, Needs& needs) const;
  // What the links show of the origins that are not settled, in rising order.
  std::vector<Trace> Traces() const;

  void serialize(auto& archive) { archive(origins_, opened_, faded_); }

 private:
  struct Step {
    Tally tally;
    double statistic = 0;

    void Add(const pb::Tally& more);
    bool HasBets() const { return !tally.empty(); }
    pb::TestRecord::Part Stored() const;
    void serialize(auto& archive) { archive(tally, statistic); }
  };
  struct Chain {
    std::vector<Step> steps;  // from the bottom
    Micros began = 0;
    float linked = 0;  // as in pb::Evidence::Links. It fades
    uint64_t prompt = 0;

    const Step& Weakest() const;
    bool HasBets() const;
    void serialize(auto& archive) { archive(steps, began, linked, prompt); }
  };
  struct Origin {
    std::map<Through, Chain> chains;
    bool settled = false;
    // Of the direct calls to it. They fade.
    float calls = 0;
    float ignored = 0;

    void serialize(auto& archive) { archive(chains, settled, calls, ignored); }
  };

  const Origin& Find(ServiceId origin) const;
  std::optional<Trace> TraceOf(ServiceId id, const Origin& origin) const;

  std::map<ServiceId, Origin> origins_;
  uint32_t opened_ = 0;
  Micros faded_ = 0;
};

}  // namespace ripplemap
