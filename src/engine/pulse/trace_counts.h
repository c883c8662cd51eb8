#pragma once

#include <array>
#include <string>
#include <string_view>

namespace ripplemap {

struct HeldAnswer;

// What the traces of one origin's trials showed, up to one service's answers. The counts add.
//
// A commit or a queue can swallow a relayed hold, and the steps above it then seem to wait whether or not
// they do. But their replies have coins of their own. So such a step is checked by the shams whose reply
// there was really held.
class TraceCounts {
 public:
  static constexpr size_t kMostChecked = 5;  // steps, from the top

  void Add(const HeldAnswer& trial);
  TraceCounts& operator+=(const TraceCounts& other);

  // Whether real holds have stopped the work at each step that the relayed ones may not have reached.
  bool StepsAreShown() const;

  // Empty if nothing was counted.
  std::string Packed() const;
  // Bytes that are malformed count nothing.
  static TraceCounts Unpack(std::string_view bytes);

  void serialize(auto& archive) { archive(prompt_, steps_); }

 private:
  // Shams, as in HeldAnswer::Steps.
  struct Step {
    float unsure = 0;
    float slow = 0;
    float stopped = 0;
    float went_on = 0;

    void serialize(auto& archive) { archive(unsure, slow, stopped, went_on); }
  };

  float prompt_ = 0;  // shams
  std::array<Step, kMostChecked> steps_{};
};

}  // namespace ripplemap
