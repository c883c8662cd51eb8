#include "formats/netflow/decode/sequence.h"

#include <array>

namespace ripplemap::netflow {

unsigned Sequence::FittingRules(const Message& message) const {
  const uint32_t step = message.header.sequence - last_->header.sequence;
  if (message.header.protocol == kNetflow9) return step == 1 ? kAllRules : 0;
  const std::array<uint32_t, 4> steps = {last_->flows + last_->other_records, last_->flows,
                                         message.flows + message.other_records, message.flows};
  unsigned fitting = 0;
  for (size_t rule = 0; rule < steps.size(); ++rule)
    fitting |= static_cast<unsigned>(steps[rule] == step) << rule;
  return fitting;
}

Continuity Sequence::Follow(const Message& message) {
  Continuity result = Continuity::kFirst;
  if (last_) {
    rules_ &= FittingRules(message);
    const bool went_back = static_cast<int32_t>(message.header.sequence - last_->header.sequence) < 0;
    result = rules_ != 0 ? Continuity::kUnbroken : went_back ? Continuity::kRestart : Continuity::kLoss;
    if (rules_ == 0) rules_ = kAllRules;
  }
  last_ = message;
  return result;
}

}  // namespace ripplemap::netflow
