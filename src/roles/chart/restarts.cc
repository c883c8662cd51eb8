#include "roles/chart/restarts.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "plumbing/base/log.h"

namespace ripplemap::chart {
namespace {

// Readiness is probed every 2 s, so what it says must last longer than that.
constexpr Micros kSteadyTime = 4 * kSecond;
// Servers that have all run for so long, and are still not healthy, are waiting for a broken one.
constexpr Micros kHealingTime = 40 * kSecond;
constexpr int kCollectorsMetricsPort = 7421;

class Restarts {
 public:
  Restarts(Release& release, const Size& size, const std::string& digest)
      : release_(release), size_(size), watch_(release) {
    watch_.Look();
    for (const auto& [server, pod] : watch_.pods()) {
      if (server <= size.servers && pod.digest != digest) old_[server] = pod.uid;
      if (pod.known != Size()) continue;
      old_charts_size_.servers = std::max(old_charts_size_.servers, server);
      if (pod.Has("controller")) old_charts_size_.controllers = old_charts_size_.servers;
    }
  }

  void Run() {
    while (!old_.empty()) {
      if (release_.WaitUntil(kHookPatience, [&] { return RestartOne(); })) continue;
      throw Error(
          "{0} is away or not healthy, so no further server is restarted: see its log and /healthz, and "
          "upgrade again. If only the new values can mend it, run `kubectl -n {1} delete pod {0}`",
          PodName(awaited_), release_.name_space());
    }
    if (!release_.WaitUntil(kHookPatience, [&] { return AllAreHealthy(); }))
      throw Error("{} is away or not healthy: see its log and /healthz", PodName(awaited_));
  }

 private:
  // Returns whether one more has, or will get, a new pod.
  bool RestartOne() {
    watch_.Look();
    for (const auto& [server, uid] : old_) {
      const auto pod = watch_.pods().find(server);
      if (pod != watch_.pods().end() && pod->second.uid == uid) {
        if (!MayStop(server, pod->second)) continue;
        LogInfo("restarting a server", {{"server", ServerName(server)}});
        release_.Delete(release_.Path("pods", PodName(server)));
      }
      spared_since_.clear();
      old_.erase(old_.find(server));
      return true;
    }
    return false;
  }

  bool MayStop(size_t server, const ServerPod& pod) {
    const std::optional<Micros> wait = WaitBeforeStopping(server, pod);
    if (wait)
      return release_.Steady() - spared_since_.try_emplace(server, release_.Steady()).first->second >= *wait;
    spared_since_.erase(server);
    return false;
  }

  // How long the others must have been able to spare it. Nothing if they can't now.
  std::optional<Micros> WaitBeforeStopping(size_t server, const ServerPod& pod) {
    Micros wait = kSteadyTime;
    if (pod.running.empty()) return wait;
    if (pod.stopped.empty() && AwaitsLeavingController(server)) return std::nullopt;
    const size_t known = KnownTo(pod).servers;
    for (size_t other = 1; other <= std::max(size_.servers, watch_.pods().rbegin()->first); ++other) {
      if (other == server || (other > size_.servers ? !watch_.Lingers(other) : CanSpareAnother(other)))
        continue;
      // The other can't be healthy while this one doesn't know of it.
      if (other > size_.servers || !RunsRolesOf(other, pod) || (other <= known && !MayWaitFor(other, pod))) {
        awaited_ = other;
        return std::nullopt;
      }
      if (other <= known) wait = kHealingTime;
    }
    return wait;
  }

  // Whether a server that is present may be unhealthy because `pod` is broken. A collector whose disk takes
  // no records is, since its peers then lack second copies.
  bool MayWaitFor(size_t server, const ServerPod& pod) {
    if (!pod.stopped.empty()) return true;
    const std::set<std::string>& unready = watch_.pods().at(server).unready;
    return !unready.contains("etcd") && !unready.contains("controller") &&
           pod.unready.contains("collector") && !pod.address.empty() &&
           absl::StrContains("\n" + release_.Health(pod.address, kCollectorsMetricsPort), "\ndisk: ");
  }

  Size KnownTo(const ServerPod& pod) const { return pod.known == Size() ? old_charts_size_ : pod.known; }

  // It goes first, since the restarted servers would not know of it.
  bool AwaitsLeavingController(size_t server) const {
    return server <= size_.controllers && std::ranges::any_of(watch_.pods(), [&](const auto& other) {
             return other.first > size_.controllers && old_.contains(other.first) &&
                    other.second.Has("controller");
           });
  }

  // While the pods differ on the cluster's size, a detector may not know of the leader. It has no only copy.
  bool CanSpareAnother(size_t server) const {
    const ServerPod* pod = watch_.Present(server);
    if (pod == nullptr || pod->ready) return pod != nullptr;
    return pod->stopped.empty() && pod->unready == std::set<std::string>{"detector"} &&
           std::ranges::any_of(watch_.pods(),
                               [&](const auto& other) { return KnownTo(other.second) != size_; });
  }

  bool RunsRolesOf(size_t server, const ServerPod& stopping) const {
    const ServerPod* pod = watch_.Present(server);
    return pod != nullptr && !pod->running.empty() &&
           std::ranges::none_of(stopping.running,
                                [&](const std::string& role) { return pod->stopped.contains(role); });
  }

  bool AllAreHealthy() {
    watch_.Look();
    for (awaited_ = 1; awaited_ <= size_.servers; ++awaited_) {
      if (!watch_.IsHealthy(awaited_)) return false;
    }
    return true;
  }

  Release& release_;
  const Size size_;
  ServerWatch watch_;
  std::map<size_t, std::string> old_;  // the UIDs of the pods to be replaced
  std::map<size_t, Micros> spared_since_;
  Size old_charts_size_ = {3, 3};
  size_t awaited_ = 1;
};

}  // namespace

void RestartServers(Release& release, const Size& size, const std::string& digest) {
  Restarts(release, size, digest).Run();
}

}  // namespace ripplemap::chart
