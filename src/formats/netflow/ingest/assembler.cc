#include "formats/netflow/ingest/assembler.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <set>

#include "formats/netflow/decode/handshake.h"
#include "formats/netflow/ingest/undecided_file.h"
#include "plumbing/base/port.h"

namespace ripplemap::netflow {
namespace {

constexpr const char* kDiskFull = "disk full";
constexpr size_t kMaxUnplacedFlows = 1 << 20;
constexpr Micros kPauseForEachUndecided = 50;  // so that saving them takes about 3 MB a second at most
constexpr SpanId kSpansBetweenPrunes = 6;
constexpr size_t kMostMemoriesEachRound = 8;  // the others are saved once a second

// One direction of a short connection that opened and closed in order, with nothing else to tell.
[[gnu::noinline]] bool IsWholeAndPlain(const Flow& flow) {
  // First, since after many conditions g++ takes a comparison for rare, and calls memcmp for it.
  if (flow.translated_source != Address() || flow.real_destination != flow.destination) return false;
  constexpr uint8_t kWhole = TH_SYN | TH_ACK | TH_FIN;
  return flow.protocol == IPPROTO_TCP && (flow.tcp_flags & (kWhole | TH_RST)) == kWhole && !flow.two_way &&
         !flow.denied && flow.initiator == Initiator::kUnknown && Exporter::Times(flow) && flow.end &&
         *flow.end - *flow.start < std::min(kSecond, kSealGrace) &&
         flow.real_destination_port == flow.destination_port;
}

[[gnu::noinline]] bool AreOneConnection(const Flow& a, const Flow& b) {
  return a.source == b.destination && a.destination == b.source && a.source_port == b.destination_port &&
         a.destination_port == b.source_port && IsWholeAndPlain(a) && IsWholeAndPlain(b) &&
         std::abs(*a.start - *b.start) <= kSameStart;
}

std::deque<Exporter> MakeExporters(const pb::FlowExports& config, const std::filesystem::path& folder,
                                   Metrics& metrics, Drops& drops) {
  if (config.exporters().empty()) throw Error("exporters: at least one is needed");
  std::deque<Exporter> exporters;
  std::set<Address> seen;
  for (const pb::FlowExports::Exporter& exporter : config.exporters()) {
    const std::string field = fmt::format("exporters[{}]", exporters.size());
    const std::optional<Address> address = Address::Parse(exporter.address());
    if (!address) throw Error("{}.address: expected an IP address, not {:?}", field, exporter.address());
    if (!seen.insert(*address).second)
      throw Error("{}.address: {} is listed twice", field, exporter.address());
    const Micros delay = exporter.delay_seconds() * kSecond;
    if (delay > Exporter::kLongestDelay) {
      throw Error("{}.delay_seconds: the most is {}", field, Exporter::kLongestDelay / kSecond);
    }
    exporters.emplace_back(Exporter::Settings{*address, delay, exporter.generation()},
                           folder / address->ToString(), metrics, drops);
  }
  return exporters;
}

}  // namespace

Assembler::Assembler(const pb::FlowExports& config, const std::filesystem::path& folder, Outputs outputs,
                     std::set<uint16_t> own_ports)
    : config_(config),
      own_ports_(std::move(own_ports)),
      metrics_(outputs.metrics),
      unoriented_total_(metrics_.Counter("export_unoriented_flows_total",
                                         "Flow records of which nothing shows which end is the client.")),
      drops_(outputs.drops),
      log_(outputs.log),
      exporters_(MakeExporters(config, folder, metrics_, drops_)),
      account_(folder, log_, drops_, metrics_),
      spans_(exporters_, log_, outputs.sealer, account_.log()),
      filer_(exporters_, eras_, spans_),
      undecided_file_(UndecidedFile(folder)) {
  RecallUndecided();
  std::map<std::string, Exporter*> by_address;
  std::vector<std::string> undeclared;
  for (Exporter& exporter : exporters_) {
    by_address[exporter.address()] = &exporter;
    if (!exporter.has_declared_delay()) undeclared.push_back(exporter.address());
  }
  for (const pb::ExportAccount::Place& place : account_.earlier_places()) {
    if (by_address.contains(place.exporter())) by_address[place.exporter()]->Resume(place);
  }
  if (undeclared.empty()) return;
  metrics_.SetOutsideProblem(
      "delay_seconds",
      fmt::format("it is not set for exporter {}{}, whose hosts are recorded but not tested. "
                  "Set it to the exporter's longest timeout",
                  undeclared.front(),
                  undeclared.size() > 1 ? fmt::format(" and {} more", undeclared.size() - 1) : ""));
}

void Assembler::SetCatalog(std::shared_ptr<const Catalog> catalog, Micros now) {
  Placement placement(std::move(catalog), config_);
  if (!eras_.KeepsHostIds(placement.catalog())) SealAll(now);
  eras_.Begin(std::move(placement), now);
  spans_.Follow(eras_.newest().placement, now);
  const std::vector<std::string>& unknown = eras_.newest().placement.unknown_hosts();
  metrics_.SetProblem("exporters", unknown.empty()
                                       ? ""
                                       : fmt::format("the catalog has no host {}", fmt::join(unknown, ", ")));
  for (auto& [exporter, flow] : std::exchange(unplaced_, {})) {
    flow.waited = true;
    Add(exporter, flow, now);
  }
}

void Assembler::SealAll(Micros now) {
  AddWaiting(now, /*all=*/true);
  spans_.LogNews();
  spans_.SealAll();
  eras_.Clear();
}

void Assembler::Close(Micros now) {
  const std::map<std::string, uint64_t> told = drops_.Totals();
  SealAll(now);
  for (Exporter& exporter : exporters_) exporter.Settle();
  log_.Write();
  Maintain(now);
  NoteUndecided(now);
  std::map<std::string, uint64_t> untold = drops_.Totals();
  for (auto& [name, count] : untold) count -= told.at(name);
  NoteAccount(untold);
}

void Assembler::Receive(size_t exporter, Session session, std::string_view message, Micros now) {
  exporters_[exporter].Receive(session, message, now, flows_);
  if (log_.full()) {
    exporters_[exporter].Count(Drop::kDiskFull, flows_.size());
    return exporters_[exporter].NoteMissed(kDiskFull, now - Exporter::kClockTolerance, now);
  }
  for (size_t i = 0; i < flows_.size(); ++i) {
    Flow& flow = flows_[i];
    if (flow.protocol != IPPROTO_TCP && flow.protocol != IPPROTO_UDP) {
      Count(exporter, Drop::kOtherProtocol);
    } else if (flow.source_port == 0 && flow.destination_port == 0) {
      // It is a fragment, or the cut-down copy with which a hold is timed.
      Count(exporter, Drop::kNoConnection);
    } else if (!eras_.empty() && i + 1 < flows_.size() && AddPair(exporter, flow, flows_[i + 1], now)) {
      ++i;
    } else if (!eras_.empty()) {
      Add(exporter, flow, now);
    } else if (unplaced_.size() < kMaxUnplacedFlows) {
      unplaced_.emplace_back(exporter, flow);
      ++unsaved_undecided_;
    } else {
      Count(exporter, Drop::kNoCatalog);
    }
  }
}

[[gnu::flatten, gnu::noinline]] void Assembler::Add(size_t exporter, Flow& flow, Micros now) {
  const Micros start = flow.start.value_or(now);
  if (start > now + Exporter::kClockTolerance) return Count(exporter, Drop::kFutureStart);
  const Placement& placement = eras_.PlacementOf(exporter, flow, now);
  placement.ChooseEnds(exporter, flow);
  const Initiator by_record = InitiatorOf(flow);
  const bool sure = by_record != Initiator::kUnknown && flow.tcp_flags != 0;
  Initiator initiator = sure ? by_record : placement.InitiatorByCatalog(exporter, flow);
  if (initiator == Initiator::kUnknown) initiator = by_record;
  if (initiator == Initiator::kUnknown) {
    if (const Placed placed = placement.Place(exporter, flow, true); !placed.watched() || placed.guessed)
      return Count(exporter, Drop::kUnwatched);
    if (flow.denied || !ShowsEstablished(flow.tcp_flags | flow.reverse_tcp_flags.value_or(0), true))
      return Count(exporter, Drop::kNoConnection);
    const Micros due = SpanStart(SpanOf(start) + 1) + exporters_[exporter].delay();
    const Orienter::Waiting waiting = {.exporter = exporter, .flow = flow, .until = due};
    if (orienter_.Add(waiting)) {
      ++unsaved_undecided_;
      return;
    }
    initiator = orienter_.Guess(waiting);
  }
  AddDecided(exporter, flow, initiator, now);
}

// Exporters often send a connection's two directions together. The server's then adds nothing to the
// client's, and the seal would only merge them. Returns false, having added neither, if they are not such a
// pair.
[[gnu::flatten]] bool Assembler::AddPair(size_t exporter, Flow& first, Flow& second, Micros now) {
  if (!AreOneConnection(first, second)) return false;
  const auto [earlier, later] = std::minmax(*first.start, *second.start);
  if (earlier < eras_.newest().since || later > now) return false;
  const Initiator initiator = eras_.newest().placement.InitiatorByCatalog(exporter, first);
  if (initiator == Initiator::kUnknown) return false;
  const bool forth = initiator == Initiator::kSource;
  if (!filer_.AddWhole(exporter, forth ? first : second)) return false;
  exporters_[exporter].NoteAnswer();
  return true;
}

// Traffic that opens no connection is never tested, and is only listed: both ways round, unless the ports
// make one unlikely.
void Assembler::AddUnoriented(size_t exporter, const Flow& flow, Micros now) {
  const Placed placed = eras_.PlacementOf(exporter, flow, now).Place(exporter, flow, false);
  if (!placed.watched()) return Count(exporter, Drop::kUnwatched);
  if (flow.protocol == IPPROTO_TCP && !ShowsEstablished(flow.tcp_flags, false))
    return Count(exporter, Drop::kNoConnection);
  unoriented_total_.Increment();
  if (flow.protocol == IPPROTO_TCP && MayOpen(flow))
    return filer_.AddUnknownStart(exporter, flow, placed, now);
  // An agent's own connection would pass for a pool, which stops most proofs on a host with two services.
  if (own_ports_.contains(flow.source_port) || own_ports_.contains(flow.real_destination_port))
    return Count(exporter, Drop::kOwnTraffic);
  const bool high_source = IsEphemeralPort(flow.source_port);
  Filer::Way way = {.from_client = high_source};
  if (high_source == IsEphemeralPort(flow.real_destination_port)) {
    // An end that has sent no datagram has called nobody, and its call would pass for a reply.
    const bool one_sender = flow.protocol == IPPROTO_UDP && flow.has_forward != flow.has_reverse;
    way = {.from_client = !one_sender || flow.has_forward, .or_back = !one_sender};
  }
  way.guessed = true;
  filer_.Add(exporter, flow, way, now);
}

void Assembler::AddDecided(size_t exporter, const Flow& flow, Initiator initiator, Micros now) {
  if (initiator == Initiator::kUnknown) return AddUnoriented(exporter, flow, now);
  filer_.Add(exporter, flow, {.from_client = initiator == Initiator::kSource}, now);
}

void Assembler::Advance(Micros now) {
  const bool maintains = std::abs(now - maintained_at_) >= kSecond;
  if (maintains) Maintain(now);
  spans_.LogNews();
  log_.Write();
  if (maintains) spans_.SealDue(now);
  size_t memories = 0;
  for (Exporter& exporter : exporters_) {
    exporter.CountLosses(now);
    if (exporter.has_waiting_sets() && ++memories <= kMostMemoriesEachRound) NoteMemory(exporter);
  }
  // A new TCP connection numbers afresh, so nothing would tell how much had come after the last save.
  const uint64_t over_tcp = std::ranges::count_if(exporters_, &Exporter::SendsOverTcp);
  NoteAccount({{Drops::NameOf(Drop::kCrash), std::min(unsaved_undecided_, undecided())},
               {Drops::NameOf(Drop::kGapAtCrash), over_tcp}});
  const Micros pause = static_cast<Micros>(undecided()) * kPauseForEachUndecided;
  if (std::abs(now - undecided_saved_at_) >= pause) NoteUndecided(now);
}

std::vector<std::string> Assembler::ExportedHosts(Micros now) const {
  std::vector<std::string> names;
  if (eras_.empty()) return names;
  const Placement& placement = eras_.newest().placement;
  const auto sending = [&](size_t exporter) {
    return exporters_[exporter].has_declared_delay() && exporters_[exporter].IsSending(now);
  };
  for (HostId id = 0; id < placement.catalog().host_count(); ++id) {
    const std::vector<size_t>& watchers = placement.WatchersOf(id);
    if (!watchers.empty() && std::ranges::all_of(watchers, sending))
      names.push_back(placement.catalog().host(id).name());
  }
  return names;
}

void Assembler::RecallUndecided() {
  const std::optional<std::vector<UndecidedFlow>> flows = LoadUndecided(undecided_file_);
  saved_undecided_ = flows ? flows->size() : 1;
  if (!flows) return drops_.Add(Drop::kGapAtCrash, 1);
  for (const UndecidedFlow& one : *flows) {
    const auto exporter = std::ranges::find(exporters_, one.exporter.ToString(), &Exporter::address);
    if (exporter == exporters_.end()) {
      drops_.Add(Drop::kCrash, 1);
    } else {
      unplaced_.emplace_back(exporter - exporters_.begin(), one.flow);
    }
  }
}

void Assembler::NoteUndecided(Micros now) {
  if (std::exchange(unsaved_undecided_, 0) == 0 && saved_undecided_ == undecided()) return;
  std::vector<Address> addresses;
  for (const Exporter& exporter : exporters_) addresses.push_back(*Address::Parse(exporter.address()));
  std::vector<UndecidedFlow> flows;
  flows.reserve(undecided());
  for (const auto& [exporter, flow] : unplaced_) flows.push_back({addresses[exporter], flow});
  for (const Orienter::Waiting& one : orienter_.waiting())
    flows.push_back({addresses[one.exporter], one.flow});
  account_.NoteMemory(undecided_file_, BytesOf(flows));
  saved_undecided_ = flows.size();
  undecided_saved_at_ = now;
}

void Assembler::NoteMemory(Exporter& exporter) {
  if (std::optional<std::string> memory = exporter.TakeChangedMemory())
    account_.NoteMemory(exporter.memory_file(), *memory);
}

void Assembler::NoteAccount(const std::map<std::string, uint64_t>& untold) {
  Account::Places places;
  for (const Exporter& exporter : exporters_) exporter.AddPlaces(places);
  account_.Note(std::move(places), untold);
}

void Assembler::AddWaiting(Micros now, bool all) {
  orienter_.Decide(now, all, [&](const Orienter::Waiting& waiting, Initiator initiator) {
    AddDecided(waiting.exporter, waiting.flow, initiator, now);
  });
}

void Assembler::Maintain(Micros now) {
  maintained_at_ = now;
  AddWaiting(now, /*all=*/false);
  Micros longest_delay = 0;
  for (Exporter& exporter : exporters_) {
    exporter.Maintain(now);
    longest_delay = std::max(longest_delay, exporter.delay());
    NoteMemory(exporter);
  }
  drops_.Publish(now);
  if (std::abs(SpanOf(now) - pruned_at_) < kSpansBetweenPrunes) return;
  pruned_at_ = SpanOf(now);
  filer_.Prune(now, longest_delay);
}

}  // namespace ripplemap::netflow
