#include "mesh/bench/pipeline.h"

#include <algorithm>
#include <csignal>
#include <deque>
#include <fstream>
#include <future>

#include "formats/records/seal_time.h"
#include "mesh/bench/agents.h"
#include "mesh/bench/analysis.h"
#include "mesh/bench/cluster_watch.h"
#include "mesh/bench/live_feed.h"
#include "mesh/bench/observer.h"
#include "mesh/score/score.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/stop_signal.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;
using Json = nlohmann::ordered_json;

constexpr SpanId kSpansBetweenLists = 12;

double Seconds(Micros duration) { return static_cast<double>(duration) / kSecond; }

// The busiest detector's load over the mean.
double Imbalance(const pb::ClusterStatus& status) {
  double sum = 0;
  double most = 0;
  for (const pb::ClusterStatus::Detector& detector : status.detectors()) {
    sum += detector.records_per_s();
    most = std::max(most, detector.records_per_s());
  }
  return sum == 0 ? 0 : most * status.detectors_size() / sum;
}

std::deque<SpanFeed> Prepare(Traffic& traffic, const PipelineOptions& options) {
  std::deque<SpanFeed> feeds;
  if (std::ifstream file{options.feed, std::ios::binary}) {
    while (SpanStart(std::ssize(feeds)) < options.seconds * kSecond)
      feeds.push_back(ReadFeed(file, traffic.catalog().host_count()));
    return feeds;
  }
  const auto keep = [&](SpanFeed feed) {
    fmt::print(stderr, "{:4} s simulated: a span has {:.1f} MB\n", Seconds(SpanStart(std::ssize(feeds) + 1)),
               feed.bytes / 1e6);
    feeds.push_back(std::move(feed));
  };
  if (options.beforehand) SimulateBeforehand(traffic, options.seconds, keep);
  if (options.feed.empty()) return feeds;
  std::ofstream file(options.feed, std::ios::binary);
  for (const SpanFeed& feed : feeds) WriteFeed(feed, file);
  if (!file.flush()) throw Error("can't write {}", options.feed);
  return feeds;
}

// What both copies of a day of such spans take on disk. A log is thinned 15 minutes after its minute's end.
double TerabytesADay(const SpanFeed& feed) {
  constexpr SpanId kWholeSpans = SpanOf(16 * kMinute);
  return 2e-12 *
         static_cast<double>(feed.bytes * kWholeSpans + feed.thinned_bytes * (SpanOf(kDay) - kWholeSpans));
}

class PipelineRun {
 public:
  explicit PipelineRun(const PipelineOptions& options)
      : options_(options),
        cores_(options.cores),
        traffic_(options.traffic),
        prepared_(Prepare(traffic_, options)),
        testbed_(options.cluster, traffic_.catalog(), cores_),
        observer_(testbed_),
        control_(testbed_.Connect()),
        agents_(testbed_, traffic_.catalog(), "") {}

  Json Run() {
    watch_.emplace(testbed_);
    Feed([this](SpanId sent) { return sent < Spans(); });
    const Agents::Tally tally = agents_.TakeTally();
    Json result = {{"seed", options_.traffic.seed},
                   {"records_per_s", tally.records / (Seconds(SpanStart(Spans()) + late_))},
                   {"requests_per_s", requests_ / (Seconds(SpanStart(Spans()) + late_))},
                   {"connections_per_s", connections_ / (Seconds(SpanStart(Spans()) + late_))},
                   {"trials_per_record", static_cast<double>(trials_) / tally.records},
                   {"terabytes_a_day", terabytes_ / Spans()},
                   {"terabytes_a_day_at_end", last_terabytes_},
                   {"megabytes_per_s", bytes_ / 1e6 / Seconds(SpanStart(Spans()))},
                   {"ack_p50_ms", tally.Milliseconds(0.5)},
                   {"ack_p99_ms", tally.Milliseconds(0.99)},
                   {"ack_max_ms", tally.Milliseconds(1)},
                   {"sender_late_s", Seconds(late_)},
                   {"detector_lag_max_s", worst_lag_s_},
                   {"detector_lag_end_s", status_.detector_lag_s()},
                   {"detector_imbalance_max", worst_imbalance_},
                   {"detector_imbalance_end", Imbalance(status_)},
                   {"services_with_experiments", most_experiments_}};
    result.update(watch_->Figures());
    // A sender that fell behind gave the cluster more time for the same work.
    result["cores_at_full_pace"] = result["cores"].get<double>() * (1 + Seconds(late_) / options_.seconds);
    const auto map = control_->GetMap(kNewestVersion);
    const MapScore score = Scorer(traffic_.mesh()).Score(*map);
    result["depends_edges"] = std::ranges::count(map->edges(), "depends", &pb::Edge::kind);
    result["due_recall"] = score.due_recall.value();
    result["false_claims"] = score.FalseClaims();
    fmt::print(stderr, "{}\nReading it all back\n", result.dump());
    result["records_verified"] = observer_.Verify(agents_);
    return result;
  }

