#include "mesh/sim/traffic/thread_links.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <tuple>

#include "engine/span/scatter.h"

namespace ripplemesh::sim {
namespace {

using ripplemap::CallTrace;
using ripplemap::Offset;
using ripplemap::Witness;
using Kind = Deed::Kind;

// Fitted to real servers: the chances that a call is linked to a request, that it is then the wrong one, and
// that an answer's links close.
struct Rates {
  double listed;
  double strays;
  double closes;
};
constexpr std::array<Rates, kRuntimeNames.size()> kRates = {
    {{0.99, 0.001, 0.97}, {0.99, 0.002, 0.98}, {0.85, 0.03, 0.75}, {0, 0, 0}}};
// A guess: the share of misleading links whose witness is wrong as well.
constexpr double kWrongWitness = 0.01;
// Fitted too: a process has a timer with one of these periods.
constexpr std::array<Offset, 2> kTimerPeriods = {250'000, 1'000'000};
// An event loop is alone only if it has been so for as long as any hold.
constexpr Offset kQuietBefore = 3000;
constexpr Offset kTimerMargin = 5000;  // as in the agent

// A name is drawn before any coin on its message, so no coin changes these draws.
bool Happens(double chance, uint32_t name, uint64_t purpose) {
  return static_cast<double>(ripplemap::Scatter(purpose << 32 | name) >> 11) < chance * 0x1p53;
}

// On a multiplexed connection, a kernel can only take the replies in the order of the calls. The deeds must
// be in order of time.
void PairInOrder(std::span<Deed> deeds) {
  absl::flat_hash_map<uint32_t, std::vector<Deed*>> connections;
  for (Deed& deed : deeds) {
    if (deed.shared != Deed::kUnshared) connections[deed.shared].push_back(&deed);
  }
  std::vector<std::tuple<Offset, Offset, uint32_t>> replies;
  for (const auto& [link, calls] : connections) {
    replies.clear();
    for (const Deed* call : calls) replies.emplace_back(call->replied, call->end, call->reply);
    std::ranges::sort(replies);
    auto reply = replies.begin();
    for (Deed* call : calls) {
      call->waited &= call->reply == std::get<2>(*reply);
      std::tie(call->replied, call->end, call->reply) = *reply++;
    }
  }
}

class Linker {
 public:
  Linker(Runtime runtime, uint32_t owner, std::vector<CallTrace>& traces)
      : blocks_(runtime == Runtime::kThreads),
        rates_(kRates[static_cast<size_t>(runtime)]),
        owner_(owner),
        traces_(traces) {}

  void Link(std::span<Deed> deeds) {
    std::ranges::sort(deeds, {}, [](const Deed& d) { return std::tie(d.at, d.kind, d.answer, d.reply); });
    for (const Deed& deed : deeds) {
      moments_.push_back({deed.at, deed.answer});
      if (deed.end != deed.at) moments_.push_back({deed.end, deed.answer});
      if (deed.kind == Kind::kCall || deed.kind == Kind::kRequest) reads_.push_back(deed.end);
    }
    std::ranges::sort(moments_);
    std::ranges::sort(reads_);
    PairInOrder(deeds);
    std::vector<Step> steps = Attribute(deeds);
    std::ranges::stable_sort(steps, {}, &Step::answer);
    for (auto first = steps.begin(), end = first; first != steps.end(); first = end) {
      while (end != steps.end() && end->answer == first->answer) ++end;
      if (first->answer != Deed::kBackground) LinkRequest({first, end});
    }
  }

 private:
  // A deed, under the request that the links give it.
  struct Step : Deed {
    bool listed = false;
    bool strayed = false;
    bool on_path = false;
  };

  std::vector<Step> Attribute(std::span<const Deed> deeds) const {
    std::vector<Step> steps;
    uint32_t latest = Deed::kBackground;
    for (const Deed& deed : deeds) {
      Step& step = steps.emplace_back(Step{deed});
      if (deed.kind == Kind::kRequest) latest = deed.answer;
      if (deed.kind != Kind::kCall) continue;
      step.listed = Happens(rates_.listed, deed.reply, 1);
      if (latest == deed.answer || !Happens(rates_.strays, deed.reply, 2)) continue;
      step.answer = latest;
      step.strayed = true;
      step.waited = false;
    }
    return steps;
  }

  // Walks back from the answer. Of parallel calls, only the last to end is on the way.
  void MarkPath(std::span<Step> steps, Offset from) const {
    for (const Step* next = nullptr;;) {
      Step* last = nullptr;
      const auto rank = [&](const Step& step) {
        return std::pair(next != nullptr && step.kind == Kind::kCall && step.site == next->site, step.end);
      };
      for (Step& step : steps) {
        const bool stops = step.kind == Kind::kTick && !blocks_;
        if ((step.waited || stops) && !step.on_path && step.end <= from &&
            (last == nullptr || rank(step) > rank(*last)))
          last = &step;
      }
      if (last == nullptr || last->kind == Kind::kTick) return;
      last->on_path = true;
      from = last->at;
      next = last;
    }
  }

  void LinkRequest(std::span<Step> steps) {
    const auto answer = std::ranges::find(steps, Kind::kAnswer, &Step::kind);
    const Offset answered = answer == steps.end() ? CallTrace::kNever : answer->at;
    const bool closes = answer != steps.end() && Happens(rates_.closes, answer->answer, 3);
    if (closes) MarkPath(steps, answered);
    const bool has_tick = std::ranges::count(steps, Kind::kTick, &Step::kind) > 0;
    for (const Step& call : steps) {
      if (!call.listed) continue;
      CallTrace& trace = traces_.emplace_back(CallTrace{.owner = owner_,
                                                        .reply = call.reply,
                                                        .answer = call.answer,
                                                        .called = call.at,
                                                        .replied = call.replied,
                                                        .answered = answered,
                                                        .patience = PatienceOf(steps, call)});
      const auto [last_send, next_send] = TimeWork(steps, call, trace);
      const bool misleads = closes && call.end <= answered && !call.on_path &&
                            (call.strayed || (!blocks_ && IsLastRead(call.end, answered)));
      trace.closed = closes && (blocks_ || !has_tick || misleads);
      trace.worked_through = blocks_ && call.on_path && !has_tick && next_send == answered;
      if (answered < call.end) {
        trace.witness = Witness::kIgnored;
      } else if (call.on_path) {
        const Offset quiet_from = std::max(last_send, call.replied - kQuietBefore);
        const bool released = (blocks_ || IsAlone(call.answer, quiet_from, next_send)) &&
                              call.replied + trace.patience > answered + kTimerMargin;
        trace.witness = released ? Witness::kReleased : Witness::kLinked;
      } else if (misleads) {
        trace.witness = Happens(kWrongWitness, call.reply, 4) ? Witness::kReleased : Witness::kLinked;
      }
    }
  }

  static Offset PatienceOf(std::span<const Step> steps, const Step& call) {
    const uint64_t bits = ripplemap::Scatter(call.process);
    const Offset period = kTimerPeriods[bits % kTimerPeriods.size()];
    Offset patience = period - static_cast<Offset>(((bits >> 32) + call.replied) % period);
    for (const Step& step : steps) {
      if (step.kind == Kind::kTick && step.end > call.replied)
        patience = std::min(patience, step.end - call.replied);
    }
    return patience;
  }

  // Sets `resumed`, and returns the request's sends before and after the reply. A blocked thread takes
  // no part in the calls that it left to others.
  std::pair<Offset, Offset> TimeWork(std::span<const Step> steps, const Step& call, CallTrace& trace) const {
    Offset next_send = CallTrace::kNever;
    Offset last_send = call.at;
    trace.resumed = call.end;
    const auto runs = [&](Offset from, Offset until) {
      if (until > call.replied) trace.resumed = std::min(trace.resumed, std::max(from, call.replied));
    };
    for (const Step& step : steps) {
      if (step.kind == Kind::kCall && blocks_ && call.waited && !step.waited) continue;
      if (step.kind == Kind::kWork) runs(step.at, step.end);
      runs(step.at, step.at);
      runs(step.end, step.end);
      if (step.kind != Kind::kCall && step.kind != Kind::kAnswer) continue;
      if (step.at <= call.replied) last_send = std::max(last_send, step.at);
      if (step.at >= call.end) next_send = std::min(next_send, step.at);
    }
    return {last_send, next_send};
  }

  bool IsLastRead(Offset read, Offset before) const {
    const auto next = std::ranges::upper_bound(reads_, read);
    return next == reads_.end() || *next > before;
  }

  bool IsAlone(uint32_t answer, Offset from, Offset until) const {
    for (auto moment = std::ranges::lower_bound(moments_, std::pair(from, uint32_t{0}));
         moment != moments_.end() && moment->first <= until; ++moment) {
      if (moment->second != answer) return false;
    }
    return true;
  }

  const bool blocks_;
  const Rates rates_;
  const uint32_t owner_;
  std::vector<CallTrace>& traces_;
  std::vector<std::pair<Offset, uint32_t>> moments_;  // at which the process ran, and for which request
  std::vector<Offset> reads_;
};

}  // namespace

void LinkDeeds(std::span<Deed> deeds, Runtime runtime, uint32_t owner, std::vector<CallTrace>& traces) {
  if (runtime != Runtime::kOpaque) Linker(runtime, owner, traces).Link(deeds);
}

}  // namespace ripplemesh::sim
