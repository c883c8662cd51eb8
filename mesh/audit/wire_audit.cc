#include "mesh/audit/wire_audit.h"

#include <fmt/format.h>

#include <algorithm>

namespace ripplemesh {
namespace {

using ripplemap::kMillisecond;
using ripplemap::kMinute;

constexpr Micros kLongestHold = 5 * kMillisecond;
constexpr int64_t kRequestsForEachHold = 50;

uint32_t SequenceLength(const Segment& segment) {
  return segment.payload_bytes + (segment.syn ? 1 : 0) + (segment.fin ? 1 : 0);
}

int64_t CountBetween(const std::vector<Micros>& sorted, Micros first, Micros last) {
  return std::ranges::upper_bound(sorted, last) - std::ranges::lower_bound(sorted, first);
}

// `stalls` are in order of their starts.
Micros StalledDuring(const std::vector<Stall>& stalls, const WireHold& hold) {
  Micros total = 0;
  Micros counted_until = hold.from;
  for (const Stall& stall : stalls) {
    const Micros until = std::min(stall.until, hold.until);
    total += std::max<Micros>(0, until - std::max(stall.from, counted_until));
    counted_until = std::max(counted_until, until);
  }
  return total;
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

}  // namespace

bool WireReport::PromisesKept() const {
  return unexplained_overruns + held_twice + over_budget + retransmitted + out_of_order + unfinished == 0;
}

std::string WireReport::ToString() const {
  std::string text = fmt::format(
      "requests: {}\nstart holds: {}\nreply holds: {}\nhighest share held: {:.4f}%; holds over budget: {}\n"
      "held twice: {}; retransmitted: {}; out of order: {}; held requests with either: {}; unfinished: "
      "{}\nover 5 ms: {}, unexplained: {}\n",
      requests, Summary(holds, false), Summary(holds, true), 100 * highest_share, over_budget, held_twice,
      retransmitted, out_of_order, disturbed_holds, unfinished, overruns.size(), unexplained_overruns);
  for (const WireHold& hold : overruns) {
    text += fmt::format("  {} held {} us at {}, with the machine stalled for {} us of it\n",
                        hold.reply ? "reply" : "start", hold.length(), hold.from, hold.stalled);
  }
  return text;
}

void WireAudit::AddFromClientSide(const Segment& segment) {
  auto found = latest_.find({segment.from, segment.to});
  if (segment.syn && !segment.ack &&
      (found == latest_.end() || exchanges_[found->second].syn.sequence != segment.sequence)) {
    found = latest_.insert_or_assign({segment.from, segment.to}, exchanges_.size()).first;
    exchanges_.push_back({.syn = segment, .handshake = {.from = segment.time}});
  }
  const bool from_client = found != latest_.end();
  if (!from_client) found = latest_.find({segment.to, segment.from});
  if (found == latest_.end()) return;  // older than the capture

  Exchange& exchange = exchanges_[found->second];
  exchange.ended |= segment.fin || segment.rst;
  // A server that still has an old connection from that port answers a SYN with a bare ACK. The hold is over
  // then, though the client waits some kernel ticks before it tries again.
  const bool bare_ack = !segment.rst && SequenceLength(segment) == 0;
  if (!from_client && bare_ack && !exchange.handshake.answer) exchange.handshake.answer = segment;
  if (segment.rst || SequenceLength(segment) == 0) return;
  exchange.disturbed |=
      !IsInOrder(segment, from_client ? exchange.next_from_client : exchange.next_from_server);
  Wait& wait = segment.syn ? exchange.handshake : exchange.reply;
  if (segment.syn && !from_client && !exchange.reply.answer) exchange.reply.from = segment.time;
  if (wait.answer) return;
  if (!from_client) {
    wait.answer = segment;
  } else if (!segment.syn) {
    wait.from = segment.time;
  }
}

bool WireAudit::IsInOrder(const Segment& segment, std::optional<uint32_t>& next) {
  const auto ahead = static_cast<int32_t>(segment.sequence - next.value_or(segment.sequence));
  if (ahead < 0) {
    ++retransmitted_;
    return false;
  }
  out_of_order_ += ahead > 0 ? 1 : 0;
  next = segment.sequence + SequenceLength(segment);
  return ahead == 0;
}

void WireAudit::AddDetour(const Segment& segment) {
  if (SequenceLength(segment) == 0) return;
  const SegmentId id(segment.from, segment.to, segment.sequence);
  detours_.try_emplace(id, Detour{.first = segment.time}).first->second.last = segment.time;
}

std::optional<WireAudit::Detour> WireAudit::Detoured(const Segment& segment) const {
  const auto found = detours_.find({segment.from, segment.to, segment.sequence});
  return found == detours_.end() ? std::nullopt : std::optional(found->second);
}

void WireAudit::FindHolds(WireReport& report) const {
  for (const Exchange& exchange : exchanges_) {
    const Wait& handshake = exchange.handshake;
    const Wait& reply = exchange.reply;
    const bool start_held = handshake.answer && Detoured(exchange.syn);
    const bool reply_held = reply.answer && Detoured(*reply.answer);
    const auto add = [&](const Wait& wait, const Segment& held) {
      const Micros from = holds_begin_ == HoldsBegin::kAtTheDetour ? Detoured(held)->first : wait.from;
      report.holds.push_back({exchange.syn.to, !held.syn, from, wait.answer->time, wait.from});
      report.holds.back().clock_step = held.clock_step;
    };
    if (start_held) add(handshake, exchange.syn);
    if (reply_held) add(reply, *reply.answer);
    const bool repeat_held = start_held && Detoured(exchange.syn)->last > handshake.answer->time;
    report.held_twice += repeat_held || (start_held && reply_held) ? 1 : 0;
    report.disturbed_holds += (start_held || reply_held) && exchange.disturbed ? 1 : 0;
    report.unfinished += reply.answer && exchange.ended ? 0 : 1;
  }
  std::ranges::sort(report.holds, {}, &WireHold::from);
}

// A hold's moment is known only to lie within its wait, so the requests seen by then are counted to the
// wait's end, and the holds to its start. The last 60 s are real ones, whatever the time of day does.
void WireAudit::CheckBudgets(WireReport& report) const {
  struct Times {
    std::vector<Micros> seen;
    std::vector<Micros> held;
  };
  constexpr int64_t kAnyMinute = -1;
  std::map<std::pair<SocketName, int64_t>, Times> by_minute;
  for (const Exchange& exchange : exchanges_) {
    for (const int64_t minute : {kAnyMinute, exchange.syn.TimeOfDay() / kMinute}) {
      by_minute[{exchange.syn.to, minute}].seen.push_back(exchange.syn.time);
    }
  }
  for (auto& [key, times] : by_minute) std::ranges::sort(times.seen);
  for (WireHold& hold : report.holds) {
    bool over = false;
    for (const int64_t minute : {kAnyMinute, (hold.from + hold.clock_step) / kMinute}) {
      Times& times = by_minute[{hold.server, minute}];
      times.held.push_back(hold.from);
      const Micros since = minute == kAnyMinute ? hold.from - kMinute : 0;
      const int64_t holds = CountBetween(times.held, since, hold.from);
      const int64_t requests = CountBetween(times.seen, since, hold.until);
      over |= holds * kRequestsForEachHold > requests;
      hold.share = std::max(hold.share, static_cast<double>(holds) / static_cast<double>(requests));
    }
    report.highest_share = std::max(report.highest_share, hold.share);
    report.over_budget += over ? 1 : 0;
  }
}

WireReport WireAudit::Report(std::vector<Stall> stalls) const {
  WireReport report{
      .requests = exchanges_.size(), .retransmitted = retransmitted_, .out_of_order = out_of_order_};
  FindHolds(report);
  CheckBudgets(report);
  std::ranges::sort(stalls, {}, &Stall::from);
  for (WireHold& hold : report.holds) {
    if (hold.length() <= kLongestHold) continue;
    hold.stalled = StalledDuring(stalls, hold);
    report.overruns.push_back(hold);
    report.unexplained_overruns += hold.length() - hold.stalled > kLongestHold ? 1 : 0;
  }
  return report;
}

}  // namespace ripplemesh
