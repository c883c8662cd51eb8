#include "engine/analyzer/study.h"

#include "engine/analyzer/sample.h"

namespace ripplemap {

Study::Study(const Timeline& timeline, const HostFacts& facts, ServiceModel& model, EvidenceBook& book)
    : timeline_(timeline),
      facts_(facts),
      model_(model),
      tracer_(timeline, facts, model),
      scorer_(timeline, facts, model, book),
      answers_(timeline, facts, model, book),
      companions_(timeline, facts, model, book),
      rare_(timeline, facts, model.service(), book) {
  model.FindContestedLinks(facts.rivals);
}

void Study::ReadRequests(std::span<const Request> requests) {
  const size_t sample = model_.TakeSample(requests.size());
  const size_t lessons = model_.TakeLessons(sample);
  rare_.Choose(requests, lessons);
  std::vector<Offset> trials;  // when the calls began whose reply trials could tell something
  for (const Call* call : timeline_.reply_trials()) {
    if (scorer_.CouldUse(call->channel)) trials.push_back(call->start);
  }
  const auto has_trial = [&](const Request& request) {
    const auto trial = std::ranges::lower_bound(trials, request.start);
    return trial != trials.end() && *trial - kNominalHold <= request.end;
  };
  size_t sampled = 0;
  for (size_t i = 0; i < requests.size(); ++i) {
    const Request& request = requests[i];
    if (request.coin.flipped()) scorer_.ScoreStart(request);
    const bool in_sample = InSample(i, sample, requests.size());
    const bool scored = in_sample && has_trial(request);
    const bool lesson = in_sample && InSample(sampled++, lessons, sample);
    if (!scored && !lesson && !rare_.Chosen(i)) continue;
    tracer_.Follow({.time = request.released(), .answer = Answer(request)}, trace_);
    const bool answered = answers_.Follow(request);
    if (scored) ScoreReplies(request, answered);
    if (lesson || rare_.Chosen(i)) TakeLesson(request, answered, lesson ? nullptr : &rare_.channels());
  }
  answers_.Score(scorer_);
  scorer_.ScoreAwaitedChannels();
}

void Study::ScoreReplies(const Request& request, bool answered) {
  for (const Trace::Stop& stop : trace_.stops) {
    if (stop.clear && stop.call != nullptr && stop.call->reply_coin.flipped()) scorer_.ScoreSequence(stop);
  }
  if (answered) answers_.AddTrials(request);
}

void Study::TakeLesson(const Request& request, bool answered, const std::vector<bool>* only) {
  const bool in_sample = only == nullptr;
  companions_.BeginRequest(request, only);
  for (const Trace::Stop& stop : trace_.stops) {
    if (!stop.clear) continue;
    if (stop.call != nullptr) companions_.ReadStop(trace_.stops[stop.parent], stop, 1);
    if (stop.time > request.end) continue;  // the request didn't wait for this reply
    if (in_sample) AddAnchor(stop.step, {stop.time, stop.weight, stop.answer});
    AddDecoys(stop, in_sample);
  }
  if (answered && in_sample) {
    answers_.TakeLesson(request);
    AddAwaitedAnchors(request);
  }
  if (answered) {
    companions_.ReadAwaited(answers_.path(), trace_, 1);
    companions_.ReadAwaited(answers_.decoys(), trace_, -1);
  }
  companions_.EndRequest();
}

// The replies that the request was not traced to from its arrival, as after slow work.
void Study::AddAwaitedAnchors(const Request& request) {
  const auto add = [&](const Retrace& trace, float sign, const Answer& answer) {
    for (const Retrace::Find& hop : trace.path) {
      if (trace_.Reaching(*hop.call) != nullptr || timeline_.KeptOpen(hop.call->channel)) continue;
      AddAnchor(model_.StepAfter(hop.call->channel, facts_.channels),
                {hop.call->end, sign * hop.weight, answer});
    }
  };
  add(answers_.path(), 1, Answer(request));
  add(answers_.decoys(), -1, Answer(request).Shifted(answers_.decoy_shift()));
}

void Study::AddDecoys(const Trace::Stop& stop, bool as_anchors) {
  for (Link& link : model_.steps()[stop.step].links()) {
    if (!link.leads_on()) continue;
    const Offset shift = std::max(link.law().last(), kNearLag) + kDecoyGap;
    const Trace::Stop unrelated = stop.Earlier(shift);
    tracer_.FollowOneLink(unrelated, link, decoys_);

    for (const Trace::Stop& decoy : std::span(decoys_.stops).subspan(1)) {
      companions_.ReadStop(unrelated, decoy, -1);
      if (as_anchors && decoy.clear && decoy.time <= decoy.answer.end())
        AddAnchor(decoy.step, {decoy.time, -decoy.weight, decoy.answer});
    }
  }
}

void Study::ReadIdleReplies() {
  for (Slot channel = 0; channel < timeline_.channel_count(); ++channel) {
    const std::span<const Call> calls = timeline_.CallsTo(channel).all();
    constexpr size_t kSample = 50;
    for (size_t i = 0; i < calls.size(); ++i) {
      const Call& call = calls[i];
      const bool trial = call.reply_coin.flipped();
      const bool sampled = InSample(i, std::min(kSample, calls.size()), calls.size());
      if (call.end == kNever || !(trial || sampled)) continue;
      // A request that arrives during the hold may wait for the worker that waits for the reply.
      if (trial ? timeline_.AnyRequestInFlight(call.reply) ||
                      timeline_.AnyRequestInFlight(call.reply + call.reply_coin.hold_us)
                : timeline_.AnyRequestInFlight(call.end))
        continue;
      const size_t step = model_.StepAfter(channel, facts_.channels);
      if (trial) scorer_.ScoreSequence({.step = step, .call = &call});
      if (sampled) AddAnchor(step, {call.end});
    }
  }
}

void Study::AddAnchor(size_t step, const Anchor& anchor) {
  if (anchors_.size() <= step) anchors_.resize(step + 1);
  anchors_[step].push_back(anchor);
}

bool Study::Learn() {
  bool changed = false;
  for (size_t step = 0; step < anchors_.size(); ++step) {
    changed |= model_.steps()[step].Learn(anchors_[step], timeline_, facts_);
  }
  answers_.Learn();
  companions_.Learn([&](Slot channel) { return rare_.RequestsReadFor(channel); });
  model_.IdleRedundantLinks(timeline_.channel_count());
  return changed;
}

}  // namespace ripplemap
