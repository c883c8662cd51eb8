#include "engine/depends/tracer.h"

#include <algorithm>
#include <utility>

#include "engine/budget/trial.h"

namespace ripplemap {
namespace {

constexpr int kNone = -1;
constexpr float kLongestGapUs = 4000;  // from an event to the call that it sets off
constexpr float kUsualGapUs = 250;
constexpr float kUsualGapInStepUs = 70;
constexpr size_t kMostCandidates = 12;
constexpr size_t kMostOpenToSearch = 8;
constexpr float kChanceOfSecondUse = 0.02;
constexpr float kFarLikelier = 20;
// A message that needs no reply seems to get one with the next call on its connection.
constexpr float kLongestOverrunUs = 25'000;
constexpr float kLeastShareToCarry = 0.1;
constexpr float kCostOfOverrun = 0.5;     // against that share
constexpr size_t kMostCounted = 100'000;  // then the habits are halved
// An input wakes an event loop, which then runs timers that it had rounded up to the next millisecond.
constexpr float kHasteUs = 1064;
constexpr float kTimingErrorUs = 128;
constexpr float kReachUs = int{kLongestHoldUs} + kTimingErrorUs;

enum Role : uint8_t { kArrival, kCall, kEarlyReply, kLastReply, kAnswer };

constexpr int kLongestRow = 7;

// `role` may also be a place in a row.
uint64_t KeyOf(ServiceId service, uint64_t role, ServiceId next = kNoService) {
  return (uint64_t{service} << 3 | role) << 32 | next;
}

// Half of the gaps are shorter than `usual`.
float Density(float gap, float usual) { return usual / ((gap + usual) * (gap + usual)); }

// An output that follows a held reply sooner than usual can't have waited for it. That allows for haste too.
// Counting on that costs the replies whose trace fails, so short work is taken for none.
float LeastOf(const auto& gaps) {
  constexpr size_t kFewest = 32;
  constexpr float kShareSooner = 0.05F;
  constexpr float kSlackUs = 100;
  constexpr float kShortestUs = 250;
  const float least = gaps.size() < kFewest ? 0 : gaps.Quantile(kShareSooner) - kSlackUs;
  return least < kShortestUs ? 0 : std::min(least, kHasteUs);
}

}  // namespace

class Tracer::Sweep {
 public:
  Sweep(Tracer& tracer, std::span<const Traced> traced)
      : tracer_(tracer), traced_(traced), nodes_(traced.size()), sequels_(traced.size()) {
    events_.reserve(2 * traced.size());
    for (int i = 0; i < std::ssize(traced); ++i) {
      const Exchange& exchange = *traced[i].exchange;
      if (exchange.end == Exchange::kNever || exchange.end <= exchange.start) continue;
      if (!traced[i].inbound) nodes_[i].least_work = tracer.work_[traced[i].service].least;
      events_.push_back({.at = exchange.start, .node = i, .role = traced[i].inbound ? kArrival : kCall});
      events_.push_back({.at = exchange.end, .node = i, .role = traced[i].inbound ? kAnswer : kLastReply});
    }
    std::ranges::stable_sort(events_, {}, &Event::at);
  }

  std::vector<Sequel> Run() && {
    for (size_t i = 0; i < events_.size(); ++i) Place(i);
    const std::vector<float> dead_ends = FindDeadEnds();
    for (size_t i = 0; i < events_.size(); ++i) {
      if (events_[i].role == kAnswer) FollowBack(events_[i].node, dead_ends);
      if (IsReply(events_[i])) LookBack(i);
    }
    FindOvertaken();
    FindNextOutputs();
    Learn();
    return std::move(sequels_);
  }

 private:
  struct Event {
    float at = 0;
    int node = 0;
    Role role = kArrival;
    bool used = false;  // a call has followed from it
    int cause = kNone;  // of a call: another event
    float weight = 0;   // of that guess
  };
  struct Node {
    int parent = kNone;  // whose input set off the call, or the request's answer
    int thread = kNone;  // the first of its forebears
    int input = kNone;   // its event
    int latest = kNone;  // of a thread: the node of its last input so far
    int in_row = 0;      // calls to the same callee that led up to it
    int pending = 0;     // calls that it set off, and that have no reply yet
    std::array<float, 2> last_replies = {-Exchange::kNever, -Exchange::kNever};  // to those
    float next_output_at = Exchange::kNever;  // of a thread, as the sweep goes back
    float least_work = 0;                     // that usually follows its reply
    float work = 0;                           // that did, on the way to the answer
    bool doubted = false;                     // it could have set off a call that was given to another
    bool carries = false;                     // it leads right up to the answer
    // Of the calls that follow from it:
    bool outlasts = false;
    bool ends_just_after = false;  // the answer, or another call that it could have set off
  };

