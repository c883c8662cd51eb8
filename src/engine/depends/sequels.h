// Judges what followed each reply that one request got, and bets on the replies' coins.
//
// A sham looks unheld if its sequel is prompt: the kernel saw the reply release the request, or else the
// answer follows at once. A mark looks
// unheld if the request went on during the hold, or if nothing ties the answer to the held reply.
//
// Invariant: if the answer doesn't wait for the reply, then a trial that looks unheld as a sham does so as a
// mark too, unless the kernel's witness is wrong. docs/internals/held-replies.md gives the argument.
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

// A trial that an answer hands to its client, where that answer can't be held itself.
struct HandedCoin {
  Coin coin;
  bool went_on = false;  // it is a mark that may not have delayed the answer
};

struct LinkedCall {
  CallTrace row;  // with the time of the reply's first packet
  ServiceId callee = kNoService;
  Habit* habit = nullptr;
  Coin coin;  // on its reply
  // The coin is from the last call behind that reply instead, and `went_on` begins as in HandedCoin.
  bool handed = false;

  // JudgeRequest() sets the rest.
  CallKind::Key kind;
  float hold_needed = 0;     // the shortest that its sequel is prompt enough for
  bool went_on = false;      // of a mark
  bool traced = false;       // it is linked, as such calls usually are
  bool passes = false;       // it is prompt or traced, holds can test its kind, and its own hold didn't fail
  bool wants_marks = false;  // its kind has no margin, but more marks may give it one
  StepBet bet;
  Obstacle obstacle = Obstacle::kNone;  // why it doesn't pass. It is only for operators

  bool linked() const { return row.witness >= Witness::kLinked; }
};

// `calls` are all of one answered request's, by rising `called`. It learns nothing.
void JudgeRequest(std::span<LinkedCall> calls);
// The trial of the judged request's last call that is known to hold up the answer by all of a hold.
HandedCoin CoinOfAnswer(std::span<const LinkedCall> calls);
// Adds a judged call to its kind.
void Learn(const LinkedCall& call);

}  // namespace ripplemap
