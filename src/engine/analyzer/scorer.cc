#include "engine/analyzer/scorer.h"

#include "engine/stats/timing.h"

namespace ripplemap {
namespace {

constexpr Offset kEndAfterAnswer = 300;
constexpr float kLikelyCall = 0.7F;                  // a score
constexpr int kMostTrialsDrawn = 4;                  // in a span, for each step and each side of the coin
constexpr Offset kLongestTrace = 10 * kMillisecond;  // trials closer than this to the span's end are skipped

// Both traces of a trial start from the same stop, one hold apart.
Trace::Stop At(Trace::Stop stop, Offset time) {
  stop.time = time;
  return stop;
}

// What a find of the held trace, or with a `sign` of -1 of the unheld one, says of whether calls moved.
// Another's calls in lockstep keep their time when the answer is held, too. So where that has shut the
// answer's door, calls that stay count against the link even from behind a door.
float MovedScore(const Trace::Find& find, float sign) {
  return sign * (sign < 0 && find.link->keeps_time() ? find.score : find.clear_score);
}

}  // namespace

Scorer::Scorer(const Timeline& timeline, const HostFacts& facts, ServiceModel& model, EvidenceBook& book)
    : timeline_(timeline),
      facts_(facts),
      model_(model),
      book_(book),
      tracer_(timeline, facts, model),
      scores_(timeline.channel_count()),
      useful_(timeline.channel_count()) {
  for (const Step& step : model.steps()) {
    for (const Link& link : step.links()) {
      if (!link.genuine() || !book.Wants(model.service(), facts.channels.service(link.channel()))) continue;
      scores_[link.channel()].wanted = any_wanted_ = true;
    }
  }
  for (Slot channel = 0; channel < useful_.size(); ++channel) {
    const size_t step = model.FindStepAfter(channel);
    useful_[channel] = step != 0 && std::ranges::any_of(model.steps()[step].links(), [&](const Link& link) {
                         return link.clear() && !link.refuted() &&
                                (scores_[link.channel()].wanted || (any_wanted_ && !link.trusted()));
                       });
  }
  model.waits().ForEach([&](Slot channel, const WaitLink& link) {
    if (link.peaked &&
        (!link.trust.trusted() || book.Wants(model.service(), facts.channels.service(channel))))
      useful_[channel] = true;
  });
}

Scorer::Scores& Scorer::Touch(Slot channel) {
  Scores& scores = scores_[channel];
  if (!scores.touched) touched_.push_back(channel);
  scores.touched = true;
  return scores;
}

void Scorer::ScoreStart(const Request& request) {
  if (!any_wanted_ || !timeline_.Covers(request.start, 0, kLongestTrace)) return;
  // Only the clear scores see the answer. Both traces stop as long after their start, or a busy channel's
  // background would weigh against every mark.
  tracer_.Follow(StartAt(request, request.start), early_);
  tracer_.Follow(StartAt(request, request.start + request.coin.hold_us), late_);
  AddStartScores(early_, -1);
  AddStartScores(late_, 1);
  TryFirstLinks(request.coin);
  if (request.coin.marked) CancelChance(request.coin.hold_us);
  for (const Slot channel : touched_) {
    Scores& scores = scores_[channel];
    const ServiceId callee = facts_.channels.service(channel);
    book_.AddScore({model_.service(), callee, pb::Evidence::START_RIPPLE}, request.coin, scores.ripple);
    if (request.coin.marked) {
      book_.AddScore({model_.service(), callee, pb::Evidence::FIRST_CALL}, request.coin, scores.first_call);
      // One trial is one piece of evidence, so only the step that says most about it counts.
      const auto most = std::ranges::max_element(scores.later_calls, {},
                                                 [](const auto& one) { return std::abs(one.second); });
      if (most != scores.later_calls.end())
        book_.AddScore({model_.service(), callee, pb::Evidence::LATER_CALL, most->first}, request.coin,
                       most->second);
    }
    scores = {.wanted = true};
  }
  touched_.clear();
  DrawTiming(0, request.start, request.coin);
}

void Scorer::TryFirstLinks(const Coin& coin) {
  for (Link& link : model_.steps().front().links()) {
    if (!link.clear() || (link.trusted() && link.pure())) continue;
    const auto find_in = [&](const Trace& trace) {
      const auto find = std::ranges::find(trace.finds, &link, &Trace::Find::link);
      return find == trace.finds.end() ? Trace::Find() : *find;
    };
    const Trace::Find early = find_in(early_);
    const Trace::Find late = find_in(late_);
    if (!coin.marked) {
      link.AddSham(late.clear_score - early.clear_score);
      continue;
    }
    link.AddHeldRequest(early.score > kLikelyCall, late.clear_score > kLikelyCall);
    if (!link.trusted()) link.AddMark(coin, late.clear_score - early.clear_score);
  }
}

// From each reply that it gets to, the held trace finds other calls by chance. The unheld trace has no such
// replies to cancel them with, except where a broad law leads both traces to the same one.
void Scorer::CancelChance(Offset hold) {
  for (const Trace::Stop& stop : std::span(late_.stops).subspan(1)) {
    if (!stop.clear || !stop.trusted) continue;
    Offset shift = hold;  // far enough to leave the request's own next calls behind
    for (const Link& link : model_.steps()[stop.step].links()) {
      if (link.genuine() && link.law().broad()) shift = std::max(shift, link.law().last());
    }
    Trace::Stop unmoved = stop.Earlier(shift);
    const auto both = std::ranges::find(early_.stops, stop.call, &Trace::Stop::call);
    if (both != early_.stops.end() && both->clear && both->trusted) unmoved.weight -= both->weight;
    if (unmoved.weight <= 0) continue;
    tracer_.Follow(unmoved, chance_);
    for (const Trace::Find& find : chance_.finds) AddLaterScore(chance_, find, -1);
  }
}

void Scorer::AddLaterScore(const Trace& trace, const Trace::Find& find, float sign) {
  const Trace::Stop& stop = trace.stops[find.stop];
  if (!scores_[find.link->channel()].wanted || !stop.trusted || find.link->refuted() ||
      find.link->contested())
    return;
  auto& later_calls = Touch(find.link->channel()).later_calls;
  const ServiceId after = model_.steps()[stop.step].after();
  auto* entry = std::ranges::find(later_calls, after, &std::pair<ServiceId, float>::first);
  if (entry == later_calls.end()) entry = &later_calls.emplace_back(after, 0);
  entry->second += MovedScore(find, sign);
}

void Scorer::AddStartScores(const Trace& trace, float sign) {
  for (const Trace::Find& find : trace.finds) {
    if (!scores_[find.link->channel()].wanted) continue;
    Scores& scores = Touch(find.link->channel());
    scores.ripple += sign * find.score;
    if (find.stop == 0) {
      if (!find.link->moves_unheld()) scores.first_call += MovedScore(find, sign);
    } else {
      AddLaterScore(trace, find, sign);
    }
  }
}

std::vector<Scorer::Shift> Scorer::ShiftsAfter(const Trace::Stop& stop) {
  const Offset reply = stop.call->reply;
  if (!timeline_.Covers(reply, 0, kLongestTrace) || timeline_.KeptOpen(stop.call->channel)) return {};
  Trace::Stop unheld = At(stop, reply);
  unheld.answer = {};
  tracer_.FollowOneHop(unheld, early_);
  tracer_.FollowOneHop(At(stop, reply + stop.call->reply_coin.hold_us), late_);
  auto early = early_.finds.begin();
  auto late = late_.finds.begin();
  std::vector<Shift> shifts;
  for (Link& link : model_.steps()[stop.step].links()) {  // both lists of finds are in this order
    const Trace::Find stayed = early != early_.finds.end() && early->link == &link ? *early++ : Trace::Find();
    const Trace::Find moved = late != late_.finds.end() && late->link == &link ? *late++ : Trace::Find();
    if (stayed.link != nullptr || moved.link != nullptr)
      shifts.push_back({&link, moved.score - stayed.score, moved.clear_score - stayed.clear_score});
  }
  return shifts;
}

bool Scorer::Testable(const Link& link) const {
  return scores_[link.channel()].wanted && link.clear() && !link.refuted() && !link.contested() &&
         !link.moves_unheld();
}

void Scorer::AddAfterReply(const Trace::Stop& stop, const Link& link, pb::Evidence::Kind kind, float score) {
  book_.AddScore(
      {model_.service(), facts_.channels.service(link.channel()), kind, model_.steps()[stop.step].after()},
      stop.call->reply_coin, score);
}

void Scorer::AddSequenceMark(const Trace::Stop& stop, const Shift& shift) {
  shift.link->AddMark(stop.call->reply_coin, shift.clear_score);
  if (!Testable(*shift.link)) return;
  AddAfterReply(stop, *shift.link, pb::Evidence::SEQUENCE, shift.clear_score);
}

void Scorer::ScoreSequence(const Trace::Stop& stop) {
  if (!scored_.insert(stop.call->tag).second) return;
  const Coin& coin = stop.call->reply_coin;
  const Offset reply = stop.call->reply;
  for (const Shift& shift : ShiftsAfter(stop)) {
    const Link& link = *shift.link;
    if (coin.marked) {
      AddSequenceMark(stop, shift);
    } else {
      shift.link->AddSham(shift.clear_score);
    }
    // If a request ends just after the reply, the calls may be those of the next one to get its worker.
    // Both times count, or the choice of trials would see the coin.
    const auto frees_worker = [&](Offset time) {
      return timeline_.AnyAnswer(time, time + link.law().mean() + kEndAfterAnswer);
    };
    if (!Testable(link) || !stop.awaited || !link.awaited() || frees_worker(reply) ||
        frees_worker(reply + coin.hold_us))
      continue;
    AddAfterReply(stop, link, pb::Evidence::SEQUENCE_RIPPLE, shift.score);
  }
  DrawTiming(stop.step, reply, coin);
}

void Scorer::ScoreAwaitedChannels() {
  constexpr int kTrialsInSpan = 16;
  std::vector<int> left(useful_.size());
  model_.waits().ForEach([&](Slot channel, const WaitLink& link) {
    if (link.peaked && useful_[channel] && model_.FindStepAfter(channel) != 0) left[channel] = kTrialsInSpan;
  });
  for (const Call* call : timeline_.reply_trials()) {
    if (left[call->channel]-- <= 0) continue;
    absl::btree_map<Slot, float> by_channel;  // a coin counts once for each
    for (const Shift& shift : ShiftsAfter({.step = model_.FindStepAfter(call->channel), .call = call})) {
      if (Testable(*shift.link) && shift.link->channel() != call->channel)
        by_channel[shift.link->channel()] += shift.score;
    }
    for (const auto& [channel, score] : by_channel)
      book_.AddScore({model_.service(), facts_.channels.service(channel), pb::Evidence::ANSWER_RIPPLE},
                     call->reply_coin, score);
  }
}

void Scorer::ScoreAfterAwaited(const Call& call, const Answer& answer, float answer_moved) {
  const Trace::Stop stop{.step = model_.FindStepAfter(call.channel), .call = &call, .answer = answer};
  if (stop.step == 0) return;
  const bool unscored = answer_moved > 0 && scored_.insert(call.tag).second;
  for (const Shift& shift : ShiftsAfter(stop)) {
    if (unscored) AddSequenceMark(stop, shift);
    if (!Testable(*shift.link)) continue;
    AddAfterReply(stop, *shift.link, pb::Evidence::CALL_AFTER_AWAITED,
                  BothScore(answer_moved, shift.clear_score));
  }
}

void Scorer::DrawTiming(size_t step, Offset time, const Coin& coin) {
  drawn_.resize(2 * model_.steps().size());
  if (++drawn_[2 * step + (coin.marked ? 1 : 0)] > kMostTrialsDrawn) return;
  const Coin side{.marked = coin.marked};
  for (const Link& link : model_.steps()[step].links()) {
    if (!link.clear() || !scores_[link.channel()].wanted) continue;
    Tally& tally =
        book_.TallyOf({model_.service(), facts_.channels.service(link.channel()), pb::Evidence::TIMING});
    tally.Add(side, kTimingTrialLevel);
    for (const Call& call : timeline_.CallsTo(link.channel()).From(time)) {
      const int bin = (call.start - time) / kTimingBinUs;
      if (bin >= kTimingBins) break;
      tally.Add(side, bin);
    }
  }
}

}  // namespace ripplemap
