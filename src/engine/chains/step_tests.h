#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>

#include "engine/chains/timeline.h"
#include "engine/core/channel_history.h"
#include "engine/core/pair_tester.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// One trial's bet on whether holding `input` moves the calls to `callee`.
struct StepBet {
  ChannelKey input = 0;
  ServiceId callee = kNoService;
  Offset began = 0;       // when the request came, or when the call went out whose reply was the input
  bool precedes = false;  // the input is a reply, and no request can have been waiting for a worker
  Tally tally;
};

// One owner's tests of the last step of a chain. They hold an input that is all that the owner is waiting
// for: a lone request, or the reply to its only unanswered call, while it is idle or serves a lone request.
// A job has no requests, and all of its replies are tested.
class StepTests {
 public:
  struct Span {
    SpanId id = 0;
    std::span<const ServiceId> services;  // the owner's; a job has none
    std::span<const Channel* const> channels;
    std::span<const Stream> served;
    Timeline& timeline;  // a lone request is cut short at a call that follows no input
    const StreamMaker& maker;
    const pb::Briefing& briefing;
    bool has_callers = false;  // services may have sent its requests
  };

  // Leaves out the bets that scored 0.
  std::vector<StepBet> Analyze(const Span& span);
  // Whether holds have shown that some of the channel's messages are requests, or are exchanged for them.
  bool Follows(ChannelKey key) const { return IsInbound(key) || for_requests_.contains(ServiceOf(key)); }
  void AddWishes(const ChannelHistory& history, pb::Wishes& wishes) const;

 private:
  using Called = absl::btree_map<ServiceId, Stream>;  // with only their outputs
  // The owner had just one call unanswered.
  struct Wait : Period {
    Offset earliest_call = 0;  // one from before this belongs to other work
  };
  struct Test {
    SpanId opened = 0;
    PairTester tester;
    size_t steps = 0;  // calls that directly followed the input
    size_t learned_steps = 0;
  };
  struct Input {
    absl::btree_map<ServiceId, std::unique_ptr<Test>> tests;  // by callee
    double all = 0;                                           // messages so far
    double usable = 0;
    double idle = 0;  // of the usable ones

    void KeepUsable(const Timeline& timeline, const std::vector<Wait>& waits, Stream& stream);
    void Bet(const Span& span, const Stream& stream, const Called& called, bool follows_requests,
             std::vector<StepBet>& bets);
    void Learn(const Span& span, const Stream& stream, const Called& called);
  };

  std::vector<Wait> FollowSteps(const Span& span);
  bool IsOpen(const Span& span, ChannelKey input, ServiceId callee) const;
  void Review(const Span& span, ChannelKey key, Input& input);
  void NoteStep(const Span& span, ChannelKey input, ServiceId callee);

  absl::btree_map<ChannelKey, Input> inputs_;
  absl::flat_hash_set<ServiceId> for_requests_;
  SpanId newest_span_ = 0;
};

}  // namespace ripplemap
