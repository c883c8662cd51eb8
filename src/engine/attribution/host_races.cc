#include "engine/attribution/host_races.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <map>

#include "engine/core/evidence.h"
#include "engine/core/market.h"
#include "engine/core/settled.h"
#include "engine/core/split_work.h"

namespace ripplemap {
namespace {

// Chance would list one pair of services in 500 million as unresolved.
constexpr double kClearRipple = 20;

// For each claim of a call, the channel that may hold those calls. There is none if the service has calls
// that are known to be its own: the core tests those, and no trial may count twice.
absl::btree_map<ClaimKey, const Channel*> CallsInDoubt(const HostSpan& span,
                                                       std::span<const ServiceId> here) {
  absl::btree_map<ClaimKey, const Channel*> in_doubt;
  std::vector<ClaimKey> known;
  for (const Channel& channel : span.channels) {
    if (channel.inbound) continue;
    const std::vector<ServiceId>& owner = span.owners[channel.owner].services;
    if (owner.size() == 1) {
      known.push_back(ClaimOf(owner.front(), ClaimKind::kCalls, channel.service));
      continue;
    }
    for (const ServiceId caller : channel.owner == kUnknownOwner ? here : owner) {
      if (caller == channel.service) continue;
      const Channel*& chosen = in_doubt[ClaimOf(caller, ClaimKind::kCalls, channel.service)];
      if (chosen == nullptr || chosen->owner == kUnknownOwner) chosen = &channel;
    }
  }
  for (const ClaimKey claim : known) in_doubt.erase(claim);
  return in_doubt;
}

pb::Evidence& AddEvidence(ClaimKey claim, const Race& race, const Tally& tally, pb::HostReport& report) {
  pb::Evidence& evidence = *report.add_evidence();
  evidence.set_claim(claim);
  evidence.set_input(race.input.key);
  evidence.set_output(race.output.key);
  tally.Store(*evidence.mutable_tally());
  return evidence;
}

void AddPicture(const Race& race, const LagLaw& law, pb::Evidence& evidence) {
  DescribeTest(race.input, race.output, law.likeliest(), evidence);
}

}  // namespace

void HostRaces::Analyze(const Catalog& catalog, const HostSpan& span, const StreamMaker& maker,
                        const pb::Briefing& briefing, pb::HostReport& report) {
  const std::span<const ServiceId> here = catalog.ServicesOn(span.host);
  const absl::btree_map<ClaimKey, const Channel*> in_doubt = CallsInDoubt(span, here);
  sensor_ = span.sensor;
  if (in_doubt.empty() && questions_.empty() && sensor_ == Sensor::kOwners) return;
  blind_spots_.Add(span);
  std::vector<const Channel*> channels;
  absl::btree_map<ServiceId, const Channel*> requests;
  absl::btree_map<ServiceId, const Channel*> connections;  // outgoing, where no more is recorded
  for (const Channel& channel : span.channels) {
    channels.push_back(&channel);
    if (channel.inbound) requests.emplace(channel.service, &channel);
    if (!channel.inbound && sensor_ == Sensor::kConnections) connections.emplace(channel.service, &channel);
  }
  history_.Add(span.span, channels);
  for (const auto& [claim, calls] : in_doubt) {
    if (!questions_.contains(claim) && requests.contains(FromOf(claim)))
      questions_.emplace(claim, std::make_unique<Question>());
  }
  UpdateQuestions(here, briefing);

  std::map<const Channel*, Stream> streams;
  std::map<uint32_t, Doors> doors;
  size_t messages = 0;
  const auto stream_of = [&](const Channel* channel) {
    const auto [entry, added] = streams.try_emplace(channel);
    if (added) entry->second = maker.Make(*channel);
    if (added) messages += MessagesIn(*channel);
    return &entry->second;
  };
  struct Job {
    ClaimKey claim = 0;
    Question* question = nullptr;
    const Stream* requests = nullptr;
    const Stream* calls = nullptr;  // null if the span has none
    const Stream* local_calls = nullptr;
    const Doors* doors = nullptr;
    pb::HostReport report;
  };
  std::vector<Job> jobs;
  for (const auto& [claim, question] : questions_) {
    const auto served = requests.find(FromOf(claim));
    if (served == requests.end()) continue;
    Job& job = jobs.emplace_back(
        Job{.claim = claim, .question = question.get(), .requests = stream_of(served->second)});
    const auto calls = in_doubt.find(claim);
    if (calls == in_doubt.end()) continue;
    const uint32_t owner = calls->second->owner;
    question->sharers = span.owners[owner].services;
    job.calls = stream_of(calls->second);
    if (connections.contains(FromOf(claim))) job.local_calls = stream_of(connections.at(FromOf(claim)));
    job.doors =
        &doors.try_emplace(owner, span, owner, blind_spots_, maker.tick(), here.size() == 1).first->second;
  }
  const size_t work = LearningWork(messages, 2 * jobs.size());
  SplitWork(jobs.size(), messages, [&](size_t i) {
    Job& job = jobs[i];
    if (job.calls == nullptr) return job.question->forwards.LearnSilence(*job.requests, work);
    const Race forwards{.input = *job.requests, .output = *job.calls, .doors = *job.doors};
    RunRaces(job.claim, *job.question, forwards, work, job.report);
    if (job.local_calls != nullptr) job.question->forwards.HoldAnswers(forwards, *job.local_calls);
  });
  for (const Job& job : jobs) report.MergeFrom(job.report);
}

void HostRaces::UpdateQuestions(std::span<const ServiceId> here, const pb::Briefing& briefing) {
  absl::erase_if(questions_, [&](const auto& entry) {
    const auto& [claim, question] = entry;
    ++question->spans;
    question->call_open = !IsSettled(briefing, claim);
    // The end of a connection doesn't tell when it was answered.
    question->wait_open =
        sensor_ != Sensor::kConnections && !IsSettled(briefing, WithKind(claim, ClaimKind::kWaits));
    const bool gone = std::ranges::count(here, FromOf(claim)) == 0 ||
                      !history_.entries().contains(KeyOf(ToOf(claim), false));
    return gone || !(question->call_open || question->wait_open);
  });
}

void HostRaces::RunRaces(ClaimKey claim, Question& question, const Race& forwards, size_t work,
                         pb::HostReport& report) {
  const Race backwards{.input = forwards.output, .output = forwards.input, .doors = forwards.doors};
  if (question.call_open) {
    if (const Tally tally = question.forwards.Bet(forwards); !tally.empty()) {
      pb::Evidence& evidence = AddEvidence(claim, forwards, tally, report);
      AddPicture(forwards, question.forwards.unraced().law(), evidence);
      evidence.set_calls_per_request(
          static_cast<float>(question.forwards.unraced().law().outputs_per_input()));
    }
    question.forwards.Learn(forwards, work);
  }
  const Tally tally = question.backwards.Bet(backwards);
  if (!tally.empty()) {
    const LagLaw& law = question.backwards.unraced().law();
    if (question.wait_open)
      AddPicture(backwards, law, AddEvidence(WithKind(claim, ClaimKind::kWaits), backwards, tally, report));
    if (question.call_open) {
      pb::Evidence& evidence = AddEvidence(claim, backwards, tally, report);
      if (question.forwards.Information() == 0) {
        AddPicture(backwards, law, evidence);
        const auto calls = static_cast<double>(backwards.input.inputs.size());
        const auto answers = static_cast<double>(std::max<size_t>(backwards.output.outputs.size(), 1));
        evidence.set_calls_per_request(static_cast<float>(law.outputs_per_input() * calls / answers));
      }
    }
  }
  question.backwards.Learn(backwards, work);
}

void HostRaces::AddWishes(pb::Wishes& wishes) const {
  absl::btree_map<ServiceId, absl::btree_map<ChannelKey, std::vector<Need>>> needs;  // by caller and input
  absl::btree_set<ServiceId> slow;
  for (const auto& [claim, question] : questions_) {
    const Micros age = question->spans * kSpanLength;
    const auto need = [&, call = claim, caller = FromOf(claim)](ChannelKey input, ClaimKind kind,
                                                                double information) {
      if (information == 0) return;
      needs[caller][input].push_back({.claim = WithKind(call, kind),
                                      .information = information,
                                      .long_information = information,
                                      .age = age});
      if (kind == ClaimKind::kCalls && NeedsWholeRecords(age)) slow.insert(caller);
    };
    const RaceTester& forwards = question->forwards;
    const ChannelKey requests = KeyOf(FromOf(claim), true);
    need(KeyOf(ToOf(claim), false), question->call_open ? ClaimKind::kCalls : ClaimKind::kWaits,
         question->backwards.Information());
    if (!question->call_open) continue;
    need(requests, ClaimKind::kCalls, forwards.Information());
    if (sensor_ == Sensor::kConnections && forwards.NeedsHeldAnswers())
      need(KeyOf(FromOf(claim), false), ClaimKind::kCalls, forwards.Information());
    // A ripple alone only shows who could be the caller, which is as little urgent as a wait.
    if (forwards.unraced().promising() && forwards.ripple() < kClearRipple)
      need(requests, ClaimKind::kWaits, forwards.unraced().Information(kUsualHold));
  }
  for (auto& [caller, by_input] : needs) {
    std::vector<Demand> demands;
    for (auto& [input, list] : by_input) {
      const auto channel = history_.entries().find(input);
      if (channel == history_.entries().end()) continue;
      demands.push_back({.input = input,
                         .per_s = channel->second.per_s,
                         .servers = channel->second.servers,
                         .needs = std::move(list)});
    }
    // No injector knows whose call a reply answers, so none can be held at the caller's cost.
    ripplemap::AddWishes(caller, 0, demands, wishes);
  }
  // A door that is not recorded is open.
  for (const auto& [key, channel] : history_.entries()) {
    if (!slow.empty() && channel.busy()) WishForWholeRecords(*slow.begin(), ServiceOf(key), wishes);
  }
}

void HostRaces::AddUnresolved(pb::HostSummary& summary) const {
  for (const auto& [claim, question] : questions_) {
    const double ripple = std::max(question->forwards.ripple(), question->backwards.ripple());
    if (!question->call_open || ripple < kClearRipple) continue;
    pb::HostSummary::Ripple& entry = *summary.add_ripples();
    entry.set_claim(claim);
    entry.set_statistic(static_cast<float>(ripple));
    entry.mutable_sharers()->Assign(question->sharers.begin(), question->sharers.end());
  }
}

}  // namespace ripplemap
