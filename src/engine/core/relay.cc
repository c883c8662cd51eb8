#include "engine/core/relay.h"

#include <algorithm>

#include "engine/core/evidence.h"
#include "engine/core/times.h"
#include "engine/span/due_span.h"

namespace ripplemap {

void AddRelays(SpanId span, const Stream& input, const Stream& output, const LagLaw& law,
               pb::HostReport& report) {
  const Channel& channel = *output.channel;
  absl::btree_map<HostId, pb::Relay*> relays;
  for (const Flip& flip : input.flips) {
    const Offset end = flip.at + law.end() + flip.coin.hold_us;
    const size_t next = CountBefore(output.outputs, flip.at + law.first());
    if (end > output.until || next == output.outputs.size() || output.outputs[next] >= end) continue;
    const Message& call = channel.requests[next];
    const HostId server = channel.peers[call.peer].host;
    if (server == kNoHost) continue;
    pb::Relay*& relay = relays[server];
    if (relay == nullptr) {
      relay = report.add_relays();
      relay->set_service(channel.service);
      relay->set_server(server);
      relay->set_span(span);
    }
    pb::Relay::Trial& trial = *relay->add_trials();
    trial.set_call(call.name);
    trial.set_earlier_us(call.at - flip.at - law.first());
    trial.set_odds(flip.coin.odds);
    trial.set_hold_us(flip.coin.hold_us);
    trial.set_marked(flip.coin.marked);
  }
}

void RelayTests::Keep(SpanId span, const Channel& requests, std::vector<Stream> calls) {
  for (Stream& stream : calls) stream.channel = nullptr;
  kept_.push_back({.span = span, .requests = requests.requests, .calls = std::move(calls)});
}

Stream RelayTests::Join(const Kept& kept, const pb::Briefing& briefing) const {
  absl::btree_map<Offset, Coin> coins;  // a relay that comes twice counts once
  for (const pb::Relay& relay : briefing.relays()) {
    if (relay.service() != service_ || relay.span() != kept.span) continue;
    for (const pb::Relay::Trial& trial : relay.trials()) {
      const auto request = std::ranges::find(kept.requests, trial.call(), &Message::name);
      if (request == kept.requests.end()) continue;
      coins[request->at - static_cast<Offset>(trial.earlier_us())] = {
          .odds = static_cast<uint16_t>(trial.odds()),
          .hold_us = static_cast<uint16_t>(trial.hold_us()),
          .marked = trial.marked()};
    }
  }
  Stream stream{.key = KeyOf(service_, true), .until = kWholeSpan};
  for (const auto& [at, coin] : coins) {
    stream.flips.push_back({.at = at, .ready = at, .coin = coin});
    if (!coin.marked) stream.inputs.push_back(at);
  }
  return stream;
}

void RelayTests::Analyze(SpanId span, const pb::Briefing& briefing, pb::HostReport& report) {
  for (; !kept_.empty() && kept_.front().span <= span - kSpansToRelay; kept_.pop_front()) {
    const Kept& kept = kept_.front();
    const Stream input = Join(kept, briefing);
    if (kept.span != span - kSpansToRelay || input.flips.empty()) continue;
    for (const Stream& calls : kept.calls) testers_.try_emplace(ServiceOf(calls.key));
    for (auto& [callee, tester] : testers_) {
      const auto calls = std::ranges::find(kept.calls, KeyOf(callee, false), &Stream::key);
      const bool called = calls != kept.calls.end();
      if (called && tester.promising()) {
        pb::Evidence* evidence = AddEvidence(ClaimOf(service_, ClaimKind::kCalls, callee), RelayKey(service_),
                                             calls->key, tester.Bet(input, *calls), report);
        if (evidence != nullptr) DescribeTest(input, *calls, tester.law().likeliest(), *evidence);
      }
      tester.Learn(input, called ? &*calls : nullptr, LearningWork(0, 1));
    }
  }
}

double RelayTests::Information(ServiceId callee) const {
  const auto tester = testers_.find(callee);
  return tester != testers_.end() && tester->second.promising() ? tester->second.Information(kLongHold) : 0;
}

}  // namespace ripplemap
