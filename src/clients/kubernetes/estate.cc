#include "clients/kubernetes/estate.h"

#include <algorithm>
#include <utility>

#include "engine/catalog/budgets.h"
#include "engine/catalog/program_names.h"
#include "plumbing/base/address.h"
#include "plumbing/base/log.h"

namespace ripplemap::kubernetes {
namespace {

// Kubernetes reserves the prefix. Add-ons, such as network plugins and meshes, take the suffix by custom, but
// so may anyone, so they are listed.
constexpr std::array kSystemNamespaces = {"kube-*",       "openshift-*",    "calico-system",
                                          "istio-system", "metallb-system", "tigera-operator"};

constexpr Micros kTimeToMissKubelet = kMinute;

// Beside a server of its name, a Job or a CronJob has its kind at the end of its own.
constexpr std::array kServerKinds = {"Deployment", "StatefulSet", "DaemonSet"};
std::string SuffixOf(std::string_view kind) {
  return kind == "Job" ? ".job" : kind == "CronJob" ? ".cronjob" : "";
}

std::string Key(std::string_view name_space, const Maker& object) {
  return fmt::format("{}/{}/{}", name_space, object.kind, object.name);
}

bool IsFollowed(const Maker& maker) {
  return maker.kind != "Pod" && std::ranges::count(kResources, maker.kind, &Resource::kind) > 0;
}

void AddPorts(const std::set<Port>& ports, google::protobuf::RepeatedPtrField<pb::WorkloadPort>& list) {
  for (const Port& port : ports) {
    pb::WorkloadPort& entry = *list.Add();
    entry.set_port(port.number);
    entry.set_udp(port.udp);
  }
}

// Most network plugins give a node's overlay and its bridge the first two addresses of its range. Calico
// ignores that range, and says what its tunnels have.
void AddPodNetwork(const Json& node, pb::SourceHost& host) {
  bool calico = false;
  for (const auto& [key, value] : node["metadata"]["annotations"].Pairs()) {
    if (!key.starts_with("projectcalico.org/")) continue;
    calico = true;
    if (key.ends_with("Addr") && Address::Parse(value)) host.add_gateways(value);
  }
  // Canal is flannel's network with Calico's policies.
  if (calico && !node["metadata"]["annotations"]["flannel.alpha.coreos.com/backend-type"].Exists()) return;
  for (const Json& range : node["spec"]["podCIDRs"].Items()) {
    std::optional<Address> address = Address::Parse(range.Text().substr(0, range.Text().find('/')));
    if (!address) continue;
    host.add_pod_ranges(range.String());
    host.add_gateways(address->ToString());
    ++address->bytes.back();
    host.add_gateways(address->ToString());
  }
}

// After a list, an object's successor may already have its key. Returns whether it had none.
bool EraseIfCurrent(absl::flat_hash_map<std::string, std::string>& uids, const std::string& key,
                    const std::string& uid) {
  const auto found = uids.find(key);
  if (found == uids.end() || found->second != uid) return false;
  uids.erase(found);
  return true;
}

}  // namespace

std::string MapName(const pb::KubernetesCluster& cluster, std::string_view name) {
  return fmt::format("{}{}{}", cluster.name(), cluster.name().empty() ? "" : "/", name);
}

bool Estate::Workload::Selects(const Labels& labels) const {
  return blueprints.empty() || std::ranges::any_of(blueprints, [&](const auto& blueprint) {
           return std::ranges::includes(labels, blueprint.second.selector.labels);
         });
}

Limits Estate::Workload::OfMakers() const {
  Limits limits = heritage.limits;
  for (const auto& [key, blueprint] : blueprints) limits.Tighten(blueprint.pods.limits);
  return limits;
}

void Estate::Heritage::Add(Heritage more) {
  limits.Tighten(more.limits);
  origins.merge(more.origins);
}

Estate::Estate(pb::KubernetesCluster cluster, const pb::Leases& known)
    : cluster_(std::move(cluster)), former_names_(cluster_.name(), known) {
  absl::flat_hash_map<std::string, std::shared_ptr<const pb::Workload>> workloads;
  for (const pb::Workload& workload : known.workloads())
    workloads[workload.name()] = std::make_shared<const pb::Workload>(workload);
  for (const pb::WorkloadInstance& pod : known.instances()) {
    const auto& workload = workloads[pod.workload()];
    // The cluster may have had another name. Only a static pod's UID, a hash, can be in two clusters.
    if (workload &&
        (workload->kubernetes().cluster() == cluster_.name() || workload->kubernetes().kind() != "StaticPod"))
      known_pods_[pod.pod_uid()] = workload;
    if (pod.end_us() == 0 && pod.id().starts_with(pod.pod_uid() + "@")) later_leases_[pod.pod_uid()] = pod;
  }
}

void Estate::Put(std::string_view kind, const Json& object, Micros now) {
  if (kind == "Pod") return PutPod(object, now);
  if (kind == "Node") return PutNode(object);
  if (kind == "Namespace") return PutNamespace(object);
  if (kind == "Service") return routes_.PutService(object);
  if (kind == "EndpointSlice") return routes_.PutSlice(object);
  if (kind == "ReplicaSet" && object["metadata"]["labels"][kRolloutHash].Exists()) return PutRevision(object);
  PutMaker(kind, object);
}

void Estate::Remove(std::string_view kind, const std::string& uid, Micros now) {
  if (kind == "Pod") return RemovePod(uid, now);
  if (kind == "Service" || kind == "EndpointSlice") return routes_.Remove(uid);
  if (const auto revision = revisions_.extract(uid)) return RemoveRevision(revision.mapped(), uid);
  const auto name = names_.extract(uid);
  if (!name) return ended_makers_.push_back({now, uid});
  namespace_limits_.erase(uid);
  if (EraseIfCurrent(uids_, Key("", {std::string(kind), name.mapped()}), uid) && kind == "Node")
    changed_hosts_[MapName(cluster_, name.mapped())].reset();
}

void Estate::NoteName(std::string_view kind, const Json& object) {
  const std::string uid = object["metadata"]["uid"].String();
  names_[uid] = object["metadata"]["name"].String();
  uids_[Key("", {std::string(kind), names_[uid]})] = uid;
}

void Estate::PutNode(const Json& node) {
  NoteName("Node", node);
  const std::string name = MapName(cluster_, node["metadata"]["name"].Text());
  pb::SourceHost& host = changed_hosts_[name].emplace();
  host.set_name(name);
  host.set_site(cluster_.site());
  host.set_kubernetes(true);
  // Nodes behind one NAT share their external address.
  for (const char* type : {"InternalIP", "ExternalIP"}) {
    if (!host.addresses().empty()) break;
    for (const Json& address : node["status"]["addresses"].Items()) {
      if (address["type"].Text() == type) host.add_addresses(address["address"].String());
    }
  }
  AddPodNetwork(node, host);
  if (const Json ready = ConditionOf(node, "Ready"); ready["status"].Text() == "Unknown") {
    host.set_doubt("its kubelet has stopped reporting");
    host.set_doubted_since_us(std::max<Micros>(ready["lastTransitionTime"].Time() - kTimeToMissKubelet, 0));
  }
}

void Estate::PutNamespace(const Json& name_space) {
  NoteName("Namespace", name_space);
  namespace_limits_[name_space["metadata"]["uid"].String()] = LimitsOf(name_space);
  TouchNamespace(name_space["metadata"]["name"].String());
}

void Estate::TouchNamespace(const std::string& name) {
  const std::string prefix = MapName(cluster_, name + "/");
  for (auto in = workloads_.lower_bound(prefix); in != workloads_.end() && in->first.starts_with(prefix);
       ++in)
    changed_workloads_.insert(in->first);
}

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

void Estate::PutPod(const Json& pod, Micros now) {
  const Json metadata = pod["metadata"];
  if (pod["spec"]["nodeName"].Text().empty()) return;
  const std::string uid = metadata["uid"].String();
  PodNews& news = news_.try_emplace(uid, PodNews{.first_heard = now}).first->second;
  news.name_space = metadata["namespace"].String();
  news.maker = MakerOf(pod, "Pod");
  news.traits = TraitsOf(pod, LastingName(news.maker));

  pb::WorkloadInstance& instance = news.instance;
  const Json mirrored = metadata["annotations"]["kubernetes.io/config.mirror"];
  instance.set_pod_uid(news.maker.kind == "StaticPod" && mirrored.Exists() ? mirrored.String() : uid);
  instance.set_host(MapName(cluster_, pod["spec"]["nodeName"].Text()));
  instance.set_seen_as(HostNameOf(pod));
  instance.set_start_us(StartOf(pod));
  if (instance.end_us() == 0) instance.set_end_us(EndOf(pod, now));
  instance.clear_host_ports();
  AddPorts(HostPortsOf(pod), *instance.mutable_host_ports());
  // A pod that has ended may no longer show the addresses that it had.
  const std::vector<std::string> addresses = OwnAddressesOf(pod);
  if (!addresses.empty()) instance.mutable_addresses()->Assign(addresses.begin(), addresses.end());
  news.awaits_sandbox = AwaitsSandbox(pod);
  if (news.awaits_sandbox) instance.clear_addresses();
}

void Estate::RemovePod(const std::string& uid, Micros now) {
  if (const auto news = news_.find(uid); news != news_.end()) {
    news->second.deleted = true;
    if (news->second.instance.end_us() == 0) news->second.instance.set_end_us(now);
  } else if (auto pod = pods_.extract(uid)) {
    Leave(pod.mapped());
    if (pod.mapped().instance.end_us() == 0) report_.add_gone_instances(pod.mapped().instance.id());
  }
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

void Estate::Leave(const Pod& pod) {
  if (--pod.variant->pods > 0) return;
  pod.workload->second.variants.erase(pod.variant);
  changed_workloads_.insert(pod.workload->first);
}

const Maker& Estate::WorkloadOf(const PodNews& news) const {
  const auto uid = uids_.find(Key(news.name_space, news.maker));
  const auto maker = uid == uids_.end() ? makers_.end() : makers_.find(uid->second);
  return maker == makers_.end() ? news.maker : maker->second.workload;
}

bool Estate::AwaitsMaker(const PodNews& news) const {
  const auto awaited = [&](std::string_view name_space, const Maker& object) {
    return IsFollowed(object) && !uids_.contains(Key(name_space, object));
  };
  const Maker& workload = WorkloadOf(news);
  return awaited("", {"Namespace", news.name_space}) || awaited(news.name_space, news.maker) ||
         (workload.kind == "CronJob" && awaited(news.name_space, workload));
}

bool Estate::AwaitsMakers() const {
  return std::ranges::any_of(news_, [this](const auto& news) { return AwaitsMaker(news.second); });
}

bool Estate::Settle(const std::string& uid, PodNews& news, Micros vouched) {
  const bool is_new = !pods_.contains(uid);
  if (is_new && news.first_heard > vouched && AwaitsMaker(news)) return false;

  Pod& pod = pods_[uid];
  const Pod before = std::exchange(pod, {});
  const bool released =
      !is_new && news.maker.kind == "Pod" && !before.workload->second.Selects(news.traits.labels);
  pod.workload = is_new || released ? Touch(news.name_space, WorkloadOf(news)) : before.workload;
  if (is_new) Inherit(news, pod.workload);
  if (released) {
    const auto& [name, left] = *before.workload;
    pod.workload->second.heritage.Add({left.OfMakers(), left.heritage.origins});
    pod.workload->second.heritage.origins.insert(name);
  }
  std::list<Variant>& variants = pod.workload->second.variants;
  pod.variant = std::ranges::find(variants, news.traits, &Variant::traits);
  if (pod.variant == variants.end()) {
    pod.variant = variants.insert(variants.begin(), {std::move(news.traits)});
    changed_workloads_.insert(pod.workload->first);
  }
  ++pod.variant->pods;
  if (!is_new) Leave(before);

  pod.instance = std::move(news.instance);
  pod.instance.set_id(uid);
  pod.instance.set_workload(pod.workload->first);
  if (!is_new) Continue(before.instance, pod.instance, news);
  if (const auto known = later_leases_.extract(pod.instance.pod_uid()))
    Continue(known.mapped(), pod.instance, news);
  if (is_new || pod.instance.SerializeAsString() != before.instance.SerializeAsString())
    *report_.add_instances() = pod.instance;
  if (news.deleted) reported_dead_.push_back(uid);
  return true;
}

void Estate::Inherit(const PodNews& news, Workloads::iterator workload) {
  const auto known = known_pods_.extract(news.instance.pod_uid());
  if (!known) return;
  const pb::Workload& earlier = *known.mapped();
  if (former_names_.AddCluster(earlier.kubernetes().cluster())) {
    for (const auto& entry : workloads_) changed_workloads_.insert(entry.first);
  }
  Heritage heritage = {.origins = {earlier.origins().begin(), earlier.origins().end()}};
  heritage.origins.insert(earlier.name());
  const bool is_unowned = news.maker.kind == "Pod" || WorkloadOf(news).kind != earlier.kubernetes().kind();
  if (earlier.name() != workload->first || AwaitsMaker(news) ||
      (is_unowned && !earlier.kubernetes().several_kinds())) {
    if (earlier.kubernetes().has_makers_budget_ppm())
      heritage.limits.budget_ppm = earlier.kubernetes().makers_budget_ppm();
    heritage.limits.longest_request_ms = earlier.kubernetes().makers_longest_request_ms();
    heritage.limits.has_custom_owner = earlier.watched_only();
  }
  workload->second.heritage.Add(std::move(heritage));
  changed_workloads_.insert(workload->first);
}

void Estate::Continue(const pb::WorkloadInstance& before, pb::WorkloadInstance& after, const PodNews& news) {
  const Micros now = news.first_heard;
  if (before.id() != after.id() || !before.addresses().empty()) after.set_start_us(before.start_us());
  after.set_id(before.id());
  if (before.end_us() != 0) after.set_end_us(before.end_us());
  if (after.addresses().empty() && !news.awaits_sandbox) *after.mutable_addresses() = before.addresses();
  if (before.addresses().empty() || std::ranges::equal(before.addresses(), after.addresses())) return;
  // Its sandbox was made anew, as after a reboot, so this is another lease.
  report_.add_gone_instances(before.id());
  after.set_id(fmt::format("{}@{}", after.pod_uid(), now));
  after.set_start_us(now - kKubeletLag);
}

Limits Estate::LimitsIn(const std::string& name_space) const {
  const auto matches = [&](std::string_view pattern) { return MatchesPattern(pattern, name_space); };
  if (name_space == cluster_.own_namespace() || std::ranges::any_of(kSystemNamespaces, matches) ||
      std::ranges::any_of(cluster_.exempt_namespaces(), matches)) {
    return {.budget_ppm = 0};
  }
  const auto uid = uids_.find(Key("", {"Namespace", name_space}));
  return uid == uids_.end() ? Limits() : namespace_limits_.at(uid->second);
}

pb::Workload Estate::Describe(const std::string& name, const Workload& workload) const {
  Traits all{.limits = LimitsIn(workload.name_space)};
  std::optional<Labels> pod_labels;
  std::optional<Selector> selector;
  const auto select = [&](const Selector& more) {
    (selector ? *selector : selector.emplace(more)).KeepCommon(more);
  };
  bool has_own_budget = false;
  const auto add = [&](const Traits& traits) {
    // A pod that was relabelled, to take it out of service, takes no label from the others.
    if (!pod_labels) pod_labels = traits.labels;
    if (workload.Selects(traits.labels)) KeepCommon(*pod_labels, traits.labels);
    all.limits.Tighten(traits.limits);
    all.ports.insert(traits.ports.begin(), traits.ports.end());
    all.probe_ports.insert(traits.probe_ports.begin(), traits.probe_ports.end());
    all.host_network |= traits.host_network;
    has_own_budget |= traits.limits.budget_ppm.has_value();
  };
  Labels own_labels;
  std::set<std::string> kinds;
  for (const auto& [key, blueprint] : workload.blueprints) {
    add(blueprint.pods);
    kinds.insert(blueprint.kind);
    select(blueprint.selector);
    own_labels.insert(blueprint.labels.begin(), blueprint.labels.end());
  }
  if (const auto rollout = rollouts_.find(name); rollout != rollouts_.end()) {
    for (const auto& revision : rollout->second) select(revision.second);
  }
  for (const Variant& variant : workload.variants) add(variant.traits);
  Heritage makers = {workload.OfMakers(), workload.heritage.origins};
  if (workload.kind == "Pod" && name.ends_with(kReleased)) {
    // No watch need have seen it go.
    const std::string origin = name.substr(0, name.rfind(kReleased));
    makers.Add({workloads_.contains(origin) ? workloads_.at(origin).OfMakers() : Limits(), {origin}});
  }
  // An operator's budget may be from before a server of its name came or went.
  if (const std::string suffix = SuffixOf(workload.kind); !suffix.empty())
    makers.origins.insert(name.ends_with(suffix) ? name.substr(0, name.size() - suffix.size())
                                                 : name + suffix);
  makers.origins.merge(former_names_.Of(name));
  makers.origins.erase(name);
  all.limits.Tighten(makers.limits);
  // One pod's short setting doesn't speak for another that has none.
  const auto is_unset = [](const Variant& variant) { return variant.traits.limits.longest_request_ms == 0; };
  if (makers.limits.longest_request_ms == 0 && LimitsIn(workload.name_space).longest_request_ms == 0 &&
      std::ranges::any_of(workload.variants, is_unset))
    all.limits.longest_request_ms = LongerRequest(0, all.limits.longest_request_ms);
  if (!all.limits.mistake.empty())
    LogWarning("exempt, since an annotation can't be read",
               {{"workload", name}, {"why", all.limits.mistake}});

  Labels labels = {{"namespace", workload.name_space}};  // of two with one key, the first stays
  if (!cluster_.name().empty()) labels.emplace("cluster", cluster_.name());
  labels.insert(pod_labels->begin(), pod_labels->end());
  labels.merge(own_labels);

  pb::Workload described;
  described.set_name(name);
  described.mutable_labels()->insert(labels.begin(), labels.end());
  if (all.limits.budget_ppm) described.set_budget_ppm(*all.limits.budget_ppm);
  described.set_longest_request_ms(all.limits.longest_request_ms);
  described.mutable_origins()->Assign(makers.origins.begin(), makers.origins.end());
  described.set_watched_only(all.limits.has_custom_owner && !has_own_budget);
  routes_.Describe(workload.name_space, *pod_labels, described, all.ports);
  AddPorts(all.ports, *described.mutable_ports());
  described.mutable_probe_ports()->Assign(all.probe_ports.begin(), all.probe_ports.end());
  pb::Workload::Kubernetes& details = *described.mutable_kubernetes();
  details.set_cluster(cluster_.name());
  details.set_namespace_name(workload.name_space);
  details.set_kind(workload.kind);
  details.set_several_kinds(kinds.size() > 1);
  if (makers.limits.budget_ppm) details.set_makers_budget_ppm(*makers.limits.budget_ppm);
  details.set_makers_longest_request_ms(makers.limits.longest_request_ms);
  details.set_host_network(all.host_network);
  details.mutable_pod_labels()->insert(pod_labels->begin(), pod_labels->end());
  if (selector) selector->Describe(details);
  return described;
}

pb::SourceReport Estate::TakeChanges(Micros vouched) {
  // Only now, so that even the briefest pod's workload was described.
  for (const std::string& uid : std::exchange(reported_dead_, {})) Leave(pods_.extract(uid).mapped());
  for (auto news = news_.begin(); news != news_.end();)
    news = Settle(news->first, news->second, vouched) ? news_.erase(news) : std::next(news);
  for (; !ended_makers_.empty() && ended_makers_.front().first <= vouched; ended_makers_.pop_front())
    RemoveMaker(ended_makers_.front().second);
  changed_workloads_.merge(routes_.Settle([this](const std::string& uid) {
    const auto pod = pods_.find(uid);
    return pod == pods_.end() ? nullptr : &pod->second.workload->first;
  }));
  for (const std::string& name_space : routes_.TakeChangedNamespaces()) TouchNamespace(name_space);
  for (const std::string& name : std::exchange(changed_workloads_, {})) {
    const auto workload = workloads_.find(name);
    if (workload == workloads_.end()) continue;
    if (workload->second.variants.empty()) workload->second.heritage = {};
    if (workload->second.blueprints.empty() && workload->second.variants.empty()) {
      workloads_.erase(workload);
      report_.add_gone_workloads(name);
    } else {
      *report_.add_workloads() = Describe(name, workload->second);
    }
  }
  for (auto& [name, host] : std::exchange(changed_hosts_, {})) {
    if (host) {
      *report_.add_hosts() = std::move(*host);
    } else {
      report_.add_gone_hosts(name);
    }
  }
  return std::exchange(report_, {});
}

}  // namespace ripplemap::kubernetes
