#pragma once

#include <vector>

#include "engine/analyzer/service_model.h"

namespace ripplemap {

// One request followed hop by hop through its service's links: which calls it probably made, if it
// really began at the given time. Tracing sees no coin. The `clear` figures see doors, which a coin can
// move; the others see only outgoing connections.
struct Trace {
  // A moment that the request got to.
  struct Stop {
    size_t step = 0;
    Offset time = 0;
    float weight = 1;            // the chance that it is this request's
    const Call* call = nullptr;  // whose reply it is
    bool clear = true;           // no door opened on the way here
    bool trusted = true;         // every link on the way was an arrival's, or moved by a reply coin
    bool awaited = true;         // the calls of every link on the way mostly end before the request does
    size_t parent = 0;
    Answer answer;               // if known, calls that it may have caused are not clear
    const Link* link = nullptr;  // that found the call
    bool sole = false;           // it found no other
    bool narrow = true;          // no link on the way was broad, and so apt to find a neighbour's calls
    bool proved =
        true;  // by some way here, every hop is clear, narrow and sole, and coins were seen to move it
    // A call on the way may be a pooled neighbour's, reached through an earlier call. No link shows what that
    // neighbour does next, so it would pass for a rare call of this service.
    bool exposed = false;

    // A decoy for this stop, with as long to go until the answer.
    Stop Earlier(Offset shift) const {
      Stop decoy = *this;
      decoy.time -= shift;
      decoy.answer = answer.Shifted(-shift);
      return decoy;
    }
  };
  // The calls found on one link from one stop.
  struct Find {
    Link* link = nullptr;
    size_t stop = 0;
    float score = 0;        // their log likelihood ratio, times the stop's weight
    float clear_score = 0;  // the same for those that came before any door, along the whole way
  };
  // The stop at the reply of `call`, if it gets there with no door open. Otherwise null.
  const Stop* Reaching(const Call& call) const {
    const auto found = std::ranges::find_if(stops, [&](const Stop& stop) {
      return stop.clear && stop.call != nullptr && stop.call->tag == call.tag;
    });
    return found == stops.end() ? nullptr : &*found;
  }

  std::vector<Stop> stops;
  std::vector<Find> finds;
};

// The first stop of a request, had it begun at `time` and lasted as long.
inline Trace::Stop StartAt(const Request& request, Offset time) {
  return {.time = time, .answer = Answer(request).Shifted(time - request.released())};
}

class Tracer {
 public:
  Tracer(const Timeline& timeline, const HostFacts& facts, ServiceModel& model)
      : timeline_(timeline), facts_(facts), model_(model) {}

  // Overwrites `trace` with all that follows `from`.
  void Follow(const Trace::Stop& from, Trace& trace) const;
  // The same, for one link.
  void FollowOneLink(const Trace::Stop& from, Link& link, Trace& trace) const;
  // The same, for one hop.
  void FollowOneHop(const Trace::Stop& from, Trace& trace) const;

 private:
  void Hop(size_t stop, Trace& trace) const;
  void FollowLink(size_t stop, Link& link, Trace& trace) const;

  const Timeline& timeline_;
  const HostFacts& facts_;
  ServiceModel& model_;
};

}  // namespace ripplemap
