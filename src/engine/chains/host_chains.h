#pragma once

#include <map>
#include <string>

#include "engine/chains/step_tests.h"
#include "engine/chains/tracer.h"

namespace ripplemap {

// One host's part in `precedes` and indirect `reaches`, for each of its known owners. A bet on a chain's last
// step goes back along the chain as a probe, one host a span, and counts for each service that it passes.
// docs/internals/chains.md has the argument.
class HostChains {
 public:
  void Analyze(const Catalog& catalog, const HostSpan& span, const StreamMaker& maker,
               const pb::Briefing& briefing, pb::HostReport& report);
  void AddWishes(pb::Wishes& wishes) const;

 private:
  struct OwnerChains {
    ChannelHistory history;
    TimelineMaker timelines;
    StepTests steps;
    Tracer tracer;
    bool has_callers = false;
  };
  class Pass;

  std::map<std::pair<std::vector<ServiceId>, std::string>, OwnerChains> owners_;
};

}  // namespace ripplemap
