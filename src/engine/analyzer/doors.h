// A door is a way for a request to cause a call from its own host without making the call itself: a
// connection into a neighbour, or an earlier call that may have come back over a pooled connection.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "engine/analyzer/timeline.h"

namespace ripplemap {

// No neighbour can accept a connection and call out in less time than this.
inline constexpr Offset kHandshake = 25;
// A process makes a step's calls one after another, nearly always closer together than this. A neighbour
// that does no work at all seldom makes its own call as soon after the last of them.
inline constexpr Offset kBurstGap = 85;
// A neighbour that was called earlier than this doesn't keep in step with a burst.
inline constexpr Offset kLongestDetour = 4000;
// What chance puts beside a call is measured this long after it.
inline constexpr Offset kCompanionDecoyShift = 2500;

// When the last began of the calls that were made together with one at `start`. `member(call)` says which
// calls may belong.
template <typename Member>
Offset BurstEnd(const Timeline& timeline, Offset start, Member member, Offset gap = kBurstGap) {
  constexpr Offset kLongestBurst = 1200;
  Offset end = start;
  for (const Call& call : timeline.calls().From(start + 1)) {
    if (call.start > std::min(end + gap, start + kLongestBurst)) break;
    if (member(call)) end = call.start;
  }
  return end;
}

// Calls that start up to this time may be its client's, who sends the request only after its last connect.
inline Offset ClientsCallsEnd(const Timeline& timeline, const Request& request) {
  constexpr Offset kSlowConnect = 120;
  const auto any = [](const Call&) { return true; };
  return std::max(request.released() + kTogether,
                  request.local ? BurstEnd(timeline, request.start, any, kSlowConnect) : 0);
}

// The soonest that a neighbour's `request` could lead to a call on `channel`. A client on this host is still
// busy with the rest of its burst, and the neighbour has yet to read. A proxy needn't wait for either, but is
// seen to wait for the channel's replies.
template <typename Member>
Offset DoorOpens(const Timeline& timeline, const HostFacts& facts, const Request& request, Slot channel,
                 Member member) {
  if (!request.local || facts.rivals.Waits(request.service, channel)) return request.start + kHandshake;
  return BurstEnd(timeline, request.start, member) + kBurstGap;
}

// Whether `call` may have been left behind by a neighbour that `caller` called at or after `since`: made
// after that one's answer, or not waited for. It then comes just when the caller goes on, and a trace that
// took it for the caller's would follow the neighbour's request from there.
inline bool LeftByNeighbour(const Timeline& timeline, const HostFacts& facts, ServiceId caller, Offset since,
                            const Call& call) {
  if (!facts.rivals.AnyLeaves(call.channel)) return false;
  bool left = false;
  timeline.local_answers().ForEach(
      call.start - kLongestDetour, call.end + kCloseAfterAnswer, [&](const Request& other, Offset) {
        left |= other.start >= since && facts.rivals.Leaves(other.service, call.channel) &&
                facts.services.service(other.service) != caller &&
                BurstEnd(timeline, other.start, [](const Call&) { return true; }) < call.start;
      });
  return left;
}

// Finds the doors that open between one step of a caller's requests and its calls on one channel.
class Doorway {
  // Whether a call is on another channel that the step leads to.
  struct IsSiblingCall {
    const Doorway& doorway;
    bool operator()(const Call& call) const { return doorway.IsSibling(call); }
  };
  IsSiblingCall Siblings() const { return {*this}; }

 public:
  // `siblings` says which channels the same step leads to. Clients that are no service have no `caller`,
  // and any call of theirs may come back to delay another. Keeps references to the arguments.
  Doorway(const Timeline& timeline, const HostFacts& facts, ServiceId caller, Slot channel,
          const std::vector<bool>& siblings)
      : timeline_(timeline),
        facts_(facts),
        siblings_(siblings),
        caller_(caller),
        callee_(facts.channels.service(channel)),
        channel_(channel),
        coarse_(timeline.tick() > kHandshake) {}

  // Calls `visit(door, time, request)` for each of `doors` that opens from `anchor` up to `until`, with
  // the soonest time at which it could cause a call, and the neighbour's request if there is one.
  template <typename Visit>
  void ForEach(Offset anchor, Offset until, DoorSet doors, Visit visit) const {
    anchor = coarse_ ? timeline_.TickOf(anchor) : anchor;
    if ((doors & ~SetOf(kSiblingDoor)) != 0) {
      for (const Request& request : timeline_.requests().From(anchor)) {
        if (request.start >= until) break;
        const ServiceId service = facts_.services.service(request.service);
        const Door door = DoorInto(request.service);
        if (service == caller_ || service == callee_ || !Contains(doors, door)) continue;
        visit(door, coarse_ ? request.start : DoorOpens(timeline_, facts_, request, channel_, Siblings()),
              &request);
      }
    }
    if (!Contains(doors, kSiblingDoor) || (caller_ != kNoService && !timeline_.calls_can_return())) return;
    for (const Call& call : timeline_.calls().From(anchor)) {
      if (call.start >= until + timeline_.tick()) break;
      if (!IsSibling(call)) continue;
      visit(kSiblingDoor, caller_ == kNoService ? call.start + kHandshake : Returns(call), nullptr);
    }
  }

  // Calls that start before this time came through none of `doors`.
  Offset FirstOpening(Offset anchor, Offset until, DoorSet doors) const {
    Offset first = kNever;
    ForEach(anchor, until, doors, [&](Door, Offset time, const Request*) { first = std::min(first, time); });
    return first;
  }

  // Whether an earlier call of the step could have come back over a pool in time to cause `call`.
  bool SiblingMayHaveReturned(Offset anchor, const Call& call) const {
    const Offset latest = timeline_.TickOf(call.start) - kLeeway;
    return latest >= anchor && FirstOpening(anchor, latest, SetOf(kSiblingDoor)) < latest;
  }

  // Whether one of `doors`, or a call of the same step to a neighbour, opened too long before `call` for
  // the two to be calls made together.
  bool OpenedWellBefore(Offset anchor, const Call& call, DoorSet doors) const {
    const Offset latest = timeline_.TickOf(call.start) - kLeeway;
    if (latest < anchor) return false;
    if (doors != 0 && FirstOpening(anchor, latest, doors & ~SetOf(kSiblingDoor)) < latest) return true;
    for (const Call& earlier : timeline_.calls().From(anchor)) {
      if (timeline_.TickOf(earlier.start) >= latest) break;
      if (earlier.local && IsSibling(earlier) &&
          (coarse_ || BurstEnd(timeline_, earlier.start, Siblings()) + kBurstGap < latest))
        return true;
    }
    return false;
  }

 private:
  bool IsSibling(const Call& call) const {
    return call.channel != channel_ && call.channel < siblings_.size() && siblings_[call.channel];
  }

  Offset Returns(const Call& call) const {
    return coarse_ ? call.returns_unseen
                   : std::max(call.returns_unseen, BurstEnd(timeline_, call.start, Siblings()) + kBurstGap);
  }

  static constexpr Offset kLeeway = 70;

  const Timeline& timeline_;
  const HostFacts& facts_;
  const std::vector<bool>& siblings_;
  ServiceId caller_;
  ServiceId callee_;
  Slot channel_;
  bool coarse_;  // events in one tick may be in either order
};

}  // namespace ripplemap
