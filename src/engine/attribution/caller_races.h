#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "engine/attribution/company.h"
#include "engine/attribution/race_tester.h"
#include "engine/core/channel_history.h"
#include "engine/span/claim_key.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// The tests of whether one service makes its host's calls to B, for each B that is in doubt:
//
//   input held                         output that moves first   proves
//   its requests                       the calls to B            it calls B
//   B's replies                        its answers               it waits for B, if it calls B
//
// Replies can't show who calls. An answer also waits for them if it needs a worker or a lock that another
// program keeps during its own call.
class CallerRaces {
 public:
  struct Span {
    const Stream* requests = nullptr;
    absl::btree_map<ChannelKey, const Stream*> calls;  // those that it Reads()
    const Doors* doors = nullptr;                      // null if there are no calls in doubt
  };

  explicit CallerRaces(ServiceId service) : service_(service) {}

  // For each span, call these in order. `sharers` are the services of the calls' owner, if that is known.
  void Ask(ServiceId callee, const std::vector<ServiceId>& sharers, const pb::Briefing& briefing);
  // Returns whether any is still open.
  bool UpdateQuestions(const pb::Briefing& briefing, const ChannelHistory& history, const HostSpan& span);
  bool Reads(ServiceId callee) const { return questions_.contains(callee); }
  // `work` is as in LagHistogram::Add().
  void Analyze(const Span& span, size_t work, pb::HostReport& report);

  // Returns whether a test is slow enough to need whole records.
  bool AddWishes(const ChannelHistory& history, pb::Wishes& wishes) const;
  void AddUnresolved(pb::HostSummary& summary) const;

 private:
  struct Question {
    RaceTester forwards;
    RaceTester backwards;
    bool call_open = true;
    bool wait_open = true;
    bool in_company = false;  // which could explain the calls
    uint32_t spans = 0;       // for which it has been open
    std::vector<ServiceId> sharers;
  };

  ClaimKey Claim(ClaimKind kind, ServiceId callee) const { return ClaimOf(service_, kind, callee); }
  void Bet(Question& question, const Race& forwards, pb::HostReport& report) const;

  ServiceId service_;
  std::map<ServiceId, Question> questions_;  // by callee
  Company company_;
};

}  // namespace ripplemap
