#include "roles/etcd/member/helm.h"

#include <algorithm>
#include <utility>

namespace ripplemap {
namespace {

constexpr Micros kLongestStep = 500 * kMillisecond;  // a supervisor that was frozen has waited for nothing
constexpr Micros kRollCall = 300 * kMillisecond;     // for the members that start at about the same time
constexpr Micros kTurn = kSecond;                    // for each earlier name to found it first
constexpr Micros kLongestWait = 20 * kSecond;
constexpr Micros kJoinPause = kSecond;
constexpr Micros kUnseatPause = kSecond;
constexpr Micros kLongestJoinPause = 8 * kSecond;
constexpr Micros kLongestCatchUp = Helm::kLongestPatience;
constexpr Micros kSettled = 10 * kMinute;
constexpr int kServiceForPatience = 10;  // seconds of service that take one off the patience
constexpr Micros kLongestSlowness = 2 * kSecond;

Micros Doubled(Micros time, int times, Micros limit) {
  for (int i = 0; i < times && time < limit; ++i) time *= 2;
  return std::min(time, limit);
}

const pb::Generation& GenerationOf(const Sighting& sighting) {
  return sighting.state ? sighting.state->generation() : pb::Generation::default_instance();
}

const pb::Generation& Newest(const Sightings& sightings) {
  const pb::Generation* newest = &pb::Generation::default_instance();
  for (const auto& [name, sighting] : sightings) {
    if (IsLater(GenerationOf(sighting), *newest)) newest = &GenerationOf(sighting);
  }
  return *newest;
}

bool Invites(const pb::Generation& generation, uint64_t run) {
  return std::ranges::count(generation.invited(), run) > 0;
}

template <typename Test>
bool Most(const Sightings& sightings, const Test& test) {
  return std::ranges::count_if(sightings, test, &Sightings::value_type::second) * 2 > std::ssize(sightings);
}

bool Answers(const Sighting& sighting) { return sighting.state.has_value(); }

bool TakesPart(const Sighting& sighting, const pb::Generation& newest) {
  if (!sighting.state) return false;
  return IsLater(newest, GenerationOf(sighting)) ? Invites(newest, sighting.state->run())
                                                 : sighting.state->running();
}

}  // namespace

bool IsLater(const pb::Generation& a, const pb::Generation& b) {
  return std::pair(a.number(), a.founder()) > std::pair(b.number(), b.founder());
}

bool IsAllWell(const Sightings& sightings) {
  const pb::Generation& newest = Newest(sightings);
  const auto is_well = [&](const Sighting& seen) {
    return seen.state && seen.serves && !seen.revoked && !IsLater(newest, seen.state->generation()) &&
           seen.state->quorum_round_trip_us() <= Helm::kSlowRoundTrip;
  };
  return std::ranges::all_of(sightings, is_well, &Sightings::value_type::second);
}

bool Helm::IsInvited(const pb::Generation& generation) const {
  const auto seat = generation.members().find(self_);
  return Invites(generation, run_) && seat != generation.members().end() &&
         seat->second == members_.at(self_);
}

Helm::Order Helm::Decide(const Sightings& sightings, Micros now) {
  const Micros step = std::min(now - std::exchange(last_step_, now).value_or(now), kLongestStep);
  until_next_join_ -= step;
  if (const pb::Generation& newest = Newest(sightings); IsLater(newest, highest_) && IsInvited(newest))
    return TakeSeat(newest);

  const Sightings::value_type* serving = nullptr;  // another, in the newest generation that serves
  for (const auto& member : sightings) {
    if (member.first == self_ || !member.second.serves) continue;
    if (serving == nullptr || IsLater(GenerationOf(member.second), GenerationOf(serving->second)))
      serving = &member;
  }
  if (serving != nullptr && IsLater(GenerationOf(serving->second), generation_))
    return Join(serving->first, GenerationOf(serving->second));
  if (sightings.at(self_).serves) return WhileServing(sightings, step);
  served_for_ = slow_for_ = 0;
  return serving != nullptr ? BesideQuorum(sightings, serving->first, step) : WithoutQuorum(sightings, step);
}

Helm::Order Helm::WhileServing(const Sightings& sightings, Micros step) {
  EndOutage();
  lagged_for_ = 0;
  patience_ = std::max(kElection, patience_ - step / kServiceForPatience);
  joins_in_vain_ = foundings_in_vain_ = 0;
  served_for_ += step;
  if (served_for_ > kElection) patience_ = std::min(patience_, kLongestPatience);
  if (served_for_ > kSettled) joins_to_catch_up_ = 0;

  const auto is_revoked = [](const auto& member) { return member.second.revoked; };
  beside_revoked_for_ = std::ranges::any_of(sightings, is_revoked) ? beside_revoked_for_ + step : 0;
  if (beside_revoked_for_ >= kUnseatPause) {
    beside_revoked_for_ = 0;
    return {Order::kUnseat};
  }

  const pb::SupervisorState& own = sightings.at(self_).state.value();
  std::string nearest;
  Micros to_beat = own.quorum_round_trip_us() / 2;
  for (const auto& [name, sighting] : sightings) {
    const Micros round_trip = sighting.state && sighting.serves ? sighting.state->quorum_round_trip_us() : 0;
    if (round_trip == 0 || round_trip >= to_beat) continue;
    nearest = name;
    to_beat = round_trip;
  }
  const bool is_slow = own.leads() && own.quorum_round_trip_us() > kSlowRoundTrip && !nearest.empty();
  slow_for_ = is_slow ? slow_for_ + step : 0;
  if (slow_for_ < kLongestSlowness) return {};
  slow_for_ = 0;
  return {Order::kHandOver, nearest};
}

// etcd sends a lagging member the same entries again and again, and so can fill a narrow link for good. One
// that joins again gets a snapshot instead. That is no cure for a cut from the leader.
Helm::Order Helm::BesideQuorum(const Sightings& sightings, const std::string& serving, Micros step) {
  EndOutage();
  const pb::Generation& theirs = GenerationOf(sightings.at(serving));
  const bool running = sightings.at(self_).state.value().running();
  // One that joins before it has heard which generation it joins has to join again once it hears.
  if (!running && Answers(sightings.at(serving))) return Join(serving, theirs);
  if (!running || IsLater(generation_, theirs)) {
    lagged_for_ += step;
    return lagged_for_ > kElection ? Join(serving, theirs) : Order();
  }
  const auto leads = [](const auto& member) { return member.second.state && member.second.state->leads(); };
  if (!Most(sightings, Answers) || std::ranges::none_of(sightings, leads)) return {};
  lagged_for_ += step;
  if (lagged_for_ < std::max(patience_, Doubled(kCatchUp, joins_to_catch_up_, kLongestCatchUp))) return {};
  ++joins_to_catch_up_;
  return Join(serving, theirs);
}

Helm::Order Helm::WithoutQuorum(const Sightings& sightings, Micros step) {
  const pb::Generation& newest = Newest(sightings);
  const bool enough_run = Most(sightings, [&](const Sighting& seen) { return TakesPart(seen, newest); });
  // A member whose supervisor is silent may still have its etcd.
  const bool enough_may_run =
      Most(sightings, [&](const Sighting& seen) { return !Answers(seen) || TakesPart(seen, newest); });
  const bool can_found = Most(sightings, Answers);
  without_quorum_for_ = can_found ? without_quorum_for_ + step : 0;
  too_few_for_ = can_found && !enough_run ? too_few_for_ + step : 0;
  const pb::SupervisorState& own = sightings.at(self_).state.value();
  const auto is_successor = [&](const Sighting& seen) {
    return TakesPart(seen, newest) && seen.state->run() != run_;
  };
  if (own.leads() && own.stalled() && without_quorum_for_ > patience_ / 4 && Most(sightings, is_successor))
    return {Order::kLeave};
  const Micros turn = kTurn * std::count_if(sightings.begin(), sightings.find(self_),
                                            [](const auto& member) { return Answers(member.second); });
  const Micros roll_call = Doubled(enough_may_run ? kElection : kRollCall, foundings_in_vain_, kLongestWait);
  return without_quorum_for_ > patience_ + turn || too_few_for_ > roll_call + turn ? Found(sightings)
                                                                                   : Order();
}

// Nothing tells a slow etcd from a stuck one, and a founding undoes all that a slow one has done. So the
// patience grows while foundings are in vain, and a moment of service doesn't restore it.
void Helm::EndOutage() {
  patience_ = std::max(patience_, 2 * without_quorum_for_);
  without_quorum_for_ = too_few_for_ = 0;
}

// Every member that is not revoked gets a seat, so that a quorum of etcd is a majority of the supervisors.
Helm::Order Helm::Found(const Sightings& sightings) {
  pb::Generation generation;
  generation.set_number(std::max(Newest(sightings).number(), highest_.number()) + 1);
  generation.set_founder(run_);
  generation.mutable_members()->insert(members_.begin(), members_.end());
  for (const auto& [name, sighting] : sightings) {
    if (sighting.state) generation.add_invited(sighting.state->run());
    if (sighting.revoked) generation.mutable_members()->erase(name);
  }
  return TakeSeat(std::move(generation));
}

Helm::Order Helm::TakeSeat(pb::Generation generation) {
  foundings_in_vain_ += highest_.number() > 0 ? 1 : 0;
  highest_ = generation_ = std::move(generation);
  EndOutage();
  served_for_ = lagged_for_ = 0;
  until_next_join_ = kJoinPause;
  return {Order::kFound};
}

Helm::Order Helm::Join(const std::string& member, const pb::Generation& generation) {
  if (until_next_join_ > 0) return {};
  until_next_join_ = Doubled(kJoinPause, joins_in_vain_++, kLongestJoinPause);
  generation_ = generation;
  if (IsLater(generation, highest_)) highest_ = generation;
  EndOutage();
  served_for_ = lagged_for_ = 0;
  return {Order::kJoin, member};
}

}  // namespace ripplemap
