#include "roles/controller/leader/shard_placement.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace ripplemap::controller {
namespace {

size_t HomesAmong(size_t controllers) {
  constexpr size_t kEnoughToSpareOne = 5;
  return controllers < kEnoughToSpareOne ? controllers : controllers - 1;
}

}  // namespace

uint32_t ShardsFor(size_t controllers, size_t services) {
  constexpr size_t kMostServices = 5000;
  const size_t homes = HomesAmong(controllers);
  return homes * (1 + (std::max<size_t>(services, 1) - 1) / (homes * kMostServices));
}

ShardPlacement::ShardPlacement(const Clock& clock, std::vector<std::string> controllers,
                               const std::string& leader, uint32_t shards)
    : clock_(clock), controllers_(std::move(controllers)) {
  std::stable_partition(controllers_.begin(), controllers_.end(),
                        [&](const std::string& name) { return name != leader; });
  for (uint32_t shard = 0; shard < shards; ++shard) places_[shard] = HomeOf(shard);
}

const std::string& ShardPlacement::HomeOf(uint32_t shard) const {
  return controllers_[shard % HomesAmong(controllers_.size())];
}

Micros ShardPlacement::DistrustOf(const std::string& controller) const {
  const auto found = trusted_from_.find(controller);
  return found == trusted_from_.end() ? 0 : std::max<Micros>(found->second - clock_.Steady(), 0);
}

std::string ShardPlacement::Place(uint32_t shard) {
  const absl::MutexLock lock(&mutex_);
  places_.erase(shard);
  std::vector<std::tuple<Micros, bool, ptrdiff_t>> costs;
  for (const std::string& name : controllers_) {
    costs.emplace_back(
        DistrustOf(name), name != HomeOf(shard),
        std::ranges::count_if(places_, [&](const auto& place) { return place.second == name; }));
  }
  return places_[shard] = controllers_[std::ranges::min_element(costs) - costs.begin()];
}

std::string ShardPlacement::HomeToReturnTo(uint32_t shard) const {
  const absl::MutexLock lock(&mutex_);
  return places_.at(shard) != HomeOf(shard) && DistrustOf(HomeOf(shard)) == 0 ? HomeOf(shard) : "";
}

void ShardPlacement::NoteFailure(const std::string& controller) {
  const absl::MutexLock lock(&mutex_);
  trusted_from_[controller] = clock_.Steady() + kDistrust;
}

}  // namespace ripplemap::controller
