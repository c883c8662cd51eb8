#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "engine/pulse/depends_tester.h"

namespace ripplemap {

// All that is asked about one service's dependencies: a screen of every other service, and tests of the best
// leads. It shares nothing with other services', so the work divides by this service.
class Dependent {
 public:
  // A service to which a chain of seen calls may lead. It has an entry for each first callee.
  struct Candidate {
    ServiceId service = kNoService;
    ServiceId via = kNoService;  // the first callee; kNoService for a server outside the catalog
    uint32_t steps = 0;          // of the shortest such chain
  };
  struct Rules {
    double to_prove = 0;  // thresholds
    double to_remove = 0;
    Micros retest_after = 0;  // a proof
  };
  struct Finding {
    ServiceId dependency = kNoService;
    pb::TestRecord record;     // with only its parts and its threshold
    std::optional<Gain> gain;  // none if the edge is to be removed
    Micros opened = 0;
    Micros proved = 0;  // earlier than now, if only the gain is new
  };
  struct Findings {
    std::vector<Finding> list;
    uint32_t opened = 0;  // tests
  };

  explicit Dependent(ServiceId id) : id_(id) {}

  // Give it the spans in order. There may be gaps.
  void Add(const SlotSums& sums, const PulseBoard& board);
  // The nearest first.
  void SetCandidates(std::vector<Candidate> candidates) { candidates_ = std::move(candidates); }
  // Ends the tests that are decided, drops those that lead nowhere, and opens others.
  Findings Review(Micros now, const Rules& rules);
  // Says that the map has this edge. Its retest begins, unless a test of the pair is under way.
  void Reopen(ServiceId dependency, const Gain& published, Micros now);
  // Drops all that is known of the pair.
  void Forget(ServiceId dependency);

 private:
  struct Test {
    DependsTester tester;
    Micros opened = 0;
    Micros proved = 0;
    Micros measured = 0;
    double threshold = 0;           // that it passed
    std::optional<Gain> published;  // by this test or an earlier one
  };

  static std::optional<Finding> Conclude(Test& test, Micros now, const Rules& rules);
  uint32_t FollowLeads(Micros now);
  Screen::Lead LeadOf(ServiceId service) const;

  ServiceId id_;
  Screen screen_;
  std::vector<Candidate> candidates_;
  std::map<ServiceId, Test> tests_;
  float usual_late_ = 0;
  float largest_excess_ = 0;
  Micros faded_ = 0;
};

}  // namespace ripplemap
