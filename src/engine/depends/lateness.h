// How long one kind of request takes from a reply to its answer, and whether a held reply makes the answer
// later. Work passes a delay on. A sleep until a fixed time absorbs it, and so does a call that joins a job.
//
// Each mark votes by the share of recent unheld requests that it was slower than, once half of its hold is
// taken off. The votes' mean is above 0 if delays pass and below 0 if they are absorbed, whatever the law of
// the times. These verdicts steer gains and traces. No proof rests on them.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace ripplemap {

class Lateness {
 public:
  // In microseconds until the answer.
  struct Times {
    float after_reply = 0;
    float after_call = 0;  // this one varies less where answers are padded
  };

  void AddUnheld(Times times);
  // `times` are as if the reply had not been held and the answer had left that much sooner.
  void AddMark(Times times, float held_us);
  // Halves the weight of the marks.
  void Fade();

  bool Passes() const;
  bool Absorbs() const { return absorbs_; }
  // Whether a few more marks may bring a verdict.
  bool IsUndecided() const;

  // Of the times after the reply.
  float median() const { return median_; }

 private:
  static constexpr size_t kKept = 32;
  static constexpr std::array<float, 2> kStakes = {0.4, 0.9};
  using Wealth = std::array<float, kStakes.size()>;  // logs

  void Summarize();
  bool IsSharp() const;

  std::array<Times, kKept> unheld_{};
  uint64_t added_ = 0;
  float median_ = 0;
  float Times::*sharper_ = &Times::after_reply;
  float spread_ = 0;  // between its quartiles
  float marks_ = 0;
  Wealth passing_{};
  Wealth absorbing_{};
  bool absorbs_ = false;
};

}  // namespace ripplemap
