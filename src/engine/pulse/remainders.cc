#include "engine/pulse/remainders.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "engine/pulse/slots.h"
#include "engine/span/scatter.h"

namespace ripplemap {
namespace {

constexpr float kRightAfterUs = 400;
constexpr float kLeastWeight = 0.1;    // of the likeliest request's
constexpr size_t kMostWork = 200'000;  // calls times the requests that were open, in a span
constexpr float kPromptUs = 2000;
constexpr float kMostlyInTime = 0.7;
constexpr float kFewestToBeAwaited = 5;
constexpr float kMoreThanHoldsMake = 0.1;  // a share of the calls
constexpr float kFade = 0.999;             // for each span
constexpr float kLongestRequestUs = 2'000'000;
constexpr float kOverrunUs = 2 * kPulseHoldUs;

// Two ages to an octave, of the time plus this.
constexpr float kAgeUnitUs = 500;
constexpr int kDroppedBits = 22;
constexpr int kBitsOfOne = std::bit_cast<int>(1.F);
size_t AgeOf(float us) { return (std::bit_cast<int>(1 + us / kAgeUnitUs) - kBitsOfOne) >> kDroppedBits; }
float StartOfAge(size_t age) {
  return kAgeUnitUs * (std::bit_cast<float>(kBitsOfOne + static_cast<int>(age << kDroppedBits)) - 1);
}

}  // namespace

class RemainderFinder::Sweep {
 public:
  Sweep(RemainderFinder& finder, std::span<const CallsTo> lists, std::vector<Remainder>& out) : out_(out) {
    for (const CallsTo& list : lists) {
      Habits& habits = finder.habits_[list.callee];
      std::vector<float> ends;
      for (const Exchange& exchange : list.exchanges) ends.push_back(exchange.end);
      std::ranges::sort(ends);
      auto end = ends.begin();
      for (const Exchange& exchange : list.exchanges) {
        while (end != ends.end() && *end < exchange.start - kRightAfterUs) ++end;
        const bool follows =
            exchange.continues || (list.owned && end != ends.end() && *end <= exchange.start);
        calls_.push_back({exchange, list.callee, list.owned, follows, &habits});
      }
    }
    std::ranges::stable_sort(calls_, {}, &Call::start);
  }

  float Run(std::span<const Exchange> requests, float until) {
    auto next = requests.begin();
    size_t work = 0;
    for (std::span<Call> rest = calls_; !rest.empty() && rest[0].start < until;) {
      const std::span<Call> step = TakeStep(rest);
      const float now = step[0].start;
      for (; next != requests.end() && next->start <= now; ++next) open_.push_back(&*next);
      std::erase_if(open_, [&](const Exchange* request) {
        return request->end <= now || now - request->start >= kLongestRequestUs;
      });
      work += open_.size() * step.size();
      if (work > kMostWork) until = now;
      Add(step);
    }
    EndLoneRequest(false);
    return until;
  }

 private:
  struct Call : Exchange {
    ServiceId callee;
    bool owned;
    bool follows;  // a reply from the same callee, so that a hold there may have moved its start
    Habits* habits;
    bool joined = false;    // to an earlier call
    bool extended = false;  // by a later one
  };
  // Calls that began together.
  struct Step {
    std::span<Call> calls;
    uint64_t callees = 0;  // a hash of the set
    uint16_t count = 0;    // of callees
    size_t first_out = 0;  // its remainders
    size_t end_out = 0;
    bool beside_others = false;  // an earlier call that seems awaited was still under way
  };
  struct Uncounted {
    uint16_t repeated = 0;
    uint16_t continued = 0;
  };

  static bool HasRemainders(const Call& call, std::span<const Call> step) {
    return !call.follows && &*std::ranges::find(step, call.callee, &Call::callee) == &call;
  }

  static std::span<Call> TakeStep(std::span<Call>& rest) {
    constexpr size_t kMostTogether = 64;
    size_t size = 1;
    while (size < std::min(rest.size(), kMostTogether) && rest[0].owned && rest[size].owned &&
           rest[size].start - rest[size - 1].start < kCalledTogetherUs) {
      ++size;
    }
    return std::exchange(rest, rest.subspan(size)).first(size);
  }

  // A lone request's calls to one callee, each right after the last, count as one long call.
  void Join(Call& call) {
    constexpr size_t kStepsBack = 4;
    for (const Step& step : std::span(lone_steps_).last(std::min(lone_steps_.size(), kStepsBack))) {
      for (Call& earlier : step.calls) {
        if (earlier.callee != call.callee || call.start < earlier.end ||
            call.start > earlier.end + kRightAfterUs)
          continue;
        earlier.end = call.end;
        earlier.overlaps |= call.overlaps;
        call.joined = earlier.extended = true;
        return;
      }
    }
  }

  void Add(std::span<Call> calls) {
    const Exchange* lone = open_.size() == 1 && calls[0].owned ? open_[0] : nullptr;
    if (lone != lone_) EndLoneRequest(std::ranges::count(open_, lone_) > 0);
    lone_ = lone;
    Step step{.calls = calls, .first_out = out_.size(), .beside_others = awaited_until_ > calls[0].start};
    for (const Call& call : calls) {
      if (call.habits->awaited && call.end != Exchange::kNever)
        awaited_until_ = std::max(awaited_until_, call.end);
    }
    if (open_.empty()) return;
    for (Call& call : calls) {
      if (call.follows) Join(call);
      if (call.continues) ++uncounted_[call.callee].continued;
      if (call.follows && !call.continues) ++uncounted_[call.callee].repeated;
      if (!HasRemainders(call, calls)) continue;
      step.callees += Scatter(call.callee);
      ++step.count;
    }
    for (const Call& call : calls) {
      if (HasRemainders(call, calls)) Share(call, step);
    }
    step.end_out = out_.size();
    if (lone_ != nullptr && step.count > 0) lone_steps_.push_back(step);
  }

