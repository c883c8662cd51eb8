#include "roles/collector/exports/export_server.h"

#include "formats/netflow/ingest/ended_run.h"
#include "formats/records/codec.h"
#include "plumbing/base/log.h"
#include "roles/collector/exports/upgrade/old_exports.h"

namespace ripplemap::netflow {
namespace {

constexpr Micros kRoundPause = 100 * kMillisecond;
constexpr Micros kStopPatience = 3 * kSecond;
constexpr Micros kOverloadShownFor = 30 * kSecond;
// A span's flows are read at once, so a busy assembler is often one or two spans behind.
constexpr Micros kLongestLag = 4 * kSpanLength;

std::vector<Address> AddressesIn(const pb::FlowExports& config) {
  std::vector<Address> addresses;
  for (const auto& exporter : config.exporters()) addresses.push_back(*Address::Parse(exporter.address()));
  return addresses;
}

// Another core wrote the message, so reading it unannounced costs more than decoding it.
// Unless it is inlined, the compiler drops the call as one without effect.
[[gnu::always_inline]] inline void Prefetch(std::string_view message) {
  constexpr size_t kCacheLine = 64;
  constexpr size_t kMostBytes = 2048;
  for (size_t at = 0; at < std::min(message.size(), kMostBytes); at += kCacheLine)
    __builtin_prefetch(&message[at]);
}

}  // namespace

ExportServer::ExportServer(const pb::FlowExports& config, const std::filesystem::path& folder,
                           const Parts& parts)
    : clock_(parts.clock),
      metrics_(parts.metrics),
      drops_(parts.drops),
      flows_(std::make_shared<Outbox>(parts.append, metrics_, "exported flows", Outbox::Sole::kForget)),
      pieces_(std::make_shared<Outbox>(parts.append, metrics_, "exported spans")),
      account_(folder, drops_, metrics_),
      exporters_(account_.RecallExporters(config)),
      shelf_(parts.store),
      intake_(config, exporters_, shelf_, parts.run, clock_.Now(),
              [this](const std::shared_ptr<const std::string>& batch) { flows_->Send(batch); }),
      assembler_(config,
                 {exporters_, shelf_, metrics_, drops_,
                  [this](std::string batch) {
                    const std::optional<Seal> seal = CheckHead(batch).header.seal;
                    pieces_->Send(std::make_shared<const std::string>(std::move(batch)), seal);
                  }},
                 parts.collector_ports, parts.run, clock_.Now()),
      receiver_(std::in_place, config.listen(), AddressesIn(config), clock_, metrics_, drops_),
      taken_until_(assembler_.time()),
      assembled_until_(assembler_.time()),
      converted_(TakeInUndecided(folder, AddressesIn(config), intake_, drops_, clock_.Now())) {
  intake_.Advance(clock_.Now());
  converted_after_ = flows_->sent();
  saving_.emplace(kRoundPause, [this](const std::stop_token&) {
    account_.Save();
    RemoveConverted();
  });
  watching_.emplace(kSecond, [this](const std::stop_token&) { Watch(); });
  assembling_.emplace(kRoundPause, [this](const std::stop_token& stop) noexcept { Assemble(stop); });
  taking_.emplace(kRoundPause, [this](const std::stop_token&) noexcept {
    TakeMessages();
    NoteAccount();
  });
}

ExportServer::~ExportServer() {
  for (std::optional<Repeater>* thread : {&taking_, &assembling_, &watching_, &saving_}) thread->reset();
  Close();
  account_.Save();
  RemoveConverted();
}

void ExportServer::RemoveConverted() {
  std::error_code error;
  if (converted_.empty() || flows_->on_disk() < converted_after_) return;
  remove(converted_, error);
  if (!error) converted_.clear();
}

void ExportServer::ConfirmCatalog(std::shared_ptr<const Catalog> catalog, Micros time) {
  const absl::MutexLock lock(&mutex_);
  if (catalog) new_catalog_ = std::move(catalog);
  confirmed_at_ = time;
}

std::vector<std::string> ExportServer::ExportedHosts() {
  const absl::MutexLock lock(&mutex_);
  return exported_hosts_;
}

void ExportServer::TakeMessages() {
  receiver_->Take(arrivals_);
  const Micros now = clock_.Now();
  const bool has_room = !flows_->full() && !shelf_.full();
  const std::vector<Arrivals::Entry>& entries = arrivals_.entries;
  for (size_t i = 0; i < entries.size(); ++i) {
    if (i + 1 < entries.size()) Prefetch(entries[i + 1].message);
    const Arrivals::Entry& entry = entries[i];
    if (entry.opens_session || entry.ends_session) exporters_[entry.exporter].EndSession(entry.session);
    if (!entry.ends_session)
      intake_.Receive(entry.exporter, entry.session, entry.message, entry.time, has_room);
  }
  intake_.Advance(now);
  taken_until_ = now;
}

void ExportServer::NoteAccount() {
  if (flows_->on_disk() < described_after_) return;
  account_.Note(std::move(described_));
  saving_->Wake();
  const bool thorough = std::abs(taken_until_ - described_all_at_) >= kSecond;
  if (thorough) described_all_at_ = taken_until_;
  described_ = account_.Describe(exporters_, thorough);
  described_after_ = flows_->sent();
}

void ExportServer::TakeCatalog() {
  absl::ReleasableMutexLock lock(&mutex_);
  std::shared_ptr<const Catalog> catalog = std::move(new_catalog_);
  const Micros confirmed_at = confirmed_at_;
  lock.Release();
  if (catalog) assembler_.SetCatalog(std::move(catalog), clock_.Now());
  assembler_.ConfirmCatalog(confirmed_at);
}

void ExportServer::Assemble(const std::stop_token& stop) {
  do {
    TakeCatalog();
    std::vector<std::string> hosts = assembler_.ExportedHosts(clock_.Now());
    {
      const absl::MutexLock noting(&mutex_);
      exported_hosts_ = std::move(hosts);
    }

    const Micros until = taken_until_;
    if (!assembler_.has_catalog() || !pieces_->empty()) return;
    intake_.NoteJudged(assembler_.JudgedBefore());
    if (until / kSecond == assembler_.time() / kSecond) return;
    try {
      assembler_.Advance(until);
      metrics_.SetProblem("reading exports", "");
    } catch (const Error& error) {
      metrics_.SetProblem("reading exports", error.what());
      SleepFor(kSecond, stop);
    }
    assembled_until_ = assembler_.time();
  } while (!stop.stop_requested());
}

void ExportServer::Watch() {
  flows_->RetryFailed();
  pieces_->RetryFailed();
  const Micros now = clock_.Now();
  if (const uint64_t overflows = receiver_->CountOverflows();
      std::exchange(overflows_, overflows) != overflows || flows_->full() || shelf_.full())
    overflowed_at_ = now;
  drops_.Publish(now);
  const bool overflows = overflowed_at_ && std::abs(now - *overflowed_at_) < kOverloadShownFor;
  metrics_.SetProblem("overload", overflows ? "exports come faster than it can decode or store them" : "");
  const Micros lag = std::max<Micros>(now - assembled_until_, 0);
  metrics_.Gauge("export_lag_seconds", "How far the sealing of exported spans is behind their delay.")
      .Set(static_cast<double>(lag) / kSecond);
  metrics_.Gauge("export_waiting_flows", "Flow records that are stored, and wait for their delay to pass.")
      .Set(static_cast<double>(shelf_.flows()));
  metrics_.SetOutsideProblem(
      "late exports",
      lag > kLongestLag ? "they are stored, but queries get them late (export_lag_seconds)" : "");
}

void ExportServer::Close() {
  const Micros deadline = SystemClock().Steady() + kStopPatience;
  const auto is_stored = [&](Outbox& outbox) {
    outbox.RetryFailed();
    while (!outbox.empty() && SystemClock().Steady() < deadline) SleepFor(kRoundPause / 10);
    return outbox.empty();
  };
  const std::map<std::string, uint64_t> told = drops_.Totals();
  receiver_->Stop();
  TakeMessages();
  receiver_->CountOverflows();
  receiver_.reset();
  const IntakeBatch last = intake_.Close(clock_.Now());
  TakeCatalog();
  try {
    bool judged = false;
    while (!judged && assembler_.has_catalog() && SystemClock().Steady() < deadline && is_stored(*pieces_))
      judged = !assembler_.FinishSome();
    if (judged && is_stored(*pieces_))
      flows_->Send(std::make_shared<const std::string>(EncodeEndOfRun(last.boot, last.span)));
  } catch (const Error& error) {
    LogWarning("exported flows are left for the next start to judge", {{"cause", error.what()}});
  }
  is_stored(*flows_);
  // Otherwise the next run counts all that came after the account that was last saved.
  if (flows_->on_disk() < flows_->sent()) return;
  for (Exporter& exporter : exporters_) exporter.Maintain(clock_.Now());
  std::map<std::string, uint64_t> untold = drops_.Totals();
  for (auto& [name, count] : untold) count -= told.at(name);
  account_.Note(std::move(described_));
  account_.Note(account_.Describe(exporters_, /*thorough=*/true, /*goes_on=*/false, untold));
}

}  // namespace ripplemap::netflow
