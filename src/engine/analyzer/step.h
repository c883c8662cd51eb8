#pragma once

#include <span>
#include <vector>

#include "engine/analyzer/link.h"
#include "engine/analyzer/refit_clock.h"

namespace ripplemap {

// What tends to follow one kind of moment in a service's requests: their arrival, or the reply of one
// callee. A service's steps and their links form a graph that its requests can be traced through.
class Step {
 public:
  Step(ServiceId caller, ServiceId after) : caller_(caller), after_(after) {}

  ServiceId caller() const { return caller_; }
  // The callee whose reply this step is, or kNoService for the request's arrival.
  ServiceId after() const { return after_; }
  bool is_arrival() const { return after_ == kNoService; }
  float anchors() const { return clock_.anchors(); }
  std::span<Link> links() { return links_; }
  std::span<const Link> links() const { return links_; }

  Doorway DoorwayOf(const Link& link, const Timeline& timeline, const HostFacts& facts) const {
    return {timeline, facts, caller_, link.channel(), linked_};
  }

  // Learns from one span's anchors. Invalidates references to links. Returns whether any link's standing
  // has changed.
  bool Learn(std::span<const Anchor> anchors, const Timeline& timeline, const HostFacts& facts);

 private:
  void CountNear(const Anchor& anchor, const Timeline& timeline);
  void CountFar(std::span<const Anchor> anchors, const Timeline& timeline);
  void Refit(const HostFacts& facts);
  void RefitChannel(Slot channel, bool fine_clock, std::span<Link> old, std::vector<Link>& refitted);
  void DropVanished();
  uint64_t Standing() const;

  ServiceId caller_;
  ServiceId after_;
  std::vector<Link> links_;   // by channel
  std::vector<bool> linked_;  // the channels that have a genuine link

  std::vector<LagHistogram> seen_;  // by channel

  LagHistogram watched_;
  RefitClock clock_;
  float time_to_answer_ = 0;  // summed over anchors
};

}  // namespace ripplemap
