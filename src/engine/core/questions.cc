#include "engine/core/questions.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "engine/core/split_work.h"
#include "engine/span/scatter.h"

namespace ripplemap {
namespace {

constexpr size_t kTestsForEachQuestion = 8;
constexpr size_t kPairsForEachCallee = 32;
constexpr size_t kLeadersForEachChannel = 3;
constexpr size_t kFewMessages = 4;  // cost little to learn from, and can't be spared
constexpr Micros kSlowProof = 5 * kMinute;
constexpr uint32_t kSpansForEachTurn = 8;
constexpr uint32_t kSpansForEachFit = 4 * kSpansForEachTurn;

bool Suits(pb::Reading reading, Ask ask, ChannelKey input, const PairTester& tester) {
  if (IsInbound(input)) return reading == pb::WHOLE;
  return tester.law().adds_outputs() && (reading == pb::DURING_HOLD) == (ask == Ask::kWaits);
}

}  // namespace

void Questions::Update(const ChannelHistory& history, absl::FunctionRef<bool(ServiceId, Ask)> wanted) {
  size_t closed = absl::erase_if(
      open_, [&](const auto& open) { return !history.entries().contains(KeyOf(open.first.first, false)); });
  for (const auto& [key, entry] : history.entries()) {
    const ServiceId callee = ServiceOf(key);
    if (callee == service_) continue;
    for (const Ask ask : {Ask::kCalls, Ask::kWaits, Ask::kRelay}) {
      if (wanted(callee, ask)) {
        open_[{callee, ask}].age += kSpanLength;
      } else {
        closed += open_.erase({callee, ask});
      }
    }
  }
  if (closed > 0)
    absl::erase_if(testers_, [&](const auto& tester) { return ServedBy(tester.first).empty(); });
}

absl::InlinedVector<Questions::Key, 4> Questions::ServedBy(Pair pair) const {
  const auto [input, output] = pair;
  absl::InlinedVector<Key, 4> keys;
  const auto add = [&](Ask ask, ChannelKey callee) {
    if (!IsInbound(callee) && open_.contains({ServiceOf(callee), ask}))
      keys.emplace_back(ServiceOf(callee), ask);
  };
  if (input == output) return keys;
  add(Ask::kCalls, input);
  for (const Ask ask : {Ask::kCalls, Ask::kRelay}) add(ask, output);
  if (IsInbound(output)) add(Ask::kWaits, input);
  return keys;
}

const PairTester* Questions::Promising(Pair pair) const {
  const auto found = testers_.find(pair);
  return found != testers_.end() && found->second.tester->promising() ? found->second.tester.get() : nullptr;
}

// Several questions may share a test, which must bet only once.
void Questions::Bet(const Streams& streams, size_t messages) {
  absl::btree_map<std::pair<Pair, pb::Reading>, absl::InlinedVector<Test*, 4>> shared;
  for (auto& [key, question] : open_) {
    for (Test& test : question.best) {
      const auto input = streams.find(test.pair.first);
      if (input != streams.end() && !input->second.flips.empty() && streams.contains(test.pair.second))
        shared[{test.pair, test.reading}].push_back(&test);
    }
  }
  std::vector<std::span<Test* const>> jobs;
  for (const auto& [key, tests] : shared) jobs.emplace_back(tests);
  SplitWork(jobs.size(), messages, [&](size_t i) {
    Test& first = *jobs[i].front();
    first.tally =
        first.tester->Bet(streams.at(first.pair.first), streams.at(first.pair.second), first.reading);
    for (Test* other : jobs[i].subspan(1)) other->tally = first.tally;
  });
}

void Questions::Offer(Pair pair, const Streams& streams) {
  auto entry = testers_.lower_bound(pair);
  if (entry == testers_.end() || entry->first != pair) {
    const auto input = streams.find(pair.first);
    const auto output = streams.find(pair.second);
    if (input == streams.end() || output == streams.end() || input->second.inputs.empty() ||
        output->second.outputs.empty() || ServedBy(pair).empty())
      return;
    entry = testers_.try_emplace(entry, pair);
  }
  entry->second.offered = spans_;
}

// An open call's partners are some neighbours in the list of callees. It moves on to the next ones at the
// ages of 1, 4, 9 minutes and so on, since the older it is, the rarer its calls are likely to be.
void Questions::OfferPairs(const Streams& streams, const ChannelHistory& history) {
  for (const auto& [own, stream] : streams) {
    if (!IsInbound(own)) continue;
    for (const auto& [other, its_stream] : streams) {
      Offer({own, other}, streams);
      Offer({other, own}, streams);
    }
  }
  std::vector<ChannelKey> callees;
  std::vector<std::pair<size_t, Micros>> open;  // places among those, with ages
  for (const auto& [key, entry] : history.entries()) {
    if (IsInbound(key) || ServiceOf(key) == service_) continue;
    auto question = open_.find({ServiceOf(key), Ask::kCalls});
    if (question == open_.end()) question = open_.find({ServiceOf(key), Ask::kRelay});
    if (question != open_.end()) open.emplace_back(callees.size(), question->second.age);
    callees.push_back(key);
  }
  for (const auto& [place, age] : open) {
    const size_t others = callees.size() - 1;
    const size_t partners = std::min(others, kPairsForEachCallee * callees.size() / open.size() / 2);
    const size_t first = partners * static_cast<size_t>(std::sqrt(age / kMinute));
    for (size_t i = first; i < first + partners; ++i) {
      const ChannelKey partner = callees[(place + 1 + i % others) % callees.size()];
      Offer({callees[place], partner}, streams);
      Offer({partner, callees[place]}, streams);
    }
  }
  absl::erase_if(testers_, [&](const auto& tester) {
    const auto& [pair, entry] = tester;
    return !IsInbound(pair.first) && !IsInbound(pair.second) && entry.offered != spans_ && !entry.excels;
  });
}

void Questions::Learn(const Streams& streams, size_t messages, const ChannelHistory& history) {
  struct Lesson {
    PairTester* tester;
    const Stream* input;
    const Stream* output;
  };
  std::vector<Lesson> lessons;
  ++spans_;
  const auto has_turn = [&](Pair pair, uint32_t period) {
    return (Scatter(uint64_t{pair.first} << 32 | pair.second) + spans_) % period == 0;
  };
  OfferPairs(streams, history);
  for (const auto& [pair, entry] : testers_) {
    const auto input = streams.find(pair.first);
    if (input == streams.end()) continue;
    const auto found = streams.find(pair.second);
    const Stream* output = found == streams.end() ? nullptr : &found->second;
    const bool is_rare =
        output == nullptr || std::min(input->second.inputs.size(), output->outputs.size()) <= kFewMessages;
    if (entry.leads || is_rare || has_turn(pair, kSpansForEachTurn) || !entry.tester->well_sampled())
      lessons.push_back({entry.tester.get(), &input->second, output});
  }
  const size_t work = LearningWork(messages, testers_.size());
  SplitWork(lessons.size(), messages,
            [&](size_t i) { lessons[i].tester->Count(*lessons[i].input, lessons[i].output, work); });
  ChooseLeaders(history);
  for (const auto& [pair, entry] : testers_) {
    if (entry.leads || has_turn(pair, kSpansForEachFit)) entry.tester->FitIfDue(!IsInbound(pair.first));
  }
  ChooseTests(history);
}

// The pairs with the service's own requests or answers are few, so they all lead. So do those of a call that
// is slow to prove, which may need a pair that promises little.
void Questions::ChooseLeaders(const ChannelHistory& history) {
  struct Rival {
    double promise;
    Pair pair;
    Entry* entry;
  };
  const auto is_slow = [&](ChannelKey callee) {
    const auto question = open_.find({ServiceOf(callee), Ask::kCalls});
    return question != open_.end() && question->second.age > kSlowProof;
  };
  std::vector<Rival> rivals;
  for (auto& [pair, entry] : testers_) {
    const bool is_own = IsInbound(pair.first) || IsInbound(pair.second);
    entry.leads = is_own || is_slow(pair.first) || is_slow(pair.second);
    entry.excels = false;
    if (!is_own && entry.tester->promise() > 0)
      rivals.push_back({entry.tester->promise() * history.PerSecond(pair.first), pair, &entry});
  }
  std::ranges::stable_sort(rivals, std::greater<>(), &Rival::promise);
  absl::flat_hash_map<ChannelKey, size_t> by_input, by_output;
  for (const auto& [promise, pair, entry] : rivals) {
    entry->excels = std::min(by_input[pair.first]++, by_output[pair.second]++) < kLeadersForEachChannel;
    entry->leads |= entry->excels;
  }
}

void Questions::ChooseTests(const ChannelHistory& history) {
  struct Candidate {
    Key key;
    double nats_per_s;  // if every input were marked
    Test test;
  };
  std::vector<Candidate> candidates;
  for (const auto& [pair, entry] : testers_) {
    PairTester* const tester = entry.tester.get();
    if (!tester->promising()) continue;
    const double per_s = history.PerSecond(pair.first);
    for (const auto& [callee, ask] : ServedBy(pair)) {
      for (const pb::Reading reading : {pb::WHOLE, pb::PROMPT, pb::DURING_HOLD}) {
        const double nats_per_s = per_s * tester->Information(kLongHold, reading);
        if (nats_per_s == 0 || !Suits(reading, ask, pair.first, *tester)) continue;
        candidates.push_back(
            {{callee, ask}, nats_per_s, {.pair = pair, .reading = reading, .tester = tester}});
      }
    }
  }
  std::ranges::stable_sort(candidates, std::greater<>(), &Candidate::nats_per_s);
  for (auto& [key, question] : open_) question.best.clear();
  for (Candidate& candidate : candidates) {
    std::vector<Test>& best = open_.at(candidate.key).best;
    if (best.size() < (candidate.key.second == Ask::kRelay ? 1 : kTestsForEachQuestion))
      best.push_back(std::move(candidate.test));
  }
}

}  // namespace ripplemap