  // `meanwhile` has this thread, since a node that it restarts ends with the thread that started it.
  Json RunBeside(const Meanwhile& meanwhile) {
    std::future<void> feeding;
    Json result = {{"seed", options_.traffic.seed}};
    {
      const auto wanted = std::make_shared<bool>();
      feeding = std::async(std::launch::async, [this, still = std::weak_ptr(wanted)] {
        Feed([&](SpanId) { return !still.expired(); });
      });
      result.update(meanwhile(testbed_, agents_));
    }
    feeding.get();
    result["sender_late_s"] = Seconds(late_);
    result["seconds"] = Seconds(SpanStart(std::ssize(agents_.sent())));
    result["false_claims"] = Scorer(traffic_.mesh()).Score(*control_->GetMap(kNewestVersion)).FalseClaims();
    fmt::print(stderr, "{}\nReading it all back\n", result.dump());
    result["records_verified"] = observer_.Verify(agents_);
    return result;
  }

 private:
  SpanId Spans() const { return SpanOf(options_.seconds * kSecond); }

  SpanFeed Simulate() {
    if (options_.beforehand) {
      if (prepared_.empty()) return {};
      SpanFeed feed = std::move(prepared_.front());
      prepared_.pop_front();
      return feed;
    }
    return live_.Next();
  }

  // The simulation runs two spans ahead of the sending.
  void Feed(const std::function<bool(SpanId sent)>& goes_on) {
    SpanFeed feed = Simulate();
    const SpanId first = SpanOf(SystemClock().Now()) + 1;
    const Micros start = SystemClock().Steady() + SpanStart(first) - SystemClock().Now();
    std::future<void> look;  // a slow answer must not hold up the sending
    for (SpanId i = 0; goes_on(i); ++i) {
      if (stop_.stop_requested()) throw Error("interrupted");
      if (options_.kill && i == Spans() / 3) {
        testbed_.Signal("collector", SIGKILL);
        testbed_.Signal("detector", SIGKILL);
      }
      std::future<SpanFeed> next = std::async(std::launch::async, [this] { return Simulate(); });
      if (watch_ && (!look.valid() || look.wait_for(std::chrono::seconds(0)) == std::future_status::ready)) {
        if (look.valid()) look.get();
        look = std::async(std::launch::async, [this, i] { Look(i); });
      }
      const Micros due = start + SpanStart(i);
      late_ = std::max(late_, Overdue(due));
      agents_.SendPaced(feed, first + i, due + late_, kSpanLength);
      trials_ += feed.trials;
      bytes_ += feed.bytes;
      terabytes_ += last_terabytes_ = TerabytesADay(feed);
      requests_ += feed.requests;
      connections_ += feed.connections;
      feed = next.get();
    }
    if (look.valid()) look.get();
    agents_.Drain();
  }

  void Look(SpanId spans_sent) {
    watch_->Look();
    status_ = control_->GetStatus();
    worst_imbalance_ = std::max(worst_imbalance_, Imbalance(status_));
    if (spans_sent % kSpansBetweenLists == 0)
      most_experiments_ = std::max(most_experiments_, control_->GetExperiments().experiments_size());
    worst_lag_s_ = std::max(worst_lag_s_, status_.detector_lag_s());
    fmt::print(stderr, "{:4} s: detectors {:.1f} s behind, {} calls mapped, {} problems\n",
               Seconds(SpanStart(spans_sent)), status_.detector_lag_s(), status_.map().calls(),
               status_.problems_size());
  }

  const PipelineOptions& options_;
  const std::stop_token stop_ = StopOnSignal();
  const Cores cores_;
  Traffic traffic_;
  std::deque<SpanFeed> prepared_;
  Testbed testbed_;
  Observer observer_;
  std::unique_ptr<Control> control_;
  Agents agents_;
  LiveFeed live_{traffic_, agents_};
  std::optional<ClusterWatch> watch_;
  pb::ClusterStatus status_;
  double worst_lag_s_ = 0;
  double worst_imbalance_ = 0;
  int most_experiments_ = 0;
  uint64_t trials_ = 0;
  uint64_t bytes_ = 0;
  double terabytes_ = 0;
  double last_terabytes_ = 0;
  uint64_t requests_ = 0;
  uint64_t connections_ = 0;
  Micros late_ = 0;  // how far a slow simulation has put off the sending
};

}  // namespace

Json BenchPipeline(const PipelineOptions& options) {
  fmt::print(stderr, "Starting a cluster for {} hosts, with seed {}\n", options.traffic.hosts,
             options.traffic.seed);
  return PipelineRun(options).Run();
}

Json RunBesidePipeline(const PipelineOptions& options, const Meanwhile& meanwhile) {
  return PipelineRun(options).RunBeside(meanwhile);
}

}  // namespace ripplemesh::bench
