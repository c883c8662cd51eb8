#pragma once

#include <map>
#include <optional>

#include "engine/pulse/stream_view.h"
#include "engine/stats/effect.h"

namespace ripplemap {

struct Gain {
  double estimate = 0;
  double low = 0;
  double high = 0;

  void serialize(auto& archive) { archive(estimate, low, high); }
};

// Measures how much of a hold at D reaches A's answers, both stream by stream and in whole latencies.
class GainMeter {
 public:
  // For each span in which D had requests, call this, and then AddStream() for the whole latencies and for
  // each callee that may lead to D.
  void AddSpan(double requests_at_a, double timed_share, const PulseTrials& at_d, bool untimed_calls);
  void AddStream(ServiceId callee, bool direct, const StreamView& at_a, const PulseTrials& at_d);

  // Empty while it has no bounds.
  std::optional<Gain> Measure() const;
  // Whether nearly all of A's requests were timed, and nearly all of D's could be held. Otherwise the ones
  // that make the dependency may be those that weren't.
  bool SawNearlyAll() const;
  // If the gain is shown to be below `gain` at this threshold, gives `record` the parts that show it.
  bool StoreGainBelow(double gain, double threshold, pb::TestRecord& record) const;

  void serialize(auto& archive) {
    archive(parts_, requests_at_a_, timed_at_a_, requests_at_d_, expected_marked_, marked_, held_, held_ms_,
            trials_, marks_, untimed_);
  }

 private:
  // The ratios are milliseconds added to a remainder for each one of a hold.
  struct Part {
    bool direct = false;
    StreamTotals totals;
    double in_trials = 0;  // of the weight
    EffectSums narrow;     // in the marked slot
    EffectSums wide;    // and in those on both sides, but for each remainder that a mark is expected to meet
    EffectSums passed;  // of a direct call: for each millisecond that is added to the call itself
    EffectSums scored;  // a rough figure with less noise, from the scores

    void serialize(auto& archive) { archive(direct, totals, in_trials, narrow, wide, passed, scored); }
  };
  struct Reading {
    double estimate = 0;
    double variance = 0;
    double low = 0;
    double high = 0;
  };

  Reading Read(const Part& part, bool whole, double error) const;
  Reading ReadStreams(double error) const;
  double Scale(const Part& part) const;
  double HighScale(const Part& part, bool whole) const;
  double Paid() const;

  std::map<ServiceId, Part> parts_;  // by callee
  double requests_at_a_ = 0;
  double timed_at_a_ = 0;
  double requests_at_d_ = 0;
  double expected_marked_ = 0;  // of those, if all instances always took part
  double marked_ = 0;           // in marked slots, at instances that did
  double held_ = 0;
  double held_ms_ = 0;
  double trials_ = 0;
  double marks_ = 0;  // that held anything
  bool untimed_ = false;
};

}  // namespace ripplemap
