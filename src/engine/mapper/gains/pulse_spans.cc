#include "engine/mapper/gains/pulse_spans.h"

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <utility>

#include "engine/pulse/wire.h"
#include "engine/span/believed_span.h"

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
// For a shard that has stopped, or is being moved.
constexpr Micros kLongestWaitForTrials = 30 * kSecond;

using PackedLogs = std::vector<std::pair<std::string_view, Turnout*>>;

auto TurnoutsOf(PulseTrials& trials) {
  return std::array{&trials.turnout, &trials.absent, &trials.least_turnout};
}

// Adds nothing if the logs give no trials, as when one can't be read.
void AddJoined(ServiceId service, const PackedLogs& packed, pb::JoinedLogs& all_services) {
  std::deque<PulseLog> logs;
  std::vector<const PulseLog*> all;
  std::vector<Turnout*> turnouts;
  for (const auto& [bytes, turnout] : packed) {
    std::optional<PulseLog> log = UnpackLog(bytes);
    all.push_back(log ? &logs.emplace_back(*std::move(log)) : nullptr);
    turnouts.push_back(turnout);
  }
  const std::optional<PulseLog> joined = JoinLogs(all);
  if (!joined) return;
  PulseTrials trials{.requests = static_cast<double>(joined->requests)};
  if (joined->odds != 0) Turnout::SumUp(all, turnouts, trials);
  for (const double* turnout : TurnoutsOf(trials)) all_services.add_turnouts(static_cast<float>(*turnout));
  const std::string log = packed.size() == 1 ? std::string(packed[0].first) : Pack(*joined);
  all_services.add_services(service);
  all_services.add_sizes(log.size());
  all_services.mutable_logs()->append(log);
}

void ReadTrials(const pb::JoinedLogs& joined, absl::FunctionRef<bool(ServiceId)> wanted,
                std::vector<PulseTrials>& trials) {
  std::string_view rest = joined.logs();
  for (int i = 0; i < std::min(joined.services_size(), joined.sizes_size()); ++i) {
    const std::string_view bytes = rest.substr(0, joined.sizes(i));
    rest.remove_prefix(bytes.size());
    if (joined.services(i) >= trials.size() || !wanted(joined.services(i))) continue;
    const std::optional<PulseLog> log = UnpackLog(bytes);
    if (!log) continue;
    const auto turnouts = TurnoutsOf(trials[joined.services(i)] = TrialsOf(std::array{&*log}));
    int next = i * static_cast<int>(turnouts.size());
    for (double* turnout : turnouts) *turnout = next < joined.turnouts_size() ? joined.turnouts(next++) : 0;
  }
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
  if (report.span() <= last_closed_ || !has_clock) return;
  Part part{
      .host = report.host(),
      .clock_ahead = std::clamp<Micros>(report.pulses().clock_ahead_us(), -kFarthestClock, kFarthestClock)};
  size_t bytes = sizeof part;
  for (const pb::HostPulses::Instance& instance : report.pulses().instances()) {
    if (!instance.sums().empty())
      AddSums(report.span(), report.host(), instance.service(), instance.sums(), now);
    if (!instance.log().empty()) part.logs.emplace_back(instance.service(), instance.log());
    bytes += sizeof instance + instance.log().size();
  }
  if (Open* open = Reserve(report.span(), bytes, now)) open->parts.push_back(std::move(part));
}

PulseSpans::Open* PulseSpans::Reserve(SpanId span, size_t bytes, Micros now) {
  if (span <= last_taken_ || span > LastBelievedSpan(now)) return nullptr;
  Open& open = open_[span];
  open.bytes += bytes;
  bytes_ += bytes;
  return &open;
}

void PulseSpans::AddSums(SpanId span, HostId host, ServiceId service, std::string sums, Micros now) {
  if (!shard_.Has(service)) return;
  if (Open* open = Reserve(span, sums.size(), now))
    open->sums.emplace(std::pair(service, host), std::move(sums));
}

void PulseSpans::AddTrials(const std::string& bytes, Micros now) {
  pb::JoinedLogs logs;
  if (!logs.ParseFromString(bytes) || logs.shard() >= shard_.count || logs.shard() == shard_.index) return;
  last_told_[logs.shard()] = logs.span();
  if (Open* open = Reserve(logs.span(), bytes.size(), now)) open->logs.try_emplace(logs.shard(), logs);
}

