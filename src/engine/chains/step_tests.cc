#include "engine/chains/step_tests.h"

#include <algorithm>

#include "engine/core/market.h"
#include "engine/core/settled.h"
#include "engine/core/times.h"

namespace ripplemap {
namespace {

// A call that comes later than this after an input is no step from it. It may be other work's, so a lone
// request ends there.
constexpr Offset kLongestStep = 5 * kMillisecond;
// A step's bets must have won this many nats before probes may rely on it.
constexpr double kProvedStep = 7;
// Each bet travels from host to host, so one input makes few in a span.
constexpr size_t kMostTrials = 32;
// A monitor calls every service, so any two of its calls may meet.
constexpr size_t kMostTestsOfJob = 8;
// After this many steps, a test learns from few spans.
constexpr size_t kEnoughSteps = 128;
constexpr uint32_t kSpansForEachLesson = 32;
// A host can't tell whose chains are still unproved. It asks for this many proofs' worth of marks, so that a
// rare caller gets its share, and starts again as often as claims are tested again.
constexpr uint32_t kProofsWanted = 2;
constexpr uint32_t kSpansUntilRetest = 12 * kHour / kSpanLength;
// A request may wait for a worker that background work is using. So a reply during a request is taken to
// precede nothing if more than this share of such replies come in idle time.
constexpr double kMostIdleReplies = 1.0 / 64;

// The first of each after a trial. Either may bring the mark back to other work, and a mark can move them.
struct NextInputs {
  Offset request = 0;
  Offset reply = 0;
};

NextInputs InputsAfter(const Flip& flip, const Channel& own, const StepTests::Span& span) {
  NextInputs first{.request = span.timeline.until, .reply = kWholeSpan};
  for (const Channel* channel : span.channels) {
    const std::vector<Message>& inputs = channel->inbound ? channel->requests : channel->replies;
    auto next = std::ranges::upper_bound(inputs, flip.at, {}, &Message::at);
    if (channel == &own && next - inputs.begin() == flip.message) ++next;
    Offset& at = channel->inbound ? first.request : first.reply;
    at = std::min(at, next == inputs.end() ? channel->recorded_until : next->at);
  }
  return first;
}

// The calls that a bet reads. One that makes it win must come before the next inputs, and one that makes it
// lose need not. Only a sham is spared the next request's calls, so a mark must beat that request by its
// hold.
Stream CallsAfter(const Flip& flip, const Stream& all, const LagLaw& law, NextInputs next) {
  Stream calls{.channel = all.channel, .key = all.key, .until = all.until};
  const Offset hold = flip.coin.hold_us;
  for (const Offset at : Between(all.outputs, flip.at, flip.at + law.end() + hold)) {
    const bool wins = (law.Score(at - flip.at, hold) > 0) == flip.coin.marked;
    if (wins ? at < std::min(next.reply, next.request - flip.coin.held_us)
             : flip.coin.marked || at < next.request)
      calls.outputs.push_back(at);
  }
  return calls;
}

}  // namespace

std::vector<StepBet> StepTests::Analyze(const Span& span) {
  newest_span_ = span.id;
  if (span.timeline.idle.empty()) return {};
  const std::vector<Wait> waits = FollowSteps(span);
  Called called;
  std::vector<Stream> streams(span.served.begin(), span.served.end());
  for (const Channel* channel : span.channels) {
    if (channel->inbound) continue;
    called[channel->service] = span.maker.MakeOutputs(*channel);
    if (span.services.size() == 1 &&
        IsSettled(span.briefing, ClaimOf(span.services.front(), ClaimKind::kWaits, channel->service)))
      for_requests_.insert(channel->service);
    if (!waits.empty() && inputs_.contains(KeyOf(channel->service, false)))
      streams.push_back(span.maker.Make(*channel));
  }
  std::vector<StepBet> bets;
  for (Stream& stream : streams) {
    const auto input = inputs_.find(stream.key);
    if (input == inputs_.end()) continue;
    input->second.KeepUsable(span.timeline, waits, stream);
    input->second.Bet(span, stream, called, Follows(stream.key), bets);
    Review(span, stream.key, input->second);
    input->second.Learn(span, stream, called);
  }
  return bets;
}

// A step begins with a lone request, with a reply that leaves no call unanswered, or with any reply to a job.
std::vector<StepTests::Wait> StepTests::FollowSteps(const Span& span) {
  struct Event {
    Offset at;
    ServiceId callee;
    bool reply;
  };
  Timeline& timeline = span.timeline;
  std::vector<Event> events;
  Offset until = timeline.until;
  for (const Channel* channel : span.channels) until = std::min(until, channel->recorded_until);
  for (const Channel* channel : span.channels) {
    if (channel->inbound || timeline.idle.empty()) continue;
    for (const Message& call : channel->requests) events.push_back({call.at, channel->service, false});
    for (const Message& reply : channel->replies) events.push_back({reply.at, channel->service, true});
  }
  std::ranges::stable_sort(events, {}, &Event::at);

  std::vector<Wait> waits;
  auto event = events.begin();
  const auto follow = [&](Period period, std::optional<ChannelKey> input) {
    period.end = std::min(period.end, until);
    while (event != events.end() && event->at <= period.start) ++event;
    const bool serving = input.has_value();
    Offset input_at = period.start;
    Offset last_heard = period.start;
    for (int unanswered = 0; event != events.end() && event->at < period.end; ++event) {
      if (unanswered == 1) waits.back().end = event->at;
      if (event->reply) last_heard = event->at;
      if (serving && event->at - last_heard > kLongestStep) return event->at;
      if (!event->reply && input && event->at - input_at < kLongestStep)
        NoteStep(span, *input, event->callee);
      if (event->reply && (unanswered == 1 || span.services.empty())) {
        input = KeyOf(event->callee, false);
        input_at = event->at;
      }
      unanswered = std::max(0, unanswered + (event->reply ? -1 : 1));
      if (unanswered == 1) waits.push_back({{.start = event->at, .end = period.end}, period.start});
    }
    return period.end;
  };
  auto lone = timeline.lone.begin();
  for (const Period& pause : timeline.idle) {
    follow(pause, std::nullopt);
    if (lone == timeline.lone.end() || lone->start != pause.end) continue;
    lone->end = follow({.start = lone->start, .end = lone->end}, KeyOf(lone->service, true));
    ++lone;
  }
  if (span.services.empty()) return {{{.start = 0, .end = until}}};
  return waits;
}

bool StepTests::IsOpen(const Span& span, ChannelKey input, ServiceId callee) const {
  if (ServiceOf(input) == callee) return false;
  if (span.has_callers || (!span.services.empty() && !for_requests_.contains(callee))) return true;
  return !IsInbound(input) &&
         !IsSettled(span.briefing, ClaimOf(ServiceOf(input), ClaimKind::kPrecedes, callee));
}

void StepTests::Review(const Span& span, ChannelKey key, Input& input) {
  absl::erase_if(input.tests, [&](const auto& entry) {
    const auto& [callee, test] = entry;
    if (Follows(key) && test->tester.Winnings(pb::WHOLE) > kProvedStep) for_requests_.insert(callee);
    return !IsOpen(span, key, callee) ||
           (!test->tester.promising() && span.id - test->opened > kSpansUntilRetest);
  });
}

void StepTests::NoteStep(const Span& span, ChannelKey input, ServiceId callee) {
  if (!IsOpen(span, input, callee)) return;
  auto& tests = inputs_[input].tests;
  if (span.services.empty() && tests.size() == kMostTestsOfJob && !tests.contains(callee)) return;
  std::unique_ptr<Test>& test = tests[callee];
  if (!test) test = std::make_unique<Test>(Test{.opened = span.id});
  ++test->steps;
}

void StepTests::Input::KeepUsable(const Timeline& timeline, const std::vector<Wait>& waits, Stream& stream) {
  const bool requests = IsInbound(stream.key);
  const auto is_usable = [&](Offset at) {
    return requests ? std::ranges::binary_search(timeline.lone, at, {}, &Period::start)
                    : PeriodAt(waits, at) != nullptr;
  };
  all += static_cast<double>(stream.inputs.size());
  std::erase_if(stream.inputs, std::not_fn(is_usable));
  usable += static_cast<double>(stream.inputs.size());
  for (const Offset at : stream.inputs) idle += PeriodAt(timeline.idle, at) != nullptr ? 1 : 0;
  std::erase_if(stream.flips, [&](const Flip& flip) {
    return flip.message == kUnrecorded || !is_usable(flip.at) ||
           (!requests && flip.called <= PeriodAt(waits, flip.at)->earliest_call);
  });
  stream.flips.resize(std::min(stream.flips.size(), kMostTrials));
}

void StepTests::Input::Bet(const Span& span, const Stream& stream, const Called& called,
                           bool follows_requests, std::vector<StepBet>& bets) {
  const bool requests = IsInbound(stream.key);
  Stream one_trial{.channel = stream.channel, .key = stream.key, .until = stream.until};
  for (const Flip& flip : stream.flips) {
    one_trial.flips = {flip};
    const NextInputs next = InputsAfter(flip, *stream.channel, span);
    const bool precedes = !requests && (PeriodAt(span.timeline.idle, flip.at) != nullptr ||
                                        (follows_requests && idle <= kMostIdleReplies * usable));
    for (const auto& [callee, test] : tests) {
      const auto all_calls = called.find(callee);
      if (all_calls == called.end() || !test->tester.promising()) continue;
      const Stream calls = CallsAfter(flip, all_calls->second, test->tester.law(), next);
      Tally tally = calls.outputs.empty() ? Tally() : test->tester.Bet(one_trial, calls);
      if (tally.empty()) continue;
      bets.push_back({.input = stream.key,
                      .callee = callee,
                      .began = requests ? flip.at : flip.called,
                      .precedes = precedes,
                      .tally = std::move(tally)});
    }
  }
}

void StepTests::Input::Learn(const Span& span, const Stream& stream, const Called& called) {
  for (const auto& [callee, test] : tests) {
    if (stream.inputs.empty() || (test->learned_steps > kEnoughSteps && span.id % kSpansForEachLesson != 0))
      continue;
    test->learned_steps = test->steps;
    const auto calls = called.find(callee);
    test->tester.Learn(stream, calls == called.end() ? nullptr : &calls->second,
                       LearningWork(0, tests.size()));
  }
}

void StepTests::AddWishes(const ChannelHistory& history, pb::Wishes& wishes) const {
  for (const auto& [key, input] : inputs_) {
    const auto channel = history.entries().find(key);
    if (channel == history.entries().end()) continue;
    Demand demand{.input = key, .per_s = channel->second.per_s, .servers = channel->second.servers};
    const double share = input.usable / std::max(input.all, 1.0);
    for (const auto& [callee, test] : input.tests) {
      if (!test->tester.promising()) continue;
      demand.needs.push_back(
          {.claim = ClaimOf(ServiceOf(key), ClaimKind::kReaches, callee),
           .information = share * test->tester.Information(kUsualHold),
           .long_information = share * test->tester.Information(kLongHold),
           .age = (newest_span_ - test->opened) % kSpansUntilRetest * kSpanLength / kProofsWanted});
    }
    ripplemap::AddWishes(ServiceOf(key), std::span(&demand, 1), wishes);
  }
}

}  // namespace ripplemap
