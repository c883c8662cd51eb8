#include "engine/core/questions.h"

#include <algorithm>

#include "engine/core/split_work.h"

namespace ripplemap {
namespace {

constexpr size_t kTestsForEachQuestion = 8;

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
  return found != testers_.end() && found->second->promising() ? found->second.get() : nullptr;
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

void Questions::Learn(const Streams& streams, size_t messages, const ChannelHistory& history) {
  for (const auto& [input_key, input] : streams) {
    if (input.inputs.empty()) continue;
    for (const auto& [output_key, output] : streams) {
      const Pair pair(input_key, output_key);
      if (!output.outputs.empty() && !testers_.contains(pair) && !ServedBy(pair).empty())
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
  ChooseTests(history);
}

void Questions::ChooseTests(const ChannelHistory& history) {
  struct Candidate {
    Key key;
    double nats_per_s;  // if every input were marked
    Test test;
  };
  std::vector<Candidate> candidates;
  for (const auto& [pair, tester] : testers_) {
    if (!tester->promising()) continue;
    const double per_s = history.PerSecond(pair.first);
    for (const auto& [callee, ask] : ServedBy(pair)) {
      for (const pb::Reading reading : {pb::WHOLE, pb::PROMPT, pb::DURING_HOLD}) {
        const double nats_per_s = per_s * tester->Information(kLongHold, reading);
        if (nats_per_s == 0 || !Suits(reading, ask, pair.first, *tester)) continue;
        candidates.push_back(
            {{callee, ask}, nats_per_s, {.pair = pair, .reading = reading, .tester = tester.get()}});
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
