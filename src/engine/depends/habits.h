// What earlier spans have shown of one service's calls to one callee. A trial is scored by these counts
// alone, so its own coin can't change its stakes.
#pragma once

#include <array>
#include <map>
#include <utility>

#include "engine/budget/trial.h"
#include "engine/catalog/catalog.h"
#include "engine/depends/lateness.h"
#include "engine/span/call_trace.h"

namespace ripplemap {

// Where a call's request stood when the reply was due. No hold on that reply can change it.
enum class Stage : uint8_t {
  kAlone,     // no other call of the request was out
  kBeside,    // one was, and ended soon afterwards
  kBehind,    // one ended much later
  kAnswered,  // the answer had left
};

// For each of the two tests of sequels.h, the shortest hold that a call's sequel was prompt enough for.
struct HoldsNeeded {
  float at_once = 0;
  float released = 0;  // or at once
};
enum class Sequel : uint8_t { kAtOnce, kReleased };

// The calls of a habit that are alike until their replies are due.
class CallKind {
 public:
  // The callee whose reply the request had last, or kNoService, and the stage.
  using Key = std::pair<ServiceId, Stage>;

  void AddUnheld(HoldsNeeded needed, Witness witness);
  void AddMark(bool went_on);

  // Whether marks and shams differ so much that no small flaw in the links can win the bet.
  bool HasMargin(uint32_t hold_us, Sequel sequel = Sequel::kReleased) const;
  // The log likelihood ratio of a mark, or 0 without a margin.
  double Score(uint32_t hold_us, Sequel sequel, bool looks_unheld) const;
  // Whether most of them are linked to their answers, and holds have not shown that to mislead. A reply that
  // nobody waits for is linked only when it happens to be read last.
  bool IsLinked() const;
  // Even a busy process is now and then seen to be released by a reply that it waits for, and never by
  // another.
  bool IsEverReleased() const;
  // Whether more marks may yet give it a margin.
  bool IsUndecided() const;
  bool HasLostMarks() const { return lost_ > won_; }
  // Halves the counts of marks, so that a kind which has failed is tried again.
  void FadeMarks();

  Lateness& lateness() { return lateness_; }

 private:
  double PromptShare(uint32_t hold_us, Sequel sequel) const;
  double LostShare() const;

  float unheld_ = 0;
  float linked_ = 0;  // these three are of those
  float released_ = 0;
  std::array<std::array<float, kHoldLengths>, 2> prompt_{};  // by sequel and length of hold
  float won_ = 0;                                            // marks
  float lost_ = 0;
  Lateness lateness_;
};

// Counts of one caller's calls to one callee, while the caller was followed.
struct LinkCounts {
  float calls = 0;
  float rows = 0;  // whose links lead back to a request
  // These four are among the rows.
  float closed = 0;
  float linked = 0;
  float in_time = 0;    // the reply came before the end of the answer
  float overtaken = 0;  // the answer left between the call and its reply
  // The later requests that came while an ignored call was out, by whether they sent anything before its
  // reply.
  float went_on = 0;
  float stalled = 0;
};

// A kernel's links err now and then, and the rows that they then make are the very ones that mislead. So what
// only a kernel can tell is believed only of a habit, and never of a few calls among many.
class Habit {
 public:
  void Add(const LinkCounts& more);
  // Whether the messages that these calls lead to are answers.
  bool LeadsToAnswers() const;
  // Whether links lead from their replies to those messages.
  bool IsLinked() const;
  // Whether they do, and the answers seldom leave while such a call is out.
  bool IsAwaited() const;
  // Whether next to none of their replies come in time to be waited for, none is linked, and later requests
  // have been seen to go on without them.
  bool IsIgnored() const;
  // Whether Witness::kReleased counts.
  bool IsWitnessed() const { return LeadsToAnswers() && IsAwaited(); }

  CallKind& kind(CallKind::Key key) { return kinds_[key]; }
  void FadeMarks();

 private:
  LinkCounts counts_;  // they fade
  std::map<CallKind::Key, CallKind> kinds_;
};

}  // namespace ripplemap
