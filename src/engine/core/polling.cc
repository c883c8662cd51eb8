#include "engine/core/polling.h"

#include <algorithm>

#include "engine/core/hold_window.h"
#include "engine/core/times.h"

namespace ripplemap {

void EarlyAnswers::Learn(const Stream& replies, const Stream& answers, size_t samples) {
  // The request must come late enough for the timer to be due, and early enough for the loop to act on it.
  constexpr Offset kMostAhead = 2 * kMillisecond;
  constexpr Offset kLeastAhead = 200;
  released_.Fade();
  const std::vector<Message>& all = replies.channel->replies;
  const std::vector<Message>& requests = answers.channel->requests;
  const size_t stride = 1 + all.size() / samples;
  for (uint32_t i = 0; i < all.size() && all[i].at < answers.until; i += stride) {
    const Offset replied = all[i].at;
    const auto request = std::ranges::lower_bound(requests, replied - kMostAhead, {}, &Message::at);
    if (request == requests.end() || request->at > replied - kLeastAhead) continue;
    const Flip flip = replies.FlipOn(i, replied, {});
    const auto other = std::ranges::upper_bound(request, requests.end(), flip.called, {}, &Message::at);
    if (other == requests.end() || other->at > replied - kLeastAhead) continue;
    if (i > 0 && all[i - 1].at > other->at - HoldWindow::kAfterSham) continue;  // it may have its own answer
    const Offset length = std::min(replied - other->at, HoldWindow::kAfterSham);
    released_.Add(static_cast<double>(answers.CountWaiting(flip, other->at, other->at + length)) -
                  static_cast<double>(answers.CountWaiting(flip, other->at - length, other->at)));
  }
}

// A proof takes few marks, so one early answer is enough to stop the bets until more requests outweigh it.
bool EarlyAnswers::CouldExplain(double answers_per_reply) const {
  constexpr double kLeastShare = 1.0 / 8;  // the timer may be due only just ahead of the reply
  constexpr double kErrors = 0.9;
  return released_.sum > kErrors * released_.error() &&
         released_.sum > kLeastShare * std::min(answers_per_reply, 1.0) * released_.count;
}

// Evenly spaced inputs leave a gap on both sides of each, and other work in step may crowd before them. So
// neither comparison is enough by itself.
void BorrowedOutputs::Learn(const Stream& input, const Stream& output, Offset lag) {
  constexpr size_t kSamplesInSpan = 256;
  constexpr Offset kMargin = 500;
  const auto outputs = [&](Offset first, Offset length) {
    return static_cast<double>(Between(output.outputs, first, first + length).size());
  };
  following_.Fade();
  for (Missing& missing : missing_) {
    missing.than_before.Fade();
    missing.than_usual.Fade();
  }
  const Offset length = 2 * (lag + kMargin);
  const Offset edge = missing_.back().reach + length;
  if (output.until <= 2 * edge) return;
  const std::span<const Offset> inputs = Between(input.inputs, edge, output.until - edge);
  const double per_us = outputs(0, output.until) / output.until;
  const size_t stride = 1 + inputs.size() / kSamplesInSpan;
  for (size_t i = 0; i < inputs.size(); i += stride) {
    const Offset first = inputs[i] - kMargin;
    following_.Add(outputs(first, length) - per_us * length);
    for (auto& [reach, than_before, than_usual] : missing_) {
      const double after = outputs(first + length, reach);
      than_before.Add(outputs(first - reach, reach) - after);
      than_usual.Add(per_us * reach - after);
    }
  }
}

bool BorrowedOutputs::Explain() const {
  constexpr double kErrors = 3;
  const auto most = [&](const FadingSum& fewer) {
    return fewer.sum > std::max(kErrors * fewer.error(), following_.sum / 2);
  };
  return std::ranges::any_of(missing_, [&](const Missing& missing) {
    return most(missing.than_before) && most(missing.than_usual);
  });
}

}  // namespace ripplemap
