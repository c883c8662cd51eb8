#include "roles/controller/leader/challenger.h"

#include <utility>

namespace ripplemap::controller {

// Asking them all also keeps the archive's knowledge of who is silent fresh, for a takeover.
bool Challenger::IsSilent(const std::string& controller) {
  const auto records = archive_.Survey();
  for (size_t i = 0; i < records.size(); ++i) {
    if (archive_.members()[i].name == controller) return !records[i];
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
