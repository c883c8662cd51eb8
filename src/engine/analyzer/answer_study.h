#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "engine/analyzer/retracer.h"
#include "engine/analyzer/scorer.h"

namespace ripplemap {

// Traces one service's requests back from their answers, to learn what they wait for and to score the trials
// on those replies. This proves calls from the callees' budgets, however quiet the caller is.
//
// A hold moves all that follows the reply, whoever owns the call. If the answer moved too, the held reply is
// on the path from it. If not, the reply is on the path from one hold after the answer.
class AnswerStudy {
 public:
  // Keeps references to the arguments.
  AnswerStudy(const Timeline& timeline, const HostFacts& facts, ServiceModel& model, EvidenceBook& book);

  //  Returns whether the request has an answer to go by. If so,
  // path() and decoys() are its own.
  bool Follow(const Request& request);
  // Both are about the request that was followed last.
  void AddTrials(const Request& request);
  void TakeLesson(const Request& request);
  const Retrace& path() const { return real_; }
  // What was found from decoy_shift() after the answer.
  const Retrace& decoys() const { return late_; }
  Offset decoy_shift() const { return hold_; }

  // Scores the trials that the requests may have waited for. Each coin counts once, however many did.
  void Score(Scorer& scorer);
  void Learn();

 private:
  struct Verdict {
    const Request* request = nullptr;
    WaitLink* link = nullptr;
    float ripple = 0;
    float moved = 0;          // counting doors against it
    float moved_trusted = 0;  // the same, along passable links only
  };

  // Takes in the trials on `trace` whose replies came late, or those that came on time.
  void AddTrials(const Request& request, const Retrace& trace, bool late, float sign);

  const Timeline& timeline_;
  const HostFacts& facts_;
  ServiceModel& model_;
  EvidenceBook& book_;
  Retracer retracer_;
  Offset hold_;
  Retrace real_;
  Retrace late_;
  Retrace early_;
  absl::btree_map<const Call*, Verdict> verdicts_;
  float requests_ = 0;
};

}  // namespace ripplemap
