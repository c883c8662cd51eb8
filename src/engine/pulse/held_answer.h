#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "engine/span/host_span.h"

namespace ripplemap {

// A trial on a reply from `origin`, on its way up through the answers that may have waited for it.
struct HeldAnswer {
  // This bit of `passed` says that later calls followed at some step, and may have swallowed the hold.
  static constexpr uint32_t kSwallowableBit = 31;

  // Of a sham. Each has a bit for each step that it reached while it was prompt, and the latest is the
  // lowest.
  struct Steps {
    uint8_t unsure = 0;   // a hold might have been swallowed below
    uint8_t slow = 0;     // it stopped being prompt there
    uint8_t stopped = 0;  // that step's own reply was held, and the work waited
    uint8_t went_on = 0;  // or it didn't
  };

  uint32_t name = 0;  // of the last such answer
  ServiceId origin = kNoService;
  uint32_t passed = 0;     // a bit for each service on the way, by a hash
  float prompt_share = 1;  // the chance that a sham is `prompt`
  float kept_share = 1;    // and that a mark isn't, if all of them wait
  float calls = 0;    // those to `origin` that the trial stands for, less what the answers don't wait for
  uint16_t odds = 0;  // as in Coin
  uint16_t hold_us = 0;
  uint16_t held_us = 0;
  uint8_t marked = 0;
  // Of a sham: every answer followed within the hold's length. Of a mark: some answer may not have waited.
  uint8_t prompt = 0;
  Steps steps;

  bool swallowable() const { return passed >> kSwallowableBit != 0; }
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
