#include "roles/chart/servers.h"

#include <absl/strings/numbers.h>

#include "clients/kubernetes/objects.h"

namespace ripplemap::chart {
namespace {

constexpr const char* kLeases = "/apis/coordination.k8s.io/v1/namespaces/kube-node-lease/leases/";
// A kubelet renews every 10 s. The collectors are unready for the first 30 s after one of them is lost.
constexpr Micros kLeaseAge = 20 * kSecond;

size_t NumberIn(const Json& text) {
  size_t number = 0;
  return absl::SimpleAtoi(text.String(), &number) ? number : 0;
}

std::pair<size_t, ServerPod> ReadServer(const Json& object) {
  const Json metadata = object["metadata"];
  ServerPod pod = {.uid = metadata["uid"].String(),
                   .node = object["spec"]["nodeName"].String(),
                   .address = object["status"]["podIP"].String(),
                   .digest = metadata["annotations"]["ripplemap.io/values"].String(),
                   .created = metadata["creationTimestamp"].Time(),
                   .ending = IsEnding(object),
                   .ready = kubernetes::IsReady(object),
                   .known = {NumberIn(metadata["annotations"]["ripplemap.io/servers"]),
                             NumberIn(metadata["annotations"]["ripplemap.io/controllers"])}};
  for (const Json& container : object["status"]["containerStatuses"].Items()) {
    const std::string role = container["name"].String();
    (container["state"]["running"].Exists() ? pod.running : pod.stopped).insert(role);
    if (!container["ready"].IsTrue()) pod.unready.insert(role);
  }
  return {NumberIn(metadata["labels"]["ripplemap.io/server"]), pod};
}

}  // namespace

std::string ServerName(size_t server) { return fmt::format("ripplemap-server-{}", server); }
std::string PodName(size_t server) { return ServerName(server) + "-0"; }

ServerPods ListServers(Release& release) {
  const auto pods = release.List(release.Path("pods"), PodsOf("server"), ReadServer);
  return {pods.begin(), pods.end()};
}

void DeleteServer(Release& release, size_t server) {
  release.Delete(release.Path("services", ServerName(server)));
  release.Delete(release.Path("statefulsets", ServerName(server), "apis/apps/v1"));
}

void OutdateServers(Release& release) {
  for (const auto& [server, pod] : ListServers(release)) {
    release.PatchIfFound(release.Path("pods", PodName(server)),
                         R"({"metadata": {"annotations": {"ripplemap.io/values": null}}})");
  }
}

void ServerWatch::Look() {
  pods_ = ListServers(release_);
  for (const auto& [server, pod] : pods_) {
    const std::optional<Json> lease = pod.node.empty() ? std::nullopt : release_.Get(kLeases + pod.node);
    if (!lease) continue;
    const std::string renewed = (*lease)["spec"]["renewTime"].String();
    Lease& last = leases_[pod.node];
    if (renewed != last.renewed) last = {renewed, release_.Steady(), !last.renewed.empty()};
  }
}

const ServerWatch::Lease* ServerWatch::RecentLease(size_t server) const {
  const auto pod = pods_.find(server);
  const auto lease = pod == pods_.end() ? leases_.end() : leases_.find(pod->second.node);
  return lease != leases_.end() && release_.Steady() - lease->second.since < kLeaseAge ? &lease->second
                                                                                       : nullptr;
}

const ServerPod* ServerWatch::Present(size_t server) const {
  const Lease* lease = RecentLease(server);
  return lease != nullptr && lease->seen_to_change && !pods_.at(server).ending ? &pods_.at(server) : nullptr;
}

bool ServerWatch::IsHealthy(size_t server) const {
  const ServerPod* pod = Present(server);
  return pod != nullptr && pod->ready;
}

bool ServerWatch::Lingers(size_t server) const { return RecentLease(server) != nullptr; }

}  // namespace ripplemap::chart
