#pragma once

#include <vector>

#include "engine/analyzer/companions.h"
#include "engine/analyzer/waits.h"

namespace ripplemap {

// One request followed back from its answer: to the reply that it last waited for, from that call's start to
// the reply before, and so on. Tracing sees no coin.
struct Retrace {
  // A reply that may have been waited for.
  struct Find {
    const Call* call = nullptr;
    WaitLink* link = nullptr;
    float score = 0;         // its log likelihood ratio, times the chance that the way here was the request's
    Offset lag = 0;          // as the link's law has it
    float weight = 0;        // the chance that it was waited for
    bool clear = true;       // nothing ended after it that could have passed it on to the request
    bool trusted = true;     // every link on the way here is passable
    bool firm = true;        // ...and each of those, and its own, is trusted or follows its replies
    bool sole = true;        // no other reply on its channel fits
    Offset group_start = 0;  // on a path: of the calls made together with it
    const Call* before = nullptr;  // on a path: the call whose reply it followed
  };
  void Clear() {
    finds.clear();
    path.clear();
  }

  std::vector<Find> finds;
  std::vector<Find> path;  // the likeliest clear find before each moment
};

class Retracer {
 public:
  // Keeps references to the arguments.
  Retracer(const Timeline& timeline, const HostFacts& facts, Waits& waits, const Companions& companions)
      : timeline_(timeline), facts_(facts), waits_(waits), companions_(companions) {}

  // Overwrites `trace` with what `request` waited for. Its path goes from the latest call to the earliest.
  void Follow(const Request& request, Retrace& trace);
  // Overwrites `decoys` with what is found from each moment of `real`, had that come `shift` later.
  void FollowDecoys(const Request& request, const Retrace& real, Offset shift, Retrace& decoys);

 private:
  // `next` is the hop whose call starts at the moment, or null for the answer.
  void FollowFrom(const Request& request, const Retrace::Find* next, Offset shift, Retrace& trace);
  void FindReplies(const Request& request, const Call* next, Offset moment);
  bool LeadsOn(const Request& request, const Retrace::Find& hop) const;
  bool LaterCallEnds(const Call& call) const;
  bool NeighbourAnswers(const Request& request, const Call& call, Offset moment) const;

  const Timeline& timeline_;
  const HostFacts& facts_;
  Waits& waits_;
  const Companions& companions_;
  std::vector<const Call*> taken_;    // not to be found on the next hop
  std::vector<Retrace::Find> found_;  // before one moment, with scores not yet weighed by the way there
};

}  // namespace ripplemap
