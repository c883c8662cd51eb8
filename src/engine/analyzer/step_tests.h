#pragma once

#include <map>
#include <vector>

#include "engine/analyzer/prompt_bets.h"
#include "engine/core/channel_history.h"

namespace ripplemap {

// One host's tests of what its services' answers wait for. They bet on holds of single replies, which come
// after the request and its call, and so can move neither. This runs them, and wishes for their marks.
class StepTests {
 public:
  // `maker` is that of `span`, and `tick` that of its clock.
  void Analyze(const Catalog& catalog, const pb::Briefing& briefing, const HostSpan& span,
               const StreamMaker& maker, Offset tick, pb::HostReport& report);
  void AddWishes(pb::Wishes& wishes) const;
  // Sets `delays_unshown_messages` on its calls.
  void Remark(pb::HostSummary& summary) const;

 private:
  // Whether a service waits for one of its process's callees.
  struct Question {
    SpanId opened = 0;
    bool settled = false;
  };
  // An owner, or all of the host's programs whose owner is unknown.
  struct Process {
    SpanId first_seen = 0;
    ChannelHistory history;
    std::map<ClaimKey, Question> questions;
    PromptBets prompt;
    size_t traced = 0;  // messages, which fade
  };

  void Ask(const pb::Briefing& briefing, Process& process) const;

  std::map<std::vector<ServiceId>, Process> processes_;  // by their services
  SpanId span_ = 0;
};

}  // namespace ripplemap
