#include "mesh/bench/questions.h"

#include <csignal>

#include "formats/catalog_file/catalog_file.h"
#include "formats/sums/host_sum.h"
#include "mesh/bench/testbed.h"
#include "plumbing/base/clock.h"
#include "plumbing/config/config.h"
#include "proto/sums.pb.h"
#include "roles/cluster/layout.h"
#include "roles/cluster/setup.h"
#include "roles/collector/store/small_file.h"
#include "roles/collector/sums/block.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

constexpr SpanId kBlockSpans = SumBlock::kLongest * kSegmentSpans;

// As if every span of a block had had the batch's records.
pb::Stint StintOf(const std::string& host, Batch batch, uint64_t& rows) {
  batch.header.piece.span = 0;
  batch.header.seal.emplace();
  HostSum sum;
  sum.Add(batch);
  for (auto& [key, row] : sum.rows) {
    row.connections *= kBlockSpans;
    row.last = kBlockSpans - 1;
  }
  sum.spans = {kBlockSpans, 0, kBlockSpans - 1};
  for (auto& [port, spans] : sum.spans_called) spans = sum.spans;
  rows += sum.rows.size();
  pb::Stint stint;
  stint.set_host(host);
  stint.mutable_batches()->Resize(kBlockSpans, 1);
  stint.set_sum(sum.Encode(0));
  return stint;
}

void WriteDay(Disk& disk, pb::Holdings holdings) {
  const SegmentId now = SegmentOf(SpanOf(SystemClock().Now()));
  LogSizes logs = {{now, 0}};
  for (SegmentId id = now; id > now - kDay / kMinute; id -= SumBlock::kLongest)
    logs[id - id % SumBlock::kLongest] = 0;
  for (const auto& [id, bytes] : logs) disk.Open(Segment::LogName(id));
  for (const SumBlock& block : BlocksOf(SumBlock::kLongest, logs, {0, kMaxSpan})) {
    for (pb::Stint& stint : *holdings.mutable_stints()) {
      stint.clear_spans();
      stint.add_spans(block.spans().lower());
      stint.add_spans(std::min(block.spans().upper(), FirstSpanOf(now)));
    }
    SaveCache(disk, block.FileName(logs), holdings.SerializeAsString());
  }
}

// Returns how many rows a day's sums have.
uint64_t Fill(Testbed& testbed, Traffic& traffic) {
  const pb::Config& config = testbed.client_config();
  const auto sites = DialCollectors(config, LoadCredentials(config.tls()));
  std::vector<Batch> hosts = traffic.NextRecords();
  std::map<std::string, pb::Holdings> collectors;
  uint64_t rows = 0;
  for (HostId id = 0; id < hosts.size(); ++id) {
    const pb::Stint stint = StintOf(traffic.catalog().host(id).name(), std::move(hosts[id]), rows);
    const CollectorSet& site = sites.at(testbed.SiteOf(id));
    const std::vector<size_t> ranks = RankCollectors(site, stint.host());
    for (const size_t position : {ranks[0], ranks[1]}) *collectors[site[position].name].add_stints() = stint;
  }
  std::vector<std::string> names;
  for (auto& [name, holdings] : collectors) {
    testbed.SignalMachine(names.emplace_back(name), SIGKILL);
    const std::filesystem::path data = LoadConfig(NodeConfigFile(testbed.folder(), name)).data_dir();
    WriteDay(*OpenDisk(data / "flows"), std::move(holdings));
  }
  testbed.Revive(names);
  return rows;
}

}  // namespace

nlohmann::ordered_json BenchQuestions(const Traffic::Options& options) {
  Traffic traffic(options);
  Testbed testbed({.roles = {"collector", "controller", "etcd"}}, traffic.catalog(), Cores(0));
  nlohmann::ordered_json result = {{"seed", options.seed}, {"rows", Fill(testbed, traffic)}};
  const std::filesystem::path& folder = testbed.folder();
  const std::string catalog = FormatCatalog(traffic.catalog().data(), CatalogFormat::kJson);
  WriteFile(folder / "known.json", catalog);
  WriteFile(folder / "map.json", R"({"edges": []})");
  const auto time = [&](const std::string& name, std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), OwnProgram().parent_path() / "ripplemap");
    arguments.insert(arguments.end(), {"--config", ClientConfigFile(folder, "operator")});
    const double cpu_before = testbed.UsageByRole().at("collector").cpu_seconds;
    const Micros began = SystemClock().Steady();
    const int status = Process({.arguments = arguments, .log = folder / name}).Wait(kHour).value_or(-1);
    if (status != 0 && status != 3) throw Error("{} failed: {}", name, ReadFile(folder / name));
    result[name + "_s"] = static_cast<double>(SystemClock().Steady() - began) / kSecond;
    result[name + "_collectors_cpu_s"] = testbed.UsageByRole().at("collector").cpu_seconds - cpu_before;
  };
  time("discover", {"catalog", "discover", folder / "known.json", "--last=26h"});
  time("dry_run", {"perimeter", traffic.catalog().service(0).name(), "--map", folder / "map.json",
                   "--catalog", folder / "known.json", "--dry-run", "--last=26h"});
  return result;
}

}  // namespace ripplemesh::bench
