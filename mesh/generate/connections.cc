#include <map>

#include "mesh/generate/draft.h"
#include "mesh/truth/traffic.h"

namespace ripplemesh {
namespace {

constexpr double kMultiplexedShare = 0.2;
constexpr double kHandshakeShare = 1.0 / 3;
constexpr uint32_t kMostHandshakeTurns = 3;
// The other pools replace connections, or overflow, for this share of their calls.
constexpr double kWhollyPooledChance = 0.4;
constexpr Range kOverflow{0.005, 0.4};

// The calls from one service or client to one service.
struct CallsTo {
  double rate = 0;
  std::vector<Call*> calls;
};

std::vector<CallsTo> ListLinks(Mesh& mesh) {
  const Traffic traffic(mesh);
  std::vector<CallsTo> links;
  std::map<uint32_t, CallsTo> by_callee;
  const auto add = [&](std::vector<Step>& steps, double rate) {
    ForEachCall(steps, [&](Call& call) {
      by_callee[call.service].rate += rate * call.probability * call.count;
      by_callee[call.service].calls.push_back(&call);
    });
  };
  const auto end_caller = [&] {
    for (auto& [callee, link] : std::exchange(by_callee, {})) links.push_back(std::move(link));
  };
  uint32_t id = 0;
  for (Service& service : mesh.services) {
    for (Endpoint& endpoint : service.endpoints) add(endpoint.steps, traffic.Requests(id++));
    end_caller();
  }
  for (Client& client : mesh.clients) {
    add(client.steps, client.rate);
    end_caller();
  }
  return links;
}

}  // namespace

// Goes from the busiest link to the quietest, and pools one whenever that keeps the pooled traffic nearer to
// its share. So the share holds among links of every size, and in all.
void ChooseConnections(double pooled_share, Mesh& mesh, Dice& dice) {
  for (Service& service : mesh.services) {
    service.multiplex = dice.Chance(kMultiplexedShare);
    if (dice.Chance(kHandshakeShare)) service.handshake_turns = 1 + dice.Below(kMostHandshakeTurns);
  }
  std::vector<CallsTo> links = ListLinks(mesh);
  std::ranges::stable_sort(links, std::greater(), &CallsTo::rate);
  double owed = 0;
  for (const CallsTo& link : links) {
    const double reuse = dice.Chance(kWhollyPooledChance) ? 1 : Tidy(1 - dice.Spanning(kOverflow));
    owed += pooled_share * link.rate;
    if (owed <= link.rate / 2) continue;
    owed -= link.rate;
    for (Call* call : link.calls) call->reuse = reuse;
  }
}

}  // namespace ripplemesh