  static bool IsReply(const Event& event) { return event.role == kEarlyReply || event.role == kLastReply; }
  static bool IsInput(const Event& event) { return event.role == kArrival || IsReply(event); }
  float InputAt(int node) const { return events_[nodes_[node].input].at; }
  ServiceId ServiceOf(const Event& event) const { return traced_[event.node].service; }

  float Chance(ServiceId service, Role role, ServiceId next) const {
    const auto count = [&](ServiceId of) {
      const auto found = tracer_.follows_.find(KeyOf(service, role, of));
      return found == tracer_.follows_.end() ? 0 : found->second;
    };
    return (count(next) + 0.2F) / (count(kNoService) + 1);
  }
  uint64_t PairOf(int call) const {
    return KeyOf(traced_[nodes_[call].parent].service, nodes_[call].in_row, traced_[call].service);
  }
  bool MayCarry(int call) const {
    const auto found = tracer_.carries_.find(PairOf(call));
    return !traced_[call].ignored && (found == tracer_.carries_.end() ||
                                      found->second.chosen >= kLeastShareToCarry * found->second.all);
  }

  void Place(size_t place) {
    Event& event = events_[place];
    Node& node = nodes_[event.node];
    if (event.role == kCall) return PlaceCall(place);
    if (event.role == kAnswer) {
      node.parent = node.latest;
      events_[nodes_[node.parent].input].used |= event.at - InputAt(node.parent) < kLongestGapUs;
      open_.erase(std::ranges::find(open_, event.node));
      return;
    }
    if (event.role == kArrival) {
      node.thread = event.node;
      open_.push_back(event.node);
    } else if (node.parent != kNone) {
      Node& parent = nodes_[node.parent];
      if (--parent.pending > 0) event.role = kEarlyReply;
      parent.last_replies = {event.at, parent.last_replies[0]};
    }
    node.input = static_cast<int>(place);
    nodes_[node.thread].latest = event.node;
  }

  void PlaceCall(size_t place) {
    Event& call = events_[place];
    Node& node = nodes_[call.node];
    Sequel& sequel = sequels_[call.node];
    sequel.crowd = static_cast<uint8_t>(std::min<size_t>(open_.size(), UINT8_MAX));
    ChooseCause(place);
    if (call.cause == kNone) call.cause = OnlyIdleInput();
    node.thread = call.node;
    if (call.cause == kNone) return;
    Event& cause = events_[call.cause];
    cause.used = true;
    node.parent = IsInput(cause) ? cause.node : nodes_[cause.node].parent;
    node.thread = nodes_[cause.node].thread;
    const auto may_call = [&](int request) {
      const Event& input = events_[nodes_[nodes_[request].latest].input];
      return request != node.thread && (!input.used || call.at - input.at < kLongestGapUs);
    };
    sequel.contested = sequels_[cause.node].contested ||
                       (open_.size() > 1 && traced_[call.node].exchange->overlaps) ||
                       open_.size() > kMostOpenToSearch || std::ranges::any_of(open_, may_call);
    if (node.parent == kNone) return;
    Node& parent = nodes_[node.parent];
    ++parent.pending;
    if (!traced_[node.parent].inbound) sequel.earlier = node.parent;
    if (traced_[node.parent].service == ServiceOf(call))
      node.in_row = std::min(parent.in_row + 1, kLongestRow);
    if (traced_[node.thread].inbound && traced_[node.thread].exchange->end > call.at)
      sequel.request = node.thread;
  }

