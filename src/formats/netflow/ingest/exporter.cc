#include "formats/netflow/ingest/exporter.h"

#include <netinet/in.h>

#include <algorithm>
#include <set>
#include <span>

#include "plumbing/base/error.h"
#include "plumbing/base/log.h"

namespace ripplemap::netflow {
namespace {

constexpr Micros kLongestDoubt = 2 * kHour;
constexpr const char* kSilence = "silence";
constexpr const char* kNewStream = "new stream";
constexpr const char* kSampled = "sampled";
constexpr const char* kTooLate = "records too late";

// Returns why records may be missing or mistimed, if they may.
const char* DoubtAbout(const std::vector<Flow>& flows, Micros now) {
  for (const Flow& flow : flows) {
    if (flow.sampling != 1) return kSampled;
    if (std::max(flow.start, flow.reverse_start) > now + Exporter::kClockTolerance)
      return "start in the future";
    if (flow.end && std::max(flow.end, flow.start) < now - Exporter::kLongestDelay) return kTooLate;
  }
  return nullptr;
}

// A time in whole seconds stands for any moment of that second.
bool ClockDiffers(Micros export_time, Micros now) {
  const Micros latest = export_time + (export_time % kSecond == 0 ? kSecond : 0);
  return export_time - now > Exporter::kMostClockError || now - latest > Exporter::kMostClockError;
}

// NetFlow gives times as uptimes, and the time of day in whole seconds. Each message's times would thus be
// early by another part of a second, and a connection's two directions would not fit. But each header bounds
// the time of the boot, and the stream keeps one that lies within the bounds.
void SteadyTimes(Stream& stream, const Header& header, std::span<Flow> flows) {
  const Micros earliest = header.export_time - header.uptime_ms * kMillisecond;
  stream.boot = std::clamp(stream.boot, earliest, earliest + kSecond - kMillisecond);
  for (Flow& flow : flows) {
    const bool from_seconds = flow.start.value_or(0) % kSecond == 0 && flow.end.value_or(0) % kSecond == 0;
    if (flow.unit != kSecond || flow.waited || from_seconds) continue;
    for (std::optional<Micros>* time : {&flow.start, &flow.reverse_start, &flow.end}) {
      if (*time) **time += stream.boot - earliest;
    }
  }
}

pb::ExporterMemory OfGeneration(pb::ExporterMemory memory, uint32_t generation) {
  if (memory.generation() == generation) return memory;
  memory.clear_flow_domains();
  memory.clear_shows_answers();
  for (pb::ExporterMemory::Domain& domain : *memory.mutable_domains()) {
    domain.clear_sampling();
    auto& templates = *domain.mutable_templates();
    templates.erase(std::remove_if(templates.begin(), templates.end(),
                                   [](const pb::ExporterMemory::Template& one) { return one.options(); }),
                    templates.end());
  }
  return memory;
}

}  // namespace

Exporter::Exporter(const Settings& settings, pb::ExporterMemory memory, Metrics& metrics, Drops& drops)
    : labels_{{"exporter", settings.address.ToString()}},
      metrics_(metrics),
      drops_(drops),
      flows_total_(metrics.Counter("export_flows_total", "Flow records decoded.", labels_)),
      untimed_total_(
          metrics.Counter("export_untimed_flows_total", "Flow records that can't time a hold.", labels_)),
      delay_seconds_(
          metrics.Gauge("export_delay_seconds", "How long a span waits for the exporter.", labels_)),
      memory_(OfGeneration(std::move(memory), settings.generation)),
      decoder_(memory_),
      streams_(memory_),
      shows_answers_(memory_.shows_answers()),
      generation_(settings.generation),
      declared_(settings.delay != 0),
      set_delay_(declared_ ? settings.delay : kDefaultDelay),
      delay_(memory_.set_delay_us() == set_delay_
                 ? std::clamp(memory_.grown_delay_us(), set_delay_, kLongestDelay)
                 : set_delay_) {}

void Exporter::Resume(const pb::ExportAccount::Place& place) {
  const absl::MutexLock lock(&mutex_);
  earlier_places_[{place.domain(), place.session(), place.protocol()}] = place;
}

void Exporter::AddPlaces(StreamPlaces& places) const {
  const absl::MutexLock lock(&mutex_);
  for (const auto& [key, place] : earlier_places_) *places.Add() = place;
  for (const auto& [key, stream] : streams_.all()) {
    pb::ExportAccount::Place place;
    if (!IsOverUdp(std::get<1>(key)) || !stream.sequence.Describe(place)) continue;
    place.set_exporter(address());
    place.set_ended(!stream.awaited || streams_.IsReplaced(place.domain(), stream));
    places.Add(std::move(place));
  }
}

bool Exporter::SendsOverTcp() const {
  const absl::MutexLock lock(&mutex_);
  return std::ranges::any_of(streams_.all(), [](const auto& entry) {
    return entry.second.awaited && (std::get<1>(entry.first) & kOverTcp) != 0;
  });
}

bool Exporter::CanSendIpv6() const {
  const absl::MutexLock lock(&mutex_);
  return std::ranges::any_of(streams_.all(), [](const auto& entry) {
    return entry.second.awaited && std::get<2>(entry.first) != kNetflow5;
  });
}

void Exporter::EndSession(Session session) {
  const absl::MutexLock lock(&mutex_);
  decoder_.ForgetTemplates(session);
  for (auto& [key, stream] : streams_.all()) {
    if (std::get<1>(key) != session) continue;
    CountMissing(key, stream.sequence.TakeAllMissing());
    stream.sequence = {};
  }
}

void Exporter::Receive(Session session, std::string_view bytes, Micros now, std::vector<Flow>& flows) {
  const absl::MutexLock lock(&mutex_);
  flows.clear();
  const Message message = decoder_.Decode(bytes, flows, session);
  if (message.fault != nullptr) {
    const bool sflow = IsSflow(bytes);
    Count(sflow ? Drop::kSflow : Drop::kMalformed);
    for (auto& [key, stream] : streams_.all()) {
      if (std::get<1>(key) == session) stream.unbroken_from = message.number;
    }
    Break(sflow ? "sFlow" : "malformed message", now);
  } else {
    Stream& stream = streams_.Of(message.header, now);
    const Continuity continuity = stream.sequence.Follow(message);
    if (continuity == Continuity::kRepeated) return flows.clear();
    Count(Drop::kMalformed, message.skipped_bytes);
    const char* cause = Follow(stream, message, continuity, now);
    if (message.header.protocol != kIpfix) SteadyTimes(stream, message.header, flows);
    if (cause == nullptr) cause = DoubtAbout(flows, now);
    if (cause != nullptr) Break(cause, now);
    JudgeClock(stream, now, flows);
  }
  const auto untimed = std::ranges::count_if(
      flows, [](const Flow& flow) { return flow.protocol == IPPROTO_TCP && !Times(flow); });
  if (untimed > 0) last_untimed_ = now;
  new_untimed_flows_ += untimed;
  new_flows_ += flows.size();
}

std::optional<Micros> Exporter::waiting_since() const {
  const absl::MutexLock lock(&mutex_);
  return decoder_.waiting_since();
}

bool Exporter::has_uncopied_sets() const {
  const absl::MutexLock lock(&mutex_);
  return decoder_.has_uncopied_sets();
}

Decoder::SetNews Exporter::TakeSetNews(int64_t& room) {
  const absl::MutexLock lock(&mutex_);
  return decoder_.TakeSetNews(room);
}

void Exporter::Adopt(const pb::ExporterMemory::Set& set, Micros now, std::vector<Flow>& flows) {
  const absl::MutexLock lock(&mutex_);
  flows.clear();
  decoder_.Adopt(set, flows);
  // Without a stream, their spans are from before any that this run can prove.
  const auto stream = streams_.all().find({set.domain(), set.session(), set.protocol()});
  if (stream != streams_.all().end()) JudgeClock(stream->second, now, flows);
  new_flows_ += flows.size();
}

void Exporter::NoteStep(Micros from, Micros now) {
  const absl::MutexLock lock(&mutex_);
  ++steps_ahead_;
  may_be_slow_ = true;
  whole_since_ = std::numeric_limits<Micros>::max();
  gaps_.clear();
  for (Micros* time : {&unbroken_since_, &watched_since_, &last_break_, &last_untimed_})
    *time = std::min(*time, now);
  doubted_until_ += std::min<Micros>(now - from, 0);
  for (auto& [key, stream] : streams_.all()) {
    for (Micros* time : {&stream.export_time, &stream.began, &stream.heard}) *time = std::min(*time, now);
    stream.ticks.clear();
  }
}

void Exporter::NoteStepPassed() {
  const absl::MutexLock lock(&mutex_);
  --steps_ahead_;
}

void Exporter::PassOnDrops() {
  for (size_t cause = 0; cause < kDropCauses; ++cause)
    drops_.Add(static_cast<Drop>(cause), new_drops_[cause].exchange(0), address());
}

void Exporter::CountMissing(const Streams::Key& key, uint64_t missing) {
  drops_.Add(std::get<2>(key) == kNetflow9 ? Drop::kLostMessage : Drop::kLoss, missing, address());
}

void Exporter::CountLosses(Micros now) {
  const absl::MutexLock lock(&mutex_);
  for (auto& [key, stream] : streams_.all()) CountMissing(key, stream.sequence.TakeMissing(now));
}

// No later message has the numbers of what a process sent last.
void Exporter::CountUnheardEnd(pb::ExportAccount::Place& place) {
  if (!place.ended()) Count(Drop::kGapWhileDown);
  place.set_ended(true);
}

void Exporter::CountMissedWhileDown(const Message& message) {
  const Header& header = message.header;
  auto earlier = earlier_places_.find(Streams::KeyOf(header));
  if (earlier == earlier_places_.end()) {
    earlier = std::ranges::min_element(earlier_places_, {}, [&](const auto& entry) {
      return std::pair(entry.second.domain() != header.domain, entry.second.ended());
    });
  }
  if (earlier == earlier_places_.end() || earlier->second.domain() != header.domain) return;
  Count(header.protocol == kNetflow9 ? Drop::kMessageWhileDown : Drop::kCollectorDown,
        Sequence::MissingSince(earlier->second, message));
  if (earlier->second.uncountable() || !Sequence::Continues(earlier->second, header))
    CountUnheardEnd(earlier->second);
  earlier_places_.erase(Streams::KeyOf(header));
}

void Exporter::DoubtSealedSpans(Micros exported_after) {
  hindsight_ = std::min(hindsight_.value_or(exported_after), exported_after - delay_);
}

// Returns why records may be missing, if they may.
const char* Exporter::Follow(Stream& stream, const Message& message, Continuity continuity, Micros now) {
  const Header& header = message.header;
  const bool over_tcp = (header.session & kOverTcp) != 0;
  const bool returns = !stream.awaited;
  const bool begins = continuity == Continuity::kRestart || continuity == Continuity::kFirst;
  // A loss leaves the templates standing: an exporter that has not restarted may give an ID another meaning
  // only after it has rested that ID for three of its resends (RFC 7011, 8.4).
  if (begins) {
    decoder_.ForgetBootTime(header);
    stream.ticks.clear();
    stream.unbroken_from = message.number;
  }
  if (continuity == Continuity::kFirst && IsOverUdp(header.session)) CountMissedWhileDown(message);
  if (continuity != Continuity::kUnbroken) unbroken_since_ = now;
  // An overtaken message may be a restart's, after all.
  if (continuity != Continuity::kUnbroken && !begins) {
    NoteMissed(continuity == Continuity::kUnsure ? kNewStream : "loss", stream.export_time, now);
    if (returns) DoubtSealedSpans(stream.export_time);
  }
  if (const std::optional<Micros> after = stream.sequence.TakeHiddenLoss()) {
    NoteMissed("loss", *after, now);
    DoubtSealedSpans(*after);
  }
  // The first datagram with the new template may have been lost, which only NetFlow v9 is sure to show.
  if (const Micros sent = message.replaced_template_time;
      sent != 0 && !over_tcp && !begins && (header.protocol == kIpfix || unbroken_since_ > sent + kSecond))
    DoubtSealedSpans(sent);
  held_up_ = std::max<Micros>(now - header.export_time - kSecond, 0);
  streams_.NoteHeard(stream, message, now);

  const bool was_slow = std::exchange(may_be_slow_, header.export_time - now > kMostClockError);
  if (message.doubt != nullptr) return message.doubt;
  if (was_slow || ClockDiffers(header.export_time, now)) return "clock differs";
  if (continuity == Continuity::kFirst || returns) return kNewStream;
  if (continuity == Continuity::kRestart) return "restart";
  const bool expired = !over_tcp && message.oldest_template <= message.number &&
                       now - message.oldest_template_time > kDescriptionLife;
  if (expired || message.oldest_template < stream.unbroken_from) return "template out of date";
  return message.sampled ? kSampled : nullptr;
}

void Exporter::JudgeClock(Stream& stream, Micros now, std::vector<Flow>& flows) {
  const auto judged = [](const Flow& flow) { return flow.protocol == IPPROTO_TCP && Times(flow); };
  for (auto first = flows.begin(); first != flows.end();) {
    const auto end = std::find_if(first, flows.end(),
                                  [&](const Flow& flow) { return flow.template_id != first->template_id; });
    const std::span run(std::exchange(first, end), end);
    TickMeter& tick = stream.ticks[run.front().template_id];
    for (const Flow& flow : run) {
      if (!judged(flow)) continue;
      tick.Add(*flow.start, now);
      if (tick.sated()) break;
    }
    if (tick.fine() || tick.on_trial()) continue;
    for (Flow& flow : run) flow.unit = kSecond;
  }
}

bool Exporter::HasCoarseClock(SpanId span) const {
  const absl::MutexLock lock(&mutex_);
  return coarse_ || std::ranges::any_of(unproven_ticks_,
                                        [&](const TickMeter& tick) { return tick.MayHaveMistimed(span); });
}

void Exporter::BeginAt(Micros time) {
  const absl::MutexLock lock(&mutex_);
  unbroken_since_ = time;
}

void Exporter::NoteDropped(size_t flows, Micros now) {
  const absl::MutexLock lock(&mutex_);
  Count(Drop::kNoRoom, flows);
  NoteMissed("no room", now - kClockTolerance, now);
}

void Exporter::NoteMissed(const std::string& cause, Micros after, Micros now) {
  const Micros until = now + kClockTolerance;
  if (gaps_.empty() || after > gaps_.back().until) gaps_.push_back({after, 0});
  Gap& gap = gaps_.back();
  NoteDoubt(cause, now);
  gap = {std::min(gap.after, after), std::max(gap.until, until)};
}

void Exporter::NoteDoubt(const std::string& cause, Micros now) {
  prometheus::Labels labels = labels_;
  labels["cause"] = cause;
  metrics_.Counter("export_breaks_total", "Times that an exporter's records may have been missed.", labels)
      .Increment();
  if (cause == kNewCatalog || cause == kUnknownClient) return;
  if (cause != break_cause_ || now - last_break_ > kMinute) {
    LogInfo("an exporter's open spans are incomplete", {{"exporter", address()}, {"cause", cause}});
  }
  last_break_ = std::max(last_break_, now);
  break_cause_ = cause;
}

void Exporter::CountDoubt(const std::string& cause, Micros now) {
  const absl::MutexLock lock(&mutex_);
  if (steps_ahead_ == 0) NoteDoubt(cause, now);
}

void Exporter::Break(const std::string& cause, Micros now) {
  NoteDoubt(cause, now);
  whole_since_ = last_break_ + kClockTolerance;
}

std::optional<Micros> Exporter::NoteLate(Micros from, Micros end, Micros now) {
  const absl::MutexLock lock(&mutex_);
  // What is from before the last gap may have had an earlier record, unless this one is stale itself.
  const Micros awaited_from = std::max(from, unbroken_since_);
  const Micros since = std::min(awaited_from, end);
  const Micros lateness = now - held_up_ - since;
  // The span in which a collector starts is never open, so even a punctual record can miss it.
  if (lateness <= (from < unbroken_since_ ? delay() : set_delay_)) return std::nullopt;
  metrics_
      .Counter("export_late_starts_total", "Records that came after a span of theirs was sealed.", labels_)
      .Increment();
  if (lateness <= delay_ || steps_ahead_ > 0) return since;
  const Micros needed = lateness + kSpanLength;
  if (needed > kLongestDelay) {
    doubted_until_ = std::max(doubted_until_, now + std::min(2 * (now - awaited_from), kLongestDoubt));
    Break(kTooLate, now);
    return since;
  }
  delay_ = needed;
  LogWarning("an exporter is slower than its delay_seconds",
             {{"exporter", address()}, {"waiting_seconds", delay() / kSecond}});
  return since;
}

std::optional<Micros> Exporter::TakeHindsight(Micros time) {
  const absl::MutexLock lock(&mutex_);
  while (marks_.size() > 1 && marks_[1].at <= time) marks_.pop_front();
  return std::exchange(hindsight_, std::nullopt);
}

Progress Exporter::ProgressOf(SpanId span, Micros time) const {
  const absl::MutexLock lock(&mutex_);
  const Micros due = SpanStart(span + 1) + delay_;
  if (time < due) return Progress::kWaiting;
  if (std::max(whole_since_, doubted_until_) > SpanStart(span) || streams_.empty() ||
      streams_.LacksAProcess())
    return Progress::kBroken;
  if (std::ranges::any_of(gaps_,
                          [&](const Gap& gap) { return gap.after < due && SpanStart(span) < gap.until; }))
    return Progress::kBroken;
  const auto later = std::ranges::upper_bound(marks_, time, {}, &Mark::at);
  if (later == marks_.begin()) return Progress::kBroken;
  return std::prev(later)->exported_until < due ? Progress::kWaiting : Progress::kWhole;
}

bool Exporter::IsSending(Micros now) const {
  const absl::MutexLock lock(&mutex_);
  return !streams_.LacksAProcess() &&
         streams_.Any([&](const Stream& stream) { return now - stream.heard <= delay_ + kSpanLength; });
}

std::string Exporter::Problem(Micros now) const {
  if (streams_.empty()) return now - watched_since_ > kLongestSilence ? "it is silent" : "";
  if (streams_.LacksAProcess() && now - watched_since_ > kLongestSilence) {
    return fmt::format(
        "one of its processes is silent. If that one is gone for good, set the exporter's generation to {} "
        "and restart this collector",
        generation_ + 1);
  }
  if (decoder_.waiting_sets() > 0) return "some of its records wait for their template";
  if (now < doubted_until_) return fmt::format("its spans are incomplete: {}", kTooLate);
  if (break_cause_ != kNewStream && now - last_break_ < std::max(delay(), 2 * kSpanLength))
    return "its spans are incomplete: " + break_cause_;
  if (now - last_untimed_ < delay_ && now - last_break_ > delay_) {
    return "its start times are missing, wrongly scaled or coarser than 1 ms, so they can't time a hold";
  }
  return "";
}

void Exporter::Settle() {
  const absl::MutexLock lock(&mutex_);
  for (auto& [key, stream] : streams_.all()) CountMissing(key, stream.sequence.TakeAllMissing());
  decoder_.NoteWaitingSets();
}

void Exporter::Maintain(Micros now) {
  const absl::MutexLock lock(&mutex_);
  if (watched_since_ == 0) watched_since_ = now;
  if (now - watched_since_ > kLongestSilence) {
    for (auto& [key, place] : std::exchange(earlier_places_, {})) CountUnheardEnd(place);
  }
  while (!gaps_.empty() && now - gaps_.front().until > kLongestDoubt) gaps_.pop_front();
  if (const std::optional<Micros> missing_until = streams_.RetireSilent(now, delay_)) {
    NoteDoubt(kSilence, now);
    whole_since_ = std::max(whole_since_, *missing_until + kClockTolerance);
  }
  decoder_.Abandon([&](const Header& header) {
    const auto stream = streams_.all().find(Streams::KeyOf(header));
    const bool gone =
        stream == streams_.all().end() ? now - watched_since_ > kLongestSilence : !stream->second.awaited;
    return gone || std::abs(now - header.export_time) > kDescriptionLife;
  });
  Count(Drop::kNoTemplate, decoder_.TakeAbandonedSets());
  coarse_ = false;
  unproven_ticks_.clear();
  for (const auto& [key, stream] : streams_.all()) {
    for (const auto& [id, tick] : stream.ticks) {
      coarse_ |= tick.coarse() && now - tick.last_heard() <= delay_ + kSpanLength;
      if (!tick.fine()) unproven_ticks_.push_back(tick);
    }
  }

  while (!marks_.empty() && marks_.back().at >= now) marks_.pop_back();  // the clock was set back
  // An Assembler that lags moves a span at a time, and one that lags longer than gaps are kept proves
  // nothing.
  if (marks_.size() > 2 && now - marks_[marks_.size() - 2].at <= kSpanLength) marks_.pop_back();
  while (!marks_.empty() && now - marks_.front().at > kLongestDoubt - kLongestDelay) marks_.pop_front();
  Mark& mark = marks_.emplace_back(Mark{now, streams_.empty() ? 0 : std::numeric_limits<Micros>::max()});
  for (const auto& [key, stream] : streams_.all()) {
    if (stream.awaited) mark.exported_until = std::min(mark.exported_until, stream.export_time);
  }

  PassOnDrops();
  flows_total_.Increment(static_cast<double>(std::exchange(new_flows_, 0)));
  untimed_total_.Increment(static_cast<double>(std::exchange(new_untimed_flows_, 0)));
  delay_seconds_.Set(static_cast<double>(delay_) / kSecond);
  if (const std::string problem = Problem(now); std::exchange(problem_, problem) != problem) {
    metrics_.SetOutsideProblem("exporter " + address(), problem);
  }
}

std::optional<std::string> Exporter::TakeChangedMemory() {
  const absl::MutexLock lock(&mutex_);
  const std::vector<uint32_t> domains = streams_.FlowDomains();
  std::optional<pb::ExporterMemory> templates = decoder_.TakeChangedMemory();
  if (!templates && std::ranges::equal(domains, memory_.flow_domains()) &&
      memory_.grown_delay_us() == delay_ && memory_.set_delay_us() == set_delay_ &&
      memory_.generation() == generation_ && memory_.shows_answers() == shows_answers_)
    return std::nullopt;
  if (templates) memory_ = *std::move(templates);
  memory_.mutable_flow_domains()->Assign(domains.begin(), domains.end());
  memory_.set_generation(generation_);
  memory_.set_shows_answers(shows_answers_);
  memory_.set_grown_delay_us(delay_);
  memory_.set_set_delay_us(set_delay_);
  return memory_.SerializeAsString();
}

Micros LongestDelay(const std::deque<Exporter>& exporters) {
  return std::ranges::max_element(exporters, {}, &Exporter::delay)->delay();
}

std::deque<Exporter> MakeExporters(const pb::FlowExports& config,
                                   const std::function<pb::ExporterMemory(const Address&)>& recall,
                                   Metrics& metrics, Drops& drops) {
  if (config.exporters().empty()) throw Error("exporters: at least one is needed");
  std::deque<Exporter> exporters;
  std::set<Address> seen;
  std::vector<std::string> undeclared;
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
    if (delay == 0) undeclared.push_back(address->ToString());
    exporters.emplace_back(Exporter::Settings{*address, delay, exporter.generation()},
                           recall ? recall(*address) : pb::ExporterMemory(), metrics, drops);
  }
  if (undeclared.empty()) return exporters;
  metrics.SetOutsideProblem(
      "delay_seconds",
      fmt::format("it is not set for exporter {}{}, whose hosts are recorded but not tested. "
                  "Set it to the exporter's longest timeout",
                  undeclared.front(),
                  undeclared.size() > 1 ? fmt::format(" and {} more", undeclared.size() - 1) : ""));
  return exporters;
}

}  // namespace ripplemap::netflow
