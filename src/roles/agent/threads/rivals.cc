#include "roles/agent/threads/rivals.h"

#include <algorithm>

namespace ripplemap::threads {

uint32_t Rivals::Add(Nanos sent) {
  if (calls_.size() == kMostCalls) {
    unlisted_since_ = std::min(unlisted_since_, sent);
    return kMostCalls;
  }
  calls_.push_back({.sent = sent});
  return static_cast<uint32_t>(calls_.size() - 1);
}

void Rivals::End(uint32_t call, Fate fate, Nanos at) {
  if (call < calls_.size() && calls_[call].fate == Fate::kOut) calls_[call] = {calls_[call].sent, at, fate};
}

Rivals::Limits Rivals::LimitsOf(uint32_t call, Nanos arrived, Nanos now) const {
  if (unlisted_since_ < arrived) return {arrived, arrived};
  Limits limits;
  for (uint32_t i = 0; i < calls_.size(); ++i) {
    const Call& other = calls_[i];
    if (i == call || other.fate == Fate::kOneWay || other.sent >= arrived || other.ended <= arrived) continue;
    const Nanos limit = other.fate == Fate::kClosed ? arrived : std::min(other.ended, now);
    limits.any = std::min(limits.any, limit);
    if (other.fate >= Fate::kCancelled) limits.unseen = std::min(limits.unseen, limit);
  }
  return limits;
}

}  // namespace ripplemap::threads
