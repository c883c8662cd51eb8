#include "questions/query/diff.h"

#include <fmt/format.h>
#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <tuple>

#include "plumbing/base/error.h"
#include "questions/query/explanation.h"
#include "questions/query/headlines.h"
#include "questions/query/outside.h"
#include "questions/query/seen_calls.h"

namespace ripplemap::query {
namespace {

constexpr double kNotableRateFactor = 2;

// In the order in which they are listed.
enum Type { kRemoved, kMissing, kAdded, kWaits, kStale, kFresh, kRate, kGain };
constexpr const char* kTypeNames[] = {"removed", "missing", "added", "waits",
                                      "stale",   "fresh",   "rate",  "gain"};

struct Change {
  Type type;
  const pb::Edge* edge;
  const pb::Edge* earlier = nullptr;
  const pb::Removal* removal = nullptr;
  bool of_wait = false;
};

bool IsGainAbove(const pb::Edge& a, const pb::Edge& b) {
  return b.has_gain_high() && a.gain_low() > b.gain_high();
}

class Differ {
 public:
  Differ(const Graph& before, const Graph& after)
      : before_(before), after_(after), renamed_(before.size(), kNoService) {
    for (const pb::Removal& removal : after.map().removed()) {
      removals_[{removal.from(), removal.to(), removal.kind()}] = &removal;
    }
    for (const ServiceId id : before.services()) renamed_[id] = after.Find(before.name(id));
  }

  // Either ID may be kNoService.
  void CompareEdgesOf(ServiceId old_id, ServiceId new_id) {
    absl::flat_hash_map<std::pair<ServiceId, Kind>, const pb::Edge*> unmatched;
    const auto arcs = new_id == kNoService ? std::span<const Arc>() : after_.Outgoing(new_id);
    unmatched.reserve(arcs.size());
    for (const Arc& arc : arcs) unmatched[{arc.other, arc.kind}] = arc.edge;
    for (const Arc& arc : old_id == kNoService ? std::span<const Arc>() : before_.Outgoing(old_id)) {
      const auto match = unmatched.extract(std::pair(renamed_[arc.other], arc.kind));
      match ? Compare(*arc.edge, *match.mapped()) : AddGone(*arc.edge, arc.edge->kind());
    }
    for (const Arc& arc : arcs) {
      if (unmatched.contains({arc.other, arc.kind})) changes_.push_back({kAdded, arc.edge});
    }
  }

  // A `reaches` edge that follows from a call comes and goes with it, which is one change.
  std::vector<Change> Finish() {
    std::erase_if(changes_, [this](const Change& change) {
      const Graph& graph = change.type == kRemoved || change.type == kMissing ? before_ : after_;
      return change.edge->kind() == "reaches" &&
             std::ranges::any_of(graph.Outgoing(graph.Find(change.edge->from())), [&](const Arc& arc) {
               return arc.kind == Kind::kCalls && arc.edge->to() == change.edge->to();
             });
    });
    std::ranges::stable_sort(changes_, {}, &Change::type);
    return std::move(changes_);
  }

 private:
  void Compare(const pb::Edge& earlier, const pb::Edge& edge) {
    if (!earlier.has_waits() && edge.has_waits())
      changes_.push_back({.type = kWaits, .edge = &edge, .of_wait = true});
    if (earlier.has_waits() && !edge.has_waits()) AddGone(earlier, "waits");
    if (earlier.stale() != edge.stale()) changes_.push_back({edge.stale() ? kStale : kFresh, &edge});
    if (earlier.has_waits() && edge.has_waits() && earlier.stale() == edge.stale() &&
        earlier.waits().stale() != edge.waits().stale())
      changes_.push_back({.type = edge.waits().stale() ? kStale : kFresh, .edge = &edge, .of_wait = true});
    const auto [low, high] = std::minmax({earlier.calls_per_request(), edge.calls_per_request()});
    if (low > 0 && high >= low * kNotableRateFactor) changes_.push_back({kRate, &edge, &earlier});
    if (IsGainAbove(edge, earlier) || IsGainAbove(earlier, edge))
      changes_.push_back({kGain, &edge, &earlier});
  }

  void AddGone(const pb::Edge& edge, const std::string& kind) {
    const auto found = removals_.find({edge.from(), edge.to(), kind});
    const bool of_wait = kind != edge.kind();
    const auto& confirmed = of_wait ? edge.waits().last_confirmed() : edge.last_confirmed();
    if (found != removals_.end() && found->second->at() >= confirmed) {
      changes_.push_back({.type = kRemoved, .edge = &edge, .removal = found->second});
    } else {
      changes_.push_back({.type = kMissing, .edge = &edge, .of_wait = of_wait});
    }
  }

