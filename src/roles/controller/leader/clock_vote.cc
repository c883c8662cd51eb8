#include "roles/controller/leader/clock_vote.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace ripplemap::controller {
namespace {

constexpr Micros kTolerance = 10 * kSecond;

Micros Correction(Micros from, Micros to) { return std::abs(to - from) > kTolerance ? to - from : 0; }

}  // namespace

void ClockVote::SetOwnPlace(NodePlace place) {
  const std::scoped_lock lock(mutex_);
  own_place_ = std::move(place);
}

void ClockVote::NoteReached(Micros time) {
  const std::scoped_lock lock(mutex_);
  reached_ahead_ = time - clock_.Steady();
}

void ClockVote::NoteCollectors(std::span<const CollectorStatus> collectors, Micros asked_at) {
  const std::scoped_lock lock(mutex_);
  for (const CollectorStatus& collector : collectors) {
    Voter& voter = voters_.try_emplace("collector " + collector.name, Voter{collector.place}).first->second;
    if (!collector.error.empty()) continue;
    voter = {.place = collector.place, .ahead = collector.state.now() - asked_at};
    one_kernel_ = one_kernel_ || collector.state.one_machine();
  }
}

Micros ClockVote::NoteDetector(const std::string& name, NodePlace place, Micros time) {
  const std::scoped_lock lock(mutex_);
  const Micros ahead = time - clock_.Steady();
  voters_["detector " + name] = {.place = std::move(place), .ahead = ahead};
  const Count count = CountVotes(clock_.Now() - clock_.Steady());
  return Correction(ahead, std::clamp(ahead, count.lower, count.upper));
}

void ClockVote::ForgetDetector(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  voters_.erase("detector " + name);
}

ClockVote::Count ClockVote::CountVotes(Micros own_ahead) const {
  std::vector<NodePlace> places = {own_place_};
  for (const auto& [name, voter] : voters_) places.push_back(voter.place);
  if (one_kernel_) {
    for (NodePlace& place : places) place.kernel.clear();
  }
  const std::vector<size_t> machines = NumberMachines(places);
  std::vector<Vote> votes = {{machines[0], own_ahead}};
  size_t position = 0;
  for (const auto& [name, voter] : voters_) {
    ++position;
    if (voter.ahead) votes.push_back({machines[position], *voter.ahead});
  }
  const std::vector<Micros> clocks = OnePerMachine(votes);
  const bool has_others = std::ranges::any_of(
      places, [this](const NodePlace& place) { return place.machine != own_place_.machine; });
  return {.lower = clocks[(clocks.size() - 1) / 2],
          .upper = clocks[clocks.size() / 2],
          .alone = has_others && clocks.size() == 1};
}

// A tie goes to the earlier time, unless the map is past that already.
Micros ClockVote::Now() const {
  const std::scoped_lock lock(mutex_);
  const Micros now = clock_.Now();
  const Micros own_ahead = now - clock_.Steady();
  const Count count = CountVotes(own_ahead);
  Micros agreed = count.lower;
  if (reached_ahead_ && agreed < *reached_ahead_ - kTolerance) agreed = count.upper;
  if (reached_ahead_ && count.alone) agreed = std::min(agreed, *reached_ahead_);
  return now + Correction(own_ahead, agreed);
}

Micros ClockVote::Latest() const {
  const std::scoped_lock lock(mutex_);
  const Micros now = clock_.Now();
  const Micros own_ahead = now - clock_.Steady();
  return now + Correction(own_ahead, CountVotes(own_ahead).upper);
}

}  // namespace ripplemap::controller
