#include "mesh/bench/exports.h"

#include <absl/container/flat_hash_set.h>

#include "clients/collector/site_client.h"
#include "formats/netflow/ingest/starts.h"
#include "formats/records/intake_host.h"
#include "mesh/bench/ipfix.h"
#include "mesh/bench/nfcapd.h"
#include "mesh/bench/testbed.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/config/config.h"
#include "plumbing/config/yaml.h"
#include "plumbing/metrics/scrape.h"
#include "roles/cluster/layout.h"
#include "roles/cluster/setup.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

constexpr Micros kExportAfter = kSecond;  // from a connection's start
constexpr uint32_t kLongestDuration = 900 * kMillisecond;
constexpr Micros kLongestSeal = 30 * kSecond;

// One span's connections as datagrams, with times counted from the span's start.
struct Stream {
  struct Datagram {
    uint32_t exporter;
    Micros due;
    std::string records;
  };
  std::vector<Datagram> datagrams;
  uint32_t exporters = 0;
  uint64_t records = 0;
  uint64_t starts = 0;  // that collectors should store: one for each host that is an end
};

// A connection whose ports were used a moment before would be taken for a repeat, so those are left out.
std::vector<FlowRecord> Connections(std::span<const Batch> hosts) {
  std::vector<FlowRecord> connections;
  absl::flat_hash_set<Endpoints> seen;
  for (const Batch& host : hosts) {
    for (FlowRecord flow : host.flows) {
      if (!seen.insert(flow.ends).second) continue;
      flow.start = (flow.start % kSpanLength + kSpanLength) % kSpanLength;
      flow.duration_us = std::min(flow.duration_us, kLongestDuration);
      connections.push_back(flow);
    }
  }
  std::ranges::sort(connections, {}, &FlowRecord::start);
  return connections;
}

void AddExporter(std::span<const Batch> hosts, Stream& stream) {
  size_t count = 0;
  const auto add = [&](const FlowRecord& flow) {
    if (count++ % kFlowsPerDatagram == 0) stream.datagrams.push_back({stream.exporters});
    stream.datagrams.back().due = flow.start + kExportAfter;
    stream.datagrams.back().records += IpfixSender::Encode(flow);
  };
  for (FlowRecord flow : Connections(hosts)) {
    stream.starts += hosts.size() == 1 || flow.ends.client == flow.ends.server ? 1 : 2;
    add(flow);
    flow.ends = {flow.ends.server, flow.ends.client, flow.ends.server_port, flow.ends.client_port};
    add(flow);
  }
  stream.records += count;
  ++stream.exporters;
}

Stream MakeStream(const std::vector<Batch>& hosts, bool router) {
  Stream stream;
  if (router) {
    AddExporter(hosts, stream);
  } else {
    for (const Batch& host : hosts) AddExporter({&host, 1}, stream);
  }
  std::ranges::stable_sort(stream.datagrams, {}, &Stream::Datagram::due);
  return stream;
}

// Sends it in real time as each of `spans` spans, and then empty messages for `linger`. Returns the first.
SpanId Replay(const Stream& stream, int spans, uint16_t port, Micros linger) {
  std::vector<IpfixSender> senders;
  while (senders.size() < stream.exporters) senders.emplace_back(port, senders.size());
  const SpanId first = SpanOf(SystemClock().Now()) + 2;
  for (SpanId span = first; span < first + spans; ++span) {
    for (Stream::Datagram datagram : stream.datagrams) {
      const Micros early = SpanStart(span) + datagram.due - SystemClock().Now();
      if (early > 0) SleepFor(early);
      IpfixSender::Shift(datagram.records, SpanStart(span));
      senders[datagram.exporter].Send(datagram.records);
    }
  }
  while (SystemClock().Now() < SpanStart(first + spans + 1) + linger) {
    for (IpfixSender& sender : senders) sender.Send("");
    SleepFor(kSecond);
  }
  return first;
}

// One site, whose first collector takes exports about every host.
class ExportSite {
 public:
  ExportSite(pb::Catalog catalog, uint32_t exporters, uint32_t delay_seconds, bool detectors) {
    for (pb::Catalog::Host& host : *catalog.mutable_hosts()) host.set_site("local");
    WriteCluster(LocalCluster(catalog), catalog, folder_.path());
    client_ = LoadConfig(ClientConfigFile(folder_.path(), "operator"));
    pb::Config config = LoadConfig(FileOf(client_.collectors(0)));
    pb::FlowExports& exports = *config.mutable_collector()->mutable_flow_exports();
    exports.set_listen(fmt::format("127.0.0.1:{}", port_));
    for (uint32_t number = 0; number < exporters; ++number) {
      pb::FlowExports::Exporter& exporter = *exports.add_exporters();
      exporter.set_address(IpfixSender::AddressOf(number).ToString());
      exporter.set_sees_within_hosts(true);
      exporter.set_delay_seconds(delay_seconds);
    }
    for (int host = 0; host < catalog.hosts_size(); ++host) {
      exports.mutable_exporters(host % exports.exporters_size())->add_hosts(catalog.hosts(host).name());
    }
    WriteFile(FileOf(client_.collectors(0)), ToYaml(config));
    metrics_address_ = config.metrics_listen();

    const pb::Cluster cluster = LoadCluster(ClusterFile(folder_.path()));
    for (const pb::Cluster::Node& node : cluster.nodes()) {
      if (node.role() == "detector" && !detectors) continue;
      nodes_.Start(NodeConfigFile(folder_.path(), node.name()));
      if (node.role() == "detector") detectors_.push_back(NodeConfigFile(folder_.path(), node.name()));
    }
    nodes_.WaitUntilHealthy(kMinute);
  }

