#include "engine/analyzer/timeline.h"

#include <boost/sort/spreadsort/integer_sort.hpp>
#include <cmath>
#include <numeric>

#include "engine/analyzer/reply_join.h"
#include "engine/span/pool_memory.h"
#include "engine/span/scatter.h"

namespace ripplemap {
namespace {

// Records further than this from the span's middle one are from across a jump of the clock.
constexpr Micros kFurthestRecord = 2 * kMinute;
// With fewer records, the first and the last say little about where the span begins and ends.
constexpr size_t kRecordsToFindEdges = 500;
constexpr size_t kRecordsToFindTick = 50;
// The least time for a call to come back unseen: from a host with a pooled connection to this one, and
// from any other host, which takes one more hop.
constexpr Offset kReturnDirectly = 200;
constexpr Offset kReturnThroughAnother = 500;
// A local client that closes this soon after the first reply has had no time to make another call.
constexpr Offset kPromptClose = 250;
constexpr Offset kLongAfterReply = 5000;

void SortByStart(std::vector<Connection>& connections) {
  boost::sort::spreadsort::integer_sort(
      connections.begin(), connections.end(),
      [](const Connection& connection, unsigned shift) { return connection.start >> shift; },
      [](const Connection& a, const Connection& b) {
        return std::tie(a.start, a.service, a.peer, a.client_port) <
               std::tie(b.start, b.service, b.peer, b.client_port);
      });
}

uint32_t TagOf(const Connection& connection, HostId client, HostId server) {
  return static_cast<uint32_t>(
      Scatter(Scatter(PairOf(client, server)) + PairOf(connection.service, connection.client_port)));
}

Offset Lingering(const HostFacts& facts, PairKey flow, Offset tick) {
  const auto found = facts.paths.find(flow);
  if (found == facts.paths.end()) return kNever;
  const Path& path = found->second;
  if (path.usual_us <= kPromptClose + static_cast<float>(tick) / 2) return 0;
  return static_cast<Offset>(std::max(path.slow_us, 2 * path.usual_us));
}

void LearnTick(const std::vector<Connection>& connections, Micros& tick) {
  for (const Connection& connection : connections) {
    if (tick == 1) return;
    tick = std::gcd(tick, connection.start);
  }
}

Offset MedianHold(const std::vector<ReplyTrial>& trials) {
  std::vector<Offset> holds;
  holds.reserve(trials.size());
  for (const ReplyTrial& trial : trials) holds.push_back(trial.coin.hold_us);
  const auto middle = holds.begin() + static_cast<ptrdiff_t>(holds.size() / 2);
  std::ranges::nth_element(holds, middle);
  return *middle;
}

void LearnPooled(const HostSpan& span, HostFacts& facts) {
  const Micros now = SpanStart(span.span);
  for (const OtherTraffic& other : span.other) {
    if (other.kind == OtherTraffic::Kind::kOpen && other.inbound)
      facts.pooled_from.try_emplace(other.peer, now, now).first->second.second = now;
  }
  absl::erase_if(facts.pooled_from, [&](const auto& seen) {
    return !PoolRemembered(seen.second.first, seen.second.second, now);
  });
}

}  // namespace

Timeline::Timeline(HostSpan& span, HandshakeOf handshakes, HostFacts& facts) {
  LearnPooled(span, facts);
  SortByStart(span.inbound);
  SortByStart(span.outbound);
  const auto& longer = span.inbound.size() > span.outbound.size() ? span.inbound : span.outbound;
  const Micros middle = longer.empty() ? 0 : longer[longer.size() / 2].start;
  Micros tick = 0;
  for (std::vector<Connection>* list : {&span.inbound, &span.outbound}) {
    std::erase_if(*list,
                  [&](const Connection& one) { return std::abs(one.start - middle) > kFurthestRecord; });
    LearnTick(*list, tick);
  }
  // A few records may all fall on round times by chance, and many show that the clock has changed.
  facts.tick = longer.size() >= kRecordsToFindTick ? tick : std::gcd(tick, facts.tick);
  tick_ = static_cast<Offset>(std::clamp<Micros>(facts.tick, 1, kSecond));
  base_ = middle - (kFurthestRecord / tick_ + 1) * tick_;
  if (longer.size() >= kRecordsToFindEdges) {
    first_ = OffsetOf(longer.front().start);
    last_ = OffsetOf(longer.back().start);
  }
  LayOutRequests(span, handshakes, facts);
  LayOutCalls(span, facts);
  for (const Call& call : calls_.all()) {
    if (call.reply_coin.flipped()) reply_trials_.push_back(&call);
  }
  kept_open_.resize(channel_count());
  for (const auto& [flow, path] : facts.paths) {
    if (SecondOf(flow) != kNoHost &&
        path.usual_us > static_cast<float>(handshakes(SecondOf(flow)) + kLongAfterReply))
      kept_open_[facts.channels.Of(FirstOf(flow))] = true;
  }
  replies_.Build(calls_.all(), [](const Call& call) { return call.end; });
  answers_.Build(requests_.all(), [](const Request& request) { return request.answered(); });
  local_answers_.Build(requests_.all(), [](const Request& one) { return one.local ? one.end : kNever; });
  if (!span.reply_trials.empty()) reply_hold_ = MedianHold(span.reply_trials);
}

Offset Timeline::EndOf(const Connection& connection) const {
  if (connection.duration_us > kFurthestRecord) return kNever;
  return OffsetOf(connection.start + connection.duration_us);
}

// A request arrives one round trip after its connection starts. Starts from far hosts are moved to where
// they would be had they come from a near one, so that all share one lag law.
void Timeline::LayOutRequests(const HostSpan& span, HandshakeOf handshakes, HostFacts& facts) {
  std::vector<Request> requests;
  requests.reserve(span.inbound.size());
  for (const Connection& connection : span.inbound) {
    Request request{OffsetOf(connection.start), EndOf(connection), facts.services.Of(connection.service),
                    connection.coin, connection.reply_held};
    request.client = connection.peer;
    request.tag = TagOf(connection, connection.peer, span.host);
    if (connection.peer == span.host) {
      request.local = true;
      request.lingers = Lingering(facts, PairOf(connection.service, span.host), tick_);
    } else if (connection.peer != kNoHost) {
      request.handshake = TickOf(static_cast<Offset>(handshakes(connection.peer)));
      request.start += request.handshake;
    }
    requests.push_back(request);
  }
  if (!std::ranges::is_sorted(requests, {}, &Request::start)) {
    std::ranges::stable_sort(requests, {}, &Request::start);
  }
  busy_until_.reserve(requests.size());
  by_service_.resize(facts.services.size());
  Offset busy_until = 0;
  for (const Request& request : requests) {
    busy_until = std::max(busy_until, request.end);
    busy_until_.push_back(busy_until);
    if (request.lingers != kNever) by_service_[request.service].push_back(request);
  }
  requests_ = Stream(std::move(requests));
}

void Timeline::LayOutCalls(HostSpan& span, HostFacts& facts) {
  calls_can_return_ = facts.pooled_from.size() > facts.pooled_from.count(span.host);
  std::vector<Call> calls;
  calls.reserve(span.outbound.size());
  for (const Connection& connection : span.outbound) {
    Call call{OffsetOf(connection.start), EndOf(connection), facts.channels.Of(connection.service)};
    call.local = connection.peer == span.host;
    call.tag = TagOf(connection, span.host, connection.peer);
    if (calls_can_return_) {
      const bool directly = connection.peer != span.host && facts.pooled_from.contains(connection.peer);
      // A return that is direct may fall within the same tick. One with another hop seldom can.
      call.returns_unseen = directly ? TickOf(call.start + kReturnDirectly)
                                     : call.start + std::max(kReturnThroughAnother, tick_);
    }
    calls.push_back(call);
  }
  JoinReplyTrials(span, calls, facts.paths);
  if (tick_ > 1) {
    uint64_t serial = Scatter(span.span);
    for (Call& call : calls) call.start += static_cast<Offset>(Scatter(++serial) % tick_);
    std::ranges::stable_sort(calls, {}, &Call::start);
  }
  std::vector<size_t> sizes(facts.channels.size());
  for (const Call& call : calls) ++sizes[call.channel];
  std::vector<std::vector<Call>> by_channel(sizes.size());
  for (Slot channel = 0; channel < sizes.size(); ++channel) by_channel[channel].reserve(sizes[channel]);
  for (const Call& call : calls) by_channel[call.channel].push_back(call);
  by_channel_.reserve(sizes.size());
  for (std::vector<Call>& channel : by_channel) by_channel_.emplace_back(std::move(channel));
  calls_ = Stream(std::move(calls));
}

bool Timeline::AnyAnswer(Offset from, Offset until) const {
  constexpr size_t kMostInFlight = 256;
  const size_t started = requests_.all().size() - requests_.From(until).size();
  return std::ranges::any_of(
      requests_.all().first(started).last(std::min(started, kMostInFlight)), [&](const Request& request) {
        // The end is a round trip late if the client closed first.
        return (request.end >= from && request.end <= until) ||
               (request.end - request.handshake >= from && request.end - request.handshake <= until);
      });
}

bool Timeline::EndsWithAnother(const Call& call, Offset since) const {
  for (const Call& other : CallsTo(call.channel).From(since)) {
    if (other.start > call.end) break;
    if (other.tag != call.tag && std::abs(other.end - call.end) < kTogether) return true;
  }
  return false;
}

bool Timeline::AnyRequestInFlight(Offset time) const {
  const size_t started = busy_until_.size() - requests_.From(time + 1).size();
  return started > 0 && busy_until_[started - 1] >= time;
}

}  // namespace ripplemap