  // A call follows from an input, or from another output of the same step.
  void ChooseCause(size_t place) {
    Event& call = events_[place];
    for (size_t i = place;
         i-- > 0 && place - i <= kMostCandidates && call.at - events_[i].at < kLongestGapUs;) {
      const Event& event = events_[i];
      Node& node = nodes_[event.node];
      const bool current = IsInput(event) ? nodes_[node.thread].latest == event.node
                                          : event.role == kAnswer || node.input == kNone;
      const bool fresh = current && !event.used;
      const float most = (fresh ? 1 : kChanceOfSecondUse) *
                         Density(call.at - event.at, IsInput(event) ? kUsualGapUs : kUsualGapInStepUs);
      if (most <= kChanceOfSecondUse * call.weight) continue;
      const float weight = most * Chance(ServiceOf(event), event.role, ServiceOf(call));
      node.doubted |= fresh && IsInput(event) && weight > kChanceOfSecondUse * call.weight;
      if (weight > call.weight) std::tie(call.weight, call.cause) = std::pair(weight, static_cast<int>(i));
    }
  }

  // After slow work, a call can still be placed if only one request can be at work.
  int OnlyIdleInput() const {
    if (open_.size() > kMostOpenToSearch) return kNone;
    int found = kNone;
    for (const int request : open_) {
      const int input = nodes_[nodes_[request].latest].input;
      if (events_[input].used || events_[input].role == kEarlyReply) continue;
      if (found != kNone) return kNone;
      found = input;
    }
    return found;
  }

  // The times of the inputs that end a step, and seem to set nothing off.
  std::vector<float> FindDeadEnds() const {
    std::vector<float> dead_ends;
    for (const Event& event : events_) {
      if (!event.used && (event.role == kArrival || event.role == kLastReply)) dead_ends.push_back(event.at);
    }
    return dead_ends;
  }

  // Whether another thread got a reply at nearly the same time.
  bool ComesWithOthers(int reply) const {
    const int thread = nodes_[events_[reply].node].thread;
    for (const int step : {-1, 1}) {
      for (int i = reply + step;
           i >= 0 && i < std::ssize(events_) && std::abs(events_[i].at - events_[reply].at) < kHasteUs;
           i += step) {
        if (IsReply(events_[i]) && nodes_[events_[i].node].thread != thread) return true;
      }
    }
    return false;
  }

  void FollowBack(int request, std::span<const float> dead_ends) {
    float next_at = traced_[request].exchange->end;
    ServiceId next_callee = kNoService;
    float widest = 0;  // gap
    bool broken = false;
    bool coincides = false;
    int later = Sequel::kNoCall;
    for (int call = nodes_[request].parent; call != request; call = nodes_[call].parent) {
      const float gap = nodes_[call].work = next_at - InputAt(call);
      widest = std::max(widest, gap);
      nodes_[call].carries = widest < kReachUs;
      Sequel& sequel = sequels_[call];
      sequel.critical = true;
      sequel.has_later = next_callee != kNoService;
      sequel.mistakable = sequel.has_later && (sequel.contested || (sequel.crowd > 1 && coincides));
      coincides |= ComesWithOthers(nodes_[call].input);
      sequel.repeated = next_callee == traced_[call].service;
      sequel.later = std::exchange(later, call);
      if (!broken)
        sequel.hold_needed = std::max(gap - nodes_[call].least_work + kHasteUs, widest + kTimingErrorUs);
      // A commit releases many calls at once, and swallows any hold before it. So the next output may belong
      // to another input, which is then left without any.
      const auto rival = std::ranges::lower_bound(dead_ends, next_at - kReachUs);
      sequel.rivalled = rival != dead_ends.end() && *rival < next_at;
      broken |= sequel.rivalled || !MayCarry(call);
      next_at = traced_[call].exchange->start;
      next_callee = traced_[call].service;
    }
  }

  void LookBack(size_t place) {
    const Event& reply = events_[place];
    Node& node = nodes_[reply.node];
    if (!traced_[node.thread].inbound) return;
    Sequel& sequel = sequels_[reply.node];
    sequel.sets_off = reply.used;
    sequel.sibling_after = nodes_[node.parent].last_replies[reply.role == kLastReply ? 1 : 0] - reply.at;
    for (size_t i = place; i-- > 0 && reply.at - events_[i].at < int{kHoldLimitUs};) {
      const Event& event = events_[i];
      const bool own = nodes_[event.node].thread == node.thread;
      const bool gives_up = place - i > kMostLookedBack;
      const bool fits = event.node != reply.node && MayHaveSetOff(reply, event);
      if (IsInput(event) || !(own || fits || gives_up)) continue;
      if (sequel.quiet_for == Exchange::kNever) {
        sequel.quiet_for = reply.at - event.at;
        sequel.disturbed = !own;
      }
      node.ends_just_after |=
          fits && reply.at - event.at < kReachUs && (own || MayHaveSetOff(reply, event, kFarLikelier));
      if (event.node == reply.node || gives_up) return;
    }
  }

