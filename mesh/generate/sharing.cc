#include <numeric>

#include "mesh/generate/draft.h"
#include "mesh/model/endpoint_graph.h"

namespace ripplemesh {
namespace {

// Of all services.
constexpr double kSidecarShare = 0.08;
constexpr double kJoiningShare = 0.04;  // that join a team-mate's process, so twice as many share one

// Moves services onto the hosts of others. No service takes part in two moves.
class Mover {
 public:
  Mover(Draft& draft, Dice& dice) : draft_(draft), dice_(dice), settled_(draft.roles.size()) {
    for (uint32_t service = 0; service < settled_.size(); ++service)
      settled_[service] = role(service).popular;
  }

  // A sidecar has no other caller, and may call on, as a proxy does.
  void AddSidecars() {
    std::vector<std::vector<uint32_t>> callers(settled_.size());
    for (uint32_t service = 0; service < settled_.size(); ++service) {
      for (const Endpoint& endpoint : draft_.mesh.services[service].endpoints)
        ForEachCall(endpoint.steps, [&](const Call& call) { callers[call.service].push_back(service); });
    }
    MoveSome(kSidecarShare, [&](uint32_t sidecar) {
      const std::vector<uint32_t>& own = callers[sidecar];
      return !own.empty() && own.front() == own.back() && Move(sidecar, own.front());
    });
  }

  void JoinProcesses() {
    MoveSome(kJoiningShare, [&](uint32_t guest) {
      const uint32_t mate = dice_.Pick(draft_.teams[role(guest).team]);
      if (role(mate).rate <= role(guest).rate || !Move(guest, mate)) return false;
      draft_.mesh.services[guest].process = draft_.mesh.services[mate].name;
      return true;
    });
  }

 private:
  const Role& role(uint32_t service) const { return draft_.roles[service]; }

  void MoveSome(double share, const auto& try_to_move) {
    std::vector<uint32_t> services(settled_.size());
    std::iota(services.begin(), services.end(), 0);
    dice_.Shuffle(services);
    size_t left = dice_.Round(share * static_cast<double>(services.size()));
    for (const uint32_t service : services) {
      if (left > 0 && try_to_move(service)) --left;
    }
  }

  bool Move(uint32_t service, uint32_t to) {
    if (settled_[service] || settled_[to]) return false;
    settled_[service] = settled_[to] = true;
    draft_.mesh.services[service].hosts = draft_.mesh.services[to].hosts;
    return true;
  }

  Draft& draft_;
  Dice& dice_;
  std::vector<bool> settled_;
};

}  // namespace

void ShareHostsAndProcesses(Draft& draft, Dice& dice) {
  Mover mover(draft, dice);
  mover.AddSidecars();
  mover.JoinProcesses();
}

}  // namespace ripplemesh
