#include "engine/mapper/call_graph.h"

#include <absl/container/flat_hash_set.h>

#include <cstdlib>

namespace ripplemap {
namespace {

// A host's new analyzer knows only of the calls that it has seen itself, so the rare ones are kept here.
constexpr Micros kLongestUntold = 6 * kHour;
constexpr Micros kLongestUnvouched = 2 * kMinute;

}  // namespace

CallGraph::Callees& CallGraph::CalleesOf(ServiceId caller) {
  if (caller == kNoService) return called_by_others_;
  if (caller >= callees_.size()) callees_.resize(caller + 1);
  return callees_[caller];
}

void CallGraph::Add(const pb::HostPulses& pulses, Micros now) {
  for (const ClaimKey claim : pulses.vouched()) vouched_[claim] = now;
  for (const pb::HostPulses::Calls& calls : pulses.calls()) {
    for (const ServiceId caller : calls.callers()) {
      Callees& known = CalleesOf(caller);
      for (const ServiceId callee : calls.callees())
        version_ += known.insert_or_assign(callee, now).second ? 1 : 0;
    }
  }
}

void CallGraph::ForgetOld(Micros now) {
  const auto is_old = [&](const auto& call) { return std::abs(now - call.second) > kLongestUntold; };
  for (Callees& callees : callees_) version_ += absl::erase_if(callees, is_old);
  version_ += absl::erase_if(called_by_others_, is_old);
  absl::erase_if(vouched_, [&](const auto& told) { return std::abs(now - told.second) > kLongestUnvouched; });
}

std::vector<Dependent::Candidate> CallGraph::Reach(ServiceId from) const {
  std::vector<Dependent::Candidate> reached;
  if (!MayCall(from)) return reached;
  absl::flat_hash_set<std::pair<ServiceId, ServiceId>> met;
  const auto add = [&](const Dependent::Candidate& next) {
    if (reached.size() < kMostCandidates && next.service != from && next.service != kNoService &&
        met.emplace(next.service, next.via).second)
      reached.push_back(next);
  };
  size_t followed = 0;
  const auto follow = [&] {
    for (; followed < reached.size() && reached.size() < kMostCandidates; ++followed) {
      const Dependent::Candidate last = reached[followed];
      if (!MayCall(last.service)) continue;
      for (const auto& [callee, told] : callees_[last.service]) add({callee, last.via, last.steps + 1});
    }
  };
  for (const auto& [callee, told] : callees_[from]) add({callee, callee, 1});
  follow();
  if (!callees_[from].contains(kNoService)) return reached;
  // Such a chain is a guess, so it comes after all that were seen.
  for (const auto& [callee, told] : called_by_others_) add({callee, kNoService, 2});
  follow();
  return reached;
}

}  // namespace ripplemap
