#include <fmt/format.h>

#include <cmath>
#include <filesystem>
#include <map>
#include <memory>

#include "engine/analyzer/host_analyzer.h"
#include "engine/mapper/mapper.h"
#include "formats/mapfile/map_json.h"
#include "formats/records/codec.h"
#include "formats/records/resolve.h"
#include "formats/records/thinned.h"
#include "mesh/cli/link_funnel.h"
#include "plumbing/base/command_line.h"
#include "plumbing/base/file.h"
#include "roles/collector/store/log_scan.h"

namespace ripplemesh {
namespace {

using ripplemap::Batch;
using ripplemap::SpanId;

struct ReplayOptions {
  std::string map;
  std::string records;
  std::string out;
  bool links = false;
};

using HostBatches = std::map<std::pair<uint64_t, uint32_t>, std::string>;  // by boot and index
using Records = std::map<SpanId, std::map<std::string, HostBatches>>;

Records ReadLogs(const std::filesystem::path& folder) {
  Records records;
  for (const auto& file : std::filesystem::recursive_directory_iterator(folder)) {
    if (file.path().extension() != ".log") continue;
    const std::string log = ripplemap::ReadFile(file.path());
    for (std::string_view rest = log; rest.size() > ripplemap::kMarkerBytes;) {
      rest.remove_prefix(ripplemap::kMarkerBytes);
      const size_t length = ripplemap::BatchLength(rest);
      if (length == 0 || length > rest.size()) break;
      const ripplemap::BatchHeader header = ripplemap::CheckHead(rest).header;
      std::string& known = records[header.piece.span][header.piece.host][{header.piece.boot, header.index}];
      if (known.empty() || ripplemap::IsThinned(ripplemap::DecodeBatch(known)))
        known = rest.substr(0, length);
      rest.remove_prefix(length);
    }
  }
  return records;
}

// None unless they are complete.
std::vector<Batch> Decode(const HostBatches& encoded) {
  std::vector<Batch> batches;
  size_t sealed = 0;
  bool recorded = false;
  for (const auto& [place, bytes] : encoded) {
    const ripplemap::BatchHeader& header = batches.emplace_back(ripplemap::DecodeBatch(bytes)).header;
    if (header.seal && !header.seal->lossy()) sealed += header.index + 1;
    recorded |= header.source != ripplemap::Source::kInjector;
  }
  if (!recorded || sealed != batches.size()) batches.clear();
  return batches;
}

void Replay(const ReplayOptions& options) {
  const auto catalog =
      std::make_shared<const ripplemap::Catalog>(ripplemap::ReadMapFile(options.map).catalog());
  const Records records = ReadLogs(options.records);
  std::vector<ripplemap::HostAnalyzer> analyzers(catalog->host_count());
  ripplemap::Mapper mapper(catalog, {});
  std::vector<ripplemap::pb::Briefing> briefings(analyzers.size());
  ripplemap::SavedMap last;
  LinkFunnel funnel;
  size_t thinned = 0;
  for (const auto& [span, hosts] : records) {
    std::vector<ripplemap::HostSpan> complete;
    ripplemap::TrialsByHost reply_trials;
    for (const auto& [name, encoded] : hosts) {
      const ripplemap::HostId host = catalog->FindHost(name);
      const std::vector<Batch> batches = Decode(encoded);
      if (host == ripplemap::kNoHost || batches.empty()) continue;
      if (std::ranges::any_of(batches, ripplemap::IsThinned)) {
        ++thinned;
        continue;
      }
      complete.push_back(ResolveHostSpan(*catalog, host, span, batches));
      for (const Batch& batch : batches)
        ResolveReplies(*catalog, host, span, batch.header.sensor, batch.replies, reply_trials);
    }
    for (ripplemap::HostSpan& one : complete) {
      const ripplemap::HostId host = one.host;
      std::move(reply_trials[host]).MoveInto(one);
      funnel.Add(*catalog, one);
      mapper.Absorb(analyzers[host].Analyze(*catalog, briefings[host], std::move(one)));
    }
    if (span == records.rbegin()->first) mapper.SetCatalog(catalog);  // which asks for a version
    const ripplemap::RoundResult round = mapper.Round(ripplemap::SpanStart(span + 1));
    if (round.map) last.map = *round.map;
    for (const ripplemap::pb::Briefing& briefing : round.briefings) briefings[briefing.host()] = briefing;
    for (const ripplemap::pb::TestRecord& test : round.tests) {
      if (test.kind() != "depends") continue;
      fmt::print("{:5} s  {} depends {}: {}, gain {:.2f} ({:.2f} to {:.2f})\n",
                 ripplemap::SpanStart(span + 1 - records.begin()->first) / ripplemap::kSecond, test.from(),
                 test.to(), test.outcome(), test.gain().estimate(), test.gain().low(),
                 test.gain().has_high() ? test.gain().high() : INFINITY);
    }
  }
  if (thinned > 0) {
    fmt::print(stderr, "{} hosts' spans were left out, as collector.message_retention_minutes had passed\n",
               thinned);
  }
  if (options.links) fmt::print("{}", funnel.Table());
  if (!options.out.empty()) ripplemap::WriteFileDurably(options.out, ripplemap::ToJson(last));
}

}  // namespace

void AddReplayCommand(CLI::App& app) {
  auto options = std::make_shared<ReplayOptions>();
  CLI::App* command = app.add_subcommand("replay", "Test `depends` on stored records again, with this build");
  command->add_option("map", options->map, "A map file of their cluster, for its catalog")->required();
  command->add_option("records", options->records, "A folder with the collectors' logs")
      ->required()
      ->check(CLI::ExistingDirectory);
  command->add_option("--out", options->out, "Write the map that they give to this file");
  command->add_flag("--links", options->links, "Count each call's replies, rows, witnesses and marks");
  command->callback([options] { Replay(*options); });
}

}  // namespace ripplemesh
