#include "engine/core/calling_share.h"

#include <algorithm>

#include "engine/core/times.h"

namespace ripplemap {
namespace {

// The others only open or close a connection.
double ShareOfRequests(const Channel& channel) {
  double exchanges = 0;
  double extra_turns = 0;
  for (const Channel::Peer& peer : channel.peers) {
    exchanges += peer.requests;
    extra_turns += peer.extra_turns;
  }
  return 1 - extra_turns / std::max(exchanges, 1.0);
}

}  // namespace

void CallingShare::Learn(const Stream& calls, const Stream& answers, size_t most) {
  constexpr double kEnoughRequests = 1e6;  // a float still counts that many
  if (requests_ > kEnoughRequests) return;
  const double request_share = ShareOfRequests(*answers.channel);
  const double call_share = ShareOfRequests(*calls.channel);

  Offset next_asked = Asked::kNever;  // the earliest request that is answered later
  most = std::min(most, answers.outputs.size());
  for (const Asked& later : std::span(answers.asked).subspan(most))
    next_asked = std::min(next_asked, later.first);
  for (size_t i = most; i-- > 0;) {
    const Offset asked = answers.asked[i].first;
    const Offset answered = answers.outputs[i];
    const Offset others = std::exchange(next_asked, std::min(next_asked, asked));
    if (asked < 0 || asked > answered || answered >= calls.until) continue;
    const bool alone =
        others >= answered && asked == answers.asked[i].last && (i == 0 || answers.outputs[i - 1] <= asked);
    const size_t call = CountBefore(calls.outputs, asked);
    const bool with_call = call < calls.outputs.size() && calls.outputs[call] < answered;
    Counts& counts =
        by_length_[BinOf(std::min(answered - asked, BinStart(kLagBins) - 1)) / kBinsForEachLength];
    counts.all += 1;
    counts.with_call += with_call ? 1 : 0;
    counts.alone += alone ? 1 : 0;
    counts.alone_with_call += alone && with_call ? 1 : 0;
    if (alone && with_call)
      alone_calls_ += call_share * static_cast<double>(CountBefore(calls.outputs, answered) - call);
    requests_ += request_share;
    extra_turns_ += 1 - request_share;
    busy_us_ += answered - asked;
    if (!alone || i == 0) continue;
    idle_us_ += asked - answers.outputs[i - 1];
    idle_calls_ += static_cast<double>(Between(calls.outputs, answers.outputs[i - 1], asked).size());
  }
}

double CallingShare::CallsOfEach() const {
  double calling = 0;
  for (const Counts& counts : by_length_) calling += counts.alone_with_call;
  return std::max(alone_calls_ / std::max(calling, 1.0), 1.0);
}

double CallingShare::Estimate() const {
  // The standard error, the requests that nothing stands for, and those that only meet a stray call may each
  // be this part of the estimate.
  constexpr double kTolerance = 0.15;
  // A new connection's quick requests can't be told from a handshake.
  if (extra_turns_ > kTolerance * requests_) return 0;
  double calling = 0;
  double variance = 0;
  double in_doubt = 0;
  for (const Counts& counts : by_length_) {
    if (counts.alone == 0) {
      in_doubt += counts.with_call;
      continue;
    }
    const double all = counts.all;
    calling += all * counts.alone_with_call / counts.alone;
    // Half a request of each kind keeps a few that agree from looking certain.
    const double share = (counts.alone_with_call + 0.5) / (counts.alone + 1);
    variance += all * all * share * (1 - share) / counts.alone;
  }
  const double limit = kTolerance * calling;
  const double strays = idle_calls_ * busy_us_ / std::max(idle_us_, 1.0);
  if (!(requests_ > 0) || std::max(in_doubt, strays) > limit || variance > limit * limit) return 0;
  return std::min((calling + in_doubt) / requests_, 1.0);
}

}  // namespace ripplemap
