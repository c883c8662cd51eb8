#include "formats/netflow/ingest/exporter.h"

#include <netinet/in.h>

#include <algorithm>
#include <span>

#include "formats/netflow/ingest/checked_file.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"

namespace ripplemap::netflow {
namespace {

constexpr size_t kMaxStreams = 1024;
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

// Losing the templates only costs time, since the exporter sends them again.
pb::ExporterMemory Recall(const std::filesystem::path& file) {
  pb::ExporterMemory memory;
  if (exists(file) && !ParseChecked(ReadFile(file), memory)) {
    LogWarning("ignoring damaged templates", {{"file", file.native()}});
    memory.Clear();
  }
  return memory;
}

}  // namespace

Exporter::Exporter(const Address& address, Micros delay, std::filesystem::path memory_file, Metrics& metrics,
                   Drops& drops)
    : labels_{{"exporter", address.ToString()}},
      memory_file_(std::move(memory_file)),
      metrics_(metrics),
      drops_(drops),
      flows_total_(metrics.Counter("export_flows_total", "Flow records decoded.", labels_)),
      untimed_total_(
          metrics.Counter("export_untimed_flows_total", "Flow records that can't time a hold.", labels_)),
      delay_seconds_(
          metrics.Gauge("export_delay_seconds", "How long a span waits for the exporter.", labels_)),
      memory_(Recall(memory_file_)),
      decoder_(memory_),
      unheard_domains_(memory_.flow_domains().begin(), memory_.flow_domains().end()),
      declared_(delay != 0),
      set_delay_(declared_ ? delay : kDefaultDelay),
      delay_(memory_.set_delay_us() == set_delay_
                 ? std::clamp(memory_.grown_delay_us(), set_delay_, kLongestDelay)
                 : set_delay_) {}

void Exporter::Receive(Session session, std::string_view bytes, Micros now, std::vector<Flow>& flows) {
  flows.clear();
  const Message message = decoder_.Decode(bytes, flows, session);
  Count(Drop::kNoTemplate, message.abandoned_sets);
  if (message.fault != nullptr) {
    const bool sflow = IsSflow(bytes);
    Count(sflow ? Drop::kSflow : Drop::kMalformed);
    for (auto& [key, stream] : streams_) {
      if (std::get<0>(key) == session) stream.unbroken_from = message.number;
    }
    Break(sflow ? "sFlow" : "malformed message", now);
  } else {
    Stream& stream = StreamOf(message.header, now);
    Count(Drop::kMalformed, message.skipped_bytes);
    stream.has_flows |= message.flows > 0;
    const char* cause = Follow(stream, message, now);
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

Exporter::Stream& Exporter::StreamOf(const Header& header, Micros now) {
  if (streams_.size() > kMaxStreams) streams_.clear();
  const auto [entry, added] = streams_.try_emplace({header.session, header.protocol, header.domain});
  Stream& stream = entry->second;
  if (added && unheard_domains_.contains(header.domain)) {
    unheard_domains_.erase(unheard_domains_.find(header.domain));
    stream.has_flows = true;
  } else if (added) {
    for (auto& [key, other] : streams_) other.superseded |= std::get<2>(key) == header.domain;
  }
  stream.heard = now;
  stream.superseded = stream.lost = false;
  return stream;
}

// Returns why records may be missing, if they may.
const char* Exporter::Follow(Stream& stream, const Message& message, Micros now) {
  const Header& header = message.header;
  const bool over_tcp = (header.session & kOverTcp) != 0;
  const Continuity continuity = stream.sequence.Follow(message);
  const bool begins = continuity == Continuity::kRestart || continuity == Continuity::kFirst;
  // A loss leaves the templates standing: an exporter that has not restarted may give an ID another meaning
  // only after it has rested that ID for three of its resends (RFC 7011, 8.4).
  if (begins) {
    decoder_.ForgetBootTime(header);
    stream.ticks.clear();
    stream.unbroken_from = message.number;
  }
  if (continuity != Continuity::kUnbroken) unbroken_since_ = now;
  // An overtaken message may be a restart's, after all.
  if (continuity != Continuity::kUnbroken && !begins) NoteMissed("loss", stream.export_time, now);
  stream.export_time = std::min(header.export_time, now);

  if (message.doubt != nullptr) return message.doubt;
  if (ClockDiffers(header.export_time, now)) return "clock differs";
  if (continuity == Continuity::kFirst) return kNewStream;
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
  return coarse_ || std::ranges::any_of(unproven_ticks_,
                                        [&](const TickMeter& tick) { return tick.MayHaveMistimed(span); });
}

void Exporter::NoteMissed(const std::string& cause, Micros after, Micros now) {
  const Micros until = now + kClockTolerance;
  if (gaps_.empty() || after > gaps_.back().until) gaps_.push_back({after, 0});
  Gap& gap = gaps_.back();
  CountDoubt(cause, now);
  gap = {std::min(gap.after, after), std::max(gap.until, until)};
}

void Exporter::CountDoubt(const std::string& cause, Micros now) {
  prometheus::Labels labels = labels_;
  labels["cause"] = cause;
  metrics_.Counter("export_breaks_total", "Times that an exporter's records may have been missed.", labels)
      .Increment();
  if (cause == kNewCatalog || cause == kUnknownClient) return;
  if (cause != break_cause_ || now - last_break_ > kMinute) {
    LogInfo("an exporter's open spans are incomplete",
            {{"exporter", labels_.begin()->second}, {"cause", cause}});
  }
  last_break_ = std::max(last_break_, now);
  break_cause_ = cause;
}

void Exporter::Break(const std::string& cause, Micros now) {
  CountDoubt(cause, now);
  whole_since_ = last_break_ + kClockTolerance;
}

void Exporter::NoteLate(Micros from, Micros end, Micros now) {
  // What is from before the last gap may have had an earlier record, unless this one is stale itself.
  const Micros awaited_from = std::max(from, unbroken_since_);
  const Micros lateness = now - std::min(awaited_from, end);
  // The span in which a collector starts is never open, so even a punctual record can miss it.
  if (lateness <= (from < unbroken_since_ ? delay_ : set_delay_)) return;
  metrics_
      .Counter("export_late_starts_total", "Records that came after a span of theirs was sealed.", labels_)
      .Increment();
  if (lateness <= delay_) return;
  const Micros needed = lateness + kSpanLength;
  if (needed > kLongestDelay) {
    doubted_until_ = std::max(doubted_until_, now + std::min(2 * (now - awaited_from), kLongestDoubt));
    return Break(kTooLate, now);
  }
  delay_ = needed;
  LogWarning("an exporter is slower than its delay_seconds",
             {{"exporter", labels_.begin()->second}, {"waiting_seconds", delay_ / kSecond}});
}

Progress Exporter::ProgressOf(SpanId span, Micros now) const {
  const Micros due = SpanStart(span + 1) + delay_;
  if (now < due) return Progress::kWaiting;
  if (std::max(whole_since_, doubted_until_) > SpanStart(span) || streams_.empty() || HasLostStream())
    return Progress::kBroken;
  if (std::ranges::any_of(gaps_,
                          [&](const Gap& gap) { return gap.after < due && SpanStart(span) < gap.until; }))
    return Progress::kBroken;
  const bool all_past =
      std::ranges::all_of(streams_, [&](const auto& stream) { return stream.second.export_time >= due; });
  return all_past ? Progress::kWhole : Progress::kWaiting;
}

bool Exporter::IsSilentAbout(SpanId span, Micros now) const {
  const Micros due = SpanStart(span + 1) + delay_;
  return now >= due + kSpanLength && std::ranges::any_of(streams_, [&](const auto& stream) {
           return stream.second.has_flows && stream.second.export_time < due;
         });
}

bool Exporter::HasLostStream() const {
  return !unheard_domains_.empty() ||
         std::ranges::any_of(streams_, [](const auto& stream) { return stream.second.lost; });
}

bool Exporter::IsSending(Micros now) const {
  return !HasLostStream() && std::ranges::any_of(streams_, [&](const auto& stream) {
    return now - stream.second.heard <= delay_ + kSpanLength;
  });
}

std::string Exporter::Problem(Micros now) const {
  if (streams_.empty()) return now - watched_since_ > kLongestSilence ? "it is silent" : "";
  if (HasLostStream() && now - watched_since_ > kLongestSilence) {
    return fmt::format(
        "it, or one of its processes, is silent. If that one is gone for good, stop this collector and "
        "delete {}",
        memory_file_.native());
  }
  if (now < doubted_until_) return std::string("its spans are incomplete: ") + kTooLate;
  if (break_cause_ != kNewStream && now - last_break_ < delay_)
    return "its spans are incomplete: " + break_cause_;
  if (now - last_untimed_ < delay_ && now - last_break_ > delay_) {
    return "its start times are missing, wrongly scaled or coarser than 1 ms, so they can't time a hold";
  }
  return "";
}

void Exporter::Maintain(Micros now) {
  if (watched_since_ == 0) watched_since_ = now;
  for (auto& [key, stream] : streams_)
    Count(std::get<1>(key) == kNetflow9 ? Drop::kLostMessage : Drop::kLoss, stream.sequence.TakeMissing());
  while (!gaps_.empty() && now - gaps_.front().until > kLongestDoubt) gaps_.pop_front();
  const auto silent = [&](const auto& stream) {
    return now - stream.second.heard > (stream.second.superseded ? delay_ : kLongestSilence);
  };
  // A stream with flows is awaited until it, or another session with its domain, is heard.
  const auto gone = [&](const auto& stream) {
    return silent(stream) && (stream.second.superseded || !stream.second.has_flows);
  };
  if (std::erase_if(streams_, gone) > 0) Break(kSilence, now);
  for (auto& stream : streams_) {
    if (silent(stream) && !std::exchange(stream.second.lost, true)) Break(kSilence, now);
  }
  coarse_ = false;
  unproven_ticks_.clear();
  for (const auto& [key, stream] : streams_) {
    for (const auto& [id, tick] : stream.ticks) {
      coarse_ |= tick.coarse() && now - tick.last_heard() <= delay_ + kSpanLength;
      if (!tick.fine()) unproven_ticks_.push_back(tick);
    }
  }

  for (size_t cause = 0; cause < kDropCauses; ++cause)
    drops_.Add(static_cast<Drop>(cause), std::exchange(new_drops_[cause], 0), labels_.begin()->second);
  flows_total_.Increment(static_cast<double>(std::exchange(new_flows_, 0)));
  untimed_total_.Increment(static_cast<double>(std::exchange(new_untimed_flows_, 0)));
  delay_seconds_.Set(static_cast<double>(delay_) / kSecond);
  if (const std::string problem = Problem(now); std::exchange(problem_, problem) != problem) {
    metrics_.SetOutsideProblem("exporter " + labels_.begin()->second, problem);
  }
}

std::optional<std::string> Exporter::TakeChangedMemory() {
  std::multiset<uint32_t> domains = unheard_domains_;
  for (const auto& [key, stream] : streams_) {
    if (stream.has_flows && !stream.superseded) domains.insert(std::get<2>(key));
  }
  for (const auto& [key, stream] : streams_) {  // its successor may have sent no flows yet
    if (stream.has_flows && !domains.contains(std::get<2>(key))) domains.insert(std::get<2>(key));
  }
  std::optional<pb::ExporterMemory> templates = decoder_.TakeChangedMemory();
  if (!templates && std::ranges::equal(domains, memory_.flow_domains()) &&
      memory_.grown_delay_us() == delay_ && memory_.set_delay_us() == set_delay_)
    return std::nullopt;
  if (templates) memory_ = *std::move(templates);
  memory_.mutable_flow_domains()->Assign(domains.begin(), domains.end());
  memory_.set_grown_delay_us(delay_);
  memory_.set_set_delay_us(set_delay_);
  return memory_.SerializeAsString();
}

}  // namespace ripplemap::netflow
