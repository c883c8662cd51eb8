#include "roles/collector/exports/exports.h"

#include <google/protobuf/util/message_differencer.h>

#include "formats/netflow/ingest/ingest.h"
#include "formats/records/codec.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "questions/client/control_client.h"

namespace ripplemap {
namespace {

constexpr size_t kMaxUnstoredBytes = 512 * kMebibyte;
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

void FollowCatalog(const Node& node, netflow::Ingest& ingest) {
  const std::unique_ptr<Control> controllers = ConnectToControllers(node.config, node.credentials);
  std::shared_ptr<const Catalog> known;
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
    } catch (const Error& error) {
      LogDebug("can't read the catalog", {{"cause", error.what()}});
      if (!known)
        node.metrics.SetProblem("exports", fmt::format("there is no catalog yet: {}", error.what()));
    }
  } while (SleepFor(known ? netflow::Assembler::kCatalogPeriod : kRetryPeriod, node.stop));
}

}  // namespace

void ServeFlowExports(const Node& node, const Outbox::Append& append,
                      const std::function<void(std::vector<std::string>)>& on_hosts) {
  const auto outbox = std::make_shared<Outbox>(append, kMaxUnstoredBytes, node.metrics);
  std::optional<netflow::Ingest> ingest;
  const auto folder = std::filesystem::path(node.config.data_dir()) / "exporters";
  const auto send = [&](std::string batch) {
    const std::optional<Seal> seal = CheckBatch(batch).header.seal;
    outbox->Send(std::move(batch), seal);
  };
  try {
    ingest.emplace(
        node.config.collector().flow_exports(), folder, SystemClock(), node.metrics, send,
        [&] { return outbox->empty(); }, OwnPorts(node.config));
  } catch (const Error& error) {
    throw Error("collector.flow_exports.{}", error.what());
  }
  std::jthread retries([&](const std::stop_token& stop) {
    while (SleepFor(kRetryPeriod, stop)) {
      outbox->RetryFailed();
      on_hosts(ingest->ExportedHosts());
    }
  });
  FollowCatalog(node, *ingest);
  retries = {};
  ingest.reset();
  for (Micros waited = 0; !outbox->empty() && waited < kStopPatience; waited += kStopPoll) {
    SleepFor(kStopPoll);
    outbox->RetryFailed();
  }
  if (outbox->empty()) return netflow::WaitingLog::Erase(folder);
  LogWarning("stopping with exported flows that wait for the next start", {});
}

}  // namespace ripplemap
