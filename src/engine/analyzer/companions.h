// Calls that a request makes together. Only the last of them to be answered can be seen to be waited for. It
// then leads the others in: they start when it does, however long the service's own work took before.
#pragma once

#include <absl/container/btree_map.h>

#include <array>

#include "engine/analyzer/lag_table.h"
#include "engine/analyzer/pace.h"

namespace ripplemap {

// Calls on one channel tend to start just before, or just after, a lead call on another.
struct CompanionLink {
  explicit CompanionLink(const LagLaw& fitted) : law(fitted) {}

  float calls_per_lead() const { return leads > 0 ? presence.mass().sum / leads : 0; }

  LagLaw law;
  float leads = 0;
  Presence presence;  // for each request, counting calls with no door ahead of them
  float found = 0;    // the part of that mass before chance was taken off

  NoisySum doored;  // the mass behind doors
  Pace after_arrival;
  Pace after_reply;
  // The calls are made by whoever makes the lead call.
  bool clear = false;
};

class Companions {
 public:
  // A call that a request waited for, or with a weight below 0, a decoy that was found in the same way.
  struct Lead {
    const Request* request = nullptr;
    const Call* call = nullptr;
    float weight = 0;
    Offset after_reply = kNever;  // the reply that the call followed, if one was found
    // Calls up to this time may be its client's. A decoy that lies earlier still has no such bound.
    Offset own_after = -kNever;
    bool may_be_in_lockstep = false;  // it follows an arrival, and no hold has shown it to be no other's
  };
  // What companions are looked for in. Keeps references.
  struct Scene {
    const Timeline& timeline;
    const HostFacts& facts;
  };

  // Learns from one lead.
  void Count(const Lead& lead, const Scene& scene);
  // Ends a span in which this many of the service's requests were traced.
  void Learn(Slot service, float requests, const Scene& scene);

  // Calls `visit(channel, score)` for each channel with a clear link from `lead`, with how much better a
  // companion fits there than a little later.
  void Score(const Lead& lead, const Scene& scene, absl::FunctionRef<void(Slot, float)> visit) const;

  // When the first began of the calls that were made together with `lead`.
  Offset GroupStart(const Call& lead, const Timeline& timeline) const;

  // Calls `visit(lead's channel, channel, link)`.
  template <typename Visit>
  void ForEach(Visit visit) const {
    for (const auto& entry : by_lead_) {
      for (const LagTable<CompanionLink>& side : entry.second.sides)
        side.ForEach([&](Slot channel, const CompanionLink& link) { visit(entry.first, channel, link); });
    }
  }

 private:
  static constexpr int kBins = 13;

  struct Group {
    bool Links(Slot channel) const { return sides[0].Has(channel) || sides[1].Has(channel); }

    std::array<LagTable<CompanionLink>, 2> sides{LagTable<CompanionLink>(kBins),   // before the lead
                                                 LagTable<CompanionLink>(kBins)};  // after it
    Beat beat;
  };

  absl::btree_map<Slot, Group> by_lead_;
};

}  // namespace ripplemap
