#include "clients/kubernetes/cluster_watch.h"

#include <absl/synchronization/mutex.h>

#include <algorithm>
#include <thread>

#include "clients/kubernetes/estate.h"
#include "clients/kubernetes/follower.h"
#include "plumbing/base/log.h"

namespace ripplemap::kubernetes {
namespace {

constexpr Micros kReportPause = 200 * kMillisecond;
constexpr Micros kShortestStep = 250 * kMillisecond;
constexpr Micros kLongestPause = 4 * kSecond;

// What the followers' threads have found.
class Findings {
 public:
  Findings(const pb::KubernetesCluster& cluster, const pb::Leases& known, const Clock& clock)
      : clock_(clock), estate_(cluster, known) {}

  Follower::Sink SinkFor(size_t resource) {
    const std::string_view kind = kResources[resource].kind;
    return {.put =
                [this, kind](const Json& object) {
                  const absl::MutexLock lock(&mutex_);
                  estate_.Put(kind, object, clock_.Now());
                },
            .remove =
                [this, kind](const std::string& uid) {
                  const absl::MutexLock lock(&mutex_);
                  estate_.Remove(kind, uid, clock_.Now());
                },
            .vouch =
                [this, resource](Micros time) {
                  const absl::MutexLock lock(&mutex_);
                  vouched_[resource] = time;
                  problems_.erase(resource);
                  listing_.erase(resource);
                },
            .lose_track =
                [this, resource] {
                  const absl::MutexLock lock(&mutex_);
                  listing_.insert(resource);
                  has_gap_ = true;
                }};
  }

  void NoteFailure(size_t resource, const Error& error) {
    const absl::MutexLock lock(&mutex_);
    if (problems_.empty()) LogWarning("can't watch Kubernetes", {{"why", error.what()}});
    problems_[resource] = error.what();
  }

  pb::SourceReport Take() {
    const absl::MutexLock lock(&mutex_);
    const auto* slowest = std::ranges::min_element(vouched_);
    pb::SourceReport report;
    if (*slowest != 0 && !whole_sent_) {
      // Whatever the whole report lacks ends, so it waits for the pods that were listed before their makers.
      if (listed_at_ == 0) listed_at_ = clock_.Now();
      whole_sent_ = *slowest >= listed_at_ || !estate_.AwaitsMakers();
      if (whole_sent_) report = estate_.TakeChanges(*slowest);
      report.set_whole(whole_sent_);
    } else if (whole_sent_) {
      report = estate_.TakeChanges(*slowest);
    }
    if (whole_sent_) report.set_vouched_until_us(*slowest - kKubeletLag);
    report.set_has_gap(std::exchange(has_gap_, !listing_.empty()) && whole_sent_);
    if (!problems_.empty()) {
      report.set_problem(problems_.begin()->second);
    } else if (clock_.Now() - *slowest > 3 * Follower::kRound) {
      report.set_problem(
          fmt::format("the watch of {}s is behind", kResources[slowest - vouched_.begin()].kind));
    }
    return report;
  }

 private:
  const Clock& clock_;
  absl::Mutex mutex_;
  Estate estate_ ABSL_GUARDED_BY(mutex_);
  std::array<Micros, kResources.size()> vouched_ ABSL_GUARDED_BY(mutex_){};
  std::map<size_t, std::string> problems_ ABSL_GUARDED_BY(mutex_);
  Micros listed_at_ ABSL_GUARDED_BY(mutex_) = 0;
  std::set<size_t> listing_ ABSL_GUARDED_BY(mutex_);
  bool has_gap_ ABSL_GUARDED_BY(mutex_) = false;  // some kind was being listed since the last report
  bool whole_sent_ ABSL_GUARDED_BY(mutex_) = false;
};

void Follow(const ApiAccess& access, size_t resource, Findings& findings, const Clock& clock,
            const std::stop_token& stop) {
  ApiClient api(access, stop);
  Follower follower(api, std::string(kResources[resource].path), findings.SinkFor(resource), clock,
                    kResources[resource].label_selector);
  for (Micros backoff = 0; !stop.stop_requested();) {
    const Micros began = SystemClock().Steady();
    try {
      follower.Step();
      backoff = 0;
    } catch (const Error& error) {
      if (!stop.stop_requested()) findings.NoteFailure(resource, error);
      backoff = std::clamp(2 * backoff, kShortestStep, kLongestPause);
    }
    SleepFor(std::max(backoff, began + kShortestStep - SystemClock().Steady()), stop);
  }
}

void Check(const pb::KubernetesCluster& cluster) {
  if (cluster.name().find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") != std::string::npos)
    throw Error("name: {:?} is not made of a-z, 0-9 and -", cluster.name());
  if (cluster.authority().empty()) throw Error("authority: missing");
  if (cluster.token().empty()) throw Error("token: missing");
  const ApiClient checks_the_url(AccessTo(cluster));
}

}  // namespace

std::vector<pb::KubernetesCluster> ClustersOf(const pb::Config& config) {
  std::vector<pb::KubernetesCluster> clusters;
  for (pb::KubernetesCluster cluster : config.controller().kubernetes()) {
    if (cluster.site().empty()) cluster.set_site(config.site());
    if (cluster.own_namespace().empty()) cluster.set_own_namespace("ripplemap");
    try {
      Check(cluster);
      if (std::ranges::count(clusters, cluster.name(), &pb::KubernetesCluster::name) > 0)
        throw Error("name: {:?} is used twice", cluster.name());
      if (std::ranges::count(config.collectors(), cluster.site(), &pb::Peer::site) == 0)
        throw Error("site: {:?} has no collectors", cluster.site());
    } catch (const Error& error) {
      throw Error("controller.kubernetes[{}].{}", clusters.size(), error.what());
    }
    clusters.push_back(std::move(cluster));
  }
  return clusters;
}

ApiAccess AccessTo(const pb::KubernetesCluster& cluster) {
  return {.server = cluster.server(), .authority_file = cluster.authority(), .token_file = cluster.token()};
}

void WatchCluster(const pb::KubernetesCluster& cluster, pb::Leases known, const Clock& clock,
                  const std::function<void(pb::SourceReport)>& report, const std::stop_token& stop) {
  Findings findings(cluster, std::exchange(known, {}), clock);
  std::vector<std::jthread> followers;
  for (size_t i = 0; i < kResources.size(); ++i) {
    followers.emplace_back(
        [&, i](const std::stop_token& own_stop) { Follow(AccessTo(cluster), i, findings, clock, own_stop); });
  }
  while (SleepFor(kReportPause, stop)) {
    pb::SourceReport found = findings.Take();
    found.set_source(cluster.name().empty() ? "kubernetes" : "kubernetes/" + cluster.name());
    report(std::move(found));
  }
}

}  // namespace ripplemap::kubernetes
