#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "engine/depends/steps.h"
#include "engine/pulse/gain_bound.h"
#include "engine/pulse/gain_meter.h"
#include "engine/pulse/pulse_board.h"

namespace ripplemap {

// All that is asked about one service's dependencies: their proofs by held replies, and their
// gains by pulses. It shares nothing with other services', so the work divides by this service.
class Dependent {
 public:
  // A service to which a chain of seen calls may lead.
  struct Candidate {
    ServiceId service = kNoService;
    ServiceId via = kNoService;  // the chain's first callee
    uint32_t steps = 0;          // of the shortest such chain
    Ways ways;                   // the same for all that have this service
  };
  struct Rules {
    double to_prove = 0;  // thresholds
    double to_remove = 0;
    Micros retest_after = 0;  // a proof
  };
  struct Finding {
    ServiceId dependency = kNoService;
    Steps::Through through;
    pb::TestRecord record;     // with only its parts, its threshold and its gain
    std::optional<Gain> gain;  // none if the edge is to be removed
    Micros opened = 0;
    Micros proved = 0;  // earlier than now, if only the gain is new
  };
  struct Findings {
    std::vector<Finding> list;
    uint32_t opened = 0;  // tests
  };
  enum class Need { kCheck, kSearch, kVerdict };  // the first is of a gain that is known, but may change

  explicit Dependent(ServiceId id) : id_(id) {}

  // Give it the spans in order. There may be gaps.
  void Add(SpanId span, const SlotSums& sums, const PulseBoard& board);
  Steps& steps() { return steps_; }
  // The nearest first.
  void SetCandidates(const std::vector<Candidate>& candidates);
  // Ends the tests that are decided, drops those that lead nowhere, and opens others.
  Findings Review(Micros now, const Rules& rules);
  // The callees whose edges need no more evidence for now, in rising order.
  std::vector<ServiceId> Settled() const;
  // Says that the map has this edge. Its retest begins, unless a test of the pair is under way.
  void Reopen(ServiceId dependency, const Gain& published, Micros now);
  // The services whose pulses can still tell it something.
  std::vector<std::pair<ServiceId, Need>> Needs() const;
  // Of the pairs without an edge that have shown no effect.
  std::vector<std::pair<ServiceId, double>> Bounds() const;
  // As in GainMeter.
  void SetCutOff(ServiceId dependency, bool cut_off);
  // Drops all that is known of the pair.
  void Forget(ServiceId dependency);

  std::string Save() const;
  // Returns false, and changes nothing, if the bytes are malformed or another release's.
  bool Load(std::string_view bytes);

 private:
  // What is kept of a pair while it has a test or an edge.
  struct Study {
    Micros opened = 0;
    GainMeter meter;
    std::optional<Steps::Proof> proof;  // once it has this, only the gain is measured
    Micros proved = 0;
    std::optional<Gain> published;          // by this study or an earlier one
    std::optional<Steps::Proof> old_proof;  // during a retest
    double proved_gain = 0;                 // the highest since the last proof
    Micros retested = 0;                    // when that began

    void Publish(const Gain& gain);
    void BeginRetest(Micros now);
    void serialize(auto& archive) {
      archive(opened, meter, proof, proved, published, old_proof, proved_gain, retested);
    }
  };
  struct Pair {
    boost::container::flat_set<ServiceId> routes;  // first callees. kNoService stands for whole latencies
    Ways ways;
    std::unique_ptr<Study> study;
    GainBound bound;

    void serialize(auto& archive) { archive(routes, ways, study, bound); }
  };
  // Each span and each review go through all of them, so they lie side by side.
  using Pairs = boost::container::flat_map<ServiceId, Pair>;

  std::optional<Finding> Conclude(ServiceId service, Pair& pair, Micros now, const Rules& rules) const;
  static std::optional<Finding> FollowGain(Study& study, Micros now);
  static std::optional<Finding> Measure(Study& study, const Steps::Proof& proof);
  void ReviewBounds(Micros now, const Rules& rules);

  ServiceId id_;
  std::map<ServiceId, StreamPast> streams_;  // by callee
  Pairs pairs_;                              // by dependency
  Steps steps_;
};

}  // namespace ripplemap
