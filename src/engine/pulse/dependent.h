#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "engine/pulse/doubts.h"
#include "engine/pulse/gain_bound.h"
#include "engine/pulse/gain_meter.h"
#include "engine/pulse/route_tester.h"
#include "engine/pulse/steps.h"

namespace ripplemap {

// All that is asked about one service's dependencies: a screen of the routes that seen calls suggest, and
// tests of the best leads. It shares nothing with other services', so the work divides by this service.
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
    // Whether a callee vouches that its own answers wait for a service.
    std::function<bool(ServiceId callee, ServiceId service)> vouches = [](ServiceId, ServiceId) {
      return false;
    };
  };
  struct Finding {
    ServiceId dependency = kNoService;
    pb::TestRecord record;     // with only its parts, its threshold and its gain
    std::optional<Gain> gain;  // none if the edge is to be removed
    Micros opened = 0;
    Micros proved = 0;  // earlier than now, if only the gain is new
  };
  struct Findings {
    std::vector<Finding> list;
    uint32_t opened = 0;  // tests
  };
  enum class Need { kSearch, kVerdict };

  // What the service's hosts are to know. Each list is in rising order.
  struct Brief {
    std::vector<ServiceId> settled;       // callees whose edges need no more evidence for now
    std::vector<ServiceId> steps_wanted;  // callees with which promising routes begin
    std::vector<ServiceId> vouched;       // dependencies on which the service's callers may build

    friend bool operator==(const Brief&, const Brief&) = default;
  };

  explicit Dependent(ServiceId id) : id_(id) {}

  // Give it the spans in order. There may be gaps.
  void Add(const SlotSums& sums, const PulseBoard& board);
  Steps& steps() { return steps_; }
  // The nearest first.
  void SetCandidates(const std::vector<Candidate>& candidates);
  // Ends the tests that are decided, drops those that lead nowhere, and opens others.
  Findings Review(Micros now, const Rules& rules);
  Brief Briefed() const;
  // Says that the map has this edge. Its retest begins, unless a test of the pair is under way.
  void Reopen(ServiceId dependency, const Gain& published, Micros now);
  // The services whose pulses can still tell it something.
  std::vector<std::pair<ServiceId, Need>> Needs() const;
  // Of the pairs without an edge that have shown no effect.
  std::vector<std::pair<ServiceId, double>> Bounds() const;
  // Null unless the pair is proved, and its retest has yet to begin.
  const pb::TestRecord* ProofOf(ServiceId dependency) const;
  // Drops all that is known of the pair.
  void Forget(ServiceId dependency);

  // All of its state but the faintest leads.
  std::string Save() const;
  // Returns false, and changes nothing, if the bytes are malformed or another release's.
  bool Load(std::string_view bytes);

 private:
  struct Route {
    Lead lead;
    std::unique_ptr<RouteTester> tester;

    void serialize(auto& archive) { archive(lead, tester); }
  };
  // What is kept of a pair while it has a test or an edge.
  struct Study {
    Micros opened = 0;
    GainMeter meter;
    Doubts doubts;
    std::optional<pb::TestRecord> proof;  // once it has this, only the gain is measured
    Micros proved = 0;
    std::optional<Gain> published;            // by this study or an earlier one
    std::optional<pb::TestRecord> old_proof;  // during a retest
    double proved_gain = 0;                   // the highest since the last proof
    Micros retested = 0;                      // when that began

    void Publish(const Gain& gain);
    void BeginRetest(Micros now);
    void serialize(auto& archive) {
      archive(opened, meter, doubts, proof, proved, published, old_proof, proved_gain, retested);
    }
  };
  struct Pair {
    // By first callee. That of kNoService reads whole latencies. Only a direct call's is ever tested.
    boost::container::flat_map<ServiceId, Route, std::less<>,
                               boost::container::small_vector<std::pair<ServiceId, Route>, 2>>
        routes;
    bool through_outsider = false;
    Ways ways;
    std::unique_ptr<Study> study;
    GainBound bound;

    void serialize(auto& archive) { archive(routes, through_outsider, ways, study, bound); }
  };
  // Each span and each review go through all of them, so they lie side by side.
  using Pairs = boost::container::flat_map<ServiceId, Pair>;

  std::optional<pb::TestRecord> Prove(ServiceId service, const Pair& pair, const Rules& rules) const;
  bool Passes(ServiceId service, const Pair& pair, const Rules& rules) const;
  std::optional<Finding> Conclude(ServiceId service, Pair& pair, Micros now, const Rules& rules) const;
  static std::optional<Finding> FollowGain(Study& study, Micros now);
  static std::optional<Finding> Measure(Study& study, const pb::TestRecord& proof);
  void ReviewBounds(Micros now, const Rules& rules);
  static uint32_t FollowLeads(Pair& pair, bool tested, Micros now, size_t& room);

  ServiceId id_;
  std::map<ServiceId, StreamPast> streams_;  // by callee
  Pairs pairs_;                              // by dependency
  Steps steps_;
  Micros faded_ = 0;
};

}  // namespace ripplemap
