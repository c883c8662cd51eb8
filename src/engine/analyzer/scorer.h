#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <vector>

#include "engine/analyzer/evidence_book.h"
#include "engine/analyzer/tracer.h"

namespace ripplemap {

// Guesses the coins of one service's trials. Each trial is traced twice, as if it was a sham and as if it
// was held, and its score for a callee is how much better the second explains the calls to that callee.
class Scorer {
 public:
  // Keeps references to the arguments.
  Scorer(const Timeline& timeline, const HostFacts& facts, ServiceModel& model, EvidenceBook& book);

  // Whether a trial on a reply of `channel` could add to an open question, or to the trust in a link.
  bool CouldUse(Slot channel) const { return useful_[channel]; }

  // A trial on the request's own start: does the mark move its calls?
  void ScoreStart(const Request& request);
  // A trial on the reply that `stop` is: does the mark move the calls that come next? A coin counts once, for
  // the first request that finds it.
  void ScoreSequence(const Trace::Stop& stop);
  // Trials on replies that requests may wait for, whoever's they are: does the mark move what comes next?
  // Those
  // that a trace from the answer finds can't tell, as a hold helps them to be found.
  void ScoreAwaitedChannels();
  // A mark on the reply to `call`. If it moved `answer` too, the calls that come next are that request's.
  void ScoreAfterAwaited(const Call& call, const Answer& answer, float answer_moved);

 private:
  struct Scores {
    bool wanted = false;
    bool touched = false;
    float ripple = 0;
    float first_call = 0;
    absl::InlinedVector<std::pair<ServiceId, float>, 4> later_calls;  // by the callee that they follow
  };

  // How much better one link's calls fit a reply that was held than one that was not.
  struct Shift {
    Link* link = nullptr;
    float score = 0;
    float clear_score = 0;
  };

  Scores& Touch(Slot channel);
  std::vector<Shift> ShiftsAfter(const Trace::Stop& stop);
  bool Testable(const Link& link) const;
  void AddAfterReply(const Trace::Stop& stop, const Link& link, pb::Evidence::Kind kind, float score);
  void AddSequenceMark(const Trace::Stop& stop, const Shift& shift);
  void AddStartScores(const Trace& trace, float sign);
  void AddLaterScore(const Trace& trace, const Trace::Find& find, float sign);
  void TryFirstLinks(const Coin& coin);
  void CancelChance(Offset hold);
  void DrawTiming(size_t step, Offset time, const Coin& coin);

  const Timeline& timeline_;
  const HostFacts& facts_;
  ServiceModel& model_;
  EvidenceBook& book_;
  Tracer tracer_;
  Trace early_;
  Trace late_;
  Trace chance_;
  std::vector<Scores> scores_;  // by channel
  std::vector<bool> useful_;    // by channel
  std::vector<Slot> touched_;
  absl::flat_hash_set<uint32_t> scored_;  // the tags of calls whose reply trials have counted
  bool any_wanted_ = false;
  std::vector<int> drawn_;  // by step and coin
};

}  // namespace ripplemap
