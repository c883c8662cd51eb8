#include "mesh/bench/rounds.h"

#include <google/protobuf/util/delimited_message_util.h>
#include <tbb/info.h>
#include <tbb/parallel_for.h>

#include <fstream>

#include "formats/records/seal_time.h"
#include "mesh/bench/cluster_watch.h"
#include "mesh/bench/copies.h"
#include "mesh/bench/proof_watch.h"
#include "mesh/model/mesh_catalog.h"
#include "mesh/sim/loop/simulation.h"
#include "mesh/sim/method/engine_method.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/stop_signal.h"
#include "plumbing/tasks/repeater.h"
#include "proto/leader.grpc.pb.h"
#include "questions/client/failover.h"
#include "questions/source/packing.h"
#include "roles/controller/shard/pieces.h"
#include "roles/detector/divide_report.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;
using Json = nlohmann::ordered_json;
using SpanReports = pb::Pieces;

constexpr Micros kSyncPause = 250 * kMillisecond;
// For the leader to publish what the last reports showed.
constexpr SpanId kLastSpans = 4;

// The engine, with every span's reports kept.
class ReportKeeper final : public Method {
 public:
  explicit ReportKeeper(const pb::Catalog& catalog) : engine_(std::make_shared<const Catalog>(catalog), {}) {}

  void Analyze(HostSpan span) override { engine_.Analyze(std::move(span)); }
  RoundResult Round(Micros now) override {
    SpanReports& span = spans.emplace_back();
    for (const pb::HostReport& report : engine_.Reports()) AddPiece(report.SerializeAsString(), span);
    return engine_.Round(now);
  }

  std::vector<SpanReports> spans;

 private:
  EngineMethod engine_;
};

std::vector<SpanReports> SimulateReports(const Mesh& mesh, const RoundsOptions& options) {
  ReportKeeper keeper(MeshCatalog(mesh));
  sim::Simulate(mesh, keeper,
                {.seconds = static_cast<double>(options.seconds),
                 .traffic = {.seed = options.traffic.seed,
                             .realism = sim::Realism::None(),
                             .threads = static_cast<unsigned>(tbb::info::default_concurrency())}},
                [](const sim::Publication& round) {
                  if (round.map)
                    fmt::print(stderr, "{:4} s simulated: {} edges\n", round.seconds,
                               round.map->edges_size());
                });
  return std::move(keeper.spans);
}

std::vector<SpanReports> ReadOrSimulateReports(const Mesh& mesh, const RoundsOptions& options) {
  std::vector<SpanReports> spans;
  if (std::ifstream file{options.reports, std::ios::binary}) {
    google::protobuf::io::IstreamInputStream input(&file);
    while (std::ssize(spans) < (options.seconds - 1) * kSecond / kSpanLength) {
      if (!google::protobuf::util::ParseDelimitedFromZeroCopyStream(&spans.emplace_back(), &input, nullptr))
        throw Error("{} has less than {} s of reports", options.reports, options.seconds);
    }
    return spans;
  }
  spans = SimulateReports(mesh, options);
  if (options.reports.empty()) return spans;
  std::ofstream file(options.reports, std::ios::binary);
  for (const SpanReports& span : spans) google::protobuf::util::SerializeDelimitedToOstream(span, &file);
  if (!file.flush()) throw Error("can't write {}", options.reports);
  return spans;
}

// Beyond the spans that were simulated, their last minute repeats.
SpanId PlaceOf(SpanId span, SpanId simulated) {
  const SpanId repeated = std::min(kMinute / kSpanLength, simulated);
  return span < simulated ? span : simulated - repeated + (span - simulated) % repeated;
}

// One host's report of one span.
struct Prepared {
  std::vector<pb::DividedReport> by_copy;
  pb::HostReport dated;  // the rest: its relays, which name spans
};

// Messages that follow each other parse as one, in which the later span counts.
pb::DividedReport Joined(const pb::DividedReport& first, pb::DividedReport second) {
  const pb::Pieces more = std::exchange(*second.mutable_shares(), {});
  const std::vector<std::string_view> ends = Split(more);
  size_t shard = 0;
  for (const std::string_view start : Split(first.shares())) {
    second.mutable_shares()->mutable_data()->append(start).append(ends[shard]);
    second.mutable_shares()->add_sizes(start.size() + ends[shard++].size());
  }
  return second;
}

class RoundsRun {
 public:
  RoundsRun(const Copies& copies, const Testbed::Options& layout, const Cores& cores)
      : copies_(copies),
        catalog_(copies.Catalog()),
        testbed_(layout, catalog_, cores),
        control_(testbed_.Connect()),
        leader_(testbed_.client_config().controllers(), testbed_.Issue({Role::kDetector, "bench"}), kMinute) {
  }

  Json Run(const std::vector<SpanReports>& spans, SpanId count, Micros linger) {
    while (Sync({}).assignments().empty()) Pause();
    std::vector<std::vector<Prepared>> prepared;
    for (const SpanReports& span : spans) prepared.push_back(Prepare(span));
    while (Sync({}).assignments().empty()) Pause();
    fmt::print(stderr, "The cluster is in {}\n", testbed_.folder().string());
    while (control_->ListVersions(kNewestVersion, 1).versions().empty()) {
      Sync({});
      Pause();
    }
    ClusterWatch watch(testbed_);
    ProofWatch proofs(testbed_.Connect());
    const SpanId first = SpanOf(SystemClock().Now());
    for (SpanId i = 0; i < count + kLastSpans; ++i) {
      std::vector<pb::SyncRequest> requests;
      if (i < count) requests = RequestsFor(prepared[PlaceOf(i, std::ssize(spans))], first + i);
      while (SystemClock().Now() < SpanStart(first + i + 1) + kSealGrace + kSealSpread) {
        Sync({});
        watch.Look();
        Pause();
      }
      for (pb::SyncRequest& request : requests) HandIn(request);
      watch.Look();
    }
    Json figures = Figures(watch, proofs);
    SleepFor(linger, stop_);
    return figures;
  }

