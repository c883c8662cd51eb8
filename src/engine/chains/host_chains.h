#pragma once

#include <map>
#include <string>

#include "engine/chains/origin_watch.h"
#include "engine/chains/reply_tests.h"
#include "engine/chains/request_tests.h"

namespace ripplemap {

// One host's tests of `precedes` and of indirect `reaches`, for each of its known owners.
// docs/internals/chains.md has the argument.
class HostChains {
 public:
  // Call it once `report` has its summary, if one is due.
  void Analyze(const HostSpan& span, const StreamMaker& maker, const pb::Briefing& briefing,
               pb::HostReport& report);
  void AddWishes(pb::Wishes& wishes) const;

 private:
  struct Tests {
    ChannelHistory history;
    ReplyTests replies;
    RequestTests requests;
    OriginWatch origins;
    TimerWatch timers;
  };

  std::map<std::pair<std::vector<ServiceId>, std::string>, Tests> owners_;
  std::string sent_origins_;
};

}  // namespace ripplemap
