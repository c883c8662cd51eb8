#include "roles/collector/exports/export_server.h"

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
      inherits_until_(clock_.Steady() + parts.legacy_patience),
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

void ExportServer::Inherit(std::vector<Legacy> legacies, bool whole) {
  const absl::MutexLock lock(&mutex_);
  for (Legacy& legacy : legacies)
    for_intake_.push_back(for_assembler_.emplace_back(std::make_shared<const Legacy>(std::move(legacy))));
  if (whole) inherits_until_ = 0;
}

Micros ExportServer::Lag() const { return std::max<Micros>(clock_.Now() - assembled_until_, 0); }

std::optional<SpanId> ExportServer::FirstOverdueSpan() const {
  std::optional<Micros> since;
  if (Lag() > kLongestLag) since = assembled_until_;
  for (const Exporter& exporter : exporters_) {
    if (const std::optional<Micros> sent = exporter.waiting_since())
      since = std::min(since.value_or(*sent), *sent);
  }
  if (!since) return std::nullopt;
  return SpanOf(*since - LongestDelay(exporters_)) - 1;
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
    if (entry.ends_session) continue;
    // The clock may have stepped since it came, and the intake must see that step only once.
    const Micros time = std::abs(now - entry.time) < kLongestPause / 2 ? entry.time : now;
    intake_.Receive(entry.exporter, entry.session, entry.message, time, has_room);
  }
  absl::ReleasableMutexLock lock(&mutex_);
  const auto legacies = std::exchange(for_intake_, {});
  lock.Release();
  for (const auto& legacy : legacies) intake_.Inherit(*legacy, now);
  intake_.Advance(now);
}

void ExportServer::NoteAccount() {
  if (flows_->on_disk() < described_after_) return;
  account_.Note(std::move(described_));
  saving_->Wake();
  const Micros now = shelf_.time();
  const bool thorough = std::abs(now - described_all_at_) >= kSecond;
  if (thorough) described_all_at_ = now;
  described_ = account_.Describe(exporters_, thorough);
  described_after_ = flows_->sent();
}

// Returns whether the assembler has what it needs in order to judge.
bool ExportServer::TakeNews() {
  absl::ReleasableMutexLock lock(&mutex_);
  std::shared_ptr<const Catalog> catalog = std::move(new_catalog_);
  if (confirmed_at_ > clock_.Now()) confirmed_at_ = 0;  // the clock was set back
  const Micros confirmed_at = confirmed_at_;
  const auto legacies = std::exchange(for_assembler_, {});
  const bool has_inherited = clock_.Steady() >= inherits_until_;
  lock.Release();
  if (catalog) assembler_.SetCatalog(std::move(catalog), clock_.Now());
  assembler_.ConfirmCatalog(confirmed_at);
  for (const auto& legacy : legacies) assembler_.Inherit(*legacy);
  return has_inherited && assembler_.has_catalog();
}

void ExportServer::NoteJudged() {
  intake_.NoteServers(assembler_.servers());
  if (pieces_->empty()) intake_.NoteJudged(assembler_.checkpoint());
}

void ExportServer::Assemble(const std::stop_token& stop) {
  do {
    const bool can_judge = TakeNews();
    std::vector<std::string> hosts = assembler_.ExportedHosts(clock_.Now());
    {
      const absl::MutexLock noting(&mutex_);
      exported_hosts_ = std::move(hosts);
    }

    const Micros until = shelf_.time();
    // Queries can read a piece that has only one copy, and the flows stay until it has two.
    if (!can_judge || pieces_->full() || !(pieces_->empty() || pieces_->alone())) return;
    NoteJudged();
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
  const Micros lag = Lag();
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
  intake_.Close(clock_.Now());
  const bool can_judge = TakeNews();
  try {
    bool judged = false;
    while (!judged && can_judge && SystemClock().Steady() < deadline && is_stored(*pieces_))
      judged = !assembler_.FinishSome();
    if (judged && is_stored(*pieces_)) {
      NoteJudged();
      intake_.End();
    }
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
