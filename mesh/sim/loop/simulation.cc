#include "mesh/sim/loop/simulation.h"

#include <oneapi/tbb/task_arena.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <future>
#include <utility>

#include "mesh/sim/loop/stage.h"
#include "mesh/sim/traffic/partition.h"

namespace ripplemesh::sim {
namespace {

using ripplemap::RoundResult;

// Adds its own lifetime to a sum of seconds.
class Stopwatch {
 public:
  explicit Stopwatch(double& seconds) : seconds_(seconds) {}
  Stopwatch(const Stopwatch&) = delete;
  Stopwatch& operator=(const Stopwatch&) = delete;
  ~Stopwatch() {
    seconds_ += std::chrono::duration<double>(std::chrono::steady_clock::now() - start_).count();
  }

 private:
  double& seconds_;
  std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
};

TrafficOptions ChooseTrafficOptions(const Mesh& mesh, const Method& method, TrafficOptions options) {
  options.hold_schedule = method.hold_schedule();
  options.threads = (2 * options.threads + 1) / 3;  // the others analyse
  options.regions = ChooseRegions(mesh, options.threads);
  return options;
}

// The traffic runs on the caller's thread. It goes on while a span is analysed, until that span's plans
// are due. Publications are observed behind both.
class Loop {
 public:
  Loop(const Mesh& mesh, Method& method, const SimulationOptions& options,
       const std::function<void(Publication)>& observe)
      : method_(method),
        observe_(observe),
        delays_(options.delays),
        end_(FromSeconds(options.seconds)),
        network_(mesh, ChooseTrafficOptions(mesh, method, options.traffic)),
        analyzers_(static_cast<int>(std::max(1U, options.traffic.threads - (network_.threads_used() - 1)))) {}

  SimulationResult Run() {
    while (AfterNextRound(delays_.version) <= end_) {
      while (!rounds_.empty() && rounds_.front().effect <= network_.next_seal()) FinishRound();
      StartRound();
    }
    while (!rounds_.empty()) FinishRound();
    Advance(end_);
    if (observed_.valid()) observed_.get();
    return {network_.Counters(), network_.Calls(), wall_};
  }

 private:
  struct PendingRound {
    Nanos published = 0;
    Nanos effect = 0;
    std::future<RoundResult> result;
  };

  Nanos AfterNextRound(ripplemap::Micros delay) const {
    return network_.next_seal() + (delays_.round + delay - ripplemap::kSealGrace) * kNanosPerMicro;
  }

  void Advance(Nanos time) {
    const Stopwatch stopwatch(wall_.traffic);
    network_.AdvanceTo(time);
  }

  void StartRound() {
    Advance(network_.next_seal());
    PendingRound round{AfterNextRound(delays_.version), std::min(AfterNextRound(delays_.plans), end_)};
    round.result = analysis_.Submit([this, span = network_.NextSpan()]() mutable { return Round(span); });
    rounds_.push_back(std::move(round));
  }

  RoundResult Round(SealedSpan& span) {
    {
      const Stopwatch stopwatch(wall_.analyzers);
      analyzers_.execute(
          [&] { span.ForEachHost([&](ripplemap::HostSpan host) { method_.Analyze(std::move(host)); }); });
    }
    const Stopwatch stopwatch(wall_.mapper);
    const ripplemap::Micros now = ripplemap::SpanStart(span.span() + 1) + delays_.round;
    return analyzers_.execute([&] { return method_.Round(now); });
  }

  void FinishRound() {
    const Nanos published = rounds_.front().published;
    Advance(published);
    const TrafficCounters counters = network_.Counters();
    Advance(rounds_.front().effect);
    RoundResult result = rounds_.front().result.get();
    rounds_.pop_front();
    for (const ripplemap::pb::HostPlan& plan : result.plans) network_.Apply(plan);
    if (result.map) result.map->set_version(++version_);
    Publish({static_cast<double>(published) / 1e9, std::move(result.map), std::move(result.tests), counters});
  }

  void Publish(Publication publication) {
    if (observed_.valid()) observed_.get();
    observed_ = observation_.Submit([this, publication = std::move(publication)]() mutable {
      const Stopwatch stopwatch(wall_.scoring);
      observe_(std::move(publication));
    });
  }

  Method& method_;
  const std::function<void(Publication)>& observe_;
  const ClusterDelays delays_;
  const Nanos end_;
  Network network_;
  tbb::task_arena analyzers_;
  WallSeconds wall_;
  uint32_t version_ = 0;
  std::deque<PendingRound> rounds_;
  std::future<void> observed_;
  // Last, so that their jobs end before anything that they use is destroyed.
  Stage analysis_;
  Stage observation_;
};

}  // namespace

SimulationResult Simulate(const Mesh& mesh, Method& method, const SimulationOptions& options,
                          const std::function<void(Publication)>& observe) {
  double total = 0;
  SimulationResult result;
  {
    const Stopwatch stopwatch(total);
    result = Loop(mesh, method, options, observe).Run();
  }
  result.wall.total = total;
  return result;
}

}  // namespace ripplemesh::sim
