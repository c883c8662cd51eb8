#include "mesh/bench/analysis.h"

#include <tbb/info.h>

#include <atomic>
#include <ctime>
#include <fstream>
#include <future>

#include "formats/records/resolve.h"
#include "mesh/score/score.h"
#include "mesh/sim/method/engine_method.h"
#include "plumbing/tasks/in_parallel.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

constexpr SpanId kMinuteSpans = kMinute / kSpanLength;

int64_t ThreadNanos() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// Takes one span after another, as agents would send them.
class FeedEngine {
 public:
  FeedEngine(const Traffic& traffic, double share)
      : catalog_(traffic.catalog()),
        scorer_(traffic.mesh()),
        share_(share),
        engine_(std::make_shared<const Catalog>(catalog_.data()), {}) {}

  std::vector<pb::HostPlan> Add(const SpanFeed& feed) {
    const SpanId span = SpanOf(kSimulationEpoch) + spans_++;
    std::vector<std::vector<std::string>> hosts(catalog_.host_count());
    TrialsByHost trials;
    for (const SpanFeed::Part& part : feed.parts) {
      const BatchHeader header{.piece = {span, catalog_.host(part.host).name(), part.host},
                               .sensor = part.sensor};
      trials.try_emplace(part.host);
      const std::string& bytes = hosts[part.host].emplace_back(AssembleBatch(header, part.records));
      const int64_t start = ThreadNanos();
      for (const ClientReplies& replies : RepliesByClient(bytes))
        ResolveReplies(catalog_, part.host, span, part.sensor, DecodeReplyTrials(replies.table), trials);
      trial_nanos_ += ThreadNanos() - start;
      messages_ += part.records.counts.messages;
    }
    InParallel(hosts.size(), tbb::info::default_concurrency(),
               [&](size_t id) { Analyze(id, span, hosts[id], std::move(trials.at(id))); });
    bytes_ += feed.bytes;
    RoundResult round = engine_.RoundForShippers(SpanStart(span + 1) + kSealGrace);
    if (round.map) map_ = *std::move(round.map);
    return std::move(round.plans);
  }

  // The figures since the last time, if a minute has ended.
  void PrintIfDue() {
    if (spans_ % kMinuteSpans != 0) return;
    const MapScore score = scorer_.Score(map_);
    const auto millis = [&](std::atomic<int64_t>& nanos) {
      return std::round(nanos.exchange(0) / 1e4 / kMinuteSpans / catalog_.host_count()) / 100;
    };
    const auto each = [&](std::atomic<uint64_t>& sum) {
      return sum.exchange(0) / kMinuteSpans / catalog_.host_count();
    };
    const int64_t nanos = trial_nanos_ + decode_nanos_ + resolve_nanos_ + analysis_nanos_;
    const nlohmann::ordered_json figures = {
        {"minute", spans_ / kMinuteSpans},
        {"cores", std::round(static_cast<double>(nanos) / 6e7) / 1e3},
        {"ns_a_message", nanos / std::max<uint64_t>(messages_, 1)},
        {"for_each_host_and_span",
         {{"bytes", each(bytes_)},
          {"messages", each(messages_)},
          {"traces", each(traces_)},
          {"trials_ms", millis(trial_nanos_)},
          {"decode_ms", millis(decode_nanos_)},
          {"resolve_ms", millis(resolve_nanos_)},
          {"analyse_ms", millis(analysis_nanos_)}}},
        {"calls", std::ranges::count(map_.edges(), "calls", &pb::Edge::kind)},
        {"depends", std::ranges::count(map_.edges(), "depends", &pb::Edge::kind)},
        {"due_recall", std::round(1e3 * score.due_recall.value()) / 1e3},
        {"false_claims", score.FalseClaims()}};
    fmt::print("{}\n", figures.dump());
    std::fflush(stdout);
  }

 private:
  void Analyze(HostId host, SpanId span, std::span<const std::string> encoded, RoutedTrials trials) {
    int64_t last = ThreadNanos();
    const auto lap = [&] {
      const int64_t start = std::exchange(last, ThreadNanos());
      return last - start;
    };
    std::vector<Batch> batches;
    for (const std::string& bytes : encoded) batches.push_back(DecodeForAnalysis(bytes));
    decode_nanos_ += lap();
    HostSpan records = ResolveHostSpan(catalog_, host, span, batches);
    batches.clear();
    std::move(trials).MoveInto(records);
    traces_ += records.traces.size();
    resolve_nanos_ += lap();
    engine_.AnalyzeShipped(std::move(records), share_);
    analysis_nanos_ += lap();
  }

  const Catalog& catalog_;
  const Scorer scorer_;
  const double share_;
  EngineMethod engine_;
  pb::Map map_;
  SpanId spans_ = 0;
  std::atomic<uint64_t> bytes_ = 0, messages_ = 0, traces_ = 0;
  std::atomic<int64_t> trial_nanos_ = 0, decode_nanos_ = 0, resolve_nanos_ = 0, analysis_nanos_ = 0;
};

// As in a cluster, a span's plans first apply to the span after the next.
void Simulate(Traffic& traffic, int seconds, FeedEngine& engine, const std::function<void(SpanFeed)>& take) {
  sim::SealedSpan next = traffic.NextSpan();
  for (SpanId done = 0; SpanStart(done) < seconds * kSecond; ++done) {
    auto round = std::async(std::launch::async, [&, span = std::move(next)]() mutable {
      SpanFeed feed = EncodeFeed(traffic.RecordsOf(std::move(span)));
      std::vector<pb::HostPlan> plans = engine.Add(feed);
      take(std::move(feed));
      return plans;
    });
    next = traffic.NextSpan();
    for (const pb::HostPlan& plan : round.get()) traffic.Apply(plan);
  }
}

}  // namespace

void SimulateBeforehand(Traffic& traffic, int seconds, const std::function<void(SpanFeed)>& take) {
  FeedEngine engine(traffic, /*share=*/1);
  Simulate(traffic, seconds, engine, take);
}

void BenchAnalysis(const PipelineOptions& options, double share) {
  Traffic traffic(options.traffic);
  FeedEngine engine(traffic, share);
  if (std::ifstream saved{options.feed, std::ios::binary}) {
    for (SpanId done = 0; SpanStart(done) < options.seconds * kSecond; ++done) {
      engine.Add(ReadFeed(saved, traffic.catalog().host_count()));
      engine.PrintIfDue();
    }
    return;
  }
  std::ofstream file(options.feed, std::ios::binary);
  Simulate(traffic, options.seconds, engine, [&](const SpanFeed& feed) {
    if (!options.feed.empty()) WriteFeed(feed, file);
    engine.PrintIfDue();
  });
  if (!options.feed.empty() && !file.flush()) throw Error("can't write {}", options.feed);
}

}  // namespace ripplemesh::bench
