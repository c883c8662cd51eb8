#include "engine/core/service_tests.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "engine/core/evidence.h"
#include "engine/core/market.h"
#include "engine/core/settled.h"
#include "engine/core/split_work.h"

namespace ripplemap {
namespace {

// A mark is made for a relay only if about one in a thousand would reach the callee.
constexpr double kLeastInformationToRelay = 0.003;

// A relay ranks with the calls, since it serves one.
ClaimKey ClaimFor(ServiceId service, Questions::Key key) {
  return ClaimOf(service, key.second == Ask::kWaits ? ClaimKind::kWaits : ClaimKind::kCalls, key.first);
}

}  // namespace

void ServiceTests::Analyze(SpanId span, std::span<const Channel* const> channels, const StreamMaker& maker,
                           const pb::Briefing& briefing, pb::HostReport& report) {
  history_.Add(span, channels);
  questions_.Update(history_, [&](ServiceId callee, Ask ask) {
    return ask == Ask::kRelay ? std::ranges::count(briefing.relay_to(), callee) > 0
                              : !only_relays_ && !IsSettled(briefing, ClaimFor(service_, {callee, ask}));
  });
  relay_tests_.Analyze(span, briefing, report);
  const auto& open = questions_.open();
  if (open.empty() || channels.empty()) return;
  // Once only waits are left, most channels have no part in them.
  const bool all = std::ranges::any_of(open, [](const auto& one) { return one.first.second != Ask::kWaits; });
  std::vector<const Channel*> used;
  size_t messages = 0;
  for (const Channel* channel : channels) {
    const bool own = channel->service == service_;
    if ((own && !channel->inbound) || (!own && channel->inbound && !only_relays_)) continue;
    if (!(all || own || open.contains({channel->service, Ask::kWaits}))) continue;
    used.push_back(channel);
    messages += MessagesIn(*channel);
  }
  const std::vector<Offset> calls = all ? CallTimes(channels) : std::vector<Offset>();
  std::vector<Stream> made(used.size());
  absl::btree_set<ChannelKey> bet_on;
  for (const auto& [key, question] : open) {
    for (const Questions::Test& test : question.best) bet_on.insert(test.pair.first);
  }
  SplitWork(used.size(), messages, [&](size_t i) {
    made[i] = maker.Make(*used[i], calls, bet_on.contains(KeyOf(used[i]->service, used[i]->inbound)));
  });
  Questions::Streams streams;
  for (Stream& stream : made) streams.emplace(stream.key, std::move(stream));
  questions_.Bet(streams, messages);
  Report(span, streams, report);
  KeepForRelays(span, streams);
  questions_.Learn(streams, messages, history_);
}

void ServiceTests::Report(SpanId span, const Questions::Streams& streams, pb::HostReport& report) const {
  for (const auto& [key, question] : questions_.open()) {
    for (const Questions::Test& test : question.best) {
      const auto input = streams.find(test.pair.first);
      const auto output = streams.find(test.pair.second);
      if (input == streams.end() || output == streams.end()) continue;
      const LagLaw& law = test.tester->law();
      if (key.second == Ask::kRelay) {
        AddRelays(span, input->second, output->second, law, report);
      } else if (pb::Evidence* evidence =
                     AddEvidence(ClaimFor(service_, key), input->first, output->first, test.tally, report)) {
        evidence->set_reading(test.reading);
        if (key.second == Ask::kWaits) {
          const CallingShare& share = test.tester->calling_share();
          evidence->set_calls_per_request(static_cast<float>(share.Estimate()));
          evidence->set_all_calls_per_request(evidence->calls_per_request() *
                                              static_cast<float>(share.CallsOfEach()));
        }
        if (&test == &question.best.front())
          DescribeTest(input->second, output->second, law.likeliest(), *evidence);
      }
    }
  }
}

void ServiceTests::KeepForRelays(SpanId span, const Questions::Streams& streams) {
  const auto requests = streams.find(KeyOf(service_, true));
  if (requests == streams.end() || !NeedsRelays(requests_per_s())) return;
  std::vector<Stream> open_calls;
  for (const auto& [key, stream] : streams) {
    if (questions_.open().contains({ServiceOf(key), Ask::kCalls})) open_calls.push_back(stream);
  }
  relay_tests_.Keep(span, *requests->second.channel, std::move(open_calls));
}

// Relays are tried for a call that follows the requests, and kept up only while they can prove it.
bool ServiceTests::WantsRelays(ServiceId callee, Micros age) const {
  constexpr Micros kTrialPeriod = 2 * kHour;
  const PairTester* own = questions_.Promising({KeyOf(service_, true), KeyOf(callee, false)});
  if (own == nullptr || !NeedsRelays(requests_per_s())) return false;
  const double information =
      age < kTrialPeriod ? own->Information(kLongHold) : relay_tests_.Information(callee);
  return CanFinish(ClaimKind::kCalls, information * requests_per_s());
}

void ServiceTests::AddWishes(const HostCallRates& host, pb::Wishes& wishes) const {
  absl::btree_map<ChannelKey, Demand> demands;
  absl::btree_set<ServiceId> whole_records;
  bool relays = false;
  const auto& channels = history_.entries();
  for (const auto& [key, question] : questions_.open()) {
    const auto [callee, ask] = key;
    absl::InlinedVector<ChannelKey, 8> inputs;
    for (const Questions::Test& test : question.best) {
      // A question's tests on one input share their marks, and the first is the best.
      const auto channel = channels.find(test.pair.first);
      if (channel == channels.end() || std::ranges::count(inputs, channel->first) > 0) continue;
      inputs.push_back(channel->first);
      // A relay's own test is soon won, but the callee's goes on, so it doesn't age, and has no use for less.
      const Need need{.claim = ClaimFor(service_, key),
                      .information = test.tester->Information(kUsualHold, test.reading),
                      .long_information = test.tester->Information(kLongHold, test.reading),
                      .age = ask == Ask::kRelay ? kYouth : question.age,
                      .takes_all = ask == Ask::kRelay,
                      .recorded = history_.Recorded(test.pair.second)};
      if (ask == Ask::kRelay && need.long_information < kLeastInformationToRelay) continue;
      Demand& demand = demands[channel->first];
      demand.input = channel->first;
      demand.per_s = channel->second.per_s;
      demand.servers = channel->second.servers;
      // A trial on a request is shipped even if the request is not.
      demand.recorded = IsInbound(demand.input) ? 1 : channel->second.recorded;
      if (!IsInbound(demand.input)) demand.crowd = host.CrowdOf(ServiceOf(demand.input), demand.per_s);
      demand.needs.push_back(need);
    }
    if (ask != Ask::kCalls) continue;
    relays |= WantsRelays(callee, question.age);
    if (NeedsWholeRecords(question.age)) whole_records.insert({service_, callee});
  }
  std::vector<Demand> list;
  for (auto& [input, demand] : demands) list.push_back(std::move(demand));
  ripplemap::AddWishes(service_, list, wishes);
  if (relays) WishForRelays(service_, channels.at(KeyOf(service_, true)).servers, wishes);
  for (const ServiceId service : whole_records) {
    const auto channel = channels.find(KeyOf(service, service == service_));
    if (channel != channels.end() && channel->second.busy()) WishForWholeRecords(service_, service, wishes);
  }
}

}  // namespace ripplemap
