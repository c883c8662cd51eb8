#include "mesh/run/isolation.h"

#include "mesh/lab/sandbox.h"

namespace ripplemesh {

Isolator::Isolator(Isolation isolation, Network& network) : isolation_(isolation), network_(network) {
  if (isolation != Isolation::kNone) cgroups_.emplace();
}

Crew::Command Isolator::Place(const std::string& host, const std::vector<uint16_t>& ports,
                              Crew::Command command) {
  if (!cgroups_) return CommandOnNetworkOf(host, std::move(command));
  ++placed_;
  if (isolation_ == Isolation::kCgroups || ports.empty()) {
    return cgroups_->CommandIn(fmt::format("{}/unit{}.service", host, placed_),
                               CommandOnNetworkOf(host, std::move(command)));
  }
  return cgroups_->CommandIn(fmt::format("{}/docker-{:0<64}.scope", host, fmt::format("{:012x}", placed_)),
                             CommandOnNetworkOf(network_.AddContainer(host, ports), std::move(command)));
}

}  // namespace ripplemesh
