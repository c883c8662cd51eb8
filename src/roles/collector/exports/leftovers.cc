#include "roles/collector/exports/leftovers.h"

#include "formats/netflow/ingest/ended_run.h"
#include "formats/records/export_boot.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/base/log.h"
#include "questions/client/control_client.h"
#include "roles/collector/exports/upgrade/old_exports.h"

namespace ripplemap {
namespace {

constexpr const char* kPart = "earlier exports";
// A run that goes on stores a batch in each span.
constexpr Micros kLeastPatience = 3 * kSpanLength;

}  // namespace

std::set<uint16_t> CollectorPorts(const pb::Config& config) {
  std::set<uint16_t> ports;
  for (const pb::Peer& collector : config.collectors()) {
    if (const std::optional<Endpoint> endpoint = Endpoint::Parse(collector.address()))
      ports.insert(endpoint->port);
  }
  return ports;
}

Leftovers::Leftovers(const Node& node, const ExportHost& host, uint64_t run, netflow::Drops& drops,
                     std::function<void(std::optional<SpanId>)> report)
    : node_(node),
      run_(run),
      drops_(drops),
      outbox_(std::make_shared<Outbox>(host.append, node.metrics, "spans of earlier exports")),
      site_(host.site, node.config.name()),
      runs_(
          {SystemClock(), host.list_own, site_, std::bind_front(&Leftovers::Finish, this), std::move(report)},
          std::filesystem::path(node.config.data_dir()) / "unjudged.v1", run,
          std::max(host.restore_after, kLeastPatience)),
      recalled_(!node.config.collector().has_flow_exports()) {}

void Leftovers::Step(const std::stop_token& stop) {
  stop_ = stop;
  outbox_->RetryFailed();
  converted_ =
      converted_ || Try("exports from before the upgrade", [&] {
        netflow::StoreOldExports(node_.config.data_dir(), drops_, std::bind_front(&Leftovers::Send, this),
                                 [this] { outbox_->AwaitStored(stop_); });
      });
  recalled_ =
      recalled_ || Try("what its earlier runs knew of the exporters", [&] {
        Bequeath(netflow::RecallLegacy(site_, node_.config.collector().flow_exports(), run_, began_in_));
      });
  if (Try(kPart, [&] { runs_.Step(); }) && recalled_) has_looked_ = true;
  drops_.Publish(SystemClock().Now());
}

bool Leftovers::Try(const std::string& part, const std::function<void()>& job) {
  try {
    job();
    node_.metrics.SetProblem(part, "");
    return true;
  } catch (const std::exception& error) {
    if (!stop_.stop_requested()) node_.metrics.SetProblem(part, error.what());
    return false;
  }
}

void Leftovers::Send(std::string batch) {
  outbox_->Send(std::make_shared<const std::string>(std::move(batch)));
}

// A lone survivor judges each run once, so that queries can read its flows, and again when a peer is back.
void Leftovers::Finish(uint64_t run, SpanId last) {
  const auto check_stored = [this] {
    if (!outbox_->empty()) throw Error("they lack a second copy");
  };
  const bool is_again = judged_.contains({run, last});
  if (is_again) check_stored();
  const netflow::RunJudge judge = {
      .store = site_,
      .catalogs =
          [this] {
            const pb::CatalogList list =
                ConnectToControllers(node_.config, node_.credentials)->GetRecentCatalogs();
            return std::vector(list.catalogs().begin(), list.catalogs().end());
          },
      .collector_ports = CollectorPorts(node_.config),
      .sink = std::bind_front(&Leftovers::Send, this),
      .await_stored =
          [&] {
            judged_.emplace(run, last);
            outbox_->AwaitStored(stop_, [this] { return outbox_->alone(); });
            check_stored();
          },
      .await_room = [this] { outbox_->AwaitStored(stop_, [this] { return !outbox_->full(); }); },
      .count = [&](netflow::Drop cause, uint64_t count) { drops_.Add(cause, is_again ? 0 : count); },
      .bequeath =
          [&](const pb::IntakeNote& note, netflow::Parts parts) {
            if (is_again || ((run ^ run_) & kBitsOfLog) != 0) return;
            netflow::Legacy legacy = {.parts = std::move(parts)};
            legacy.Read(note, node_.config.collector().flow_exports());
            Bequeath(std::move(legacy));
          }};
  const size_t flows = netflow::FinishRun(judge, run, last);
  judged_.erase({run, last});
  if (flows > 0) LogInfo("judged the exported flows that a collector left waiting", {{"flows", flows}});
}

void Leftovers::Bequeath(netflow::Legacy legacy) {
  const absl::MutexLock lock(&mutex_);
  if (node_.config.collector().has_flow_exports()) legacies_.push_back(std::move(legacy));
}

std::vector<netflow::Legacy> Leftovers::TakeLegacies() {
  const absl::MutexLock lock(&mutex_);
  return std::exchange(legacies_, {});
}

}  // namespace ripplemap
