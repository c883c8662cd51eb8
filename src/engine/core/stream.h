// A channel as its owner sees it: what comes in, what goes out, and the coins that were flipped on the way
// in.
#pragma once

#include <limits>
#include <span>
#include <vector>

#include "engine/span/channel_key.h"
#include "engine/span/host_span.h"

namespace ripplemap {

// A hold is timed to within this.
inline constexpr Offset kHoldError = 64;

// A trial, by this host's clock.
struct Flip {
  Offset at = 0;     // a little before `ready`; lags are counted from here
  Offset ready = 0;  // when the input would have come with no hold
  Coin coin;
  // Its place among the channel's requests or replies, or kUnrecorded if it was thinned out.
  uint32_t message = 0;
  Offset called = 0;  // for a reply: when its call went out, or 0 if that is not in the records
};
inline constexpr uint32_t kUnrecorded = UINT32_MAX;

// When the requests came that an answer's connection had since its last answer. Times before the records are
// negative. A message that nobody had asked for is no answer, since its client may need no more than it has.
struct Asked {
  static constexpr Offset kNever = std::numeric_limits<Offset>::max();

  Offset first = kNever;
  Offset last = kNever;
  bool goes_on = false;  // the server sent another message before its client spoke again
};

// All lists are in rising order of time, but `asked`.
struct Stream {
  const Channel* channel = nullptr;
  ChannelKey key = 0;
  Offset until = 0;             // `inputs` and `outputs` are complete up to here
  std::vector<Offset> inputs;   // requests to the owner, or replies to its calls; none that this host held
  std::vector<Offset> outputs;  // its answers, or its calls: one for each of the channel's messages
  std::vector<Asked> asked;     // for each answer
  std::vector<Offset> unshown;  // the requests after which came a message that is not shown to be an answer
  std::vector<Flip> flips;
  Offset lead = 0;  // by which a coarse clock moves `inputs` and `flips` back

  // The flip for an input that would have come at `ready` with no hold.
  Flip FlipOn(uint32_t message, Offset ready, Coin coin) const;
  // An answer that was asked for after a call went out can't be waiting for it, whatever else links the two.
  bool MayWaitFor(const Flip& flip, size_t output) const {
    return asked.empty() || asked[output].last <= flip.called;
  }
  // The same for a bet on fewer outputs, where a mark must count all that a sham would. So a mark's answer
  // counts though a later request has overtaken it.
  bool Counts(const Flip& flip, size_t output) const {
    return MayWaitFor(flip, output) ||
           (flip.coin.marked && asked[output].first <= flip.called && asked[output].last >= flip.at);
  }
  // Whether the last request before the flip's call is one of `unshown`.
  bool FollowsUnshown(const Flip& flip) const;
  // How many shown answers that it Counts() come from `first` up to, but not including, `end`. A message
  // after which the server goes on may only be a hint, so it counts against a mark, and never for a sham.
  size_t CountWaiting(const Flip& flip, Offset first, Offset end) const;
};

// When all of one owner's calls went out, in order. Empty if they are too dense for bursts to show.
std::vector<Offset> CallTimes(std::span<const Channel* const> channels);

// Makes the streams of one span. Not thread-safe while it is made; afterwards it is.
class StreamMaker {
 public:
  // `tick` is the step of the host's record clock. The span must outlive the streams.
  StreamMaker(HostSpan& span, Offset tick);

  // A reply that comes while its owner is still sending a burst of calls is not what the owner waits for, yet
  // the rest of the burst follows it as sharply as if it were. So those that come just after one of `calls`
  // are left out. Without `bets`, it lacks the flips that servers made, which only bets read.
  Stream Make(const Channel& channel, std::span<const Offset> calls = {}, bool bets = true) const;

 private:
  void JoinReplyTrials(std::span<const Offset> calls, Stream& stream) const;

  std::span<const Channel> channels_;
  std::span<const ReplyTrial> reply_trials_;  // by service
  Offset lead_;
};

}  // namespace ripplemap
