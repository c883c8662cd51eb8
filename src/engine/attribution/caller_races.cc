#include "engine/attribution/caller_races.h"

#include <algorithm>

#include "engine/core/evidence.h"
#include "engine/core/market.h"
#include "engine/core/settled.h"

namespace ripplemap {
namespace {

// Chance would list one pair of services in 500 million as unresolved.
constexpr double kClearRipple = 20;

void Report(ClaimKey claim, const Race& race, const RaceTester& tester, const Tally& tally,
            pb::HostReport& report) {
  pb::Evidence* evidence = AddEvidence(claim, race.input.key, race.output.key, tally, report);
  if (evidence == nullptr) return;
  evidence->set_reading(pb::DURING_HOLD);
  const LagLaw& law = tester.unraced().law();
  DescribeTest(race.input, race.output, law.likeliest(), *evidence);
  const bool of_wait = KindOf(claim) == ClaimKind::kWaits;
  evidence->set_calls_per_request(
      static_cast<float>(of_wait ? tester.unraced().calling_share() : law.outputs_per_input()));
}

}  // namespace

void CallerRaces::Ask(ServiceId callee, const std::vector<ServiceId>& sharers, const pb::Briefing& briefing) {
  if (!IsSettled(briefing, Claim(ClaimKind::kCalls, callee)) ||
      !IsSettled(briefing, Claim(ClaimKind::kWaits, callee)))
    questions_[callee].sharers = sharers;
}

bool CallerRaces::UpdateQuestions(const pb::Briefing& briefing, const ChannelHistory& history,
                                  const HostSpan& span) {
  for (auto& [callee, question] : questions_) {
    ++question.spans;
    const bool seen = history.entries().contains(KeyOf(callee, false));
    question.call_open = seen && !IsSettled(briefing, Claim(ClaimKind::kCalls, callee));
    // The end of a connection doesn't tell when it was answered.
    question.wait_open =
        seen && span.sensor != Sensor::kConnections && !IsSettled(briefing, Claim(ClaimKind::kWaits, callee));
  }
  std::erase_if(questions_,
                [](const auto& entry) { return !entry.second.call_open && !entry.second.wait_open; });
  return !questions_.empty();
}

void CallerRaces::Analyze(const Span& span, size_t work, pb::HostReport& report) {
  const Stream& requests = *span.requests;
  if (span.doors != nullptr && !span.doors->alone()) company_.Learn(requests, *span.doors);
  for (auto& [callee, question] : questions_) {
    const auto calls = span.calls.find(KeyOf(callee, false));
    if (calls == span.calls.end()) {
      question.forwards.LearnSilence(requests, work);
      continue;
    }
    const Race forwards{.input = requests, .output = *calls->second, .doors = *span.doors};
    Bet(question, forwards, report);
    if (question.call_open) question.forwards.Learn(forwards, work);
    if (question.wait_open) question.backwards.Learn(forwards.Reversed(), work);
    const PairTester& unraced = question.forwards.unraced();
    question.in_company = !span.doors->alone() && unraced.promising() &&
                          company_.CouldExplain(unraced.law().outputs_per_input());
  }
}

void CallerRaces::Bet(Question& question, const Race& forwards, pb::HostReport& report) const {
  const ServiceId callee = ServiceOf(forwards.output.key);
  if (question.wait_open) {
    const Race backwards = forwards.Reversed();
    Report(Claim(ClaimKind::kWaits, callee), backwards, question.backwards, question.backwards.Bet(backwards),
           report);
  }
  if (!question.call_open) return;
  const Tally tally = question.forwards.Bet(forwards);  // its ripple counts in any case
  if (!question.in_company)
    Report(Claim(ClaimKind::kCalls, callee), forwards, question.forwards, tally, report);
}

bool CallerRaces::AddWishes(const ChannelHistory& history, pb::Wishes& wishes) const {
  absl::btree_map<ChannelKey, std::vector<Need>> needs;
  bool slow = false;
  const auto need = [&](ChannelKey input, ClaimKind kind, ServiceId callee, double information,
                        pb::Reading reading) {
    if (information == 0) return;
    const Micros age = questions_.at(callee).spans * kSpanLength;
    needs[input].push_back({.claim = Claim(kind, callee),
                            .information = reading == pb::DURING_HOLD ? 0 : information,
                            .long_information = information,
                            .age = age});
    slow |= kind == ClaimKind::kCalls && NeedsWholeRecords(age);
  };
  const ChannelKey requests = KeyOf(service_, true);
  for (const auto& [callee, question] : questions_) {
    if (!question.call_open) {
      need(KeyOf(callee, false), ClaimKind::kWaits, callee, question.backwards.Information(),
           pb::DURING_HOLD);
      continue;
    }
    const RaceTester& forwards = question.forwards;
    const double information = question.in_company ? 0 : forwards.Information();
    need(requests, ClaimKind::kCalls, callee, information, pb::DURING_HOLD);
    // A ripple alone only shows who could be the caller, which is as little urgent as a wait.
    if (forwards.unraced().promising() && forwards.ripple() < kClearRipple)
      need(requests, ClaimKind::kWaits, callee, forwards.unraced().Information(kUsualHold), pb::WHOLE);
  }

  std::vector<Demand> demands;
  for (auto& [input, list] : needs) {
    const auto channel = history.entries().find(input);
    if (channel == history.entries().end()) continue;
    demands.push_back({.input = input,
                       .per_s = channel->second.per_s,
                       .servers = channel->second.servers,
                       .needs = std::move(list)});
  }
  ripplemap::AddWishes(service_, demands, wishes);
  return slow;
}

void CallerRaces::AddUnresolved(pb::HostSummary& summary) const {
  for (const auto& [callee, question] : questions_) {
    const double ripple = std::max(question.forwards.ripple(), question.backwards.ripple());
    if (!question.call_open || ripple < kClearRipple) continue;
    pb::HostSummary::Ripple& entry = *summary.add_ripples();
    entry.set_claim(Claim(ClaimKind::kCalls, callee));
    entry.set_statistic(static_cast<float>(ripple));
    entry.mutable_sharers()->Assign(question.sharers.begin(), question.sharers.end());
  }
}

}  // namespace ripplemap
