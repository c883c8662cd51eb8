#include "roles/collector/exports/exports.h"

#include <google/protobuf/util/message_differencer.h>

#include "formats/netflow/ingest/ingest.h"
#include "formats/netflow/ingest/saved_message.h"
#include "formats/records/codec.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/base/log.h"
#include "questions/client/control_client.h"

namespace ripplemap {
namespace {

constexpr Micros kRetryPeriod = kSecond;
constexpr Micros kStopPatience = 3 * kSecond;
constexpr Micros kStopPoll = 50 * kMillisecond;

std::set<uint16_t> OwnPorts(const pb::Config& config) {
  std::set<uint16_t> ports;
  const auto add = [&](const std::string& address) {
    if (const std::optional<Endpoint> endpoint = Endpoint::Parse(address)) ports.insert(endpoint->port);
  };
  add(config.collector().flow_exports().listen());
  for (const pb::Peer& collector : config.collectors()) add(collector.address());
  return ports;
}

// Records that it places are in incomplete spans until the controllers confirm it. Null if there is none.
std::shared_ptr<const Catalog> SavedCatalog(const std::filesystem::path& file) {
  try {
    auto catalog = netflow::RecallMessage<pb::Catalog>(file);
    if (catalog.ByteSizeLong() > 0) return std::make_shared<const Catalog>(std::move(catalog));
  } catch (const Error& error) {
    LogWarning("can't read the saved catalog", {{"cause", error.what()}});
  }
  return nullptr;
}

// Returns once all is stored, or nothing has been for a while.
void Drain(netflow::Ingest& ingest) {
  ingest.Close();
  size_t left = 0;
  for (Micros waited = 0; waited < kStopPatience; waited += kStopPoll) {
    const size_t before = std::exchange(left, ingest.unstored_pieces());
    if (left != before) waited = 0;
    if (left == 0) return;
    SleepFor(kStopPoll);
  }
  LogWarning(
      "stopping with exported flows unstored: the next start stores those on disk, and counts the rest", {});
}

void FollowCatalog(const Node& node, const std::filesystem::path& file, netflow::Ingest& ingest) {
  const std::unique_ptr<Control> controllers = ConnectToControllers(node.config, node.credentials);
  std::shared_ptr<const Catalog> known;
  bool saved = false;
  do {
    try {
      const Micros asked_at = SystemClock().Now();
      pb::Catalog catalog = controllers->GetCatalog();
      // Not by its number, which is used again after a restore or a fresh start.
      const bool changed =
          !known || !google::protobuf::util::MessageDifferencer::Equals(catalog, known->data());
      if (changed) known = std::make_shared<const Catalog>(std::move(catalog));
      ingest.ConfirmCatalog(changed ? known : nullptr, asked_at);
      node.metrics.SetProblem("exports", "");
      saved = saved && !changed;
      if (!saved) DurableFile(file).Save(known->data().SerializeAsString());
      saved = true;
    } catch (const Error& error) {
      LogDebug("can't read or save the catalog", {{"cause", error.what()}});
      if (!known && (known = SavedCatalog(file))) ingest.ConfirmCatalog(known, 0);
      if (!known)
        node.metrics.SetProblem("exports", fmt::format("there is no catalog yet: {}", error.what()));
    }
  } while (SleepFor(known ? netflow::Assembler::kCatalogPeriod : kRetryPeriod, node.stop));
}

}  // namespace

Micros LongestExportWait(const pb::FlowExports& config) {
  Micros longest = 0;
  for (const pb::FlowExports::Exporter& exporter : config.exporters()) {
    const Micros set = exporter.delay_seconds() * kSecond;
    longest = std::max(longest, (set != 0 ? set : netflow::Exporter::kDefaultDelay) + 2 * kSpanLength);
  }
  return longest;
}

void ServeFlowExports(const Node& node, const Outbox::Append& append, const ExportReporter& report,
                      CopyPeers peers) {
  const auto outbox = std::make_shared<Outbox>(append, node.metrics);
  std::optional<netflow::Ingest> ingest;
  const auto folder = std::filesystem::path(node.config.data_dir()) / "exporters";
  const auto send = [&](std::string batch) {
    const std::optional<Seal> seal = CheckBatch(batch).header.seal;
    outbox->Send(std::move(batch), seal);
  };
  // Agents and peers are served meanwhile.
  while (!ingest) {
    try {
      ingest.emplace(
          node.config.collector().flow_exports(), folder, SystemClock(), node.metrics, send,
          [&] { return outbox->empty(); }, OwnPorts(node.config));
    } catch (const Unreadable& error) {
      node.metrics.SetProblem("exports", fmt::format("can't read its saved state: {}", error.what()));
      if (!SleepFor(kRetryPeriod, node.stop)) return;
    } catch (const Error& error) {
      throw Error("collector.flow_exports.{}", error.what());
    }
  }
  node.metrics.SetProblem("exports", "");
  LogCopier copier(ingest->log(), std::move(peers), node.metrics);
  const std::jthread retries([&](const std::stop_token& stop) {
    while (SleepFor(kRetryPeriod, stop)) {
      outbox->RetryFailed();
      pb::WaitingExports waiting;
      waiting.set_log(ingest->account().log());
      waiting.set_records((copier.Lags() ? copier.UncopiedRecords() : 0) + ingest->undecided());
      const ExportLosses losses = report(ingest->ExportedHosts(), waiting);
      if (losses.disk) ingest->account().NoteLostDisk();
      for (const pb::WaitingExports& lost : losses.logs)
        ingest->account().NoteLostLog(lost.log(), lost.records());
    }
  });
  FollowCatalog(node, folder / "catalog.v1", *ingest);
  Drain(*ingest);
}

}  // namespace ripplemap
