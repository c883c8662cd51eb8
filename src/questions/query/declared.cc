#include "questions/query/declared.h"

#include <fmt/format.h>

#include <algorithm>

#include "questions/source/in_pieces.h"

namespace ripplemap::query {
namespace {

constexpr size_t kServicesAtOnce = 256;

bool MayCarryDelay(const Call& step) { return !step.passes_over() && !step.no_delay; }

// Takes out of `ends` all that the calls from `start` lead to.
void EraseReached(const Graph& graph, ServiceId start, bool by_optional,
                  absl::flat_hash_set<ServiceId>& ends) {
  Reach(graph, {&start, 1}, Towards::kCallees, [&](const Call& step) {
    if (ends.empty() || !MayCarryDelay(step) || (step.optional && !by_optional)) return false;
    ends.erase(step.other);
    return true;
  });
}

}  // namespace

std::vector<std::pair<ServiceId, ServiceId>> FindOptionalLeaps(const Graph& graph) {
  std::vector<ServiceId> callers;
  std::vector<ServiceId> callees;
  for (const pb::Catalog::DeclaredCall& call : graph.declared()) {
    const auto [from, to] = std::pair(graph.Find(call.from()), graph.Find(call.to()));
    if (!call.optional() || from == kNoService || to == kNoService) continue;
    callers.push_back(from);
    callees.push_back(to);
  }
  if (callers.empty()) return {};
  const ServiceSet before = Reach(graph, callers, Towards::kCallers, MayCarryDelay);
  const ServiceSet behind = Reach(graph, callees, Towards::kCallees, MayCarryDelay);
  std::vector<std::vector<std::pair<ServiceId, ServiceId>>> pieces(graph.size() / kServicesAtOnce + 1);
  ForEachInPieces(graph.size(), kServicesAtOnce, [&](ServiceId from) {
    absl::flat_hash_set<ServiceId> ends;
    for (const Call& step : before[from] ? graph.StepsFrom(from) : std::span<const Call>()) {
      if (step.passes_over() && behind[step.other]) ends.insert(step.other);
    }
    if (ends.empty()) return;
    EraseReached(graph, from, /*by_optional=*/false, ends);
    absl::flat_hash_set<ServiceId> unexplained = ends;
    EraseReached(graph, from, /*by_optional=*/true, unexplained);
    for (const ServiceId to : ends) {
      if (!unexplained.contains(to)) pieces[from / kServicesAtOnce].emplace_back(from, to);
    }
  });
  std::vector<std::pair<ServiceId, ServiceId>> leaps;
  for (const auto& piece : pieces) leaps.insert(leaps.end(), piece.begin(), piece.end());
  return leaps;
}

pb::Declaration DescribeDeclared(const Graph& graph, const Call& step) {
  const pb::Catalog::DeclaredCall& call = *step.declared;
  pb::Declaration declaration;
  declaration.set_from(call.from());
  declaration.set_to(call.to());
  declaration.set_optional(call.optional());
  declaration.set_note(call.note());
  const auto shows_absence = [&](const pb::Removal& removal) {
    return removal.from() == call.from() && removal.to() == call.to() && removal.kind() == "calls" &&
           removal.grounds().empty();
  };
  // A wait doesn't show that there is no fallback, but a fallback then helps only once the caller gives up.
  if (call.optional() && (step.measured() || step.implied)) {
    declaration.set_contradiction(
        fmt::format("{} is proved to wait for it, so a hang there stalls {} until it gives up", call.from(),
                    call.from()));
  } else if (step.standing == Standing::kDeclared &&
             std::ranges::any_of(graph.map().removed(), shows_absence)) {
    declaration.set_contradiction("a test showed that the call is no longer made");
  }
  return declaration;
}

const pb::Catalog::DeclaredCall* FindDeclared(const Graph& graph, ServiceId from, ServiceId to) {
  if (from == kNoService || graph.map().catalog().declared().empty()) return nullptr;
  const auto step = std::ranges::find(graph.StepsFrom(from), to, &Call::other);
  return step == graph.StepsFrom(from).end() ? nullptr : step->declared;
}

}  // namespace ripplemap::query
