#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <vector>

#include "engine/chains/deadline_tester.h"
#include "engine/chains/timer_watch.h"
#include "engine/core/stream.h"

namespace ripplemap {

// Some stretches of time that don't overlap, in rising order.
class Periods {
 public:
  void Add(Window period) { list_.push_back(period); }
  const std::vector<Window>& list() const { return list_; }
  // Whether one period has all of this time.
  bool Contain(Offset first, Offset last) const;
  bool Contain(Offset at) const { return Contain(at, at); }
  double Length(Offset until) const;
  // The places of those of the sorted `messages` that lie in one.
  std::vector<uint32_t> Select(std::span<const Message> messages, Offset until) const;

 private:
  std::vector<Window> list_;
};

// One known owner's streams in one span, and when it was idle or served a single request.
class OwnerSpan {
 public:
  struct Served {
    Stream stream;
    std::vector<const pb::Origin*> origins;  // for each of the channel's peers; null if there is none
    std::vector<bool> timed;                 // likewise: whether its requests may come on a timer
  };
  // A request that came at random and after a pause, until it is answered or another comes.
  struct LoneRequest {
    Window period;
    const pb::Origin* origin = nullptr;
  };

  // The channels, the maker and the briefing must outlive it.
  OwnerSpan(SpanId span, std::span<const Channel* const> channels, const StreamMaker& maker,
            const pb::Briefing& briefing, TimerWatch& timers);

  const std::vector<Served>& served() const { return served_; }
  // These have only their outputs, since most need no more.
  const absl::btree_map<ServiceId, Stream>& called() const { return called_; }
  std::vector<Flip> FlipsOn(const Channel& channel) const { return maker_.Make(channel).flips; }
  // Empty if it made none.
  std::span<const Offset> CallsTo(ServiceId callee) const;
  // How far the calls to `callee`, and all requests and answers, are complete.
  Offset Until(ServiceId callee) const;
  // How far everything is.
  Offset until() const { return until_; }

  // With no request in flight, not even one that waits for a worker.
  const Periods& idle() const { return idle_; }
  std::vector<LoneRequest> LoneRequests() const;
  // With a request in flight that other work may be in step with: it may have come on a timer, or have been
  // set off by a background call.
  Periods InStep() const;
  // Each gives the first at or after `start`, less the clock's step, or about the span's end if there is
  // none.
  Offset NextRequest(Offset start) const { return Next(requests_, start); }
  Offset NextReply(Offset start, const Message* other_than = nullptr) const;
  // From `start` until the first request, answer or reply other than `own`.
  Window Undisturbed(Offset start, const Message* own) const;

 private:
  void FindIdle();
  std::vector<Offset> PossibleCallBacks() const;
  Offset Next(std::span<const Offset> times, Offset start) const;

  std::vector<Served> served_;
  absl::btree_map<ServiceId, Stream> called_;
  const StreamMaker& maker_;
  Offset served_until_ = kWholeSpan;
  Offset until_ = kWholeSpan;
  std::vector<Offset> requests_;
  std::vector<Offset> answers_;
  Periods idle_;
};

// When the request was answered, or `latest` if that is sooner. On a multiplexed connection this may be an
// earlier request's answer.
Offset AnswerTo(const Message& request, const Channel& channel, Offset latest);

}  // namespace ripplemap
