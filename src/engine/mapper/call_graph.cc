#include "engine/mapper/call_graph.h"

#include <absl/container/flat_hash_set.h>

#include <cstdlib>

namespace ripplemap {
namespace {

// A host's new analyzer knows only of the calls that it has seen itself, so the rare ones are kept here.
constexpr Micros kLongestUntold = 6 * kHour;

}  // namespace

CallGraph::Callees& CallGraph::CalleesOf(ServiceId caller) {
  if (caller == kNoService) return called_by_others_;
  if (caller >= callees_.size()) callees_.resize(caller + 1);
  return callees_[caller];
}

void CallGraph::Add(const pb::HostPulses& pulses, Micros now) {
  for (const pb::HostPulses::Calls& calls : pulses.calls()) {
    for (const ServiceId caller : calls.callers()) {
      Callees& known = CalleesOf(caller);
      for (const ServiceId callee : calls.callees()) version_ += known.insert_or_assign(callee, now).second ? 1 : 0;
    }
  }
}

void CallGraph::ForgetOld(Micros now) {
  const auto is_old = [&](const auto& call) { return std::abs(now - call.second) > kLongestUntold; };
  for (Callees& callees : callees_) version_ += absl::erase_if(callees, is_old);
  version_ += absl::erase_if(called_by_others_, is_old);
}

std::vector<Dependent::Candidate> CallGraph::Reach(ServiceId from) const {
  std::vector<Dependent::Candidate> reached;
  absl::flat_hash_set<ServiceId> met = {from};
  size_t followed = 0;
  const auto add = [&](const Callees& callees, uint32_t steps) {
    for (const auto& [callee, told] : callees) {
      if (reached.size() == kMostCandidates) return;
      if (met.insert(callee).second && callee != kNoService) reached.push_back({callee, steps});
    }
  };
  const auto follow = [&](const Callees& first, uint32_t steps) {
    for (add(first, steps); followed < reached.size(); ++followed) {
      const Dependent::Candidate next = reached[followed];
      if (MayCall(next.service)) add(callees_[next.service], next.steps + 1);
    }
  };
  if (MayCall(from)) follow(callees_[from], 1);
  // Such a chain is a guess, so it comes after all that were seen.
  if (met.contains(kNoService)) follow(called_by_others_, (reached.empty() ? 0 : reached.back().steps) + 2);
  return reached;
}

}  // namespace ripplemap
