#include "questions/query/hold_stops.h"

#include <fmt/format.h>

#include <algorithm>

#include "questions/query/pair_state.h"
#include "questions/query/pair_words.h"

namespace ripplemap::query {
namespace {

constexpr const char* kRemedy =
    "Look for its hosts in `ripplemap status`, and run `ripplemap doctor` there. Late timers come from CPU "
    "steal or overload. Testing goes on by itself once they make holds again.";

// Whether the map may give that obstacle merely because no holds are made.
bool MayBeForWantOfHolds(const std::string& name) {
  const Obstacle obstacle = ObstacleNamed(name);
  return obstacle == Obstacle::kNone || obstacle == Obstacle::kNoHolds || obstacle == Obstacle::kFewHolds ||
         obstacle == Obstacle::kOwnClients;
}

// A server's agent holds its replies, or else its clients' do.
std::vector<HostId> HoldersOf(const Graph& graph, ServiceId caller, ServiceId callee) {
  std::vector<HostId> holders(graph.HostsOf(callee).begin(), graph.HostsOf(callee).end());
  if (std::ranges::any_of(holders, [&](HostId id) { return graph.catalog().host(id).agentless(); }))
    std::ranges::copy(graph.HostsOf(caller), std::back_inserter(holders));
  return holders;
}

}  // namespace

HoldStops::HoldStops(const pb::ClusterStatus& status) {
  for (const pb::ClusterStatus::Problem& problem : status.problems()) {
    if (!problem.stops_holds()) continue;
    for (const std::string& host : problem.hosts()) reasons_[host] = problem.reason();
  }
}

std::string HoldStops::WhyNone(const Graph& graph, std::span<const HostId> hosts) const {
  std::string why;
  for (const HostId id : hosts) {
    const pb::Catalog::Host& host = graph.catalog().host(id);
    if (host.agentless()) continue;
    const auto reason = reasons_.find(host.name());
    if (reason == reasons_.end()) return "";
    if (why.empty()) why = fmt::format("host {}: {}", host.name(), reason->second);
  }
  return why;
}

std::optional<pb::PairState> HoldStops::Block(const Graph& graph, const pb::PairState& mapped) const {
  const bool needs_holds =
      mapped.state() == kTesting || (mapped.state() == kBlocked && MayBeForWantOfHolds(mapped.obstacle()));
  for (int i = 0; needs_holds && !reasons_.empty() && i + 1 < mapped.path_size(); ++i) {
    const std::string& caller = mapped.path(i);
    const std::string& callee = mapped.path(i + 1);
    // Once the weakest step has had holds, the others may have had all that they need.
    if (mapped.holds() > 0 && caller != mapped.caller()) continue;
    const std::string why = WhyNone(graph, HoldersOf(graph, graph.Find(caller), graph.Find(callee)));
    if (why.empty()) continue;
    pb::PairState state = mapped;
    state.set_state(std::string(kBlocked));
    state.set_obstacle(std::string(NameOf(Obstacle::kHoldsStopped)));
    state.set_caller(caller);
    state.set_callee(callee);
    state.clear_seconds_left();
    state.set_reason(fmt::format("no host can hold the replies of {} just now ({})", callee, why));
    state.set_remedy(kRemedy);
    AddSummary(state);
    return state;
  }
  return std::nullopt;
}

void HoldStops::Explain(const Graph& graph, pb::Why& why) const {
  if (std::optional<pb::PairState> blocked = Block(graph, why.state()))
    *why.mutable_state() = *std::move(blocked);
  Explain(graph, *why.mutable_unknowns()->mutable_untested());
}

void HoldStops::Explain(const Graph& graph,
                        google::protobuf::RepeatedPtrField<pb::Untested>& untested) const {
  for (pb::Untested& entry : untested) {
    if (entry.unwatched() || !MayBeForWantOfHolds(entry.obstacle())) continue;
    const std::string why = WhyNone(graph, graph.HostsOf(graph.Find(entry.service())));
    if (why.empty()) continue;
    entry.set_obstacle(std::string(NameOf(Obstacle::kHoldsStopped)));
    entry.set_reason(fmt::format("its hosts make no holds just now ({})", why));
    entry.set_remedy(kRemedy);
  }
}

bool HoldStops::Concerns(const Graph& graph, const Channel& channel) const {
  const auto is_stopped = [&](ServiceId id) { return !WhyNone(graph, graph.HostsOf(id)).empty(); };
  return !reasons_.empty() && (is_stopped(channel.to) || std::ranges::any_of(channel.clients, is_stopped));
}

}  // namespace ripplemap::query