  bool MayHaveSetOff(const Event& reply, const Event& output, float times_likelier = 1) const {
    if (output.role != kCall) return false;
    const float most =
        Density(std::max(0.F, output.at - reply.at + int{kShortestHoldUs}), kUsualGapUs) / times_likelier;
    return most >= output.weight && std::ranges::any_of(std::array{kEarlyReply, kLastReply}, [&](Role role) {
             return (role == reply.role || tracer_.follows_.contains(KeyOf(ServiceOf(reply), role))) &&
                    most * Chance(ServiceOf(reply), role, ServiceOf(output)) >= output.weight;
           });
  }

  void FindOvertaken() {
    for (size_t i = events_.size(); i-- > 0;) {
      const int call = events_[i].node;
      Node& node = nodes_[call];
      if (events_[i].role != kCall || !traced_[node.thread].inbound) continue;
      const float overrun = InputAt(call) - traced_[node.thread].exchange->end;
      node.outlasts |= (overrun > 0 && overrun < kLongestOverrunUs) || node.ends_just_after ||
                       (node.doubted && !events_[node.input].used);
      node.ends_just_after |= overrun > 0 && overrun < kReachUs;
      // Work that leads right up to the answer may also begin other calls, which last as long as they like.
      Sequel& sequel = sequels_[call];
      sequel.overtaken = overrun > 0 || node.work < node.least_work ||
                         (sequel.hold_needed < kReachUs ? node.ends_just_after : node.outlasts);
      if (!node.outlasts || !MayCarry(call)) continue;
      nodes_[node.parent].outlasts = true;
      nodes_[node.parent].ends_just_after |= node.ends_just_after;
    }
  }

  void FindNextOutputs() {
    for (size_t i = events_.size(); i-- > 0;) {
      const Event& event = events_[i];
      float& next_at = nodes_[nodes_[event.node].thread].next_output_at;
      if (IsReply(event)) sequels_[event.node].next_after = next_at - event.at;
      if (!IsInput(event)) next_at = event.at;
    }
  }

  void Learn() {
    for (const Event& event : events_) {
      ++tracer_.follows_[KeyOf(ServiceOf(event), event.role)];
      if (event.cause == kNone) continue;
      const Event& cause = events_[event.cause];
      if (event.weight > 0) ++tracer_.follows_[KeyOf(ServiceOf(cause), cause.role, ServiceOf(event))];
      if (!traced_[nodes_[event.node].thread].inbound) continue;
      tracer_.work_[ServiceOf(event)].gaps.Add(nodes_[event.node].work);
      Count& count = tracer_.carries_[PairOf(event.node)];
      ++count.all;
      count.chosen += nodes_[event.node].carries ? 1 : 0;
      count.chosen -=
          InputAt(event.node) > traced_[nodes_[event.node].thread].exchange->end ? kCostOfOverrun : 0;
    }
  }

  static constexpr size_t kMostLookedBack = 64;

  Tracer& tracer_;
  std::span<const Traced> traced_;
  std::vector<Node> nodes_;
  std::vector<Sequel> sequels_;
  std::vector<Event> events_;  // by time
  std::vector<int> open_;      // requests
};

std::vector<Sequel> Tracer::Trace(std::span<const Traced> traced) {
  counted_ += traced.size();
  if (counted_ > kMostCounted) {
    counted_ /= 2;
    for (auto& [key, count] : follows_) count /= 2;
    for (auto& [key, count] : carries_) count = {count.all / 2, count.chosen / 2};
    absl::erase_if(follows_, [](const auto& entry) { return entry.second < 0.1; });
    absl::erase_if(carries_, [](const auto& entry) { return entry.second.all < 0.1; });
  }
  for (auto& [callee, work] : work_) work.least = LeastOf(work.gaps);
  return Sweep(*this, traced).Run();
}

}  // namespace ripplemap
