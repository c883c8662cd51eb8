#include "roles/collector/exports/exports.h"

#include <google/protobuf/util/message_differencer.h>
#include <xxhash.h>

#include "formats/records/export_boot.h"
#include "plumbing/base/log.h"
#include "plumbing/base/stop_signal.h"
#include "questions/client/control_client.h"
#include "roles/collector/exports/export_server.h"
#include "roles/collector/exports/leftovers.h"
#include "roles/collector/exports/saved_message.h"
#include "roles/collector/exports/site_intake.h"

namespace ripplemap {
namespace {

namespace fs = std::filesystem;

constexpr Micros kRetryPeriod = kSecond;
constexpr Micros kSearchPeriod = 2 * kSecond;
// The earlier runs' flows are judged within this time, unless the site or the controllers are out of reach.
constexpr Micros kLegacyPatience = 2 * kSpanLength;

fs::path ExportersFolder(const Node& node) { return fs::path(node.config.data_dir()) / "exporters"; }
fs::path CatalogFile(const Node& node) { return ExportersFolder(node) / "catalog.v1"; }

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

// Tells the collector the earliest span whose flows are overdue. Thread safe.
class Overdue {
 public:
  enum Part : uint8_t { kOwnRun, kEndedRuns };

  explicit Overdue(const ExportHost& host) : host_(host) {}

  void Note(Part part, std::optional<SpanId> span) {
    const absl::MutexLock lock(&mutex_);
    spans_.at(part) = span.value_or(kMaxSpan);
    const SpanId first = std::ranges::min(spans_);
    host_.report_unlisted(first < kMaxSpan ? std::optional(first) : std::nullopt);
  }

 private:
  const ExportHost& host_;
  absl::Mutex mutex_;
  std::array<SpanId, 2> spans_ ABSL_GUARDED_BY(mutex_) = {kMaxSpan, kMaxSpan};
};

}  // namespace

void ServeFlowExports(const Node& node, const ExportHost& host) {
  const std::string& name = node.config.name();
  const uint64_t run = WithBitsOf(XXH3_64bits(name.data(), name.size()), kBitsOfLog, netflow::RandomBoot());
  const std::shared_ptr<const Catalog> saved = SavedCatalog(CatalogFile(node));
  netflow::Drops drops(node.metrics);
  Overdue overdue(host);
  Leftovers leftovers(node, host, run, drops, std::bind_front(&Overdue::Note, &overdue, Overdue::kEndedRuns));
  const Repeater finishing(kSearchPeriod, [&](const std::stop_token& stop) { leftovers.Step(stop); });
  if (!node.config.collector().has_flow_exports()) return WaitForStop(node.stop);

  SiteIntake site(host.site, name);
  std::optional<netflow::ExportServer> server;
  // Agents and peers are served meanwhile.
  while (!server) {
    try {
      server.emplace(node.config.collector().flow_exports(), ExportersFolder(node),
                     netflow::ExportServer::Parts{SystemClock(), node.metrics, drops, host.append, site,
                                                  CollectorPorts(node.config), run, kLegacyPatience});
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
    const bool whole = leftovers.has_looked();
    server->Inherit(leftovers.TakeLegacies(), whole);
    overdue.Note(Overdue::kOwnRun, server->FirstOverdueSpan());
  });
  FollowCatalog(node, saved, *server);
}

}  // namespace ripplemap
