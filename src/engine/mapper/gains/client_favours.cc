#include "engine/mapper/gains/client_favours.h"

#include <algorithm>

namespace ripplemap {
namespace {

constexpr float kFade = 0.98;
constexpr float kForgottenAt = 0.1;
constexpr float kHoldsForGuess = 5;

}  // namespace

void ClientFavours::Add(const pb::HostPulses& pulses) {
  for (const pb::HostPulses::Clients& told : pulses.clients()) {
    for (int i = 0; i < std::min({told.hosts_size(), told.requests_size(), told.held_size()}); ++i) {
      for (Counts* counts : {&by_client_[{told.hosts(i), told.service()}], &in_all_[told.service()]}) {
        counts->first += static_cast<float>(told.requests(i));
        counts->second += static_cast<float>(told.held(i));
      }
    }
  }
}

void ClientFavours::PassMinute() {
  const auto fade = [](auto& all) {
    for (auto& [key, counts] : all) counts = {kFade * counts.first, kFade * counts.second};
    absl::erase_if(all, [](const auto& entry) { return entry.second.first < kForgottenAt; });
  };
  fade(by_client_);
  fade(in_all_);
}

float ClientFavours::Of(HostId client, ServiceId service, float guess) const {
  const auto found = by_client_.find({client, service});
  if (found == by_client_.end()) return guess;
  const auto [requests, held] = found->second;
  const auto [all_requests, all_held] = in_all_.at(service);
  return (held + kHoldsForGuess * guess) /
         (requests * all_held / std::max(all_requests, 1.F) + kHoldsForGuess);
}

}  // namespace ripplemap
