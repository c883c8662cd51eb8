#pragma once

#include <span>
#include <vector>

#include "engine/analyzer/answer_study.h"
#include "engine/analyzer/companion_study.h"
#include "engine/analyzer/rare_calls.h"

namespace ripplemap {

// One service's share of a span: scores its trials with the model as it stands, and gathers the anchors
// that the model learns from afterwards. Scores must never depend on what their own span teaches.
class Study {
 public:
  // Keeps references to the arguments.
  Study(const Timeline& timeline, const HostFacts& facts, ServiceModel& model, EvidenceBook& book);

  void ReadRequests(std::span<const Request> requests);
  // For clients that are no service: reads the replies that came while the host had no request to serve.
  void ReadIdleReplies();
  // Returns whether any link's standing has changed.
  bool Learn();

 private:
  // Both read the traces of the request. `answered` says whether there is one from its answer.
  void ScoreReplies(const Request& request, bool answered);
  // A request that is outside the sample teaches `only` the bursts of some channels.
  void TakeLesson(const Request& request, bool answered, const std::vector<bool>* only);
  void AddAwaitedAnchors(const Request& request);
  void AddDecoys(const Trace::Stop& stop, bool as_anchors);
  void AddAnchor(size_t step, const Anchor& anchor);

  const Timeline& timeline_;
  const HostFacts& facts_;
  ServiceModel& model_;
  Tracer tracer_;
  Scorer scorer_;
  AnswerStudy answers_;
  CompanionStudy companions_;
  RareCalls rare_;
  Trace trace_;
  Trace decoys_;
  std::vector<std::vector<Anchor>> anchors_;  // by step
};

}  // namespace ripplemap
