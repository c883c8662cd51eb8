#include "engine/analyzer/tail_bets.h"

#include "engine/core/evidence.h"

namespace ripplemap {

void TailBets::Analyze(ServiceId caller, std::span<const ServiceId> callees,
                       std::span<const TimedChannel> channels, bool owned, bool of_connections,
                       const PromptBets& prompt, pb::HostReport& report) {
  constexpr double kFewestForLaw = 16;
  std::erase_if(laws_, [&](const auto& entry) { return std::ranges::count(callees, entry.first) == 0; });
  std::erase_if(lags_, [&](const auto& entry) { return !laws_.contains(entry.first.first); });
  for (const ServiceId callee : callees) {
    for (LatencyLaw& law : laws_[callee]) law.Refit(kFewestForLaw);
  }
  std::span<const Exchange> requests;
  std::vector<CallsTo> calls;
  std::map<ServiceId, const TimedChannel*> tested;
  Offset until = kWholeSpan;
  for (const TimedChannel& timed : channels) {
    const Channel& channel = *timed.channel;
    if (channel.inbound ? channel.service != caller : !owned && !laws_.contains(channel.service)) continue;
    until = std::min(until, channel.recorded_until);
    if (channel.inbound) {
      requests = timed.exchanges;
      continue;
    }
    calls.push_back({channel.service, owned, timed.exchanges, prompt.MayBeAwaited(channel.service)});
    if (laws_.contains(channel.service)) tested[channel.service] = &timed;
  }
  std::vector<Remainder> tails;
  finder_.Find(requests, calls, static_cast<float>(until), tails);
  std::map<std::pair<ServiceId, const Flip*>, double> scores;
  std::map<const Flip*, std::pair<Lags*, float>> new_lags;
  for (Remainder& tail : tails) {
    const auto timed = tested.find(tail.callee);
    if (timed == tested.end() || tail.overlapped || tail.dropped || tail.reply == Exchange::kNoReply)
      continue;
    const TimedChannel::Tried* flip = timed->second->FlipOn(tail.reply);
    const Channel& channel = *timed->second->channel;
    const Message& reply = channel.replies[tail.reply];
    float due_after = static_cast<float>(flip != nullptr ? flip->ready : reply.at) - tail.start;
    if (flip != nullptr && of_connections) {
      // A hold needn't move the connection's end, so that doesn't tell when it was due.
      Lags& lags = lags_[{tail.callee, channel.peers[reply.peer].host}];
      if (!flip->coin.marked) new_lags[flip] = {&lags, due_after - static_cast<float>(flip->after)};
      due_after = static_cast<float>(flip->after) + lags.Quantile(0.5);
    }
    tail.time -= due_after;
    LatencyLaw& law = laws_[tail.callee].at(tail.family);
    if (flip != nullptr && law.fitted() > 0)
      scores[{tail.callee, flip}] += tail.weight * law.Read(tail).score;
    if (flip == nullptr || !flip->coin.marked) law.Learn(tail);
  }
  for (const auto& [flip, lag] : new_lags) lag.first->Add(lag.second);
  std::map<ServiceId, Tally> tallies;
  for (const auto& [trial, score] : scores) {
    if (const int level = LevelOf(score); level != 0) tallies[trial.first].Add(trial.second->coin, level);
  }
  for (const auto& [callee, tally] : tallies)
    AddEvidence(ClaimOf(caller, ClaimKind::kDepends, callee), KeyOf(callee, false), KeyOf(caller, true),
                tally, report);
}

double TailBets::Information(ServiceId callee) const {
  const auto laws = laws_.find(callee);
  return laws == laws_.end() ? 0 : std::max(laws->second[0].full_shift(), laws->second[1].full_shift()) / 2;
}

}  // namespace ripplemap
