#include "formats/records/relays.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "engine/span/sort_by_key.h"

namespace ripplemap {
namespace {

// These are choices. journal/connections-that-lead-back.md has what real programs gave.
constexpr size_t kMostBets = 16;
constexpr double kKeptOnLoss = 0.3;
constexpr double kAhead = 2;
constexpr double kWon = 30;
constexpr Offset kQuickestRelay = 20;
constexpr Offset kSlowestRelease = 5 * kMillisecond;
constexpr size_t kOneSummonsIn = 3;

using Connection = std::pair<uint32_t, uint16_t>;  // its client's place, and its port
constexpr uint32_t kNoClient = UINT32_MAX;

// A message that reached the server. A callee's reply has kNoClient.
struct Arrival {
  Offset at = 0;
  Connection from = {kNoClient, 0};
};

// One of the server's messages, with the last arrival before it if that was on another client's connection.
struct Departure {
  const Silence* silence = nullptr;
  Connection to;
  Arrival cause;

  bool is_long() const { return silence->unanswered() >= kLongSilence; }
  bool has_cause() const { return cause.from.first != kNoClient; }
  Offset delay() const { return silence->end - cause.at; }
};

// By rising time. It leaves out the prompt answers.
std::vector<Departure> FindDepartures(std::span<const Requests> clients,
                                      std::span<const ChannelRecord* const> calls, Offset until) {
  std::vector<Arrival> arrivals;
  for (uint32_t client = 0; client < clients.size(); ++client) {
    for (const Message& request : clients[client].record->requests)
      arrivals.push_back({request.at, {client, request.connection}});
  }
  for (const ChannelRecord* call : calls) {
    for (const Message& reply : call->replies) arrivals.push_back({.at = reply.at});
  }
  SortByKey(arrivals, &Arrival::at, &Arrival::at);
  arrivals.insert(arrivals.begin(), {.at = std::numeric_limits<Offset>::min()});
  std::vector<Departure> departures;
  for (uint32_t client = 0; client < clients.size(); ++client) {
    for (const Silence& silence : clients[client].silences) {
      if (silence.end >= until || silence.streamed || silence.may_greet) continue;
      Departure departure = {&silence, {client, silence.connection}};
      const Arrival& last = *std::prev(std::ranges::upper_bound(arrivals, silence.end, {}, &Arrival::at));
      if (last.from != departure.to) departure.cause = last;
      if (departure.is_long() || departure.has_cause()) departures.push_back(departure);
    }
  }
  const auto end = [](const Departure& one) { return one.silence->end; };
  SortByKey(departures, end, end);
  return departures;
}

// The time that lies within `delay` after one of the messages.
double TimeAfter(const std::vector<Message>& messages, Offset delay) {
  Micros covered = 0;
  for (size_t i = 0; i < messages.size(); ++i)
    covered += i + 1 < messages.size() ? std::min(delay, messages[i + 1].at - messages[i].at) : delay;
  return static_cast<double>(covered);
}

// The stake is spread over all clients that could have been the cause. Its mean return is 1 for a message at
// a random time.
double ReturnOn(const Departure& departure, std::span<const Requests> clients) {
  if (!departure.has_cause()) return kKeptOnLoss;
  const bool is_only_connection =
      std::ranges::all_of(clients[departure.to.first].record->requests,
                          [&](const Message& request) { return request.connection == departure.to.second; });
  const auto causes = static_cast<double>(clients.size() - is_only_connection);
  const std::vector<Message>& messages = clients[departure.cause.from.first].record->requests;
  const double chance = std::min(1.0, TimeAfter(messages, std::max(departure.delay(), kQuickestRelay)) /
                                          TimeAfter(messages, departure.silence->unanswered()));
  return kKeptOnLoss * (std::pow(chance, kKeptOnLoss - 1) + causes - 1) / causes;
}

bool ComeBack(std::span<const Departure> departures) {
  absl::flat_hash_map<Connection, uint32_t> summoned;  // by the connection that may be waiting for it
  size_t summonses = 0;
  size_t released = 0;
  for (const Departure& departure : departures) {
    if (!departure.has_cause()) continue;
    const auto awaited = summoned.find(departure.to);
    if (awaited != summoned.end() && awaited->second == departure.cause.from.first) {
      released += departure.delay() < kSlowestRelease;
      summoned.erase(awaited);
    } else if (departure.is_long() && 2 * departure.delay() < departure.silence->unanswered()) {
      summoned[departure.cause.from] = departure.to.first;
      ++summonses;
    }
  }
  return released > 0 && kOneSummonsIn * released >= summonses;
}

}  // namespace

Lead FindRelays(std::span<const Requests> clients, std::span<const ChannelRecord* const> calls) {
  Offset until = kWholeSpan;
  for (const Requests& client : clients) {
    if (!client.silences.empty()) until = std::min(until, client.record->recorded_until);
  }
  const std::vector<Departure> departures = FindDepartures(clients, calls, until);
  std::vector<Departure> longest;
  std::ranges::copy_if(departures, std::back_inserter(longest), &Departure::is_long);
  if (longest.empty()) return Lead::kUntimed;
  std::ranges::stable_sort(longest, std::greater(),
                           [](const Departure& one) { return one.silence->unanswered(); });
  double wealth = 1;
  double most = 0;
  for (const Departure& departure : std::span(longest).first(std::min(kMostBets, longest.size())))
    most = std::max(most, wealth *= ReturnOn(departure, clients));
  if (most < kWon) return most < kAhead ? Lead::kClient : Lead::kUnshown;
  return ComeBack(departures) ? Lead::kServer : Lead::kPassedOn;
}

}  // namespace ripplemap
