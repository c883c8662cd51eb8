#include "roles/controller/leader/challenger.h"

#include <utility>

namespace ripplemap::controller {

// The archive remembers the answer, so a takeover doesn't wait for a leader that is silent.
bool Challenger::IsSilent(const std::string& controller) {
  for (size_t i = 0; i < archive_.members().size(); ++i) {
    if (archive_.members()[i].name == controller) return !archive_.Describe(i);
  }
  return false;
}

bool Challenger::Step(const std::string& leader_token) {
  if (suspect_.empty() || suspect_ != leader_token) {
    challenged_at_.reset();
    suspect_ = IsSilent(HolderOf(leader_token)) ? leader_token : "";
    if (suspect_.empty()) return false;
  }
  try {
    if (!challenged_at_) {
      if (!registry_.Challenge(suspect_)) suspect_.clear();
      challenged_at_ = clock_.Steady();
    } else if (clock_.Steady() - *challenged_at_ >= kTimeToAnswer) {
      return registry_.Depose(std::exchange(suspect_, ""));
    }
  } catch (const Unavailable&) {
    challenged_at_.reset();  // the leader couldn't answer either
  }
  return false;
}

}  // namespace ripplemap::controller