  void Share(const Call& call, const Step& step) {
    Habits& habits = *call.habits;
    Uncounted& uncounted = uncounted_[call.callee];
    const auto rate_of = [&](const Exchange* request) {
      return habits.rate[AgeOf(call.start - request->start)] + 1e-12F;
    };
    float total = 0;
    float most = 0;
    for (const Exchange* request : open_) {
      total += rate_of(request);
      most = std::max(most, rate_of(request));
    }
    for (const Exchange* request : open_) {
      const size_t age = AgeOf(call.start - request->start);
      const float weight = rate_of(request) / total;
      habits.calls[age] += weight;
      if (rate_of(request) < kLeastWeight * most || request->end == Exchange::kNever ||
          call.start < request->sure_from) {
        continue;
      }
      out_.push_back({.callee = call.callee,
                      .request = request,
                      .start = call.start,
                      .time = request->end - call.start,
                      .call_time = std::min(call.end, request->end + kOverrunUs) - call.start,
                      .weight = weight,
                      .kind = step.callees,
                      .together = step.count,
                      .repeated = std::exchange(uncounted.repeated, 0),
                      .continued = std::exchange(uncounted.continued, 0)});
    }
  }

  // Goes back from the answer, and takes each step's time off the remainders of those before it.
  void EndLoneRequest(bool has_company) {
    if (lone_ == nullptr || has_company || lone_->end == Exchange::kNever) return lone_steps_.clear();
    float next_step = lone_->end;
    float later = 0;
    bool regular = true;
    bool swapped = false;  // replies may be
    for (; !lone_steps_.empty(); lone_steps_.pop_back()) {
      const Step& step = lone_steps_.back();
      for (size_t i = step.first_out; i < step.end_out; ++i) {
        out_[i].time -= later;
        out_[i].family = later > 0 ? 1 : 0;
        // A hold can bring a reply just before another call by chance, whose time would then stay in.
        const auto is_chance = [](const Call& call) { return call.extended && !call.habits->comes_in_rows; };
        // An earlier call may be the request's, and these a job's, which ends at the same commit however
        // late.
        const bool too_long =
            swapped || (step.beside_others && later > 0) || std::ranges::any_of(step.calls, is_chance);
        out_[i].dropped = too_long || !regular;
        if (too_long) out_[i].time = 0;
      }
      const float start = step.calls[0].start;
      const bool prompt = std::ranges::any_of(step.calls, [&](const Call& call) {
        return call.end <= next_step && call.end > next_step - kPromptUs;
      });
      float end = start;
      for (const Call& call : step.calls) {
        if (call.joined) continue;
        ++call.habits->lone;
        call.habits->extended += call.extended ? 1 : 0;
        call.habits->in_time += prompt && call.end <= next_step ? 1 : 0;
        if (!call.habits->awaited) continue;
        end = std::max(end, call.end);
        swapped |= call.overlaps;
      }
      // A hold on a call that isn't waited for after all can take it past the next step, or past another
      // reply on its connection. That may only ever lose a remainder, and never lengthen one.
      regular &= end <= next_step;
      later += end - start;
      next_step = start;
    }
  }

  std::vector<Remainder>& out_;
  std::vector<Call> calls_;
  std::vector<const Exchange*> open_;
  std::map<ServiceId, Uncounted> uncounted_;
  float awaited_until_ = 0;
  const Exchange* lone_ = nullptr;
  std::vector<Step> lone_steps_;
};

float RemainderFinder::Find(std::span<const Exchange> requests, std::span<const CallsTo> calls, float until,
                            std::vector<Remainder>& remainders) {
  until = Sweep(*this, calls, remainders).Run(requests, until);
  for (const Exchange& request : requests) {
    if (request.start >= until) break;
    const float life = std::min(std::min(request.end, until) - request.start, kLongestRequestUs);
    for (size_t age = 0; StartOfAge(age) < life; ++age)
      open_us_[age] += std::min(life, StartOfAge(age + 1)) - StartOfAge(age);
  }
  Learn();
  return until;
}

void RemainderFinder::Learn() {
  for (float& time : open_us_) time *= kFade;
  const float all_us = std::reduce(open_us_.begin(), open_us_.end()) + 1;
  for (auto& [callee, habits] : habits_) {
    for (float& count : habits.calls) count *= kFade;
    // Each age starts with one call at the mean rate.
    const float us_for_call = all_us / (std::reduce(habits.calls.begin(), habits.calls.end()) + 1);
    for (size_t age = 0; age < kAges; ++age)
      habits.rate[age] = (habits.calls[age] + 1) / (open_us_[age] + us_for_call);
    habits.in_time *= kFade;
    habits.lone *= kFade;
    habits.extended *= kFade;
    habits.comes_in_rows = habits.extended > kMoreThanHoldsMake * (habits.lone + kFewestToBeAwaited);
    habits.awaited = habits.in_time >= kFewestToBeAwaited && habits.in_time >= kMostlyInTime * habits.lone;
  }
}

}  // namespace ripplemap
