#include "engine/analyzer/step_tests.h"

#include <algorithm>

#include "engine/core/market.h"
#include "engine/core/settled.h"
#include "engine/core/split_work.h"
#include "engine/pairing/pairing.h"
#include "engine/span/due_span.h"

namespace ripplemap {
namespace {

// Without trials, a process is traced only to learn, and for about this many messages in each span.
constexpr size_t kMessagesToLearn = 200;
constexpr size_t kSpansToSaveUp = 32;

// A settled link is still held, for the sake of the chains through it. A quiet one gets all that its budget
// allows. A busy one gets a smaller share, and less again in time, since a retest takes only a few marks.
// Where few answers are shown, a chain's last step needs more marks to meet them.
double MarksToRelay(double calls_per_s, Micros age, double shown) {
  constexpr double kShare = 0.0199;  // a bid for the whole budget would ask for higher odds
  constexpr double kQuietPerSecond = 10;
  constexpr double kMostPerSecond = 50;
  constexpr double kLeastPace = 0.25;
  constexpr double kTimeAtFullPace = 30 * kMinute;
  constexpr double kUsuallyShown = 0.3;  // of a pool's answers
  constexpr double kLeastShown = 0.0001;
  const double pace = (shown < kLeastShown ? 1 : std::max(kUsuallyShown / shown, 1.0)) *
                      std::clamp(kTimeAtFullPace / static_cast<double>(std::abs(age) + 1), kLeastPace, 1.0);
  return kShare *
         std::min(calls_per_s, pace * std::min(std::sqrt(kQuietPerSecond * calls_per_s), kMostPerSecond));
}

}  // namespace

void StepTests::Analyze(const Catalog& catalog, const pb::Briefing& briefing, const HostSpan& span,
                        const StreamMaker& maker, Offset tick, pb::HostReport& report) {
  span_ = span.span;
  std::map<std::vector<ServiceId>, std::vector<const Channel*>> by_process;
  for (const Channel& channel : span.channels) {
    const std::vector<ServiceId>& services = span.owners[channel.owner].services;
    if (ShowsAnswers(span.sensor) && (channel.owner == kUnknownOwner || !services.empty()) &&
        catalog.WhyUnvouched(channel.service).empty())
      by_process[services].push_back(&channel);
  }
  for (const auto& [services, channels] : by_process) {
    if (!processes_.contains(services)) processes_[services].first_seen = span_;
  }
  std::map<std::string_view, const pb::Relay*> relays;  // one that comes twice counts once
  for (const pb::Relay& relay : briefing.relays()) {
    if (DueSpan(relay) == span_ && !relay.answers().empty()) relays[relay.answers()] = &relay;
  }
  PromptBets::Results results(catalog);
  for (auto& [services, process] : processes_) {
    const std::vector<const Channel*>& channels = by_process[services];
    process.history.Add(span_, channels);
    Ask(briefing, process);
    bool has_trials = process.prompt.Count(span_, channels);
    size_t messages = 0;
    for (const Channel* channel : channels) {
      messages += MessagesIn(*channel);
      has_trials |= TimedChannel::HasTrials(*channel, span);
    }
    const auto has_prospect = [&prompt = process.prompt](const auto& question) {
      return prompt.ProspectOf(FromOf(question.first), ToOf(question.first)).information > 0;
    };
    process.traced -= process.traced / kSpansToSaveUp;
    const bool traces = tick <= kHoldError && !process.questions.empty() &&
                        (process.traced < kMessagesToLearn * kSpansToSaveUp ||
                         (has_trials && std::ranges::any_of(process.questions, has_prospect)));
    if (traces) {
      std::vector<TimedChannel> timed;
      for (const Channel* channel : channels) timed.emplace_back(*channel, span, maker);
      process.prompt.Analyze(timed, results);
      process.traced += messages;
    }
    for (const auto& [bytes, relay] : relays) process.prompt.Follow(*relay, results);
  }
  std::move(results).Report(report);
  std::erase_if(processes_, [](const auto& entry) { return entry.second.history.entries().empty(); });
}

void StepTests::Ask(const pb::Briefing& briefing, Process& process) const {
  const auto& channels = process.history.entries();
  std::erase_if(process.questions, [&](const auto& entry) {
    return !channels.contains(KeyOf(FromOf(entry.first), true)) ||
           !channels.contains(KeyOf(ToOf(entry.first), false));
  });
  for (const auto& [in, served] : channels) {
    if (!IsInbound(in)) continue;
    for (const auto& [out, called] : channels) {
      if (IsInbound(out) || ServiceOf(out) == ServiceOf(in)) continue;
      const ClaimKey claim = ClaimOf(ServiceOf(in), ClaimKind::kDepends, ServiceOf(out));
      const Question fresh{.opened = span_, .settled = IsSettled(briefing, claim)};
      Question& question = process.questions.try_emplace(claim, fresh).first->second;
      if (question.settled != fresh.settled) question = fresh;
    }
  }
}

void StepTests::Remark(pb::HostSummary& summary) const {
  for (pb::HostSummary::Flow& flow : *summary.mutable_flows()) {
    if (flow.inbound() || flow.owner().services_size() != 1) continue;
    const ServiceId caller = flow.owner().services(0);
    const auto process = processes_.find({caller});
    flow.set_delays_unshown_messages(process != processes_.end() &&
                                     process->second.prompt.DelaysUnshown(caller, flow.service()));
  }
}

void StepTests::AddWishes(pb::Wishes& wishes) const {
  for (const auto& [services, process] : processes_) {
    for (const auto& [claim, question] : process.questions) {
      const auto& [input, channel] = *process.history.entries().find(KeyOf(ToOf(claim), false));
      const PromptBets::Prospect prospect = process.prompt.ProspectOf(FromOf(claim), ToOf(claim));
      const Need need{.claim = claim,
                      .long_information = question.settled ? 0 : prospect.information,
                      .age = SpanStart(span_ - question.opened)};
      Demand demand{.input = input, .per_s = channel.per_s, .servers = channel.servers};
      demand.recorded = process.history.all_recorded();
      if (need.long_information > 0) demand.needs.push_back(need);
      if (prospect.serves_others)
        demand.relayed_per_s =
            MarksToRelay(channel.per_s, SpanStart(span_ - process.first_seen), prospect.shown);
      ripplemap::AddWishes(FromOf(claim), {&demand, 1}, wishes);
    }
  }
}

}  // namespace ripplemap
