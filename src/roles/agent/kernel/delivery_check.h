#pragma once

#include <cstdint>
#include <functional>
#include <optional>

namespace ripplemap {

// How many IP packets the kernel has delivered or forwarded in the calling thread's network namespace, by
// its own counters. Throws Error.
uint64_t PacketsTakenByKernel();

// The same for the packets that its IP layer has been given, ahead of any firewall and of IPsec.
uint64_t PacketsReceivedByKernel();

// Finds packets that reached the host without passing the agent's programs, by comparing two running counts.
// Not thread-safe.
class DeliveryCheck {
 public:
  // How many packets can be between the programs and the kernel's counters at one moment.
  static constexpr int64_t kInFlight = 256;

  using Count = std::function<uint64_t()>;
  // `seen` counts each packet before `taken` does, and also counts those that are dropped in between.
  DeliveryCheck(Count seen, Count taken) : seen_(std::move(seen)), taken_(std::move(taken)) {}

  // At least so many packets went unseen since the last call. The first call returns 0.
  uint64_t Missed();

 private:
  Count seen_;
  Count taken_;
  std::optional<int64_t> least_lead_;  // of `seen` over `taken`, unless packets are missed
};

}  // namespace ripplemap
