#include "engine/analyzer/pool_openings.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <limits>

#include "engine/span/openings.h"
#include "engine/span/pool_memory.h"

namespace ripplemap {
namespace {

constexpr Micros kAlways = std::numeric_limits<Micros>::min();
// A request may start a call just after its answer.
constexpr Micros kAfterAnswer = 2 * kMillisecond;

using Times = absl::flat_hash_map<ServiceId, Micros>;

void KeepEarliest(Times& times, ServiceId service, Micros time) {
  Micros& kept = times.try_emplace(service, time).first->second;
  kept = std::min(kept, time);
}

void KeepLatest(Times& times, ServiceId service, Micros time) {
  Micros& kept = times.try_emplace(service, time).first->second;
  kept = std::max(kept, time);
}

Times HiddenSince(const HostSpan& span) {
  Times since;
  for (const OtherTraffic& other : span.other) {
    if (other.inbound && other.service != kNoService && other.kind != OtherTraffic::Kind::kOutside)
      since[other.service] = kAlways;
  }
  for (const Connection& request : span.inbound) {
    if (request.duration_us >= kLongerThanARequestUs) KeepEarliest(since, request.service, request.start);
  }
  return since;
}

template <typename Predicate>
std::vector<Connection> InOrderOfStart(const std::vector<Connection>& connections, Predicate wanted) {
  std::vector<Connection> chosen;
  std::ranges::copy_if(connections, std::back_inserter(chosen), wanted);
  std::ranges::sort(chosen, {}, &Connection::start);
  return chosen;
}

bool IsOpening(const Connection& call) {
  return call.duration_us >= kLongerThanARequestUs && call.peer != kNoHost;
}
bool IsAnswered(const Connection& request) { return request.duration_us != Connection::kStillOpen; }
Micros EndOf(const Connection& request) { return request.start + request.duration_us; }

Micros LastStart(const std::vector<Connection>& connections) {
  return connections.empty() ? 0 : std::ranges::max(connections, {}, &Connection::start).start;
}

// `last_answer` covers the requests that began up to `time`.
PoolOpenings OneOpening(Micros time, const Times& last_answer, const Times& hidden_since) {
  PoolOpenings opening{.count = 1};
  for (const auto& [service, answer] : last_answer) {
    if (answer + kAfterAnswer >= time) opening.in_flight[service] = 1;
  }
  for (const auto& [service, since] : hidden_since) {
    if (since <= time) opening.in_flight.try_emplace(service, 0);
  }
  return opening;
}

}  // namespace

void OpeningWatch::Read(const HostSpan& span, pb::HostReport& report) {
  Times hidden_since = std::exchange(hidden_since_, HiddenSince(span));
  for (const auto& [service, since] : hidden_since_) KeepEarliest(hidden_since, service, since);

  absl::btree_map<PairKey, PoolOpenings> pools;
  if (const std::vector<Connection> openings = InOrderOfStart(span.outbound, IsOpening); !openings.empty()) {
    const std::vector<Connection> requests = InOrderOfStart(span.inbound, IsAnswered);
    auto request = requests.begin();
    for (const Connection& opening : openings) {
      for (; request != requests.end() && request->start <= opening.start; ++request)
        KeepLatest(last_answer_, request->service, EndOf(*request));
      pools[PairOf(opening.service, opening.peer)].Add(OneOpening(opening.start, last_answer_, hidden_since));
    }
  }
  for (const auto& [flow, openings] : pools) openings.Store(flow, *report.add_openings());

  last_answer_.clear();
  const Micros last_start = LastStart(span.inbound);
  for (const Connection& request : span.inbound) {
    if (IsAnswered(request) && EndOf(request) + kAfterAnswer >= last_start)
      KeepLatest(last_answer_, request.service, EndOf(request));
  }
}

}  // namespace ripplemap
