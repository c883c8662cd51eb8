#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "engine/span/host_span.h"

namespace ripplemap {

// A trial on a reply from `origin`, on its way up through the answers that may have waited for it.
struct HeldAnswer {
  // `passed` has this many bits for services, then three flags, and then the count of its steps.
  static constexpr uint32_t kServiceBits = 26;
  // Later calls followed at some step, and may have swallowed the hold.
  static constexpr uint32_t kSwallowable = 1U << kServiceBits;
  // They may also hide that two requests were taken for each other, which gives the trial to the wrong
  // client.
  static constexpr uint32_t kMistakable = 2U << kServiceBits;
  // Another sham from its origin has shared one of its replies.
  static constexpr uint32_t kRepeated = 4U << kServiceBits;
  static constexpr uint32_t kOneStep = 8U << kServiceBits;
  static constexpr uint32_t kMostSteps = 5;  // above the first

  // A step above the first, with the bet on the coin of that step's own reply. A commit or a queue can
  // swallow the first hold, so only such bets test the step.
  struct Step {
    ServiceId service = kNoService;  // that sent the reply
    uint16_t odds = 0;               // 0 if there is no bet
    int8_t level = 0;                // of its score
    uint8_t marked = 0;
  };

  uint32_t name = 0;  // of the last such answer
  ServiceId origin = kNoService;
  uint32_t passed = 0;     // a bit for each service on the way, by a hash
  float prompt_share = 1;  // the chance that a sham is `prompt`
  float kept_share = 1;    // and that a mark isn't, if the first answer waits
  float calls = 0;    // those to `origin` that the trial stands for, less what the answers don't wait for
  uint16_t odds = 0;  // as in Coin
  uint16_t hold_us = 0;
  uint16_t held_us = 0;
  uint8_t marked = 0;
  // Of a sham: the first answer followed promptly. Of a mark: it may not have waited.
  uint8_t prompt = 0;
  uint32_t lost = 0;                   // a bit for each of `steps` at which it was not prompt
  std::array<Step, kMostSteps> steps;  // from the bottom

  bool swallowable() const { return (passed & kSwallowable) != 0; }
  bool mistakable() const { return (passed & kMistakable) != 0; }
  bool repeated() const { return (passed & kRepeated) != 0; }
  uint32_t step_count() const { return passed / kOneStep; }
  Coin coin() const { return {.odds = odds, .hold_us = hold_us, .marked = marked != 0, .held_us = held_us}; }
  // Whether marks and shams differ so much that no small flaw in a trace can win the bet.
  bool HasMargin() const;
  // The log likelihood ratio of a mark. This and the next are 0 without a margin.
  double Score() const;
  // What a mark is expected to add to the statistic.
  double Information() const;
};

void Append(const HeldAnswer& answer, std::string& bytes);
// Leaves out any that are malformed.
std::vector<HeldAnswer> UnpackAnswers(std::string_view bytes);

}  // namespace ripplemap
