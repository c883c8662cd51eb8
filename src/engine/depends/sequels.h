// Judges what followed each reply that one request got, and bets on the replies' coins.
//
// A sham looks unheld if its sequel is prompt, in either of two ways:
//
// - At once. The answer follows so soon that a mark's must leave later, or else during its hold.
// - Released. The kernel saw that nothing but this reply could have let the request go on, and that the
//   process had no timer until after the answer. A sleep or a later call may absorb a short delay, but the
//   reply could have come later than the answer did. In a chain, the timers of the steps below must allow
//   that too.
//
// A mark looks unheld if the request went on during the hold, or if nothing ties the answer to its reply.
//
// A hold can cause or end a row's doubts, so they never leave a trial out. A sham with one looks held, and a
// mark with one looks unheld.
//
// Invariant: if the answer doesn't wait for the reply, then a trial that looks unheld as a sham does so as a
// mark too, unless the kernel's witness is wrong. docs/internals/dependencies.md gives the argument.
#pragma once

#include <span>

#include "engine/depends/habits.h"
#include "engine/depends/obstacle.h"
#include "engine/span/call_trace.h"

namespace ripplemap {

// A trial on a reply, and the level of its score. It is no bet if its odds are 0.
struct StepBet {
  uint16_t odds = 0;
  int8_t level = 0;
  bool marked = false;
};

// The bets that one reply offers to the ways through it. A way's reach is how late a slow first reply is sure
// to be able to make this one, whatever timeouts and rivals below cut short and the sleeps have absorbed.
struct StepBets {
  static constexpr Offset kEndless = INT32_MAX;

  StepBet at_once;
  StepBet released;
  StepBet out_of_reach;    // in its place, if the way's reach is too short for this request
  StepBet doubted;         // for a way that may have led to another reply
  Offset least_reach = 0;  // for most requests of its kind. It chooses the test, so no coin may change it
  Offset patience = 0;     // as in CallTrace
  Offset rest = 0;         // from the reply to the answer

  StepBet For(Offset reach) const;
  Offset ReachAfter(Offset reach) const;
};

// A trial that an answer hands to its client, where that answer can't be held itself.
struct HandedCoin {
  Coin coin;
  bool went_on = false;  // it is a mark that may not have delayed the answer
};

// How much of a short delay of a call's reply reaches its answer, where the answer is linked to that reply.
enum class Passing : uint8_t { kUnknown, kAll, kNone };

struct LinkedCall {
  CallTrace row;  // with the time of the reply's first packet
  ServiceId callee = kNoService;
  Habit* habit = nullptr;
  Coin coin;  // on its reply
  // The coin is from the last call behind that reply instead, and `went_on` begins as in HandedCoin.
  bool handed = false;

  // JudgeRequest() sets the rest.
  CallKind::Key kind;
  HoldsNeeded needed;
  bool went_on = false;      // of a mark
  bool traced = false;       // it is linked, as such calls usually are, and those links are borne out
  bool is_refuted = false;   // it seems released, but a slower call or its kind's holds say otherwise
  bool passes = false;       // it is prompt or linked, holds can test its kind, and its own hold didn't fail
  bool wants_marks = false;  // more marks may give its kind a margin, or show whether that absorbs delays
  StepBets bets;
  Obstacle obstacle = Obstacle::kNone;  // why holds can't test it. It is only for operators

  const Lateness& lateness() const { return habit->kind(kind).lateness(); }
  bool linked() const { return row.witness >= Witness::kLinked && !row.bypassed; }
  // Whether it is linked only as CallTrace::after_hint says, which is enough for a trace.
  bool follows_hint() const { return !linked() && row.after_hint >= Witness::kLinked; }
};

// `calls` are all of one answered request's, by rising `called`. It learns nothing.
void JudgeRequest(std::span<LinkedCall> calls);
// The trial of the judged request's last call that is known to hold up the answer by all of a hold.
HandedCoin CoinOfAnswer(std::span<const LinkedCall> calls);
// For a judged call.
Passing PassingOf(const LinkedCall& call);
// Adds a judged call to its kind.
void Learn(const LinkedCall& call);

}  // namespace ripplemap
