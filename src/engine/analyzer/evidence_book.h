#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cmath>
#include <compare>

#include "engine/span/pair.h"
#include "engine/stats/tally.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// The score for two things having both happened, from the score for each. It is below 0 if only one seems
// to have, so that chance in either cancels.
inline float BothScore(float one, float other) {
  if (one <= 0 && other <= 0) return 0;
  return std::copysign(std::min(std::abs(one), std::abs(other)), std::min(one, other));
}

// Collects one span's tallies, leaving out the pairs that the briefing says are settled.
class EvidenceBook {
 public:
  struct Topic {
    ServiceId caller = kNoService;
    ServiceId callee = kNoService;
    pb::Evidence::Kind kind = pb::Evidence::START_RIPPLE;
    ServiceId after = 0;

    friend auto operator<=>(const Topic&, const Topic&) = default;
  };

  // Keeps a reference to `briefing`.
  explicit EvidenceBook(const pb::Briefing& briefing) : briefing_(briefing) {}

  bool Wants(ServiceId caller, ServiceId callee) const {
    return caller != callee && !std::binary_search(briefing_.settled().begin(), briefing_.settled().end(),
                                                   PairOf(caller, callee));
  }
  // Whether the call is proved, and no pooled neighbour here could be making it.
  bool Vouches(ServiceId caller, ServiceId callee) const {
    return std::binary_search(briefing_.vouching().begin(), briefing_.vouching().end(),
                              PairOf(caller, callee));
  }
  bool Proved(ServiceId caller, ServiceId callee) const {
    return !Wants(caller, callee) || Vouches(caller, callee);
  }
  Tally& TallyOf(const Topic& topic) { return tallies_[topic]; }
  // A score of 0 moves no bet, so it is left out.
  void AddScore(const Topic& topic, const Coin& coin, float score) {
    if (const int level = LevelOf(score); level != 0) TallyOf(topic).Add(coin, level);
  }

  void Store(pb::HostReport& report) const {
    for (const auto& [topic, tally] : tallies_) {
      pb::Evidence& evidence = *report.add_evidence();
      evidence.set_caller(topic.caller);
      evidence.set_callee(topic.callee);
      evidence.set_after(topic.after);
      evidence.set_kind(topic.kind);
      tally.Store(*evidence.mutable_tally());
    }
  }

 private:
  const pb::Briefing& briefing_;
  absl::btree_map<Topic, Tally> tallies_;
};

}  // namespace ripplemap