  uint16_t port() const { return port_; }
  SiteClient Client() const {
    return SiteClient(DialCollectors(client_, LoadCredentials(client_.tls())).at("local"));
  }

  // These two are of the collector that takes the exports.
  double Metric(const std::string& name) const {
    return ScrapeMetrics(metrics_address_)["ripplemap_" + name];
  }
  double PeakMib() { return UsageOf(nodes_.process(FileOf(client_.collectors(0))).pid()).peak_mib; }

  double CpuSeconds() {
    double seconds = 0;
    for (const pb::Peer& collector : client_.collectors()) {
      seconds += UsageOf(nodes_.process(FileOf(collector)).pid()).cpu_seconds;
    }
    return seconds;
  }

  // Sums over the detectors, since they started.
  nlohmann::ordered_json Detectors() {
    std::map<std::string, double> sums;
    for (const std::filesystem::path& file : detectors_) {
      const auto usage = UsageOf(nodes_.process(file).pid());
      std::map<std::string, double> metrics = ScrapeMetrics(LoadConfig(file).metrics_listen());
      sums["cpu_s"] += usage.cpu_seconds;
      sums["peak_mib"] += usage.peak_mib;
      sums["connections_analysed"] += metrics["ripplemap_detector_records_total"];
      sums["longest_lag_s"] = std::max(sums["longest_lag_s"], metrics["ripplemap_detector_lag_seconds"]);
    }
    return sums;
  }

 private:
  std::filesystem::path FileOf(const pb::Peer& node) const {
    return NodeConfigFile(folder_.path(), node.name());
  }

  const uint16_t port_ = FreePorts(1).front();
  TemporaryFolder folder_;
  pb::Config client_;
  std::string metrics_address_;
  std::vector<std::filesystem::path> detectors_;  // their configs
  LocalNodes nodes_{OwnProgram().parent_path() / "ripplemap"};
};

nlohmann::ordered_json MeasureCollectors(const Catalog& catalog, const Stream& stream,
                                         const ExportsOptions& options) {
  const int spans = options.spans;
  ExportSite site(catalog.data(), stream.exporters, options.delay_seconds, options.detectors);
  fmt::print(stderr, "sending for {} s, and then waiting out the exporters' delay of {} s\n",
             spans * kSpanLength / kSecond, options.delay_seconds);
  const double cpu_before = site.CpuSeconds();
  const SpanId first = Replay(stream, spans, site.port(), options.delay_seconds * kSecond);
  // The last span is sealed once the collector's own time has passed its delay.
  const Micros due = SpanStart(first + spans + 1) + options.delay_seconds * kSecond;
  const auto sealed_until = [&] {
    return SystemClock().Now() - static_cast<Micros>(site.Metric("export_lag_seconds") * kSecond) - kSecond;
  };
  while (sealed_until() < due && SystemClock().Now() < due + kLongestSeal) SleepFor(kSecond);
  const double cpu_seconds = site.CpuSeconds() - cpu_before;
  const double peak_mib = site.PeakMib();
  if (options.detectors) SleepFor(2 * kSpanLength);
  const nlohmann::ordered_json detectors = site.Detectors();

  SiteClient client = site.Client();
  double site_bytes = 0;  // in two copies
  for (const CollectorStatus& one : client.Collectors())
    site_bytes += static_cast<double>(one.state.stored_bytes());
  uint64_t stored = 0;
  double complete = 0;
  for (SpanId span = first; span < first + spans; ++span) {
    for (const auto& [key, copies] : client.List(span, span + 1).host_spans) {
      if (key.second == kIntakeHost) continue;
      for (const PieceCopies& piece : copies.pieces) {
        for (const Batch& batch : client.ReadPiece(piece)) {
          stored += batch.flows.size();
        }
        complete += piece.complete() ? 1 : 0;
      }
    }
  }
  complete /= static_cast<double>(catalog.host_count()) * spans;
  const uint64_t expected = stream.starts * spans;
  if (complete == 1 && stored != expected) {
    throw Error("{} connections were stored, not {}", stored, expected);
  }
  const double share = static_cast<double>(stored) / static_cast<double>(expected);
  return {{"offered_per_s", stream.records * kSecond / kSpanLength},
          {"records_per_cpu_s", share * static_cast<double>(stream.records * spans) / cpu_seconds},
          {"share_stored", share},
          {"share_of_spans_complete", complete},
          {"bytes_per_record", site_bytes / 2 / static_cast<double>(stream.records * spans)},
          {"dropped_records", site.Metric("export_dropped_records_total")},
          {"collector_peak_mib", peak_mib},
          {"collectors_cpu_s", cpu_seconds},
          {"connections_stored", stored},
          {"detectors", detectors},
          {"delay_seconds", site.Metric("export_delay_seconds") / stream.exporters}};
}

}  // namespace

nlohmann::ordered_json BenchExports(const ExportsOptions& options) {
  AllowManyOpenFiles();
  Traffic traffic(options.traffic);
  traffic.NextRecords();  // the first span starts from an idle mesh
  const Stream stream = MakeStream(traffic.NextRecords(), options.router);
  nlohmann::ordered_json result = MeasureCollectors(traffic.catalog(), stream, options);
  result["seed"] = options.traffic.seed;
  if (!options.nfcapd) return result;
  result["nfcapd"] = MeasureNfcapd([&](uint16_t port) {
    Replay(stream, options.spans, port, 0);
    return stream.records * options.spans;
  });
  return result;
}

}  // namespace ripplemesh::bench
