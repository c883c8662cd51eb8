#include "formats/netflow/ingest/assembler.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <set>

#include "formats/netflow/decode/handshake.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/base/log.h"
#include "plumbing/base/port.h"

namespace ripplemap::netflow {
namespace {

constexpr SpanId kSpansBetweenPrunes = 6;
constexpr size_t kFlowsBetweenWeighings = 1 << 15;

// One direction of a short connection that opened and closed in order, with nothing else to tell.
[[gnu::noinline]] bool IsWholeAndPlain(const Flow& flow) {
  // First, since after many conditions g++ takes a comparison for rare, and calls memcmp for it.
  if (flow.translated_source != Address() || flow.real_destination != flow.destination) return false;
  constexpr uint8_t kWhole = TH_SYN | TH_ACK | TH_FIN;
  return flow.protocol == IPPROTO_TCP && (flow.tcp_flags & (kWhole | TH_RST)) == kWhole && !flow.two_way &&
         !flow.denied && flow.initiator == Initiator::kUnknown && flow.start && flow.end &&
         *flow.end - *flow.start < std::min(kSecond, kSealGrace) &&
         flow.real_destination_port == flow.destination_port;
}

[[gnu::noinline]] bool AreOneConnection(const Flow& a, const Flow& b) {
  return a.source == b.destination && a.destination == b.source && a.source_port == b.destination_port &&
         a.destination_port == b.source_port && IsWholeAndPlain(a) && IsWholeAndPlain(b) &&
         std::abs(*a.start - *b.start) <= kSameStart;
}

}  // namespace

Assembler::Assembler(const pb::FlowExports& config, Parts parts, std::set<uint16_t> own_ports, uint64_t run,
                     Micros now)
    : config_(config),
      own_ports_(std::move(own_ports)),
      exporters_(parts.exporters),
      shelf_(parts.shelf),
      metrics_(parts.metrics),
      drops_(parts.drops),
      unoriented_total_(metrics_.Counter("export_unoriented_flows_total",
                                         "Flow records of which nothing shows which end is the client.")),
      spans_(exporters_, attempts_, drops_, run, std::move(parts.sink)),
      filer_(exporters_, eras_, attempts_, spans_),
      time_(now) {
  if (const std::optional<Endpoint> listen = Endpoint::Parse(config.listen()))
    own_ports_.insert(listen->port);
}

void Assembler::SetCatalog(std::shared_ptr<const Catalog> catalog, Micros now) {
  const auto placement = std::make_shared<const Placement>(std::move(catalog), config_);
  if (!eras_.KeepsHostIds(placement->catalog())) SealAll();
  eras_.Begin(placement, now, time_);
  spans_.Follow(placement, now, time_);
  const std::vector<std::string>& unknown = placement->unknown_hosts();
  metrics_.SetProblem("exporters", unknown.empty()
                                       ? ""
                                       : fmt::format("the catalog has no host {}", fmt::join(unknown, ", ")));
}

bool Assembler::FinishSome() {
  spans_.StopWatching();
  if (const std::optional<SpanId> due = shelf_.FirstDue()) {
    Judge(std::max(time_, SpanStart(*due)));
    return true;
  }
  const std::shared_ptr<const Placement> placement = has_catalog() ? eras_.newest().placement : nullptr;
  SealAll();
  const std::optional<Shelf::Step> step = shelf_.PassStep();
  if (!step) return false;
  ++steps_;
  time_ = step->to;
  for (Exporter& exporter : exporters_) exporter.NoteStepPassed();
  filer_.NoteStep(step->to - step->from);
  servers().Renew(time_);
  spans_.ConfirmCatalog(0);
  eras_.Begin(placement, time_, time_);
  spans_.Follow(placement, time_, time_);
  return true;
}

void Assembler::Inherit(const Legacy& legacy) {
  servers().Merge(legacy.servers);
  parts().Merge(legacy.parts);
  for (const size_t exporter : legacy.showing_answers) exporters_[exporter].NoteAnswer();
}

void Assembler::SealAll() {
  AddWaiting(/*all=*/true);
  spans_.SealAll(time_);
  eras_.Clear();
}

void Assembler::Advance(Micros until) {
  if (shelf_.has_step()) {
    FinishSome();
  } else {
    Judge(until);
  }
}

void Assembler::Read(const Shelf::Taken& taken, Micros time) {
  size_t read = 0;
  try {
    if (taken.rows) {
      ReadFlowRows(*taken.rows, [&](size_t exporter, Micros arrived, std::span<Flow> flows) {
        AddMessage(exporter, arrived, flows);
        read += flows.size();
      });
      return;
    }
  } catch (const std::exception& error) {
    // It would fail in the same way at each start, and at each peer.
    LogWarning("some stored flows can't be judged", {{"cause", error.what()}});
  }
  drops_.Add(taken.rows ? Drop::kDamagedLog : Drop::kLostDisk, taken.flows - std::min(read, taken.flows));
  spans_.DoubtAll(SpanOf(time) + 1);
}

void Assembler::Judge(Micros until) {
  // So long a time without flows is passed over, since its spans can no longer be proved.
  const Micros next_flows = std::min(until, SpanStart(shelf_.FirstDue().value_or(kMaxSpan)));
  const bool jumps = next_flows - time_ > 2 * kHour;
  const Micros time = jumps ? next_flows : std::min(until, time_ + kSpanLength);
  while (const std::optional<Shelf::Taken> taken = shelf_.Take(SpanOf(time))) {
    Read(*taken, time);
    if ((unweighed_flows_ += taken->flows) < kFlowsBetweenWeighings) continue;
    unweighed_flows_ = 0;
    spans_.MakeRoom(time_);
  }
  time_ = time;
  AddWaiting(/*all=*/false);
  spans_.SealDue(time_);
  if (std::abs(SpanOf(time_) - pruned_at_) < kSpansBetweenPrunes) return;
  pruned_at_ = SpanOf(time_);
  filer_.Prune(time_, LongestDelay(exporters_));
}

// A flow tells of no time that is over kClockTolerance after its arrival. To make a span's piece again, a
// finisher also needs the parts of its connections that came up to a delay earlier.
Checkpoint Assembler::checkpoint() const {
  const Micros delay = LongestDelay(exporters_);
  const SpanId sealed_before = std::min(spans_.FirstOpen(), SpanOf(time_ - delay));
  return {.steps = steps_,
          .judged_before = sealed_before - Checkpoint::kUnsealedSpans - 2 - SpanOf(delay) - 1,
          .sealed_before = sealed_before,
          .assembled_until = time_};
}

void Assembler::AddMessage(size_t exporter, Micros now, std::span<Flow> flows) {
  if (exporter >= exporters_.size()) throw Error("stored flows name an unknown exporter");
  for (size_t i = 0; i < flows.size(); ++i) {
    if (i + 1 < flows.size() && AddPair(exporter, flows[i], flows[i + 1], now)) {
      ++i;
    } else {
      Add(exporter, flows[i], now);
    }
  }
}

[[gnu::flatten, gnu::noinline]] void Assembler::Add(size_t exporter, Flow& flow, Micros now) {
  const Micros start = flow.start.value_or(now);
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
    const Orienter::Waiting waiting = {.exporter = exporter, .flow = flow, .until = due, .arrived = now};
    if (orienter_.Add(waiting)) return;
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
  const Eras::Era& era = eras_.At(earlier);
  if (later > now || &era != &eras_.At(std::max(*first.end, *second.end))) return false;
  const Initiator initiator = era.placement->InitiatorByCatalog(exporter, first);
  if (initiator == Initiator::kUnknown) return false;
  const bool forth = initiator == Initiator::kSource;
  if (!filer_.AddWhole(exporter, *era.placement, forth ? first : second)) return false;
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

std::vector<std::string> Assembler::ExportedHosts(Micros now) const {
  std::vector<std::string> names;
  if (eras_.empty()) return names;
  const Placement& placement = *eras_.newest().placement;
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

void Assembler::AddWaiting(bool all) {
  orienter_.Decide(time_, all, [&](const Orienter::Waiting& waiting, Initiator initiator) {
    AddDecided(waiting.exporter, waiting.flow, initiator, waiting.arrived);
  });
}

}  // namespace ripplemap::netflow
