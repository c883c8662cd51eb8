// The part of Estate that follows Deployments and the like, and names their workloads.
#include <algorithm>
#include <utility>

#include "clients/kubernetes/estate_parts.h"

namespace ripplemap::kubernetes {

void Estate::PutMaker(std::string_view kind, const Json& object) {
  const Json metadata = object["metadata"];
  const std::string uid = metadata["uid"].String();
  MakerEntry& entry = makers_[uid];
  const bool is_new = entry.name_space.empty();
  if (is_new) {
    entry.name_space = metadata["namespace"].String();
    entry.own = entry.workload = {std::string(kind), metadata["name"].String()};
    // Only a Job passes: a Deployment that an operator made is still a workload of its own.
    if (kind == "Job") entry.workload = MakerOf(object, kind);
  }
  uids_[Key(entry.name_space, entry.own)] = uid;

  const Json spec = object["spec"];
  const Json pods = kind == "CronJob" ? spec["jobTemplate"]["spec"]["template"] : spec["template"];
  Workload& workload = Touch(entry.name_space, entry.workload)->second;
  Blueprint& blueprint = workload.blueprints[Key("", entry.own)];
  blueprint = {.kind = entry.workload.kind, .pods = TraitsOf(pods, LastingName(entry.workload))};
  blueprint.pods.limits.Tighten(LimitsOf(object));
  if (kind == "Job") return;  // its own labels and its selector are those of one run
  if (is_new) workload.heritage.limits = {};
  blueprint.labels = metadata["labels"].Pairs();
  blueprint.selector =
      kind == "ReplicationController" ? Selector{spec["selector"].Pairs()} : Selector::Of(spec["selector"]);
  if (is_new) MoveNamesakes(entry.name_space, entry.own);
}

// Its template may be an old one, so only its selector is taken.
void Estate::PutRevision(const Json& replica_set) {
  const Json metadata = replica_set["metadata"];
  const std::string name =
      MapName(cluster_, metadata["namespace"].String() + "/" + MakerOf(replica_set, "ReplicaSet").name);
  Selector& selector = rollouts_[name][metadata["uid"].String()] =
      Selector::Of(replica_set["spec"]["selector"]);
  selector.labels.erase(kRolloutHash);
  revisions_[metadata["uid"].String()] = name;
  changed_workloads_.insert(name);
}

void Estate::RemoveRevision(const std::string& workload, const std::string& uid) {
  rollouts_[workload].erase(uid);
  if (rollouts_[workload].empty()) rollouts_.erase(workload);
  changed_workloads_.insert(workload);
}

void Estate::RemoveMaker(const std::string& uid) {
  const auto removed = makers_.extract(uid);
  if (!removed) return;
  const MakerEntry& entry = removed.mapped();
  if (!EraseIfCurrent(uids_, Key(entry.name_space, entry.own), uid)) return;
  Workload& workload = Touch(entry.name_space, entry.workload)->second;
  const auto blueprint = workload.blueprints.extract(Key("", entry.own));
  const bool is_one_run =
      entry.workload.kind == "CronJob" && uids_.contains(Key(entry.name_space, entry.workload));
  if (!is_one_run) workload.heritage.limits.Tighten(blueprint.mapped().pods.limits);
  MoveNamesakes(entry.name_space, entry.own);
}

std::string Estate::NameOf(const std::string& name_space, const Maker& maker) const {
  const std::string name = LastingName(maker);
  const std::string suffix = SuffixOf(maker.kind);
  const auto exists = [&](const char* kind) { return uids_.contains(Key(name_space, {kind, name})); };
  const bool is_taken = !suffix.empty() && std::ranges::any_of(kServerKinds, exists);
  return MapName(cluster_, name_space + "/" + name + (is_taken ? suffix : ""));
}

void Estate::MoveNamesakes(const std::string& name_space, const Maker& server) {
  if (std::ranges::count(kServerKinds, server.kind) == 0) return;
  const std::string plain = NameOf(name_space, server);
  for (const std::string& name : {plain, plain + SuffixOf("Job"), plain + SuffixOf("CronJob")}) {
    const auto from = workloads_.find(name);
    if (from == workloads_.end()) continue;
    for (auto& [key, blueprint] : std::exchange(from->second.blueprints, {})) {
      const auto to =
          SuffixOf(blueprint.kind).empty() ? from : Touch(name_space, {blueprint.kind, server.name});
      if (to != from) {
        to->second.kind = blueprint.kind;
        if (name == plain) from->second.kind = server.kind;
        if (!from->second.variants.empty())  // those pods stay behind
          from->second.heritage.Add({blueprint.pods.limits});
        changed_workloads_.insert(name);
      }
      to->second.blueprints[key] = std::move(blueprint);
    }
  }
}

Estate::Workloads::iterator Estate::Touch(const std::string& name_space, const Maker& maker) {
  const std::string name = NameOf(name_space, maker);
  changed_workloads_.insert({name, name + kReleased});
  return workloads_.try_emplace(name, Workload{.name_space = name_space, .kind = maker.kind}).first;
}

}  // namespace ripplemap::kubernetes
