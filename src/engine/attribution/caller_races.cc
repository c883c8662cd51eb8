#include "engine/attribution/caller_races.h"

#include <algorithm>

#include "engine/core/evidence.h"
#include "engine/core/market.h"
#include "engine/core/settled.h"

namespace ripplemap {
namespace {

// Chance would list one pair of services in 500 million as unresolved.
constexpr double kClearRipple = 20;

// For a call, `scale` turns outputs for each input into calls for each request.
void Describe(const Race& race, const RaceTester& tester, double scale, pb::Evidence* evidence) {
  if (evidence == nullptr || !tester.unraced().promising()) return;
  const LagLaw& law = tester.unraced().law();
  DescribeTest(race.input, race.output, law.likeliest(), *evidence);
  const bool of_wait = KindOf(evidence->claim()) == ClaimKind::kWaits;
  evidence->set_calls_per_request(
      static_cast<float>(of_wait ? tester.unraced().calling_share() : law.outputs_per_input() * scale));
}

}  // namespace

void CallerRaces::Ask(ServiceId callee, const std::vector<ServiceId>& sharers, const pb::Briefing& briefing) {
  if (!IsSettled(briefing, Claim(ClaimKind::kCalls, callee)) ||
      !IsSettled(briefing, Claim(ClaimKind::kWaits, callee)))
    questions_[callee].sharers = sharers;
}

bool CallerRaces::UpdateQuestions(const pb::Briefing& briefing, const ChannelHistory& history,
                                  const HostSpan& span) {
  sensor_ = span.sensor;
  for (auto& [callee, question] : questions_) {
    ++question.spans;
    const bool seen = history.entries().contains(KeyOf(callee, false));
    question.call_open = seen && !IsSettled(briefing, Claim(ClaimKind::kCalls, callee));
    // The end of a connection doesn't tell when it was answered.
    question.wait_open =
        seen && sensor_ != Sensor::kConnections && !IsSettled(briefing, Claim(ClaimKind::kWaits, callee));
  }
  std::erase_if(questions_,
                [](const auto& entry) { return !entry.second.call_open && !entry.second.wait_open; });
  return !questions_.empty();
}

void CallerRaces::Analyze(const Span& span, size_t work, pb::HostReport& report) {
  const Stream& requests = *span.requests;
  if (span.doors != nullptr && !AssumesCompany(*span.doors)) company_.Learn(requests, *span.doors);
  for (auto& [callee, question] : questions_) {
    const auto calls = span.calls.find(KeyOf(callee, false));
    if (calls == span.calls.end()) {
      question.forwards.LearnSilence(requests, work);
      continue;
    }
    const Race forwards{.input = requests, .output = *calls->second, .doors = *span.doors};
    Bet(question, forwards, report);
    ChooseReadings(question, forwards);
    if (question.call_open) question.forwards.Learn(forwards, work);
    if (question.call_open && !span.doors->alone())
      question.leftovers.Learn(service_, forwards.output, forwards.doors);
    question.backwards.Learn(forwards.Reversed(), work);
    if (span.local_calls != nullptr) question.forwards.HoldAnswers(forwards, *span.local_calls);
  }
}

// Holding the service's requests doesn't move a call that a neighbour's worker makes before it is free.
bool CallerRaces::Question::RepliesShowWhoCalls() const {
  const PairTester& replies = backwards.unraced();
  return !replies.promising() || !leftovers.CouldExplain(replies.law().outputs_per_input()) ||
         forwards.ripple() >= kClearRipple;
}

// A neighbour's work may keep step with the requests from any time before, with nothing in the records to
// show it. With connections alone, too few races are won during holds to assume that.
bool CallerRaces::AssumesCompany(const Doors& doors) const {
  return !doors.alone() && sensor_ != Sensor::kConnections;
}

// The race of the replies serves the call first, and then its wait, which must meet more.
void CallerRaces::ChooseReadings(Question& question, const Race& forwards) const {
  const PairTester& unraced = question.forwards.unraced();
  const auto requests = static_cast<double>(std::max<size_t>(forwards.input.inputs.size(), 1));
  const double calls = unraced.promising() ? unraced.law().outputs_per_input()
                                           : static_cast<double>(forwards.output.outputs.size()) / requests;
  const bool in_company =
      AssumesCompany(forwards.doors) || company_.CouldExplain(calls) || company_.CouldExplainFromAfar(calls);
  question.forwards.ReadOnlyDuringHolds(in_company);
  question.backwards.ReadOnlyDuringHolds(in_company || !question.call_open);
}

void CallerRaces::Bet(Question& question, const Race& forwards, pb::HostReport& report) const {
  const auto add = [&](ClaimKind kind, const Race& race, const RaceTester& tester, const Tally& tally) {
    pb::Evidence* evidence = AddEvidence(Claim(kind, ServiceOf(forwards.output.key)), race.input.key,
                                         race.output.key, tally, report);
    if (evidence != nullptr) evidence->set_reading(tester.reading());
    return evidence;
  };
  const Race backwards = forwards.Reversed();
  const Tally answers = question.backwards.Bet(backwards);
  if (question.wait_open && question.backwards.reading() == pb::DURING_HOLD)
    Describe(backwards, question.backwards, 0,
             add(ClaimKind::kWaits, backwards, question.backwards, answers));
  if (!question.call_open) return;

  pb::Evidence* first = add(ClaimKind::kCalls, forwards, question.forwards, question.forwards.Bet(forwards));
  pb::Evidence* last = add(ClaimKind::kCalls, backwards, question.backwards,
                           question.RepliesShowWhoCalls() ? answers : Tally());
  if (question.forwards.unraced().promising() && first != nullptr)
    return Describe(forwards, question.forwards, 1, first);
  const auto calls = static_cast<double>(backwards.input.inputs.size());
  const auto requests = static_cast<double>(std::max<size_t>(backwards.output.outputs.size(), 1));
  if (question.forwards.Information() == 0) Describe(backwards, question.backwards, calls / requests, last);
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
    need(KeyOf(callee, false), question.call_open ? ClaimKind::kCalls : ClaimKind::kWaits, callee,
         question.backwards.Information(), question.backwards.reading());
    if (!question.call_open) continue;
    const RaceTester& forwards = question.forwards;
    need(requests, ClaimKind::kCalls, callee, forwards.Information(), forwards.reading());
    if (sensor_ == Sensor::kConnections && forwards.NeedsHeldAnswers())
      need(KeyOf(service_, false), ClaimKind::kCalls, callee, forwards.Information(), pb::WHOLE);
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
