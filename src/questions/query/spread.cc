#include "questions/query/spread.h"

#include <algorithm>

#include "questions/query/step_rates.h"
#include "questions/query/suspects.h"
#include "questions/query/unknowns.h"

namespace ripplemap::query {
namespace {

constexpr const char* kDependences[] = {"waits", "calls", "drives", "seen", "declared"};        // by Standing
constexpr const char* kBases[] = {"measured", "inferred", "inferred", "possible", "possible"};  // by Basis

Standing StandingOfStep(const Call& step) { return step.waits() ? Standing::kWaits : step.standing; }

const std::string& ExperimentOf(const Call& step) {
  if (step.depends != nullptr) return step.depends->experiment();
  const pb::Edge& edge = step.edge != nullptr ? *step.edge : pb::Edge::default_instance();
  return edge.has_waits() ? edge.waits().experiment() : edge.experiment();
}

}  // namespace

Spread::Spread(const Graph& graph, const Origins& origins)
    : graph_(graph),
      origins_(origins),
      origin_count_(origins.shares.size() - std::ranges::count(origins.shares, 0) + origins.calls.size()),
      ties_(graph.size()) {
  for (const ServiceId id : graph.services()) {
    if (origins.shares[id] == 0) continue;
    NoteDirect(id);
    Extend(id, {});
  }
  for (const Channel* call : origins.calls) {
    if (call->from != kNoService && origins.shares[call->from] < 1 && call->doubt != pb::DIRECTION)
      Offer(call->from, {.standing = Standing::kSeen, .steps = 1, .sure = 0, .unlisted = call});
  }
  while (!queue_.empty()) {
    const ServiceId id = queue_.top().second;
    queue_.pop();
    if (std::exchange(ties_[id].settled, true)) continue;
    reached_.push_back(id);
    Extend(id, ties_[id].route);
  }
  if (!origins.fail && !graph.map().catalog().declared().empty()) FindNeeded();
  FindSuspected();
}

// To say that no delay passes takes what it takes to keep a rule: no path may be left that could carry one.
void Spread::FindSuspected() {
  if (std::ranges::all_of(reached_, [this](ServiceId id) { return MayWait(id); })) return;
  std::vector<ServiceId> suspects = SuspectPaths::Of(graph_, origins_.towards).FindForRule(*this);
  std::ranges::copy(SuspectedCallbacks(), std::back_inserter(suspects));
  const ServiceSet suspected = Reach(graph_, suspects, origins_.towards, [](const Call&) { return true; });
  for (const ServiceId id : reached_) ties_[id].suspected = suspected[id];
}

// The services beyond a call that passes no delay, if a path in doubt may close a ring with that call. The
// graph has dealt with the rings of known calls.
std::vector<ServiceId> Spread::SuspectedCallbacks() const {
  std::vector<ServiceId> ends;
  std::ranges::copy_if(graph_.services(), std::back_inserter(ends), [this](ServiceId id) {
    return (Reached(id) || origins_.shares[id] > 0) && std::ranges::any_of(StepsOn(id), &Call::no_delay);
  });
  const Towards back = towards_callers() ? Towards::kCallees : Towards::kCallers;
  const ServiceSet known = Reach(graph_, ends, back, [](const Call&) { return true; });
  const std::vector<double> shares(known.begin(), known.end());
  std::vector<ServiceId> found =
      SuspectPaths::Of(graph_, back).Find(Spread(graph_, {.shares = shares, .towards = back})).services;
  std::erase_if(found, [this](ServiceId id) { return !Reached(id) || MayWait(id); });
  return found;
}

void Spread::FindNeeded() {
  std::vector<ServiceId> starts;
  std::ranges::copy_if(graph_.services(), std::back_inserter(starts),
                       [this](ServiceId id) { return origins_.shares[id] > 0; });
  for (const Channel* call : origins_.calls) {
    if (call->from != kNoService) starts.push_back(call->from);
  }
  needed_ = Reach(graph_, starts, origins_.towards, [](const Call& step) { return !step.optional; });
}

std::span<const Call> Spread::StepsOn(ServiceId id) const {
  return towards_callers() ? graph_.StepsInto(id) : graph_.StepsFrom(id);
}

std::span<const Call> Spread::StepsBack(ServiceId id) const {
  return towards_callers() ? graph_.StepsFrom(id) : graph_.StepsInto(id);
}

void Spread::NoteDirect(ServiceId origin) {
  const auto rank = [](const Call& step) {
    return std::tuple(!step.measured(), !step.traced, StandingOfStep(step), step.stale,
                      step.depends == nullptr, -step.rates.gain.low);
  };
  for (const Call& step : StepsOn(origin)) {
    Tie& tie = ties_[step.other];
    if (StopsAt(step)) continue;
    if (tie.direct != nullptr && rank(*tie.direct) <= rank(step)) continue;
    tie.direct = &step;
    tie.origin = origin;
  }
  if (!has_one_origin()) return;
  for (const Ceiling& ceiling : towards_callers() ? graph_.CeilingsInto(origin) : graph_.CeilingsFrom(origin))
    ties_[ceiling.other].bound = ceiling.bound;
}

void Spread::Extend(ServiceId from, const Route& so_far) {
  for (const Call& step : StepsOn(from)) {
    const Tie& tie = ties_[step.other];
    if (tie.settled || origins_.shares[step.other] == 1 || StopsAt(step)) continue;
    Route route = {.standing = std::max(so_far.standing, StandingOfStep(step)),
                   .stale = so_far.stale || step.stale,
                   .leaps = so_far.leaps + step.leap,
                   .steps = so_far.steps + 1,
                   .previous = from,
                   .sure = 0,
                   .gain = so_far.gain * step.rates.share.low,
                   .step = &step};
    const bool measured = tie.direct != nullptr && tie.direct->measured();
    route.no_delay = so_far.no_delay || step.no_delay || (!measured && RulesOutWait(tie.bound, route.gain));
    if (route.standing == Standing::kWaits) {
      const double near = towards_callers() ? step.rates.of_callee : step.rates.of_caller;
      const double far = towards_callers() ? step.rates.of_caller : step.rates.of_callee;
      route.sure = far * LeastOverlap(so_far.sure, near);
    }
    Offer(step.other, route);
  }
}

void Spread::Offer(ServiceId id, const Route& route) {
  Route& best = ties_[id].route;
  if (best.steps > 0 && best.cost() <= route.cost()) return;
  best = route;
  queue_.emplace(route.cost(), id);
}

Basis Spread::BasisOf(ServiceId id) const {
  const Tie& tie = ties_[id];
  if (tie.direct != nullptr && tie.direct->measured()) return Basis::kMeasured;
  if (!tie.route.no_delay && tie.route.sure > 0) return Basis::kInferred;
  if (tie.direct != nullptr && tie.direct->traced) return Basis::kTraced;
  return tie.route.no_delay && !tie.suspected ? Basis::kNoDelay : Basis::kPossible;
}

void Spread::DescribePath(ServiceId id, Route route, pb::BlastRadius::Hit& hit) const {
  for (hit.add_path(graph_.name(id)); route.unlisted == nullptr; route = ties_[id].route) {
    if (route.step->passes_over()) {
      const auto [caller, callee] =
          towards_callers() ? std::pair(id, route.previous) : std::pair(route.previous, id);
      std::vector<ServiceId> calls = ShortestCallPath(graph_, caller, callee, Standing::kSeen);
      if (!towards_callers()) std::ranges::reverse(calls);
      for (size_t i = 1; i + 1 < calls.size(); ++i) hit.add_path(graph_.name(calls[i]));
      if (calls.empty()) hit.set_path_has_gaps(true);
    }
    id = route.previous;
    hit.add_path(graph_.name(id));
    if (route.steps == 1) break;
  }
  if (route.unlisted != nullptr) hit.add_path(ServerOf(*route.unlisted->traffic));
  if (!towards_callers()) std::reverse(hit.mutable_path()->begin(), hit.mutable_path()->end());
}

void Spread::Describe(ServiceId id, pb::BlastRadius::Hit& hit) const {
  const Tie& tie = ties_[id];
  const Basis basis = BasisOf(id);
  const Route route =
      basis != Basis::kMeasured
          ? tie.route
          : Route{.stale = tie.direct->stale, .steps = 1, .previous = tie.origin, .step = tie.direct};
  hit.set_service(graph_.name(id));
  hit.set_dependence(kDependences[static_cast<size_t>(route.standing)]);
  hit.set_basis(kBases[static_cast<size_t>(basis)]);
  hit.set_no_delay_passed(basis == Basis::kNoDelay);
  hit.set_calls_per_s(route.calls_per_s().point().value_or(0));
  hit.set_stale(route.stale);
  hit.set_optional(!needed_.empty() && !needed_[id]);
  hit.set_entry_point(graph_.IsEntryPoint(id));
  DescribePath(id, route, hit);
  if (basis == Basis::kTraced) hit.set_traced(true);
  if (tie.direct != nullptr && route.steps == 1) hit.set_experiment(ExperimentOf(*tie.direct));
  if (const pb::Edge* depends = tie.direct != nullptr ? tie.direct->depends : nullptr) {
    if (!depends->has_why_no_gain()) hit.set_gain(depends->gain());
    hit.set_gain_low(depends->gain_low());
    if (MeasuredGain(*depends).bounded()) hit.set_gain_high(depends->gain_high());
  } else if (tie.bound != nullptr && basis != Basis::kMeasured) {
    hit.set_gain_high(tie.bound->gain_high());
  }
}

void Spread::WarnOfDrives(pb::Unknowns& unknowns) const {
  if (std::ranges::count(reached_, Standing::kDriven, [this](ServiceId id) { return StandingOf(id); }) == 0)
    return;
  Warn(
      "A `drives` shows that a service's requests move its host's calls. It shows neither which "
      "program makes them, nor how many, nor that the answers wait for them.",
      unknowns);
}

std::vector<ServiceId> Ranked(const Spread& spread, const std::function<double(ServiceId)>& weight) {
  const std::span<const ServiceId> by_name = spread.graph().services();
  std::vector<std::tuple<Basis, double, Basis, Standing, int, size_t>> keys;
  for (size_t place = 0; place < by_name.size(); ++place) {
    const ServiceId id = by_name[place];
    if (!spread.Reached(id)) continue;
    const Basis basis = spread.BasisOf(id);
    keys.emplace_back(std::max(basis, Basis::kTraced), -weight(id), basis, spread.StandingOf(id),
                      spread.StepsTo(id), place);
  }
  std::ranges::sort(keys);
  std::vector<ServiceId> ranked(keys.size());
  std::ranges::transform(keys, ranked.begin(),
                         [&](const auto& key) { return by_name[std::get<size_t>(key)]; });
  return ranked;
}

}  // namespace ripplemap::query