void PulseSpans::Await(HostId host, SpanId last_span, Micros now) {
  HostAt(host) = {.last_span = last_span, .heard = now, .tested = now};
}

void PulseSpans::Void(ServiceId service, SpanId until) { void_until_[service] = until; }

void PulseSpans::RestartAfter(SpanId span) {
  last_taken_ = last_closed_ = span;
  last_told_.clear();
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
  if (parts.empty()) return;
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

pb::JoinedLogs PulseSpans::JoinOwnLogs(const Catalog& catalog, SpanId span, const std::vector<Part>& parts) {
  std::map<ServiceId, PackedLogs> logs;
  std::vector<bool> reported(catalog.host_count());
  for (const Part& part : parts) {
    reported[part.host] = true;
    std::map<ServiceId, Turnout>& turnouts = hosts_[part.host].turnouts;
    if (turnouts.size() > 2 * catalog.ServicesOn(part.host).size()) turnouts.clear();
    for (const auto& [service, log] : part.logs) {
      if (shard_.Has(service)) logs[service].emplace_back(log, &turnouts[service]);
    }
  }
  const auto is_known = [&](HostId host) {
    return reported[host] || host >= hosts_.size() ||
           hosts_[host].tested < SpanStart(span) - kLongestUntestedHolding;
  };
  pb::JoinedLogs joined;
  joined.set_shard(shard_.index);
  joined.set_span(span);
  for (const auto& [id, packed] : logs) {
    if (void_until_.contains(id) || !std::ranges::all_of(catalog.HostsOf(id), is_known)) continue;
    AddJoined(id, packed, joined);
  }
  return joined;
}

std::vector<std::string> PulseSpans::Close(const Catalog& catalog, Micros now) {
  std::vector<std::string> for_others;
  size_t open_bytes = bytes_;
  for (auto& [span, open] : open_) {
    const bool has_room = std::exchange(open_bytes, open_bytes - open.bytes) <= kMostOpenBytes;
    if (open.closed_at) continue;
    if (span > last_closed_ && has_room && IsAwaited(span, now)) break;
    // Sums and trials can come ahead of the reports, which a shard that has just started has yet to get.
    if (open.parts.empty() && has_room && span >= SpanOf(now - kLongestWait)) continue;
    open.closed_at = now;
    last_closed_ = std::max(last_closed_, span);
    std::erase_if(void_until_, [first = span](const auto& entry) { return entry.second < first; });
    std::ranges::sort(open.parts, {}, &Part::host);
    LeaveOutWrongClocks(open.parts);
    const pb::JoinedLogs& own = open.logs[shard_.index] = JoinOwnLogs(catalog, span, open.parts);
    if (shard_.count > 1) for_others.push_back(own.SerializeAsString());
  }
  return for_others;
}

std::optional<PulseSpans::Joined> PulseSpans::Take(const Catalog& catalog, Micros now, const Wants& wants) {
  if (open_.empty() || open_.begin()->first > last_closed_) return std::nullopt;
  const SpanId span = open_.begin()->first;
  const Micros closed_for = std::abs(now - open_.begin()->second.closed_at.value_or(0));
  const uint32_t told =
      std::ranges::count_if(last_told_, [&](const auto& last) { return last.second >= span; });
  if (closed_for < wants.closed_for + (told + 1 == shard_.count ? 0 : kLongestWaitForTrials))
    return std::nullopt;
  Open open = std::move(open_.extract(span).mapped());
  bytes_ -= open.bytes;
  last_taken_ = span;

  Joined joined{.span = span, .trials = std::vector<PulseTrials>(catalog.service_count())};
  const auto is_wanted = [&](ServiceId id) {
    return (shard_.Has(id) || wants.reads(id)) && wants.trusts(id, span);
  };
  for (const auto& [shard, logs] : open.logs) ReadTrials(logs, is_wanted, joined.trials);
  for (auto& [instance, sums] : open.sums) {
    const auto [service, host] = instance;
    if (service < catalog.service_count() && wants.trusts(service, span) &&
        std::ranges::binary_search(open.parts, host, {}, &Part::host))
      joined.sums[service].push_back(std::move(sums));
  }
  return joined;
}

}  // namespace ripplemap
