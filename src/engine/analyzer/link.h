#pragma once

#include <cmath>

#include <span>
#include <vector>

#include "engine/analyzer/answer.h"
#include "engine/analyzer/door_audit.h"
#include "engine/analyzer/trust.h"

namespace ripplemap {

// A moment at which a request may go on to make calls: its arrival, or a callee's reply.
struct Anchor {
  Offset time = 0;
  // The chance that the moment belongs to the request. Decoys, which are found in the same way at a time
  // when nothing belongs to it, weigh less than 0, and so cancel the mistakes among the others.
  float weight = 1;
  Answer answer;
};

// Calls on one channel that tend to follow one step of a service's requests. Ordinary traffic, with no
// marks, tells whether the tendency is real and which doors could account for it. That decides what is
// worth testing and which doors the test must race. It proves nothing: only coins do.
class Link {
 public:
  Link(Slot channel, const LagLaw& law) : channel_(channel), law_(law), audited_(law), idle_(!law.sharp()) {}

  Slot channel() const { return channel_; }
  const LagLaw& law() const { return law_; }

  void Refit(const LagLaw& law);

  // Takes in one span's anchors, and judges the link again.
  void Audit(std::span<const Anchor> anchors, const Timeline& timeline, const Doorway& doorway);
  // Counts a marked trial on the moment that this link follows.
  void AddMark(const Coin& coin, float score) { trust_.Add(coin, score); }
  // Counts a sham on the moment that this link follows, scored as a mark would be.
  void AddSham(float score);
  // The calls seem to move even when nothing is held, as when others come one hold later, or a door shuts
  // out only those that stay. Marks then show nothing.
  bool moves_unheld() const { return shams_.Above(1); }

  // Counts whether a held request had such a call at its usual lag, and one hold later.
  void AddHeldRequest(bool stayed, bool moved) {
    stayed_ += stayed ? 1 : 0;
    moved_ += moved ? 1 : 0;
  }
  // Hardly any of its calls are made in lockstep with the request, since hardly any stay when that is held.
  bool pure() const;

  // An idle link is neither audited nor followed, because another tells the same story better.
  void set_idle(bool idle) { idle_ = idle; }
  // The calls do follow this service's step, and not just any connection to the same callee.
  bool genuine() const { return presence_.genuine() && !idle_; }
  // Enough of them come before any raced door opens, and the other doors can account for few.
  bool clear() const { return clear_ && !idle_; }
  const DoorAudit& doors() const { return doors_; }
  void set_shut(DoorSet doors) { doors_.set_shut(doors); }
  // Whether requests are traced on through its calls.
  bool leads_on() const { return law_.sharp() && clear() && !refuted(); }

  // The calls come after the request's answer, and may be its caller's.
  bool after_answer() const { return after_answer_; }
  // They come after the answer, but keep their time when it is held.
  bool keeps_time() const { return keeps_time_; }
  // The calls end before the request does. If not, they may be those of the next request to get its worker.
  bool awaited() const { return outlasting_ < calls_ / 4; }
  // The service itself seems to make calls that outlast its requests. A client on another host can't have.
  bool left_running() const {
    return genuine() && !refuted() && !awaited() && (clear_ || outlasting_remote_.Above(kSignificant));
  }
  // One anchor often has more than one of the calls.
  bool multiple() const;
  // A neighbour makes the same call after the same reply, far more often. These may be a few of its calls,
  // after replies that were taken for this service's.
  void set_contested(bool contested) { contested_ = contested; }
  bool contested() const { return contested_; }

  bool trusted() const { return trust_.trusted() && !contested_ && !moves_unheld(); }
  bool refuted() const { return trust_.refuted(); }
  // The calls have stopped.
  bool vanished() const { return presence_.vanished(); }
  const Presence& presence() const { return presence_; }
  float calls_per_anchor() const {
    return presence_.anchors() > 0 ? std::max(calls_ / presence_.anchors(), 0.0F) : 0;
  }

 private:
  float FindHits(const Anchor& anchor, const Timeline& timeline, std::vector<Hit>& hits);
  void AddHeldAnswer(const Anchor& anchor, std::span<const Hit> hits, const Timeline& timeline);
  void Judge(bool coarse_clock);

  bool KeepsTimeWhenAnswerHeld() const;

  Slot channel_;
  LagLaw law_;
  LagLaw audited_;  // as it was when the audit began

  uint32_t spans_ = 0;
  Presence presence_;
  float calls_ = 0;
  float outlasting_ = 0;        // calls that end too late for the answer to have waited for them
  NoisySum outlasting_remote_;  // the part of those whose request came from another host
  NoisySum pairs_;              // of calls from one anchor, beyond chance

  // Doors are audited only once the link looks genuine.
  DoorAudit doors_;
  NoisySum raced_mass_;
  NoisySum after_answer_mass_;  // with the next, the two parts of raced_mass_
  NoisySum before_answer_mass_;
  float held_answers_ = 0;
  NoisySum ahead_of_held_answer_;
  NoisySum behind_held_answer_;

  Trust trust_;
  NoisySum shams_;
  uint32_t stayed_ = 0;
  uint32_t moved_ = 0;
  bool keeps_time_ = false;
  bool idle_;
  bool clear_ = false;
  bool after_answer_ = false;
  bool contested_ = false;
};

}  // namespace ripplemap
