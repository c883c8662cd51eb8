#pragma once

#include <array>
#include <deque>
#include <map>
#include <span>

#include "engine/analyzer/timed_channel.h"
#include "engine/budget/trial.h"
#include "engine/depends/held_answer.h"
#include "engine/depends/later_calls.h"
#include "engine/depends/tracer.h"
#include "engine/span/claim_key.h"
#include "engine/stats/bets.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// One process's bets that an answer which is due doesn't leave while a reply is held. Each trial is then
// relayed to the host that got the answer, which follows it to its own answer, and so on upwards.
// Only the last message of a chain must be shown to be an answer: whatever the others are, it waits for them.
// docs/internals/held-replies.md gives the argument.
class PromptBets {
 public:
  // What a span adds to the host's report.
  class Results {
   public:
    explicit Results(const Catalog& catalog) : catalog_(catalog) {}
    void Report(pb::HostReport& report) &&;

   private:
    friend PromptBets;
    struct Bets {
      Tally tally;
      std::array<Tally, HeldAnswer::kMostSteps> steps;
      pb::ChainTraces traces;
      float calls = 0;
      float critical_share = 0;
    };

    void AddRelayed(ServiceId caller, const HeldAnswer& trial, bool shown);

    const Catalog& catalog_;
    std::map<std::pair<ClaimKey, std::vector<ServiceId>>, Bets> bets_;  // with the services on the way
    std::map<std::tuple<ServiceId, HostId, SpanId>, std::string> answers_;
  };
  struct Prospect {
    double information = 0;  // nats for each mark
    // Marks serve other pairs too: those above it or below it, or with an earlier call.
    bool serves_others = false;
    double shown = 1;  // the share of the marks that fall in requests whose answers are shown
  };

  // Call it for every span, with or without channels. Returns whether callees have lately relayed trials.
  bool Count(SpanId span, std::span<const Channel* const> channels);
  // Bets on the trials of the span that was last counted.
  void Analyze(std::span<const TimedChannel> channels, Results& results);
  // Bets on a callee's trials. Give it each relay only once.
  void Follow(const pb::Relay& relay, Results& results);

  Prospect ProspectOf(ServiceId caller, ServiceId callee) const;
  // Whether holds have clearly delayed messages of the caller's that are not shown to be answers.
  bool DelaysUnshown(ServiceId caller, ServiceId callee) const;

 private:
  // Calls that are alike until their replies come.
  struct Kind {
    float calls = 0;
    float mistaken = 0;  // that would pass for prompt, had they been held and waited for
    std::array<float, kHoldLengths> prompt{};  // for each length of hold
  };
  // One service's calls to a callee. The counts fade.
  struct Link {
    std::array<Kind, 6> kinds;
    float placed = 0;      // calls that are critical, or beside a slower one
    float critical = 0;    // the shares of a hold that those would pass on
    float unproved = 0;    // a share of the latest prompt ones
    float with_later = 0;  // and those that later calls followed
    float shown = 1;       // the share of the latest calls whose requests' answers were shown
    bool relayed = false;
    bool checked = false;  // trials have been relayed through it
    RippleBelief belief;
    RippleBelief unshown;  // the bets on messages that are not shown to be answers, which claim nothing

    float CriticalShare() const { return critical / std::max(placed, 1.F); }
  };
  struct Callee {
    std::map<ServiceId, Link> links;  // by caller
    SpanId last_seen = 0;
    std::optional<SpanId> last_relay;
    int stopped = 0;                    // marks that stopped the work, less those that didn't
    uint16_t hold_us = kLongestHoldUs;  // of its last trial
    int begun = 0;                      // trials, in this span
    float in_span = 0;
    float since_bet = 0;  // calls
    // In the spans that were traced. These fade.
    float calls = 0;
    float traced = 0;
  };
  // A call that a trial may yet be relayed for.
  struct Call {
    uint32_t reply = 0;  // names
    uint32_t answer = 0;
    bool shown = false;  // to be an answer
    ServiceId caller = kNoService;
    ServiceId callee = kNoService;
    HostId client = kNoHost;  // if it has services
    // From the reply to the last request that came on the answer's connection before that left.
    float crowded_after = 0;
    uint64_t origins = 0;  // of the prompt shams that have passed it, by a hash
    HeldAnswer::Step bet;  // on its own reply
    Sequel sequel;
  };
  struct Kept {
    SpanId span = 0;
    std::vector<Call> calls;  // by reply
  };

  static HeldAnswer Through(HeldAnswer trial, const Link& link, const Kind& kind);
  void Begin(Call& call, HeldAnswer held, Callee& callee, Results& results);
  std::optional<HeldAnswer> Bet(const HeldAnswer& trial, const Call& call, const Callee& callee,
                                Results& results) const;
  void Check(HeldAnswer& trial, Call& call) const;
  void PassOn(HeldAnswer trial, const Call& call, SpanId span, Results& results) const;
  static void Learn(const Call& call, bool held, Callee& callee);
  static void Fade(Callee& callee);

  Tracer tracer_;
  LaterCalls later_calls_;
  SpanId span_ = 0;
  bool shared_ = false;  // by several services
  std::map<ServiceId, Callee> callees_;
  std::deque<Kept> kept_;
};

}  // namespace ripplemap
