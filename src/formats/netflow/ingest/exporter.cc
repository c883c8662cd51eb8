#include "formats/netflow/ingest/exporter.h"

#include <algorithm>

#include "plumbing/base/file.h"
#include "plumbing/base/log.h"

namespace ripplemap::netflow {
namespace {

constexpr size_t kMaxStreams = 1024;
constexpr const char* kNewStream = "new stream";

// Losing the templates only costs time, since the exporter sends them again.
pb::ExporterMemory Recall(const std::filesystem::path& file) {
  pb::ExporterMemory memory;
  if (exists(file) && !memory.ParseFromString(ReadFile(file))) {
    LogWarning("ignoring damaged templates", {{"file", file.native()}});
    memory.Clear();
  }
  return memory;
}

}  // namespace

Exporter::Exporter(const Address& address, Micros delay, std::filesystem::path memory_file, Metrics& metrics)
    : labels_{{"exporter", address.ToString()}},
      memory_file_(std::move(memory_file)),
      metrics_(metrics),
      flows_total_(metrics.Counter("export_flows_total", "Flow records decoded.", labels_)),
      untimed_total_(metrics.Counter("export_untimed_flows_total",
                                     "Flow records that can't time a watermark.", labels_)),
      tick_seconds_(
          metrics.Gauge("export_tick_seconds", "A bound on the step of the exporter's clock.", labels_)),
      delay_seconds_(
          metrics.Gauge("export_delay_seconds", "How long a span waits for the exporter.", labels_)),
      decoder_(Recall(memory_file_)),
      delay_(delay) {}

void Exporter::Receive(uint16_t port, std::string_view bytes, Micros now, std::vector<Flow>& flows) {
  flows.clear();
  const Message message = decoder_.Decode(bytes, flows);
  if (const char* cause = message.fault != nullptr ? "malformed message" : Follow(port, message, flows, now))
    Break(cause, now);
  for (const Flow& flow : flows) {
    if (HasFineFormat(flow)) tick_.Add(*flow.start);
    if (Times(flow)) continue;
    ++new_untimed_flows_;
    last_untimed_ = now;
  }
  new_flows_ += flows.size();
}

// Returns why records may be missing, if they may.
const char* Exporter::Follow(uint16_t port, const Message& message, const std::vector<Flow>& flows,
                             Micros now) {
  const Header& header = message.header;
  if (streams_.size() > kMaxStreams) streams_.clear();
  const auto [entry, added] = streams_.try_emplace({port, header.protocol, header.domain});
  if (added) {
    for (auto& [key, other] : streams_) other.superseded |= std::get<2>(key) == header.domain;
  }
  Stream& stream = entry->second;
  stream.heard = now;
  stream.superseded = false;
  const Continuity continuity = stream.sequence.Follow(message);
  if (continuity == Continuity::kRestart || continuity == Continuity::kFirst) decoder_.ForgetBootTime(header);
  stream.export_time = std::min(header.export_time, now);

  if (message.sets_without_template > 0) return "no template";
  if (std::abs(header.export_time - now) > kClockTolerance) return "clock differs";
  const auto in_future = [&](const Flow& flow) { return flow.start > now + kClockTolerance; };
  if (std::ranges::any_of(flows, in_future)) return "start in the future";
  switch (continuity) {
    case Continuity::kFirst:
      return kNewStream;
    case Continuity::kLoss:
      return "loss";
    case Continuity::kRestart:
      return "restart";
    case Continuity::kUnbroken:
      break;
  }
  return nullptr;
}

void Exporter::Break(const std::string& cause, Micros now) {
  if (cause != break_cause_ || now - last_break_ > kMinute) {
    LogInfo("an exporter's open spans are incomplete",
            {{"exporter", labels_.begin()->second}, {"cause", cause}});
  }
  prometheus::Labels labels = labels_;
  labels["cause"] = cause;
  metrics_.Counter("export_breaks_total", "Times that an exporter's records may have been missed.", labels)
      .Increment();
  last_break_ = std::max(last_break_, now);
  whole_since_ = last_break_ + kClockTolerance;
  break_cause_ = cause;
}

void Exporter::NoteLateStart(Micros start, Micros now) {
  if (start < whole_since_) return;
  metrics_
      .Counter("export_late_starts_total", "Connections first exported after their span was sealed.", labels_)
      .Increment();
  const Micros needed = now - start + kSpanLength;
  if (needed > kLongestDelay) return Break("active timeout too long", now);
  if (needed <= delay_) return;
  delay_ = needed;
  LogWarning("an exporter is slower than its delay_seconds",
             {{"exporter", labels_.begin()->second}, {"waiting_seconds", delay_ / kSecond}});
}

Progress Exporter::ProgressOf(SpanId span, Micros now) const {
  const Micros due = SpanStart(span + 1) + delay_;
  if (now < due) return Progress::kWaiting;
  if (whole_since_ > SpanStart(span) || streams_.empty()) return Progress::kBroken;
  const bool all_past =
      std::ranges::all_of(streams_, [&](const auto& stream) { return stream.second.export_time >= due; });
  return all_past ? Progress::kWhole : Progress::kWaiting;
}

std::string Exporter::Problem(Micros now) const {
  if (streams_.empty()) return now - watched_since_ > kLongestSilence ? "it is silent" : "";
  if (break_cause_ != kNewStream && now - last_break_ < delay_)
    return "its spans are incomplete: " + break_cause_;
  if (now - last_untimed_ < delay_ && now - last_break_ > delay_) {
    return "its records are sampled, or their times are coarser than 1 ms, so they can't time a watermark";
  }
  return "";
}

void Exporter::Maintain(Micros now) {
  if (watched_since_ == 0) watched_since_ = now;
  const auto silent = [&](const auto& stream) {
    return now - stream.second.heard > (stream.second.superseded ? delay_ : kLongestSilence);
  };
  if (std::erase_if(streams_, silent) > 0) Break("silence", now);

  flows_total_.Increment(static_cast<double>(std::exchange(new_flows_, 0)));
  untimed_total_.Increment(static_cast<double>(std::exchange(new_untimed_flows_, 0)));
  tick_seconds_.Set(static_cast<double>(tick_.tick()) / kSecond);
  delay_seconds_.Set(static_cast<double>(delay_) / kSecond);
  if (const std::string problem = Problem(now); std::exchange(problem_, problem) != problem) {
    metrics_.SetProblem("exporter " + labels_.begin()->second, problem);
  }

  try {
    if (const auto memory = decoder_.TakeChangedMemory())
      WriteFileDurably(memory_file_, memory->SerializeAsString());
  } catch (const Error& error) {
    LogWarning("can't save an exporter's templates", {{"cause", error.what()}});
  }
}

}  // namespace ripplemap::netflow
