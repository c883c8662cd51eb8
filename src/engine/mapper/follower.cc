#include "engine/mapper/follower.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>

#include "engine/mapper/question.h"
#include "engine/mapper/timestamps.h"
#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

constexpr Micros kWaitForReports = 12 * kSecond;
constexpr Micros kFollowFor = 75 * kMinute;
constexpr Micros kLongestTest = 2 * kDay;
constexpr int kMostHops = 8;
constexpr int kMostSteps = 2000;  // from one trial
constexpr float kLeastWeight = 0.05F;
constexpr float kScoreOfCertainCall = 3;
constexpr double kLost = -8;

// One span's hops, joined by tag.
class Walk {
 public:
  struct Request {
    const pb::Hops* hops = nullptr;
    int index = 0;
    int first_call = 0;
  };
  struct Arrival {
    float weight = 0;
    ServiceId via = kNoService;
  };
  using Arrivals = absl::flat_hash_map<ServiceId, Arrival>;

  Walk(const std::vector<pb::Hops>& hosts, const Claims& claims) : claims_(claims) {
    for (const pb::Hops& hops : hosts) {
      int first_call = 0;
      for (int i = 0; i < hops.tags_size(); first_call += static_cast<int>(hops.call_counts(i++))) {
        const Request request{&hops, i, first_call};
        if (hops.coins(i) != 0) {
          trials_.push_back(request);
        } else {
          on_the_way_.try_emplace(PairOf(hops.services(i), hops.tags(i)), request);
        }
      }
    }
  }

  const std::vector<Request>& trials() const { return trials_; }

  // Adds up the weight of every path of two hops or more. Decoys weigh less than 0 at every hop, so a
  // path through a call that was taken for the request's by mistake comes to about 0 on average.
  void Follow(const Request& request, float weight, int hop, ServiceId via, int& steps_left,
              Arrivals& arrivals) const {
    if (--steps_left < 0) return;
    const pb::Hops& hops = *request.hops;
    const int end = request.first_call + static_cast<int>(hops.call_counts(request.index));
    for (int call = request.first_call; call < end; ++call) {
      const ServiceId callee = hops.callees(call);
      const float path = weight * static_cast<float>(hops.weights(call)) / 100;
      const auto next = on_the_way_.find(PairOf(callee, hops.call_tags(call)));
      if (std::abs(path) < kLeastWeight || (hop == 1 && next == on_the_way_.end())) continue;
      if (claims_.Published(Kind::kCalls, PairOf(hops.services(request.index), callee)) == nullptr) continue;
      if (hop > 1) {
        Arrival& arrival = arrivals[callee];
        arrival.weight += path;
        if (path > 0) arrival.via = via;
      }
      if (next != on_the_way_.end() && hop < kMostHops)
        Follow(next->second, path, hop + 1, hop == 1 ? callee : via, steps_left, arrivals);
    }
  }

 private:
  const Claims& claims_;
  std::vector<Request> trials_;
  absl::flat_hash_map<PairKey, Request> on_the_way_;  // by service and tag
};

// Decoys cancel mistakes only nearly, so a slight excess is not believed however sure it is.
bool MostlyMoved(const Tally& tally) {
  double moved = 0;
  double stayed = 0;
  for (const Tally::Entry& entry : tally.entries()) {
    const double side = static_cast<double>(entry.count) * std::tanh(ScoreOf(entry.level()) / 2);
    if (entry.marked()) (side > 0 ? moved : stayed) += std::abs(side);
  }
  constexpr double kTimesAsMany = 4;
  constexpr double kLead = 6;  // or a test that lasts for hours would pass at some lucky moment
  return moved >= kTimesAsMany * stayed + kLead;
}

}  // namespace

void Follower::Absorb(const pb::HostReport& report) {
  if (report.hops().tags_size() > 0) waiting_[report.span()].push_back(report.hops());
}

