#pragma once

#include <array>
#include <string>
#include <string_view>

#include "engine/pulse/held_answer.h"

namespace ripplemap {

// What the traces of one origin's trials showed, up to one service's answers. The counts add.
//
// A commit or a queue can swallow a relayed hold, so that tests only the first step. But the replies at the
// steps above have coins of their own. Each step is tested by the shams whose reply there was really held.
class TraceCounts {
 public:
  void Add(const HeldAnswer& trial);
  TraceCounts& operator+=(const TraceCounts& other);

  // Whether real holds have stopped the work at each step.
  bool StepsAreShown() const;
  // Whether enough shams came by traces in which no request could be taken for another.
  bool RequestsAreKnown() const;

  // Empty if nothing was counted.
  std::string Packed() const;
  // Bytes that are malformed count nothing.
  static TraceCounts Unpack(std::string_view bytes);

  void serialize(auto& archive) { archive(prompt_, clear_, clear_and_prompt_, steps_); }

 private:
  // Shams, as in HeldAnswer::Steps.
  struct Step {
    float reached = 0;
    float lagging = 0;
    float stopped = 0;
    float went_on = 0;

    void serialize(auto& archive) { archive(reached, lagging, stopped, went_on); }
  };

  float prompt_ = 0;  // shams
  float clear_ = 0;   // shams that are neither mistakable nor lost
  float clear_and_prompt_ = 0;
  std::array<Step, HeldAnswer::kMostSteps> steps_{};  // from the top
};

}  // namespace ripplemap
