#include "engine/core/slow_replies.h"

#include <cmath>
#include <numeric>

#include "engine/core/times.h"

namespace ripplemap {
namespace {

constexpr double kShareOfLags = 0.9;
constexpr double kMost = 0.5;
constexpr double kStandardErrors = 3;
// One stall can bunch any number of answers.
constexpr double kMostAnswers = 2;
// Two counterexamples are taken as seen, so about a dozen slow replies are needed.
constexpr double kDoubts = 2;

}  // namespace

Offset SlowReplies::UsualLatency() const {
  float left = std::reduce(latencies_.begin(), latencies_.end()) / 2;
  int bin = 0;
  for (; bin < kLagBins && left > 0; ++bin) left -= latencies_[bin];
  return BinStart(bin);
}

void SlowReplies::Learn(const Stream& replies, const Stream& answers, const LagLaw& law) {
  const std::vector<Message>& messages = replies.channel->replies;
  const std::vector<Offset> called = WhenAsked(*replies.channel);
  for (size_t i = 0; i < messages.size(); ++i) {
    if (called[i] >= 0) ++latencies_[BinOf(std::min(messages[i].at - called[i], LagLaw::kUncut - 1))];
  }
  const Offset lag = law.Quantile(kShareOfLags);
  const Offset slow = UsualLatency() + lag;
  Offset last_reply = 0;  // calls that overlap may be slow for one reason, so only the first counts
  for (size_t i = 0; i < messages.size(); ++i) {
    const Offset at = messages[i].at - replies.lead;
    if (called[i] < last_reply || at - called[i] <= slow || at + lag > answers.until) continue;
    last_reply = at;
    const Flip reply{.called = called[i]};
    const double gain = std::clamp(static_cast<double>(answers.CountWaiting(reply, at, at + lag)) -
                                       static_cast<double>(answers.CountWaiting(reply, at - lag, at)),
                                   -kMostAnswers, kMostAnswers);
    count_ += 1;
    sum_ += gain;
    squares_ += gain * gain;
  }
}

void SlowReplies::Fade() {
  for (float& count : latencies_) count /= 2;
  for (double* sum : {&count_, &sum_, &squares_}) *sum /= 2;
}

bool SlowReplies::AreWaitedFor() const {
  const double count = count_ + kDoubts;
  const double mean = sum_ / count;
  const double variance = std::max(0.0, squares_ / count - mean * mean);
  return mean - kStandardErrors * std::sqrt(variance / count) > kMost;
}

}  // namespace ripplemap