void Follower::FollowSpan(const std::vector<pb::Hops>& hops, const Claims& claims, Micros now,
                          absl::flat_hash_set<PairKey>& changed) {
  const Walk walk(hops, claims);
  Walk::Arrivals arrivals;
  for (const Walk::Request& trial : walk.trials()) {
    const ServiceId from = trial.hops->services(trial.index);
    const uint32_t flip = trial.hops->coins(trial.index);
    const Coin coin{.odds = static_cast<uint16_t>(flip >> 1), .marked = (flip & 1) != 0};
    arrivals.clear();
    int steps_left = kMostSteps;
    walk.Follow(trial, 1, 1, kNoService, steps_left, arrivals);
    for (const auto& [to, arrival] : arrivals) {
      const PairKey pair = PairOf(from, to);
      const int level = LevelOf(kScoreOfCertainCall * std::clamp(arrival.weight, -1.0F, 1.0F));
      if (level == 0 || from == to || claims.Settled(Kind::kReaches, pair, now)) continue;
      const auto [test, added] = tests_.try_emplace(pair, Test{now});
      opened_ += added ? 1 : 0;
      test->second.tally.Add(coin, level);
      if (!coin.marked) continue;
      if (level > 0) test->second.via = arrival.via;
      changed.insert(pair);
    }
  }
}

void Follower::Conclude(const Catalog& catalog, double false_rate, Micros now, Claims& claims,
                        std::vector<pb::TestRecord>& records) {
  absl::flat_hash_set<PairKey> changed;
  while (!waiting_.empty() && SpanStart(waiting_.begin()->first + 1) + kWaitForReports <= now) {
    FollowSpan(waiting_.begin()->second, claims, now, changed);
    waiting_.erase(waiting_.begin());
  }
  std::vector<PairKey> pairs(changed.begin(), changed.end());
  std::ranges::sort(pairs);
  for (const PairKey pair : pairs) {
    const Test& test = tests_.at(pair);
    const Thresholds thresholds = Thresholds::For(false_rate, opened_, claims.published(Kind::kReaches));
    const double ripple = RippleStatistic(test.tally);
    if (ripple < kLost || claims.Settled(Kind::kReaches, pair, now)) {
      tests_.erase(pair);
      continue;
    }
    if (ripple < thresholds.ripple || MovedStatistic(test.tally) < thresholds.attribution ||
        !MostlyMoved(test.tally))
      continue;
    pb::TestRecord& record = records.emplace_back();
    *record.mutable_opened() = StampOf(test.opened);
    *record.add_parts() = MakePart("Marks on the first service's requests are followed to the second",
                                   pb::TestRecord::RIPPLE, test.tally, thresholds.ripple);
    *record.add_parts() =
        MakePart("Most of the connections move", pb::TestRecord::MOVED, test.tally, thresholds.attribution);
    if (const Claim* first_hop = claims.Published(Kind::kCalls, PairOf(FirstOf(pair), test.via)))
      record.add_rests_on(first_hop->edge().experiment());
    ripplemap::Conclude(record, Kind::kReaches, pair, "confirmed", catalog, now);
    claims.Confirm(Kind::kReaches, pair, record);
    tests_.erase(pair);
  }
}

void Follower::DropOld(Micros now) {
  absl::erase_if(tests_, [&](const auto& entry) { return entry.second.opened < now - kLongestTest; });
}

void Follower::Store(pb::MapperState& state) const {
  state.set_reach_tests_opened(opened_);
  for (const auto& [pair, test] : tests_) {
    pb::MapperState::Reach& out = *state.add_reaches();
    out.set_pair(pair);
    out.set_opened(test.opened);
    test.tally.Store(*out.mutable_tally());
    out.set_via(test.via);
  }
}

void Follower::Load(const pb::MapperState& state) {
  *this = Follower();
  opened_ = state.reach_tests_opened();
  for (const pb::MapperState::Reach& stored : state.reaches())
    tests_[stored.pair()] = {stored.opened(), Tally(stored.tally()), stored.via()};
}

std::vector<bool> WorthFollowing(const Catalog& catalog, const Claims& claims, Micros now) {
  std::vector<Micros> gained_a_call(catalog.service_count());
  for (const auto& [pair, claim] : claims.of(Kind::kCalls)) {
    Micros& latest = gained_a_call[FirstOf(pair)];
    if (!claim.has_removal()) latest = std::max(latest, InstantOf(claim.edge().first_confirmed()));
  }
  std::vector<bool> worth(catalog.service_count());
  for (const auto& [pair, claim] : claims.of(Kind::kCalls)) {
    const Micros gained = gained_a_call[SecondOf(pair)];
    if (claim.has_removal() || gained == 0) continue;
    if (std::max(gained, InstantOf(claim.edge().last_confirmed())) > now - kFollowFor)
      worth[FirstOf(pair)] = true;
  }
  return worth;
}

}  // namespace ripplemap
