#include "roles/detector/run.h"

#include <tbb/global_control.h>
#include <tbb/info.h>

#include <deque>

#include "plumbing/base/error.h"
#include "plumbing/base/log.h"
#include "plumbing/base/stop_signal.h"
#include "plumbing/tasks/repeater.h"
#include "proto/leader.grpc.pb.h"
#include "questions/client/failover.h"
#include "roles/detector/rereader.h"
#include "roles/detector/scanner.h"
#include "roles/detector/site_watch.h"

namespace ripplemap {
namespace {

constexpr const char* kLeaderPart = "leader";
constexpr Micros kSyncPause = 250 * kMillisecond;
constexpr Micros kScanPause = 100 * kMillisecond;
constexpr size_t kLeastThreads = 8;  // sites are listed side by side

// Spans are found by the time of day, so a detector whose clock is far off would find none.
class CorrectedClock final : public Clock {
 public:
  Micros Now() const override { return SystemClock().Now() + correction; }
  Micros Steady() const override { return SystemClock().Steady(); }

  std::atomic<Micros> correction = 0;
};

class Detector {
 public:
  explicit Detector(const Node& node)
      : node_(node),
        place_(OwnPlace(node.config.detectors(), node.config.name())),
        controllers_(node.config.controllers(), node.credentials, /*patience=*/0),
        sites_(DialSites(node)),
        watches_(WatchSites(node)),
        scanner_(sites_, workload_, clock_, node.metrics, cores_, [this] { sync_thread_.Wake(); }),
        sync_thread_(kSyncPause, [this](const std::stop_token&) { Sync(); }),
        scan_thread_(kScanPause, [this](const std::stop_token& stop) noexcept { scanner_.Step(stop); }) {
    for (const auto& [name, site] : sites_) {
      detector::Rereader& rereader = rereaders_.emplace_back(name, *site, workload_, clock_);
      reread_threads_.emplace_back(kScanPause, [&rereader](const std::stop_token&) { rereader.Step(); });
    }
  }

 private:
  static detector::Sites DialSites(const Node& node) {
    detector::Sites sites;
    for (const auto& [site, collectors] : DialCollectors(node.config, node.credentials)) {
      sites[site] = std::make_unique<detector::CollectorSite>(collectors);
    }
    return sites;
  }

  static std::map<std::string, detector::SiteWatch> WatchSites(const Node& node) {
    std::map<std::string, detector::SiteWatch> watches;
    const auto sites = DialCollectors(node.config, node.credentials);
    const bool has_own = sites.contains(node.config.site());
    for (const auto& [site, collectors] : sites)
      watches.try_emplace(site, site, has_own && site != node.config.site(), collectors, node.metrics);
    return watches;
  }

  void Sync() {
    std::string problem;
    try {
      pb::SyncRequest request = workload_.MakeRequest();
      request.set_site(node_.config.site());
      request.set_machine(place_.machine);
      request.set_kernel(place_.kernel);
      request.set_lag_s(static_cast<double>(scanner_.lag()) / kSecond);
      node_.metrics.Gauge("detector_lag_seconds", "From a span's end until its reports were ready")
          .Set(request.lag_s());
      request.set_shed(scanner_.shed());
      node_.metrics
          .Gauge("detector_shed_ratio", "The share of its tests' work that it leaves out for want of CPU")
          .Set(request.shed());
      for (const auto& [site, watch] : watches_) {
        if (const std::string why = watch.problem(); !why.empty())
          (*request.mutable_unreadable_sites())[site] = why;
      }
      pb::SyncReply reply;
      controllers_.Call([&](const auto& channel, auto* context) {
        request.set_clock_us(SystemClock().Now());
        grpc::Status status = pb::Leader::Stub(channel).Sync(context, request, &reply);
        return status.ok() && reply.term() < request.term() ? grpc::Status(grpc::UNAVAILABLE, "deposed")
                                                            : status;
      });
      node_.metrics.Gauge("detector_hosts", "Hosts that this detector analyses")
          .Set(reply.assignments_size());
      clock_.correction = reply.clock_correction_us();
      node_.metrics.SetProblem(
          "clock", clock_.correction == 0 ? "" : fmt::format("{} s off", -clock_.correction / kSecond));
      workload_.TakeReply(std::move(reply));
    } catch (const Error& error) {
      problem = error.what();
    }
    if (!problem.empty() && has_leader_) LogWarning("lost the leader", {{"error", problem}});
    has_leader_ = problem.empty();
    node_.metrics.SetProblem(kLeaderPart, problem);
  }

  const size_t cores_ = tbb::info::default_concurrency();
  // TBB starts another thread whenever the last pass's have yet to fall asleep, and each keeps memory for
  // good.
  const tbb::global_control pool_{tbb::global_control::max_allowed_parallelism,
                                  std::max(cores_, kLeastThreads)};
  const Node& node_;
  const NodePlace place_;
  CorrectedClock clock_;
  Failover controllers_;
  const detector::Sites sites_;
  const std::map<std::string, detector::SiteWatch> watches_;
  detector::Workload workload_{clock_, sites_.size()};
  detector::Scanner scanner_;
  bool has_leader_ = false;
  Repeater sync_thread_;
  Repeater scan_thread_;
  std::deque<detector::Rereader> rereaders_;
  std::deque<Repeater> reread_threads_;
};

}  // namespace

void RunDetector(const Node& node) {
  node.metrics.SetProblem(kLeaderPart, "not found yet");
  const Detector detector(node);
  node.Started();
  WaitForStop(node.stop);
}

}  // namespace ripplemap
