#include "roles/collector/exports/exports.h"

#include <google/protobuf/util/message_differencer.h>
#include <xxhash.h>

#include "formats/netflow/ingest/ended_run.h"
#include "formats/records/export_boot.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/base/log.h"
#include "plumbing/base/stop_signal.h"
#include "questions/client/control_client.h"
#include "roles/collector/exports/ended_runs.h"
#include "roles/collector/exports/export_server.h"
#include "roles/collector/exports/saved_message.h"
#include "roles/collector/exports/site_intake.h"
#include "roles/collector/exports/upgrade/old_exports.h"

namespace ripplemap {
namespace {

namespace fs = std::filesystem;

constexpr Micros kRetryPeriod = kSecond;
constexpr Micros kSearchPeriod = 2 * kSecond;
// A run that goes on stores a batch in each span.
constexpr Micros kLeastPatience = 3 * kSpanLength;

fs::path ExportersFolder(const Node& node) { return fs::path(node.config.data_dir()) / "exporters"; }
fs::path CatalogFile(const Node& node) { return ExportersFolder(node) / "catalog.v1"; }

std::set<uint16_t> CollectorPorts(const pb::Config& config) {
  std::set<uint16_t> ports;
  for (const pb::Peer& collector : config.collectors()) {
    if (const std::optional<Endpoint> endpoint = Endpoint::Parse(collector.address()))
      ports.insert(endpoint->port);
  }
  return ports;
}

// Records that it places are in incomplete spans until the controllers confirm it. Null if there is none.
std::shared_ptr<const Catalog> SavedCatalog(const fs::path& file) {
  try {
    auto catalog = netflow::RecallMessage<pb::Catalog>(file);
    if (catalog.ByteSizeLong() > 0) return std::make_shared<const Catalog>(std::move(catalog));
  } catch (const Error& error) {
    LogWarning("can't read the saved catalog", {{"cause", error.what()}});
  }
  return nullptr;
}

void FollowCatalog(const Node& node, const std::shared_ptr<const Catalog>& saved,
                   netflow::ExportServer& server) {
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
      server.ConfirmCatalog(changed ? known : nullptr, asked_at);
      if (changed) server.account().Note({{CatalogFile(node), Framed(known->data().SerializeAsString())}});
      node.metrics.SetProblem("exports", "");
    } catch (const Error& error) {
      LogDebug("can't read the catalog", {{"cause", error.what()}});
      if (!known && (known = saved)) server.ConfirmCatalog(known, 0);
      if (!known)
        node.metrics.SetProblem("exports", fmt::format("there is no catalog yet: {}", error.what()));
    }
  } while (SleepFor(known ? netflow::Assembler::kCatalogPeriod : kRetryPeriod, node.stop));
}

// Stores what earlier releases, earlier runs and lost peers have left.
class Leftovers {
 public:
  Leftovers(const Node& node, const ExportHost& host, uint64_t run, netflow::Drops& drops)
      : node_(node),
        drops_(drops),
        outbox_(std::make_shared<Outbox>(host.append, node.metrics, kPart)),
        site_(host.site, node.config.name()),
        runs_({SystemClock(), host.list_own, site_, std::bind_front(&Leftovers::Finish, this)},
              fs::path(node.config.data_dir()) / "unjudged.v1", run,
              std::max(host.restore_after, kLeastPatience)) {}

  void Step(const std::stop_token& stop) {
    stop_ = stop;
    Try("exports from before the upgrade", [&] {
      if (!converted_) netflow::StoreOldExports(node_.config.data_dir(), drops_, Sink(), AwaitStored());
      converted_ = true;
    });
    Try(kPart, [&] { runs_.Step(); });
  }

 private:
  static constexpr const char* kPart = "earlier exports";

  void Try(const std::string& part, const std::function<void()>& job) {
    try {
      job();
      node_.metrics.SetProblem(part, "");
    } catch (const Error& error) {
      if (!stop_.stop_requested()) node_.metrics.SetProblem(part, error.what());
    }
  }

  PieceWriter::Sink Sink() {
    return
        [this](std::string batch) { outbox_->Send(std::make_shared<const std::string>(std::move(batch))); };
  }
  std::function<void()> AwaitStored() {
    return [this] { outbox_->AwaitStored(stop_); };
  }

  void Finish(uint64_t run, SpanId last) {
    const auto catalogs = [&] {
      const pb::CatalogList list = ConnectToControllers(node_.config, node_.credentials)->GetRecentCatalogs();
      return std::vector(list.catalogs().begin(), list.catalogs().end());
    };
    const auto await_room = [this] {
      if (outbox_->full()) outbox_->AwaitStored(stop_);
    };
    const size_t flows = netflow::FinishRun(
        {site_, catalogs, CollectorPorts(node_.config), Sink(), AwaitStored(), await_room}, run, last);
    if (flows > 0) LogInfo("judged the exported flows that a collector left waiting", {{"flows", flows}});
  }

  const Node& node_;
  netflow::Drops& drops_;
  const std::shared_ptr<Outbox> outbox_;
  SiteIntake site_;
  EndedRuns runs_;
  std::stop_token stop_;
  bool converted_ = false;
};

}  // namespace

void ServeFlowExports(const Node& node, const ExportHost& host) {
  const std::string& name = node.config.name();
  const uint64_t run = WithBitsOf(XXH3_64bits(name.data(), name.size()), kBitsOfLog, netflow::RandomBoot());
  const std::shared_ptr<const Catalog> saved = SavedCatalog(CatalogFile(node));
  netflow::Drops drops(node.metrics);
  Leftovers leftovers(node, host, run, drops);
  const Repeater finishing(kSearchPeriod, [&](const std::stop_token& stop) { leftovers.Step(stop); });
  if (!node.config.collector().has_flow_exports()) return WaitForStop(node.stop);

  SiteIntake site(host.site, name);
  std::optional<netflow::ExportServer> server;
  // Agents and peers are served meanwhile.
  while (!server) {
    try {
      server.emplace(node.config.collector().flow_exports(), ExportersFolder(node),
                     netflow::ExportServer::Parts{SystemClock(), node.metrics, drops, host.append, site,
                                                  CollectorPorts(node.config), run});
    } catch (const Unreadable& error) {
      node.metrics.SetProblem("exports", fmt::format("can't read its saved state: {}", error.what()));
      if (!SleepFor(kRetryPeriod, node.stop)) return;
    } catch (const Error& error) {
      throw Error("collector.flow_exports.{}", error.what());
    }
  }
  node.metrics.SetProblem("exports", "");
  const Repeater reporting(kRetryPeriod, [&](const std::stop_token&) {
    if (host.report(server->ExportedHosts())) server->account().NoteLostDisk();
  });
  FollowCatalog(node, saved, *server);
}

}  // namespace ripplemap