 private:
  void Pause() const {
    if (!SleepFor(kSyncPause, stop_)) throw Error("interrupted");
  }

  // All that costs CPU is done before the run, so that the cluster can have nearly all of the same cores.
  std::vector<Prepared> Prepare(const SpanReports& reports) const {
    const std::vector<std::string_view> originals = Split(reports);
    std::vector<Prepared> all(originals.size());
    tbb::parallel_for(size_t{0}, all.size(), [&](size_t i) {
      auto report = ParseMessage<pb::HostReport>(originals[i]);
      pb::HostReport& dated = all[i].dated;
      dated.set_host(report.host());
      dated.mutable_relays()->Swap(report.mutable_relays());
      for (uint32_t copy = 0; copy < copies_.count(); ++copy)
        all[i].by_copy.push_back(detector::DivideReport(copies_.ReportIn(copy, report), shards_));
    });
    return all;
  }

  std::vector<pb::SyncRequest> RequestsFor(const std::vector<Prepared>& reports, SpanId span) const {
    std::vector<pb::SyncRequest> requests(copies_.count());
    for (uint32_t copy = 0; copy < copies_.count(); ++copy) {
      for (const Prepared& report : reports) {
        pb::HostReport dated = copies_.ReportIn(copy, report.dated);
        for (pb::Relay& relay : *dated.mutable_relays()) {
          if (!relay.ways().empty()) relay.set_answered_in(relay.answered_in() + span - relay.span());
          relay.set_span(span);
        }
        dated.set_span(span);
        *requests[copy].add_reports() = Joined(report.by_copy[copy], detector::DivideReport(dated, shards_));
      }
    }
    return requests;
  }

  // A leader that is far behind takes no reports until it has caught up.
  void HandIn(const pb::SyncRequest& request) {
    const pb::DividedReport& first = request.reports(0);
    while (Sync(request).assignments().at(static_cast<int>(first.host())).received() < first.span()) Pause();
  }

  pb::SyncReply Sync(pb::SyncRequest request) {
    request.set_term(term_);
    request.set_catalog_version(catalog_.data().version());
    request.set_briefing_serial(briefing_serial_);
    request.set_clock_us(SystemClock().Now());
    for (const pb::DividedReport& report : request.reports()) {
      pb::SyncRequest::Held& held = *request.add_held();
      held.set_host(report.host());
      held.set_read_for_us(kMinute);
    }
    pb::SyncReply reply;
    leader_.Call([&](const auto& channel, auto* context) {
      return pb::Leader::Stub(channel).Sync(context, request, &reply);
    });
    if (term_ != 0 && reply.term() != term_) throw Error("the leader has changed");
    term_ = reply.term();
    shards_ = reply.shards();
    briefing_serial_ = reply.briefing_serial();
    return reply;
  }

  Json Figures(ClusterWatch& watch, ProofWatch& proofs) {
    if (testbed_.MetricsOf("controller")["ripplemap_reports_refused_total"] > 0)
      throw Error("the leader refused some reports");
    Json figures = {{"services", catalog_.service_count()}, {"hosts", catalog_.host_count()}};
    figures.update(watch.Figures());
    figures["shards"] = shards_;
    figures["proofs_readable"] = proofs.Figures();
    const Micros start = SystemClock().Steady();
    const auto map = control_->GetMap(kNewestVersion);
    figures["edges"] = map->edges_size();
    figures["depends_edges"] = std::ranges::count(map->edges(), "depends", &pb::Edge::kind);
    figures["read_map_s"] = static_cast<double>(SystemClock().Steady() - start) / kSecond;
    fmt::print(stderr, "{}\n", figures.dump());
    return figures;
  }

  const Copies& copies_;
  const std::stop_token stop_ = StopOnSignal();
  const Catalog catalog_;
  Testbed testbed_;
  std::unique_ptr<Control> control_;
  Failover leader_;
  uint64_t term_ = 0;
  uint32_t shards_ = 1;
  uint64_t briefing_serial_ = 0;
};

}  // namespace

Json BenchRounds(const RoundsOptions& options) {
  const Cores cores(options.cores);
  fmt::print(stderr, "Mapping {} services in simulated time, with seed {}\n", options.traffic.services,
             options.traffic.seed);
  const Mesh mesh = options.traffic.Generate();
  const std::vector<SpanReports> spans = ReadOrSimulateReports(mesh, options);
  const SpanId span_count = std::max(std::ssize(spans), options.repeat_until * kSecond / kSpanLength);
  Json result = {{"seed", options.traffic.seed}};
  for (const uint32_t count : options.copies) {
    fmt::print(stderr, "Handing in the reports of {} copies\n", count);
    const Copies copies(MeshCatalog(mesh), count);
    for (const int controllers : options.controllers) {
      for (const uint32_t shards : options.shards) {
        const Testbed::Options layout{
            .roles = {"etcd", "collector", "controller"}, .controllers = controllers, .shards = shards};
        result["estates"].push_back(
            RoundsRun(copies, layout, cores).Run(spans, span_count, options.linger * kSecond));
      }
    }
  }
  return result;
}

}  // namespace ripplemesh::bench
