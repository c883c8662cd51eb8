#include "mesh/audit/wire_audit.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <span>
#include <utility>

#include "mesh/audit/sender_log.h"

namespace ripplemesh {
namespace {

using ripplemap::kMillisecond;
using ripplemap::kMinute;

constexpr Micros kLongestHold = 5 * kMillisecond;
constexpr Micros kRightBehind = 500;
// A packet that ends a hold has not waited, if the host takes no longer than this over it.
constexpr Micros kTimeToEndHold = 250;
constexpr int64_t kRequestsForEachHold = 50;
// By then any hold is overdue, and each packet that the host sends must end it.
constexpr Micros kOverdue = 3500;
// A CPU that resumes deals with its packets before it runs the probe.
constexpr Micros kTimeToWake = kMillisecond;
// The probe dates a stall up to 1 ms late, and the agent's thread needs a moment to leave the hold's CPU.
constexpr Micros kTimeToEnter = 1300;
// The probe dates a stall up to 1 ms late. A lost packet is not sent again before 4 ms.
constexpr Micros kTimeToHear = 1500;
constexpr size_t kListedResends = 20;

uint32_t SequenceLength(const Segment& segment) {
  return segment.payload_bytes + (segment.syn ? 1 : 0) + (segment.fin ? 1 : 0);
}

int64_t CountBetween(const std::vector<Micros>& sorted, Micros first, Micros last) {
  return std::ranges::upper_bound(sorted, last) - std::ranges::lower_bound(sorted, first);
}

std::string Summary(const std::vector<WireHold>& holds, bool reply) {
  std::vector<Micros> lengths;
  for (const WireHold& hold : holds) {
    if (hold.reply == reply) lengths.push_back(hold.length());
  }
  if (lengths.empty()) return "none";
  std::ranges::sort(lengths);
  return fmt::format("{}, median {} us, 99th percentile {} us, longest {} us", lengths.size(),
                     lengths[lengths.size() / 2], lengths[lengths.size() * 99 / 100], lengths.back());
}

// The longest that one CPU was stalled between the two times. The stalls of several don't add up.
Micros LongestStall(const std::vector<Stall>& stalls, Micros from, Micros until,
                    const std::optional<std::set<int>>& cpus = std::nullopt) {
  std::map<int, Micros> by_cpu;
  Micros longest = 0;
  for (const Stall& stall : stalls) {
    const Micros overlap = std::min(stall.until, until) - std::max(stall.from, from);
    if (overlap > 0 && (!cpus || cpus->contains(stall.cpu)))
      longest = std::max(longest, by_cpu[stall.cpu] += overlap);
  }
  return longest;
}

}  // namespace

Micros StalledDuring(const std::vector<Stall>& stalls, const WireHold& hold) {
  if (!hold.passed_over) return LongestStall(stalls, hold.from, hold.until);
  std::set<int> holders;
  for (const Stall& stall : stalls) {
    if (stall.until >= hold.released - kRightBehind && stall.until <= hold.until + kTimeToWake)
      holders.insert(stall.cpu);
  }
  return LongestStall(stalls, hold.from, hold.until, holders);
}

Micros StalledDespiteWatchdog(const std::vector<Stall>& stalls, const WireHold& hold,
                              std::optional<int> timer_cpu) {
  const auto may_have_timer = [&](int cpu) {
    return !timer_cpu || cpu % SenderLog::kCpuModulus == *timer_cpu;
  };
  std::set<int> entering;
  std::map<int, std::vector<Stall>> in_line;
  for (const Stall& stall : stalls) {
    if (stall.until <= hold.from || stall.from >= hold.moving) continue;
    if (may_have_timer(stall.cpu) && stall.from <= hold.from + kTimeToEnter &&
        stall.until + kRightBehind >= hold.moving)
      entering.insert(stall.cpu);
    in_line[stall.cpu].push_back(stall);
  }
  Micros longest = LongestStall(stalls, hold.from, hold.moving, entering);
  for (const auto& [one, its_stalls] : in_line) {
    for (const auto& [other, others_stalls] : in_line) {
      if (other <= one || !(may_have_timer(one) || may_have_timer(other))) continue;
      Micros together = 0;
      for (const Stall& stall : its_stalls) {
        together +=
            LongestStall(others_stalls, std::max(stall.from, hold.from), std::min(stall.until, hold.moving));
      }
      longest = std::max(longest, together);
    }
  }
  return std::min(longest + LongestStall(stalls, hold.moving, hold.until), StalledDuring(stalls, hold));
}

bool Resend::MayBeByHost() const {
  return held > 0 || again - needless_since - stalled_since > std::max(kTimeToHear, stalled_since);
}

bool WireReport::PromisesKept() const {
  return unexplained_overruns + held_twice + over_budget + resends.size() + out_of_order + unfinished == 0;
}

std::string WireReport::ToString() const {
  std::string text = fmt::format(
      "requests: {}\nrequest holds: {}\nreply holds: {}\nhighest share held: {:.4f}%; holds over budget: {}\n"
      "held twice: {}; retransmitted: {}; out of order: {}; held requests with either: {}; unfinished: "
      "{}\nover 5 ms: {}, unexplained: {}\n",
      requests, Summary(holds, false), Summary(holds, true), 100 * highest_share, over_budget, held_twice,
      resends.size(), out_of_order, disturbed_holds, unfinished, overruns.size(), unexplained_overruns);
  for (const WireHold& hold : overruns) {
    text += fmt::format("  {} held {} us at {}, with a CPU stalled for {} us of it\n",
                        hold.reply ? "reply" : "request", hold.length(), hold.from, hold.stalled);
  }
  for (const Resend& resend : std::span(resends).first(std::min(resends.size(), kListedResends))) {
    text += fmt::format(
        "  resent after {} us at {}, held for {} us, needless for {} us, with a CPU stalled for {} us\n",
        resend.again - resend.first, resend.again, resend.held, resend.again - resend.needless_since,
        resend.stalled);
  }
  return text;
}

WireAudit::Connection& WireAudit::ConnectionOf(const Segment& segment, bool from_client) {
  const Ends ends = from_client ? Ends(segment.from, segment.to) : Ends(segment.to, segment.from);
  std::list<Connection>& all = connections_[ends];
  if (segment.syn && !segment.ack && (all.empty() || all.back().syn != segment.sequence)) {
    all.push_back({.client = ends.first, .server = ends.second, .syn = segment.sequence});
  } else if (all.empty()) {
    all.push_back({.client = ends.first, .server = ends.second});  // older than the capture
  }
  return all.back();
}

bool WireAudit::IsNew(const Segment& segment, Connection& connection, bool from_client) {
  std::optional<uint32_t>& next = from_client ? connection.next_from_client : connection.next_from_server;
  if (segment.udp) return std::exchange(next, segment.sequence) != segment.sequence;
  const auto ahead = static_cast<int32_t>(segment.sequence - next.value_or(segment.sequence));
  if (ahead != 0) connection.disturbed.insert(connection.sightings.back().request);
  if (ahead < 0) {
    const auto last = std::ranges::find(connection.sightings.rbegin(), connection.sightings.rend(),
                                        from_client, &Sighting::from_client);
    Resend& resend = resends_.emplace_back(Resend{.first = last->time,
                                                  .again = segment.time,
                                                  .client = connection.client,
                                                  .needless_since = last->time});
    if (!from_client) {
      const uint32_t end = segment.sequence + SequenceLength(segment);
      const bool is_acknowledged =
          connection.acknowledged && static_cast<int32_t>(*connection.acknowledged - end) >= 0;
      resend.needless_since =
          std::min(is_acknowledged ? connection.acknowledged_at : segment.time, segment.time);
    }
  }
  out_of_order_ += ahead > 0 ? 1 : 0;
  if (ahead >= 0) next = segment.sequence + SequenceLength(segment);
  return ahead >= 0;
}

// A new connection's first request counts from its SYN.
void WireAudit::AddFromWire(const Segment& segment) {
  latest_packet_ = segment.time;
  const bool from_client = services_.contains(segment.to.port);
  if (!from_client) sent_by_host_.push_back(segment.time);
  Connection& connection = ConnectionOf(segment, from_client);
  connection.ended |= segment.fin || segment.rst;
  if (from_client && segment.ack &&
      std::exchange(connection.acknowledged, segment.acknowledged) != segment.acknowledged)
    connection.acknowledged_at = segment.time;
  const bool is_empty = segment.rst || SequenceLength(segment) == 0;
  // A server that still has an old connection from that port answers a SYN with a bare ACK. The hold is over
  // then, though the client waits some kernel ticks before it tries again.
  if (is_empty && (from_client || connection.next_from_server)) return;

  const Protocol& protocol = services_.at(connection.server.port);
  const auto latest_request = [&] {
    return std::max<int64_t>(0, connection.turns - (connection.syn ? protocol.handshake_turns + 1 : 0));
  };
  Sighting sighting{.time = segment.time,
                    .clock_step = segment.clock_step,
                    .sequence = segment.sequence,
                    .from_client = from_client};
  if (!is_empty && IsNew(segment, connection, from_client)) {
    if (from_client) {
      const int64_t before = latest_request();
      const uint32_t turns = segment.payload_bytes / protocol.request_bytes;
      connection.turns += turns;
      connection.overlaps |= turns > (connection.awaits_reply ? 0 : 1);
      connection.awaits_reply |= turns > 0;
      sighting.requests = segment.syn ? 1 : latest_request() - before;
    } else if (!segment.syn) {
      connection.awaits_reply = false;
      connection.answered = true;
    }
  }
  sighting.request = latest_request();
  connection.sightings.push_back(sighting);
}

void WireAudit::AddDetour(const Segment& segment) {
  if (SequenceLength(segment) == 0) return;
  const std::pair id(Ends(segment.from, segment.to), segment.sequence);
  if (segment.cut) {
    if (const auto [known, is_first] = in_line_.try_emplace(id, detours_.size()); is_first) {
      lanes_[segment.ifindex] = {.first = detours_.size(), .aboard = {id.first}};
      detours_.push_back({.copy = segment});
    } else {
      detours_[known->second].timer_fired = segment.time;
    }
  } else if (const auto held = in_line_.extract(id)) {
    Detour& detour = detours_[last_released_[id.first] = held.mapped()];
    detour.released = segment.time;
    detour.last = segment;
    detour.bytes = segment.payload_bytes;
  } else if (!AddRider(segment)) {
    AddFollower(segment);
  }
}

bool WireAudit::AddRider(const Segment& segment) {
  const Ends ends(segment.from, segment.to);
  const auto lane = lanes_.find(segment.ifindex);
  if (lane == lanes_.end() || !services_.contains(segment.to.port) ||
      !lane->second.aboard.insert(ends).second)
    return false;
  const Detour& first = detours_[lane->second.first];
  Detour rider{.copy = segment,
               .timer_fired = first.timer_fired,
               .released = segment.time,
               .last = segment,
               .bytes = segment.payload_bytes,
               .rides = true};
  rider.copy.time = first.copy.time;
  last_released_[ends] = detours_.size();
  detours_.push_back(rider);
  return true;
}

void WireAudit::AddFollower(const Segment& segment) {
  const auto found = last_released_.find({segment.from, segment.to});
  if (found == last_released_.end()) return;
  Detour& detour = detours_[found->second];
  if (detour.ended_by || segment.time > detour.last.time + kRightBehind) return;
  detour.filler |= detour.rides && segment.sequence == detour.copy.sequence;
  if (segment.sequence == detour.last.sequence && segment.sequence != detour.copy.sequence) {
    detour.ended_by = segment.sequence;
    detour.bytes -= detour.last.payload_bytes;
  } else {
    detour.last = segment;
    detour.bytes += segment.payload_bytes;
  }
}

// On loopback, a held SYN is first seen after its hold.
const WireAudit::Connection* WireAudit::ConnectionAt(const Ends& ends, Micros time) const {
  const auto found = connections_.find(ends);
  if (found == connections_.end()) return nullptr;
  const std::list<Connection>& all = found->second;
  const auto latest = std::find_if(all.rbegin(), all.rend(), [&](const Connection& connection) {
    return !connection.sightings.empty() && connection.sightings.front().time <= time;
  });
  return latest == all.rend() ? &all.front() : &*latest;
}

void WireAudit::FindHolds(WireReport& report) const {
  std::set<std::pair<const Connection*, int64_t>> held_requests;
  std::vector<Micros> sent = sent_by_host_;
  std::ranges::sort(sent);
  for (const Detour& detour : detours_) {
    const Segment& copy = detour.copy;
    const std::optional<Micros>& released = detour.released;
    if (detour.filler) continue;
    if (!released) {
      report.stranded +=
          copy.time < latest_packet_ - ripplemap::kSecond ? 1 : 0;  // or the capture ended first
      continue;
    }
    WireHold& hold = report.holds.emplace_back(WireHold{.reply = true,
                                                        .udp = copy.udp,
                                                        .from = copy.time,
                                                        .entered = copy.time,
                                                        .moving = detour.timer_fired.value_or(*released),
                                                        .released = *released,
                                                        .until = *released,
                                                        .clock_step = copy.clock_step,
                                                        .bytes = detour.bytes});
    hold.passed_over = CountBetween(sent, copy.time + kOverdue,
                                    std::max(copy.time + kOverdue - 1, *released - kRightBehind)) > 0;
    const Micros known_by = *released + (copy.syn ? kLongestHold : 0);
    const Connection* connection = ConnectionAt({copy.from, copy.to}, known_by);
    hold.reply = connection == nullptr;
    hold.client = hold.reply ? copy.to : copy.from;
    hold.server = hold.reply ? copy.from : copy.to;
    if (hold.reply) connection = ConnectionAt({copy.to, copy.from}, known_by);
    if (connection == nullptr) continue;  // a reply to one of the host's own calls
    // On loopback a rider is not seen before its hold, which is then taken to be as long as its lane's.
    for (const Sighting& seen :
         std::span(connection->sightings).first(detour.rides ? connection->sightings.size() : 0)) {
      if (!seen.from_client || seen.sequence != copy.sequence || seen.time < copy.time) continue;
      if (seen.time < *released) hold.from = seen.time;
      break;
    }

    int64_t request = 0;
    int64_t requests = 0;
    bool is_out = false;
    Micros waited_until = *released;
    for (const Sighting& seen : connection->sightings) {
      const bool is_it = seen.from_client != hold.reply && seen.sequence == copy.sequence;
      const bool ends_it = copy.syn ? !seen.from_client : is_it;
      if (ends_it && seen.time >= *released && !std::exchange(is_out, true)) hold.until = seen.time;
      if (is_it || (seen.from_client && seen.time <= hold.from)) request = seen.request;
      if (seen.from_client && seen.time <= hold.from) hold.requested = seen.time;
      if (seen.from_client && seen.sequence == detour.ended_by && seen.time + kTimeToEndHold > *released)
        waited_until = std::min(waited_until, seen.time);
      if (!hold.reply && (is_it || (seen.time > hold.from && seen.time < waited_until)))
        requests += seen.requests;
      if (is_out || seen.time > *released + ripplemap::kSecond) break;
    }
    hold.requests = std::max<int64_t>(requests, 1);
    report.disturbed_holds += connection->disturbed.contains(request) ? 1 : 0;
    if (hold.reply && connection->client.address == connection->server.address) continue;
    hold.payer = connection->server;
    const bool is_first = held_requests.emplace(connection, request).second;
    report.held_twice += is_first || connection->overlaps ? 0 : 1;
  }
  std::ranges::sort(report.holds, {}, &WireHold::from);
}

// The requests seen by a hold are counted to its end. The last 60 s are real ones, whatever the time of day
// does. An account with no name is that of the whole host.
void WireAudit::CheckBudgets(WireReport& report) const {
  struct Times {
    std::vector<Micros> seen;
    std::vector<Micros> held;
  };
  using Account = std::optional<SocketName>;
  constexpr int64_t kAnyMinute = -1;
  std::map<std::pair<Account, int64_t>, Times> by_minute;
  const auto count = [&](const Connection& connection) {
    for (const Sighting& seen : connection.sightings) {
      report.requests += seen.requests;
      for (const Account& account : {Account(connection.server), Account()}) {
        for (const int64_t minute : {kAnyMinute, (seen.time + seen.clock_step) / kMinute}) {
          std::vector<Micros>& times = by_minute[{account, minute}].seen;
          times.insert(times.end(), seen.requests, seen.time);
        }
      }
    }
    report.unfinished += !connection.syn || (connection.answered && connection.ended) ? 0 : 1;
  };
  for (const auto& [ends, all] : connections_) std::ranges::for_each(all, count);
  for (auto& [key, times] : by_minute) std::ranges::sort(times.seen);
  for (WireHold& hold : report.holds) {
    bool over = false;
    for (const Account& account : std::set{hold.payer, Account()}) {
      for (const int64_t minute : {kAnyMinute, (hold.from + hold.clock_step) / kMinute}) {
        Times& times = by_minute[{account, minute}];
        times.held.insert(times.held.end(), hold.requests, hold.from);
        const Micros since = minute == kAnyMinute ? hold.from - kMinute : 0;
        const int64_t holds = CountBetween(times.held, since, hold.from);
        const int64_t requests = CountBetween(times.seen, since, hold.until);
        over |= holds * kRequestsForEachHold > requests;
        if (account)
          hold.share = std::max(hold.share, static_cast<double>(holds) / static_cast<double>(requests));
      }
    }
    report.highest_share = std::max(report.highest_share, hold.share);
    report.over_budget += over ? 1 : 0;
  }
}

WireReport WireAudit::Report(const std::vector<Stall>& stalls) const {
  WireReport report{.resends = resends_, .out_of_order = out_of_order_};
  FindHolds(report);
  CheckBudgets(report);
  for (WireHold& hold : report.holds) {
    if (hold.length() <= kLongestHold) continue;
    hold.stalled = StalledDuring(stalls, hold);
    report.overruns.push_back(hold);
    report.unexplained_overruns += hold.length() - hold.stalled > kLongestHold ? 1 : 0;
  }
  for (Resend& resend : report.resends) {
    resend.stalled = LongestStall(stalls, resend.first, resend.again);
    resend.stalled_since = LongestStall(stalls, resend.needless_since, resend.again);
    for (const WireHold& hold : report.holds) {
      if (hold.client == resend.client && hold.from <= resend.again &&
          hold.until + kRightBehind >= resend.first)
        resend.held = hold.length();
    }
  }
  return report;
}

}  // namespace ripplemesh
