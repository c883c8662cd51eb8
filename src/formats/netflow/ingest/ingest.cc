#include "formats/netflow/ingest/ingest.h"

namespace ripplemap::netflow {
namespace {

constexpr Micros kRoundPeriod = 100 * kMillisecond;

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
      sink_(std::move(sink)),
      all_stored_(std::move(all_stored)),
      assembler_(
          config, folder, metrics, [this](std::string batch) { sealed_.push_back(std::move(batch)); },
          std::move(own_ports)),
      receiver_(config.listen(), AddressesIn(config), clock, metrics),
      thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void Ingest::ConfirmCatalog(std::shared_ptr<const Catalog> catalog, Micros time) {
  const std::scoped_lock lock(mutex_);
  if (catalog) new_catalog_ = std::move(catalog);
  confirmed_at_ = time;
}

std::vector<std::string> Ingest::ExportedHosts() {
  const std::scoped_lock lock(mutex_);
  return exported_hosts_;
}

void Ingest::ReadArrivals(Arrivals& arrivals) {
  receiver_.Take(arrivals);
  for (size_t i = 0; i < arrivals.entries.size(); ++i) {
    if (i + 1 < arrivals.entries.size()) Prefetch(arrivals.MessageOf(arrivals.entries[i + 1]));
    const Arrivals::Entry& entry = arrivals.entries[i];
    if (entry.opens_session) assembler_.OpenSession(entry.exporter, entry.session);
    assembler_.Receive(entry.exporter, entry.session, arrivals.MessageOf(entry), entry.time);
  }
}

void Ingest::HandOn() {
  for (std::string& batch : sealed_) sink_(std::move(batch));
  sealed_.clear();
}

void Ingest::Run(const std::stop_token& stop) {
  Arrivals arrivals;
  while (SleepFor(kRoundPeriod, stop)) {
    if (sealed_.empty() && all_stored_()) assembler_.NoteStored();
    const Micros now = clock_.Now();
    {
      const std::scoped_lock lock(mutex_);
      if (new_catalog_) assembler_.SetCatalog(std::exchange(new_catalog_, {}), now);
      assembler_.ConfirmCatalog(confirmed_at_);
    }
    ReadArrivals(arrivals);
    assembler_.Advance(now);
    HandOn();
    const std::scoped_lock lock(mutex_);
    exported_hosts_ = assembler_.ExportedHosts(now);
  }
  ReadArrivals(arrivals);
  assembler_.Close(clock_.Now());
  HandOn();
}

}  // namespace ripplemap::netflow
