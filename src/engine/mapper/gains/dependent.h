#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "engine/depends/steps.h"
#include "engine/mapper/claims/doubt.h"

namespace ripplemap {

// The tests of what one service's answers wait for: the open ones, the proofs, and their retests.
class Dependent {
 public:
  // What is kept of a pair while it has an edge, or a test that is ahead.
  struct Study {
    Micros opened = 0;
    std::optional<Steps::Proof> proof;  // the latest, unless it was made before the tests were last dropped
    Micros proved = 0;
    bool has_edge = false;
    std::optional<Micros> retested;  // when the retest that is under way began
    // For each step of the retest's chains, from the bottom: the marks that lost their bets, less those that
    // won.
    std::vector<int64_t> lost;
    double highest_gain = 0;  // since the last proof

    void serialize(auto& archive) { archive(opened, proof, proved, has_edge, retested, lost, highest_gain); }
  };
  struct Rules {
    double threshold = 0;
    Micros retest_after = 0;  // a proof
  };
  struct Findings {
    std::vector<ServiceId> proved;
    uint32_t opened = 0;  // tests
  };

  // One instance's bets of one span.
  void Add(const pb::Evidence& evidence, SpanId span);
  // Ends the tests that are won, drops those that lead nowhere, and begins the retests that are due.
  Findings Review(Micros now, const Rules& rules);
  // Says that the map has this edge. Its retest begins, unless the pair has a proof or a retest.
  void Reopen(ServiceId dependency, Micros now);
  // For an operator who asked at that time. An earlier proof is tested again.
  void Retry(ServiceId dependency, Micros asked, double threshold, Micros now);
  // Drops all that is known of the pair.
  void Forget(ServiceId dependency);

  // Whether any of its evidence holds only for a consumer.
  bool is_consumer() const { return is_consumer_; }
  // The last span in which its threads were followed, or 0.
  Micros followed() const { return followed_; }
  const Steps& steps() const { return steps_; }
  Steps& steps() { return steps_; }
  std::map<ServiceId, Study>& studies() { return studies_; }
  // Its `marks` are those by which some step is behind, so a step that gets no holds adds none.
  Retest RetestOf(ServiceId dependency) const;

  std::string Save() const;
  // Changes nothing if the bytes are malformed or another release's.
  void Load(std::string_view bytes);

 private:
  Steps steps_;
  std::map<ServiceId, Study> studies_;  // by dependency
  bool is_consumer_ = false;
  Micros followed_ = 0;  // it is not saved
};

}  // namespace ripplemap
