#pragma once

#include "engine/pulse/held_answer.h"
#include "engine/span/latest.h"

namespace ripplemap {

// Flow records show when a connection ends, and not when its reply comes. A client may close it late, or a
// commit may follow a held handshake. So the way from the reply to the end is a step like any other: a trial
// looks unheld if its connection ends as soon after the reply was ready as the quickest shams' do.
//
// Keep one for each server.
class ConnectionEnds {
 public:
  // Makes this the first step of `trial`. `lag` is the connection's length at the client, less its age at the
  // server when the reply was ready.
  void Begin(float lag, HeldAnswer& trial) {
    const float limit = lags_.Quantile(kMistakes) - kSlackUs + static_cast<float>(trial.hold_us);
    const auto quick = std::ranges::count_if(lags_.values(), [&](float other) { return other < limit; });
    trial.prompt_share = static_cast<float>(quick) / static_cast<float>(lags_.size() + 1);
    trial.kept_share = 1 - 1 / static_cast<float>(lags_.size() + 1);
    trial.prompt = lag < limit;
    if (trial.marked == 0) lags_.Add(lag);
  }

 private:
  static constexpr float kMistakes = 0.04;
  static constexpr float kSlackUs = 300;

  Latest<float, 64> lags_;
};

}  // namespace ripplemap
