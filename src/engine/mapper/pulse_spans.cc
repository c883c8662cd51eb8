#include "engine/mapper/pulse_spans.h"

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <utility>

#include "engine/pulse/wire.h"

namespace ripplemap {
namespace {

// Flow exporters report in bursts, up to a minute or so apart.
constexpr Micros kLongestUnheard = 90 * kSecond;
// The leader lets a host hold for at most 90 s after a complete span of it was analysed.
constexpr Micros kLongestUntestedHolding = 2 * kMinute;
// Detectors test no span that is older.
constexpr Micros kLongestWait = 10 * kMinute;
constexpr Micros kFarthestClock = 100 * 365 * kDay;
constexpr size_t kMostOpenBytes = size_t{512} << 20;
constexpr uint32_t kSpansOfWrongClock = kMinute / kSpanLength;

// None if any log can't be read.
PulseTrials JoinLogs(std::span<const std::pair<std::string_view, Turnout*>> packed) {
  std::deque<PulseLog> logs;
  std::vector<const PulseLog*> all;
  std::vector<Turnout*> turnouts;
  for (const auto& [bytes, turnout] : packed) {
    std::optional<PulseLog> log = UnpackLog(bytes);
    all.push_back(log ? &logs.emplace_back(*std::move(log)) : nullptr);
    turnouts.push_back(turnout);
  }
  PulseTrials trials = TrialsOf(all);
  if (trials.odds != 0) Turnout::SumUp(all, turnouts, trials);
  return trials;
}

}  // namespace

PulseSpans::Host& PulseSpans::HostAt(HostId id) {
  if (id >= hosts_.size()) hosts_.resize(id + 1);
  return hosts_[id];
}

void PulseSpans::Add(const pb::HostReport& report, Micros now) {
  Host& host = HostAt(report.host());
  host.last_span = report.span();
  host.heard = now;
  if (report.untested()) return;
  host.complete = now;
  const bool has_clock = report.pulses().has_clock_ahead_us();
  if (has_clock || !report.pulses().instances().empty()) host.tested = now;
  if (report.span() <= last_taken_ || !has_clock) return;
  Open& open = open_[report.span()];
  Part& part = open.parts.emplace_back(Part{
      .host = report.host(),
      .clock_ahead = std::clamp<Micros>(report.pulses().clock_ahead_us(), -kFarthestClock, kFarthestClock)});
  size_t bytes = sizeof part;
  for (const pb::HostPulses::Instance& instance : report.pulses().instances()) {
    part.instances.push_back(instance);
    bytes += sizeof instance + instance.log().size() + instance.sums().size();
  }
  open.bytes += bytes;
  bytes_ += bytes;
}

void PulseSpans::Await(HostId host, SpanId last_span, Micros now) {
  HostAt(host) = {.last_span = last_span, .heard = now, .tested = now};
}

void PulseSpans::Void(ServiceId service, SpanId until) { void_until_[service] = until; }

void PulseSpans::RestartAfter(SpanId span) {
  last_taken_ = span;
  open_.clear();
  void_until_.clear();
  bytes_ = 0;
}

bool PulseSpans::IsRecorded(HostId host, Micros now) const {
  return host < hosts_.size() && hosts_[host].complete == hosts_[host].heard &&
         now - hosts_[host].heard < kLongestUnheard;
}

bool PulseSpans::IsAwaited(SpanId span, Micros now) const {
  const SpanId oldest = SpanOf(now - kLongestWait);
  // A host whose clock is ahead must not shut out the spans that the others have yet to begin.
  return span >= SpanOf(now) || std::ranges::any_of(hosts_, [&](const Host& host) {
           return host.last_span < span && host.last_span >= oldest && now - host.heard < kLongestUnheard;
         });
}

// The leader's own clock may be the one that is wrong, so the hosts are compared with each other.
void PulseSpans::LeaveOutWrongClocks(std::vector<Part>& parts) {
  std::vector<Micros> clocks;
  for (const Part& part : parts) clocks.push_back(part.clock_ahead);
  const auto median = clocks.begin() + std::ssize(clocks) / 2;
  std::ranges::nth_element(clocks, median);
  std::erase_if(parts, [&](const Part& part) {
    Host& host = hosts_[part.host];
    const bool was_wrong = WrongClock(part.host).has_value();
    host.clock_error = part.clock_ahead - *median;
    host.wrong_spans = std::abs(host.clock_error) > kLargestClockError ? host.wrong_spans + 1 : 0;
    if (was_wrong != WrongClock(part.host).has_value()) clock_news_.push_back(part.host);
    return host.wrong_spans > 0;
  });
}

std::optional<Micros> PulseSpans::WrongClock(HostId host) const {
  if (host >= hosts_.size() || hosts_[host].wrong_spans < kSpansOfWrongClock) return std::nullopt;
  return hosts_[host].clock_error;
}

std::optional<PulseSpans::Joined> PulseSpans::Take(const Catalog& catalog, Micros now,
                                                   absl::FunctionRef<bool(ServiceId, SpanId)> trusts) {
  if (open_.empty() || (bytes_ <= kMostOpenBytes && IsAwaited(open_.begin()->first, now)))
    return std::nullopt;
  auto node = open_.extract(open_.begin());
  const SpanId span = last_taken_ = node.key();
  std::vector<Part>& parts = node.mapped().parts;
  bytes_ -= node.mapped().bytes;
  std::erase_if(void_until_, [&](const auto& entry) { return entry.second < span; });
  std::ranges::sort(parts, {}, &Part::host);
  LeaveOutWrongClocks(parts);

  Joined joined{.span = span, .trials = std::vector<PulseTrials>(catalog.service_count())};
  std::vector<std::vector<std::pair<std::string_view, Turnout*>>> logs(catalog.service_count());
  std::vector<bool> known(catalog.host_count());
  for (HostId id = 0; id < known.size(); ++id)
    known[id] = HostAt(id).tested < SpanStart(span) - kLongestUntestedHolding;
  for (Part& part : parts) {
    known[part.host] = true;
    std::map<ServiceId, Turnout>& turnouts = hosts_[part.host].turnouts;
    if (turnouts.size() > 2 * catalog.ServicesOn(part.host).size()) turnouts.clear();
    for (pb::HostPulses::Instance& instance : part.instances) {
      if (!trusts(instance.service(), span)) continue;
      if (!instance.log().empty())
        logs[instance.service()].emplace_back(instance.log(), &turnouts[instance.service()]);
      if (!instance.sums().empty() && shard_.Has(instance.service()))
        joined.sums[instance.service()].push_back(std::move(*instance.mutable_sums()));
    }
  }
  for (ServiceId id = 0; id < logs.size(); ++id) {
    if (!logs[id].empty() && !void_until_.contains(id) &&
        std::ranges::all_of(catalog.HostsOf(id), [&](HostId host) { return known[host]; }))
      joined.trials[id] = JoinLogs(logs[id]);
  }
  return joined;
}

}  // namespace ripplemap
