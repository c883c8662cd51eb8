#pragma once

#include "engine/analyzer/timeline.h"

namespace ripplemap {

// When a request was answered. Records show only when its connection ended, which is up to a round trip
// later.
class Answer {
 public:
  Answer() = default;
  explicit Answer(const Request& request)
      : end_(request.end),
        handshake_(request.handshake),
        lingers_(request.lingers),
        local_(request.local),
        held_(request.reply_held) {}

  // The same answer, had the request come `shift` later.
  Answer Shifted(Offset shift) const {
    Answer shifted = *this;
    if (known()) shifted.end_ += shift;
    return shifted;
  }

  bool known() const { return end_ != kNever; }
  bool held() const { return held_; }
  bool local() const { return local_; }
  Offset end() const { return end_; }
  // The soonest that it may have left this host.
  Offset sent() const { return known() ? end_ - handshake_ : kNever; }

  // The soonest that whoever got it may have made a call.
  Offset first_effect() const { return end_ - lingers_ - (local_ ? kLocalClosing : kClosing); }

  // Whether whoever got the answer may have made a call with these times. A quick one may be over before a
  // local client has closed, or within the same tick.
  bool MayHaveCaused(Offset start, Offset end, const Timeline& timeline) const {
    const Offset slack = std::max(local_ ? kLocalClosing / 2 : 0, timeline.tick() - 1);
    return known() && end + slack > end_ - lingers_ && start >= first_effect();
  }

  // Whether it came after a call that ended at `end`.
  bool Follows(Offset end) const {
    return !known() || end + handshake_ + lingers_ + (local_ ? 0 : kClosing) <= end_;
  }

 private:
  // A connection may end this long after its answer has had an effect on this host.
  static constexpr Offset kClosing = 120;
  static constexpr Offset kLocalClosing = 300;

  Offset end_ = kNever;
  Offset handshake_ = 0;
  Offset lingers_ = 0;
  bool local_ = false;
  bool held_ = false;
};

}  // namespace ripplemap