  const Graph& before_;
  const Graph& after_;
  std::vector<ServiceId> renamed_;  // each earlier service's ID in the later graph
  absl::flat_hash_map<std::tuple<std::string, std::string, std::string>, const pb::Removal*> removals_;
  std::vector<Change> changes_;
};

std::string Detail(const Change& change) {
  switch (change.type) {
    case kRemoved:
      return change.removal->grounds().empty() ? "a test showed its absence"
                                               : ExplainGrounds(change.removal->grounds());
    case kMissing:
      return "this version records no test that removed it";
    case kWaits:
      return "the caller is now proved to wait";
    case kStale:
      return "not confirmed lately";
    case kFresh:
      return "confirmed again";
    case kRate:
      return fmt::format("{:.3g} to {:.3g} calls a request", change.earlier->calls_per_request(),
                         change.edge->calls_per_request());
    case kGain:
      return fmt::format("the gain was {}, and is {}", GainText(*change.earlier), GainText(*change.edge));
    case kAdded:
      if (change.edge->has_gain() || change.edge->has_why_no_gain())
        return "the gain is " + GainText(*change.edge);
      break;
  }
  return "";
}

void Describe(const Change& change, pb::Diff::Change& out) {
  out.set_from(change.edge->from());
  out.set_to(change.edge->to());
  out.set_kind(change.removal ? change.removal->kind() : change.edge->kind());
  out.set_experiment(change.removal ? change.removal->experiment() : change.edge->experiment());
  out.set_statistic(change.removal ? change.removal->statistic() : change.edge->statistic());
  if (change.of_wait) {
    if (change.type != kWaits) out.set_kind("waits");
    out.set_experiment(change.edge->waits().experiment());
    out.set_statistic(change.edge->waits().statistic());
  }
  out.set_detail(Detail(change));
}

// Counts a change of some sort. Returns its entry, or null if it is not to be listed.
using Lister = std::function<pb::Diff::Change*(const char*)>;

// The outside servers that the catalog names. Such a server is one, however its addresses come and go.
absl::flat_hash_map<const Channel*, std::string> NamedServers(const Graph& graph) {
  absl::flat_hash_map<const Channel*, std::string> names;
  for (const NamedCall& call : NameServers(graph, graph.outside_calls(), {})) {
    if (call.named_by == "catalog") names[call.channel] = call.group;
  }
  return names;
}

void AddSeenCalls(const Graph& graph, const Graph& other, const char* change, const char* detail,
                  const Lister& list) {
  const auto names = NamedServers(graph);
  absl::flat_hash_set<std::pair<std::string, std::string>> known;
  for (const auto& [channel, name] : NamedServers(other))
    known.emplace(SeenCall{channel}.Caller(other), name);
  for (const SeenCall& call : SeenCallsOnlyIn(graph, other)) {
    const auto named = names.find(call.channel);
    if (named != names.end() && !known.emplace(call.Caller(graph), named->second).second) continue;
    pb::Diff::Change* entry = list(change);
    if (entry == nullptr) continue;
    const Channel& channel = *call.channel;
    pb::Diff::Change& out = *entry;
    out.set_from(call.Caller(graph));
    out.set_to(named == names.end() ? call.Server(graph) : named->second);
    out.set_kind(channel.to == kNoService ? "server" : channel.from == kNoService ? "client" : "seen");
    out.set_detail(channel.doubt == pb::CONFIRMED
                       ? detail
                       : fmt::format("{}; in doubt: {}", detail, pb::Doubt_Name(channel.doubt)));
  }
}

}  // namespace

pb::Diff FindDiff(const Graph& before, const Graph& after, size_t limit, const std::string& only) {
  if (!only.empty() && only != "seen" && only != "unseen" && std::ranges::count(kTypeNames, only) == 0)
    throw Error("change: {:?} is not one of {}, seen, unseen", only, fmt::join(kTypeNames, ", "));
  pb::Diff diff;
  if (before.map().has_published()) *diff.mutable_from_published() = before.map().published();
  if (after.map().has_published()) *diff.mutable_to_published() = after.map().published();
  diff.set_from_version(before.map().version());
  diff.set_to_version(after.map().version());
  Differ differ(before, after);
  // Without a catalog, a map names only the services that have edges.
  const bool listed = before.catalog().service_count() > 0 && after.catalog().service_count() > 0;
  for (const ServiceId id : after.services()) {
    const ServiceId earlier = before.Find(after.name(id));
    if (listed && !after.IsRetired(id) && (earlier == kNoService || before.IsRetired(earlier)))
      diff.add_services_added(after.name(id));
    differ.CompareEdgesOf(earlier, id);
  }
  for (const ServiceId id : before.services()) {
    const ServiceId later = after.Find(before.name(id));
    if (listed && !before.IsRetired(id) && (later == kNoService || after.IsRetired(later)))
      diff.add_services_removed(before.name(id));
    if (later == kNoService) differ.CompareEdgesOf(id, kNoService);
  }
  const Lister list = [&](const char* change) -> pb::Diff::Change* {
    diff.set_change_count(diff.change_count() + 1);
    ++(*diff.mutable_counts())[change];
    if (std::cmp_equal(diff.changes_size(), limit) || (!only.empty() && only != change)) return nullptr;
    diff.add_changes()->set_change(change);
    return &*diff.mutable_changes()->rbegin();
  };
  for (const Change& change : differ.Finish()) {
    if (pb::Diff::Change* entry = list(kTypeNames[change.type])) Describe(change, *entry);
  }
  AddSeenCalls(after, before, "seen", "newly recorded, and not yet proved", list);
  AddSeenCalls(before, after, "unseen", "no longer recorded", list);
  *diff.mutable_unknowns() = FindUnknowns(after, {});
  diff.mutable_unknowns()->add_notes("An added edge is newly proved; the call itself may be older.");
  AddHeadlines(diff);
  return diff;
}

}  // namespace ripplemap::query
