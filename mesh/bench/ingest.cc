#include "mesh/bench/ingest.h"

#include <csignal>

#include "formats/records/seal_time.h"
#include "mesh/bench/agents.h"
#include "mesh/bench/nfcapd.h"
#include "mesh/bench/observer.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/stop_signal.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;
using Json = nlohmann::ordered_json;

// Flat out, spans go by faster than time does, so they start this far back.
constexpr Micros kHeadStart = 6 * kHour;
constexpr int kCopies = 2;
constexpr int kNfcapdSeconds = 8;

class IngestRun {
 public:
  IngestRun(const IngestOptions& options, const Catalog& catalog, const Cores& cores)
      : options_(options),
        testbed_(options.testbed, catalog, cores),
        observer_(testbed_),
        agents_(testbed_, catalog, options.host_prefix) {}

  Json Paced(const SpanFeed& feed) {
    return Measure([&](Micros start) {
      // Traffic is bursty, so the span is stretched or squeezed a little to give the rate that was asked for.
      const auto length = static_cast<Micros>(feed.requests * kSecond / options_.traffic.requests_per_s) + 1;
      const SpanId spans = (options_.paced_seconds * kSecond + length - 1) / length;
      const Micros first_start = start - (kSealGrace + kSealSpread) * length / kSpanLength;
      for (SpanId i = 0; i < spans; ++i) {
        if (options_.signal != 0 && i == spans / 3) {
          observer_.Measure();
          testbed_.Signal("collector", options_.signal);
        }
        agents_.SendPaced(feed, NextSpan(), first_start + i * length, length);
      }
    });
  }

  Json Saturated(const SpanFeed& feed) {
    return Measure([&](Micros start) {
      do {
        agents_.SendFlatOut(feed, NextSpan());
      } while (SystemClock().Steady() < start + options_.saturated_seconds * kSecond);
    });
  }

  uint64_t Verify() { return observer_.Verify(agents_); }
  double PeakMib() { return testbed_.UsageByRole()["collector"].peak_mib; }

 private:
  SpanId NextSpan() {
    if (stop_.stop_requested()) throw Error("interrupted");
    return span_++;
  }

  Json Measure(const std::function<void(Micros start)>& send) {
    const Observer::Totals before = observer_.Measure();
    const Micros start = SystemClock().Steady();
    send(start);
    agents_.Drain();
    const double seconds = static_cast<double>(SystemClock().Steady() - start) / kSecond;
    const Observer::Totals after = observer_.Measure();
    const Agents::Tally tally = agents_.TakeTally();
    const double cpu_seconds = after.cpu_seconds - before.cpu_seconds;
    const double copies = after.stored_records - before.stored_records;
    const Json figures = {{"seconds", seconds},
                          {"records_per_s", tally.records / seconds},
                          {"all_senders_records_per_s", copies / kCopies / seconds},
                          {"collector_cores", cpu_seconds / seconds},
                          {"records_per_collector_cpu_s", tally.records / cpu_seconds},
                          {"bytes_per_record", (after.stored_bytes - before.stored_bytes) / copies},
                          {"ack_p50_ms", tally.Milliseconds(0.5)},
                          {"ack_p99_ms", tally.Milliseconds(0.99)},
                          {"ack_max_ms", tally.Milliseconds(1)},
                          {"failovers", tally.failovers},
                          {"failovers_by_cause", tally.failovers_by_cause}};
    fmt::print(stderr, "{}\n", figures.dump());
    return figures;
  }

  const IngestOptions& options_;
  const std::stop_token stop_ = StopOnSignal();
  Testbed testbed_;
  Observer observer_;
  Agents agents_;
  SpanId span_ = SpanOf(SystemClock().Now() - kHeadStart);
};

}  // namespace

Json BenchIngest(const IngestOptions& options) {
  const Cores cores(options.cores);
  fmt::print(stderr, "Simulating the traffic of {} hosts, with seed {}\n", options.traffic.hosts,
             options.traffic.seed);
  Traffic traffic(options.traffic);
  traffic.StartTrialsEverywhere();
  std::vector<Batch> records = traffic.NextRecords();
  const std::vector<std::string> data_sets =
      options.nfcapd ? IpfixDataSets(records) : std::vector<std::string>();
  const SpanFeed feed = EncodeFeed(std::move(records));

  fmt::print(stderr, "Connecting the agents\n");
  IngestRun run(options, traffic.catalog(), cores);
  if (options.start_unix_s != 0) {
    const Micros wait = options.start_unix_s * kSecond - SystemClock().Now();
    if (wait < 0) throw Error("--at: the agents were ready {} s too late", -wait / kSecond + 1);
    SleepFor(wait, StopOnSignal());
  }
  fmt::print(stderr, "Sending at the traffic's own pace\n");
  const Json paced = run.Paced(feed);
  Json fastest = paced;
  if (options.saturated_seconds > 0) {
    fmt::print(stderr, "Sending flat out\n");
    fastest = run.Saturated(feed);
  }
  Json result = {{"records_per_s", fastest["records_per_s"]},
                 {"records_per_collector_cpu_s", fastest["records_per_collector_cpu_s"]},
                 {"bytes_per_record", paced["bytes_per_record"]},
                 {"ack_p99_ms", paced["ack_p99_ms"]},
                 {"seed", options.traffic.seed},
                 {"connections_per_request", static_cast<double>(feed.connections) / feed.requests},
                 {"records_per_request", static_cast<double>(feed.records) / feed.requests},
                 {"trials_per_record", static_cast<double>(feed.trials) / feed.records},
                 {"records_per_batch", static_cast<double>(feed.records) / feed.parts.size()},
                 {"collectors_peak_mib", run.PeakMib()},
                 {"paced", paced}};
  if (options.saturated_seconds > 0) result["saturated"] = fastest;
  fmt::print(stderr, "Reading it all back\n");
  result["records_verified"] = run.Verify();
  if (options.nfcapd) result["nfcapd"] = SaturateNfcapd(data_sets, kNfcapdSeconds);
  return result;
}

}  // namespace ripplemesh::bench
