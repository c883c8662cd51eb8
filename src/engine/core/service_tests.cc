#include "engine/core/service_tests.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "engine/core/market.h"
#include "engine/core/settled.h"
#include "engine/core/split_work.h"
#include "engine/core/timing_picture.h"

namespace ripplemap {
namespace {

constexpr size_t kTestsForEachClaim = 6;

}  // namespace

void ServiceTests::Analyze(SpanId span, std::span<const Channel* const> channels, const StreamMaker& maker,
                           const pb::Briefing& briefing, pb::HostReport& report) {
  history_.Add(span, channels);
  UpdateQuestions(briefing);
  if (questions_.empty() || channels.empty()) return;
  // Once its calls are proved, only the waits are left, and most channels have no part in those.
  const bool all = std::ranges::any_of(
      questions_, [](const auto& open) { return KindOf(open.first) == ClaimKind::kCalls; });
  std::vector<const Channel*> used;
  size_t messages = 0;
  for (const Channel* channel : channels) {
    const bool own = channel->service == service_;
    const bool needed =
        all || own || questions_.contains(ClaimOf(service_, ClaimKind::kWaits, channel->service));
    if (!needed || own != channel->inbound) continue;
    used.push_back(channel);
    messages += MessagesIn(*channel);
  }
  const std::vector<Offset> calls = all ? CallTimes(channels) : std::vector<Offset>();
  std::vector<Stream> made(used.size());
  SplitWork(used.size(), messages, [&](size_t i) { made[i] = maker.Make(*used[i], calls); });
  Streams streams;
  for (Stream& stream : made) streams.emplace(stream.key, std::move(stream));
  Report(streams, Bet(streams, messages), report);
  Learn(streams, messages);
  ChooseTests();
}

absl::InlinedVector<ClaimKey, 3> ServiceTests::OpenClaimsOf(Pair pair) const {
  const auto [input, output] = pair;
  absl::InlinedVector<ClaimKey, 3> claims;
  const auto add = [&](ClaimKind kind, ChannelKey callee) {
    const ClaimKey claim = ClaimOf(service_, kind, ServiceOf(callee));
    if (!IsInbound(callee) && questions_.contains(claim)) claims.push_back(claim);
  };
  if (input == output) return claims;
  add(ClaimKind::kCalls, input);
  add(ClaimKind::kCalls, output);
  if (IsInbound(output)) add(ClaimKind::kWaits, input);
  return claims;
}

void ServiceTests::UpdateQuestions(const pb::Briefing& briefing) {
  const size_t closed = absl::erase_if(questions_, [&](const auto& open) {
    return IsSettled(briefing, open.first) || !history_.entries().contains(KeyOf(ToOf(open.first), false));
  });
  for (const auto& [key, entry] : history_.entries()) {
    if (ServiceOf(key) == service_) continue;
    for (const ClaimKind kind : {ClaimKind::kCalls, ClaimKind::kWaits}) {
      const ClaimKey claim = ClaimOf(service_, kind, ServiceOf(key));
      if (!IsSettled(briefing, claim)) ++questions_[claim].spans;
    }
  }
  if (closed > 0)
    absl::erase_if(testers_, [&](const auto& tester) { return OpenClaimsOf(tester.first).empty(); });
}

absl::flat_hash_map<ServiceTests::Pair, Tally> ServiceTests::Bet(const Streams& streams, size_t messages) {
  absl::flat_hash_map<Pair, Tally> tallies;
  std::vector<Pair> pairs;
  for (const auto& [claim, question] : questions_) {
    for (const Pair& pair : question.best) {
      const auto input = streams.find(pair.first);
      if (input == streams.end() || !streams.contains(pair.second) || input->second.flips.empty()) continue;
      if (tallies.try_emplace(pair).second) pairs.push_back(pair);
    }
  }
  SplitWork(pairs.size(), messages, [&](size_t place) {
    const Pair pair = pairs[place];
    tallies.at(pair) = testers_.at(pair)->Bet(streams.at(pair.first), streams.at(pair.second));
  });
  return tallies;
}

void ServiceTests::Report(const Streams& streams, const absl::flat_hash_map<Pair, Tally>& tallies,
                          pb::HostReport& report) const {
  for (const auto& [claim, question] : questions_) {
    for (const Pair& pair : question.best) {
      const auto tally = tallies.find(pair);
      if (tally == tallies.end() || tally->second.empty()) continue;
      pb::Evidence& evidence = *report.add_evidence();
      evidence.set_claim(claim);
      evidence.set_input(pair.first);
      evidence.set_output(pair.second);
      tally->second.Store(*evidence.mutable_tally());
      if (pair != question.best.front()) continue;
      DrawTimingPicture(streams.at(pair.first), streams.at(pair.second), *evidence.mutable_timing());
      evidence.set_lag_us(testers_.at(pair)->law().likeliest());
    }
  }
}

void ServiceTests::Learn(const Streams& streams, size_t messages) {
  for (const auto& [input_key, input] : streams) {
    if (input.inputs.empty()) continue;
    for (const auto& [output_key, output] : streams) {
      const Pair pair(input_key, output_key);
      if (!output.outputs.empty() && !OpenClaimsOf(pair).empty() && !testers_.contains(pair))
        testers_.emplace(pair, std::make_unique<PairTester>());
    }
  }
  const size_t work = LearningWork(messages, testers_.size());
  std::vector<std::pair<Pair, PairTester*>> learners;
  for (const auto& [pair, tester] : testers_) {
    if (streams.contains(pair.first)) learners.emplace_back(pair, tester.get());
  }
  SplitWork(learners.size(), messages, [&](size_t i) {
    const auto [pair, tester] = learners[i];
    const auto output = streams.find(pair.second);
    tester->Learn(streams.at(pair.first), output == streams.end() ? nullptr : &output->second, work);
  });
}

void ServiceTests::ChooseTests() {
  struct Candidate {
    ClaimKey claim;
    double nats_per_s;  // up to a common factor
    Pair pair;
  };
  std::vector<Candidate> candidates;
  for (const auto& [pair, tester] : testers_) {
    const auto input = history_.entries().find(pair.first);
    if (!tester->promising() || input == history_.entries().end()) continue;
    if (!IsInbound(pair.first) && !tester->law().adds_outputs()) continue;
    for (const ClaimKey claim : OpenClaimsOf(pair)) {
      candidates.push_back({claim, input->second.per_s * tester->Information(kUsualHold), pair});
    }
  }
  std::ranges::stable_sort(candidates, std::greater<>(), &Candidate::nats_per_s);
  for (auto& [claim, question] : questions_) question.best.clear();
  for (const Candidate& candidate : candidates) {
    auto& best = questions_.at(candidate.claim).best;
    if (best.size() < kTestsForEachClaim) best.push_back(candidate.pair);
  }
}

void ServiceTests::AddWishes(pb::Wishes& wishes) const {
  absl::btree_map<ChannelKey, Demand> demands;
  absl::btree_set<ServiceId> whole_records;
  const auto& channels = history_.entries();
  for (const auto& [claim, question] : questions_) {
    const Micros age = question.spans * kSpanLength;
    for (const Pair& pair : question.best) {
      const auto channel = channels.find(pair.first);
      if (channel == channels.end()) continue;
      const PairTester& tester = *testers_.at(pair);
      Demand& demand = demands[pair.first];
      demand.input = pair.first;
      demand.per_s = channel->second.per_s;
      demand.servers = channel->second.servers;
      // A claim's tests on one input share their marks, and the first is the best.
      if (!demand.needs.empty() && demand.needs.back().claim == claim) continue;
      demand.needs.push_back({.claim = claim,
                              .information = tester.Information(kUsualHold),
                              .long_information = tester.Information(kLongHold),
                              .age = age});
    }
    if (KindOf(claim) != ClaimKind::kCalls || !NeedsWholeRecords(age)) continue;
    whole_records.insert({service_, ToOf(claim)});
  }
  std::vector<Demand> list;
  for (auto& [input, demand] : demands) list.push_back(std::move(demand));
  const auto requests = channels.find(KeyOf(service_, true));
  ripplemap::AddWishes(service_, requests == channels.end() ? 0 : requests->second.per_s, list, wishes);
  for (const ServiceId service : whole_records) {
    const auto channel = channels.find(KeyOf(service, service == service_));
    if (channel != channels.end() && channel->second.busy()) WishForWholeRecords(service_, service, wishes);
  }
}

}  // namespace ripplemap
