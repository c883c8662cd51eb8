#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "engine/depends/obstacle.h"
#include "engine/depends/own_waits.h"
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
  // What the open chains need of one step, as in pb::Briefing::OpenStep.
  struct Need {
    double chance = 0;
    double worth = 0;
    bool asked = false;

    friend bool operator==(const Need&, const Need&) = default;
  };
  // The services that must be followed, each with the callees whose replies must be held.
  using Needs = std::map<ServiceId, std::map<ServiceId, Need>>;
  struct Market {
    ServiceId top = kNoService;  // this service
    double threshold = 0;
    Micros now = 0;
    const std::set<ServiceId>& asked;  // the origins whose tests an operator waits for
    absl::FunctionRef<bool(ServiceId)> is_exempt;
  };
  // As pb::OpenTest.
  struct Progress {
    ServiceId origin = kNoService;
    Through through;
    uint32_t step = 0;
    uint32_t holds = 0;
    double statistic = 0;
    double seconds_left = 0;
    double ways_per_s = 0;
    Obstacle obstacle = Obstacle::kNone;
    bool asked = false;
    Micros since = 0;
    std::optional<double> most_waiting;

    friend bool operator==(const Progress&, const Progress&) = default;
  };

  // One instance's bets and counts of one span.
  void Add(const pb::Evidence& evidence, SpanId span);
  // Starts again where a test is lost, or is older than `life`. Returns how many have had their first bet
  // since the last call.
  uint32_t Review(Micros now, Micros life);
  // The origin's tests end, and none opens until Restart().
  void Settle(ServiceId origin);
  void Restart(ServiceId origin);
  // For an operator who asked at that time. Those of the origin's tests that are lost, or have long had no
  // bet, begin again now, and so does a settled one.
  void Retry(ServiceId origin, Micros asked, double threshold, Micros now);
  // The same operator wants no verdict on the calls to the origin that only earlier requests bear out.
  void Recount(ServiceId origin, Micros asked, Micros now);

  // Those that have tests, in rising order.
  std::vector<ServiceId> Origins() const;
  // Whether the first step of any chain from there has won more than it has lost.
  bool IsAhead(ServiceId origin) const;
  std::optional<Proof> Prove(ServiceId origin, double threshold) const;
  // The weakest step of the chain that is nearest to a proof, if any bets were made.
  std::optional<pb::TestRecord::Part> Nearest(ServiceId origin) const;
  // Whether requests run any chain from there often enough for holds to test it.
  bool HasWays(ServiceId origin, Micros now) const;
  bool IsSettled(ServiceId origin) const { return Find(origin).settled; }
  // Adds what the open tests need.
  void AddNeeds(const Market& market, Needs& needs) const;
  // Of the origins that are not settled, in rising order.
  std::vector<Progress> OpenTests(const Market& market) const;
  // Of the latest linked ways from there, the share on which no step is known to absorb a short delay.
  float PassingShare(ServiceId origin) const { return Find(origin).passing; }
  // What the links show of the origins that are not settled, in rising order.
  std::vector<Trace> Traces() const;

  void serialize(auto& archive) { archive(origins_, opened_, faded_); }

 private:
  static constexpr double kLostAt = -6;
  static constexpr uint64_t kPromptToOpen = 3;
  // An older test that has had ample ways gets marks only while it is on course to end within a day. A lost
  // one begins again at this age.
  static constexpr Micros kYouthOfTest = 2 * kHour;
  static constexpr uint64_t kAmpleWays = 3000;

  struct Step {
    Tally tally;
    double statistic = 0;
    Micros tried = 0;  // when it last had a bet

    void Add(const pb::Tally& more, SpanId span);
    uint32_t Marks() const;
    double MarksLeft(double threshold) const;
    bool HasBets() const { return !tally.empty(); }
    pb::TestRecord::Part Stored() const;
    void serialize(auto& archive) { archive(tally, statistic, tried); }
  };
  struct Chain {
    std::vector<Step> steps;  // from the bottom
    Micros began = 0;
    float linked = 0;  // as in pb::Evidence::Links. It fades
    uint64_t prompt = 0;

    const Step& Weakest() const;
    bool HasBets() const;
    void BeginAgain(Micros now) {
      *this = {.steps = std::vector<Step>(steps.size()), .began = now, .linked = linked};
    }
    double WaysPerSecond(Micros now) const;
    bool IsRare(Micros now) const;
    bool IsLost(double threshold, Micros now) const;
    bool IsStalled(const Step& step, double threshold, Micros now) const;
    double SecondsLeft(const Step& step, double threshold, Micros now, bool asked) const;
    void serialize(auto& archive) { archive(steps, began, linked, prompt); }
  };
  struct Origin {
    std::map<Through, Chain> chains;
    bool settled = false;
    Micros found = 0;  // when links first showed it, or an operator last asked
    // Of the direct calls to it. They fade.
    float calls = 0;
    OwnWaits waits;
    OwnWaits new_waits;  // since `found`
    float passing = 1;   // as in PassingShare()
    std::array<float, kObstaclesOfCall> hindered{};

    Obstacle Explain(Obstacle met) const;
    void serialize(auto& archive) {
      archive(chains, settled, found, calls, waits, new_waits, passing, hindered);
    }
  };

  static void AddNeedsOf(ServiceId origin, const Through& through, const Chain& chain, const Market& market,
                         Needs& needs);
  static Progress ProgressOf(ServiceId origin, const Through& through, const Chain& chain,
                             const Market& market);
  const Origin& Find(ServiceId origin) const;
  std::optional<Trace> TraceOf(ServiceId id, const Origin& origin) const;

  std::map<ServiceId, Origin> origins_;
  uint32_t opened_ = 0;
  Micros faded_ = 0;
};

}  // namespace ripplemap
