// The part of Estate that turns pods into instances.
#include <algorithm>
#include <utility>

#include "clients/kubernetes/estate_parts.h"

namespace ripplemap::kubernetes {
namespace {

bool IsFollowed(const Maker& maker) {
  return maker.kind != "Pod" && std::ranges::count(kResources, maker.kind, &Resource::kind) > 0;
}

}  // namespace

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

}  // namespace ripplemap::kubernetes
