#include "formats/netflow/ingest/ingest.h"

namespace ripplemap::netflow {
namespace {

constexpr Micros kRoundPause = 100 * kMillisecond;
constexpr Micros kShortPause = 20 * kMillisecond;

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

Ingest::Ingest(const pb::FlowExports& config, const std::filesystem::path& folder, const Clock& clock,
               Metrics& metrics, PieceWriter::Sink sink, std::function<bool()> all_stored,
               std::set<uint16_t> own_ports)
    : clock_(clock),
      metrics_(metrics),
      sink_(std::move(sink)),
      all_stored_(std::move(all_stored)),
      drops_(metrics),
      log_(folder, metrics, Account::SavedTally(folder)),
      sealer_(log_, drops_),
      assembler_(config, folder, {metrics, drops_, log_, sealer_}, std::move(own_ports)),
      receiver_(std::in_place, config.listen(), AddressesIn(config), clock, metrics, drops_),
      syncing_(kRoundPause, [this](const std::stop_token&) { log_.Sync(); }),
      saving_(std::in_place, kRoundPause, [this](const std::stop_token&) { assembler_.account().Save(); }),
      sealing_(std::in_place, kShortPause, [this](const std::stop_token& stop) noexcept { Seal(stop); }),
      placing_(std::in_place, kRoundPause, [this](const std::stop_token&) noexcept { Place(); }) {}

Ingest::~Ingest() {
  Close();
  sealing_.reset();
  saving_.reset();
  log_.Write();
  log_.Sync();
  assembler_.account().Save();
}

void Ingest::ConfirmCatalog(std::shared_ptr<const Catalog> catalog, Micros time) {
  const absl::MutexLock lock(&mutex_);
  if (catalog) new_catalog_ = std::move(catalog);
  confirmed_at_ = time;
}

std::vector<std::string> Ingest::ExportedHosts() {
  const absl::MutexLock lock(&mutex_);
  return exported_hosts_;
}

void Ingest::Close() {
  if (!placing_) return;
  placing_.reset();
  log_.UseReserve();
  receiver_->Stop();
  Place();
  receiver_.reset();
  assembler_.Close(clock_.Now());
  const absl::MutexLock lock(&mutex_);
  exported_hosts_.clear();
}

void Ingest::Place() {
  const Micros now = clock_.Now();
  {
    const absl::MutexLock lock(&mutex_);
    if (new_catalog_) assembler_.SetCatalog(std::exchange(new_catalog_, {}), now);
    assembler_.ConfirmCatalog(confirmed_at_);
  }
  receiver_->Take(arrivals_);
  const std::vector<Arrivals::Entry>& entries = arrivals_.entries;
  for (size_t i = 0; i < entries.size(); ++i) {
    if (i + 1 < entries.size()) Prefetch(entries[i + 1].message);
    const Arrivals::Entry& entry = entries[i];
    if (entry.opens_session || entry.ends_session) assembler_.EndSession(entry.exporter, entry.session);
    if (!entry.ends_session) assembler_.Receive(entry.exporter, entry.session, entry.message, entry.time);
  }
  assembler_.Advance(now);
  undecided_ = assembler_.undecided();
  syncing_.Wake();
  saving_->Wake();
  const absl::MutexLock lock(&mutex_);
  exported_hosts_ = assembler_.ExportedHosts(now);
}

void Ingest::Seal(const std::stop_token& stop) {
  while (!stop.stop_requested() && all_stored_()) {
    sealer_.NoteStored();
    std::vector<std::string> batches;  // handed on together, so that they share calls and syncs
    const bool any = sealer_.SealSome([&](std::string batch) { batches.push_back(std::move(batch)); });
    for (std::string& batch : batches) sink_(std::move(batch));
    metrics_.SetProblem("reading exports", sealer_.read_error());
    if (!sealer_.read_error().empty()) SleepFor(kSecond, stop);
    if (!any) return;
  }
}

}  // namespace ripplemap::netflow
