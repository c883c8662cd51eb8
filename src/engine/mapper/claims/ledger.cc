#include "engine/mapper/claims/ledger.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "engine/core/equal_range.h"
#include "engine/mapper/common/rounding.h"
#include "engine/mapper/common/timestamps.h"
#include "engine/span/channel_key.h"
#include "engine/stats/bets.h"
#include "engine/stats/recompute.h"
#include "engine/stats/timing.h"

namespace ripplemap {
namespace {

constexpr size_t kMostProgressPoints = 32;
constexpr Micros kLongestLosingTest = 4 * kHour;

std::string Describe(ClaimKey claim, ChannelKey input, ChannelKey output, pb::Reading reading,
                     const Catalog& catalog) {
  if (KindOf(claim) == ClaimKind::kDrives) {
    return fmt::format("holding requests to {}, and not their answers, moves its host's calls to {}",
                       catalog.service(FromOf(claim)).name(), catalog.service(ToOf(claim)).name());
  }
  const bool relayed = input == RelayKey(FromOf(claim)) && KindOf(claim) == ClaimKind::kCalls;
  const char* held = IsInbound(input) ? "requests to" : "replies from";
  return fmt::format("holding {} {} moves {} {}{}", relayed ? "the work that sends requests to" : held,
                     catalog.service(ServiceOf(input)).name(),
                     IsInbound(output) ? "the answers of" : "calls to",
                     catalog.service(ServiceOf(output)).name(),
                     reading == pb::PROMPT || reading == pb::DURING_HOLD ? " at once" : "");
}

void StoreProgress(const std::vector<std::pair<Micros, double>>& progress,
                   google::protobuf::RepeatedPtrField<pb::TestRecord::Progress>& out) {
  for (const auto& [at, statistic] : progress) {
    pb::TestRecord::Progress& point = *out.Add();
    *point.mutable_at() = StampOf(at);
    point.set_statistic(statistic);
  }
}

}  // namespace

Ledger::Part& Ledger::PartFor(const pb::Evidence& evidence, Question& question) {
  const auto same_input = EqualRange(question.parts, evidence.input(), &Part::input);
  const auto found = std::ranges::find_if(same_input, [&](const Part& part) {
    return part.output == evidence.output() && part.reading == evidence.reading();
  });
  if (found != same_input.end()) return *found;
  // One input's weights are at most 1/3, 1/6, 1/10 and so on, which add up to 1. A part that proves nothing
  // costs about its weight in nats, so the later ones of a question with many get less.
  const auto rank = static_cast<double>(same_input.size());
  // Any other kind of claim than a call has only one test.
  const double weight =
      KindOf(evidence.claim()) != ClaimKind::kCalls
          ? 0.95 * std::pow(0.05, rank)
          : 2 / ((rank + 2) * (rank + 3)) / (1 + static_cast<double>(question.parts.size()) / 8);
  const auto after = std::ranges::upper_bound(question.parts, evidence.input(), {}, &Part::input);
  return *question.parts.insert(after, {.input = evidence.input(),
                                        .output = evidence.output(),
                                        .reading = evidence.reading(),
                                        .weight = weight});
}

void Ledger::Add(const pb::Evidence& evidence, HostId host, Micros at, const Claims& claims) {
  auto found = questions_.find(evidence.claim());
  if (found == questions_.end()) {
    if (claims.Settled(evidence.claim())) return;
    found = questions_.emplace(evidence.claim(), Question{.opened = at}).first;
    AddTestsOpened(KindOf(evidence.claim()), 1);
  }
  Question& question = found->second;
  Part& part = PartFor(evidence, question);
  part.tally.Add(evidence.tally());
  part.changed = question.changed = true;
  question.last_heard = at;
  if (host != kNoHost && std::ranges::find(question.hosts, host) == question.hosts.end())
    question.hosts.push_back(host);
  question.timing.Add(evidence.timing());
  if (evidence.lag_us() != 0) question.lag_us = evidence.lag_us();
  if (evidence.calls_per_request() != 0) {
    question.calls_per_request = evidence.calls_per_request();
    question.all_calls_per_request = evidence.all_calls_per_request();
  }
}

void Ledger::AddProofOfWait(ClaimKey key, pb::TestRecord record, Micros at, const Claims& claims) {
  // No call is tested over a Unix socket, or from a process that services share.
  const ClaimKey call = WithKind(key, ClaimKind::kCalls);
  if (const auto open = questions_.find(call); open != questions_.end()) {
    open->second.proof = record;
  } else if (claims.Published(call) == nullptr) {
    return;
  }
  Question& question = questions_.try_emplace(key, Question{.opened = at}).first->second;
  question.last_heard = at;
  question.proof = std::move(record);
}

void Ledger::Update(Question& question, Micros now) {
  if (!std::exchange(question.changed, false)) return;
  std::vector<WeightedStatistic> parts;
  for (Part& part : question.parts) {
    if (std::exchange(part.changed, false)) part.statistic = RippleStatistic(part.tally);
    parts.push_back({.input = part.input, .weight = part.weight, .statistic = part.statistic});
  }
  question.statistic = CombinedStatistic(parts);
  auto& progress = question.progress;
  if (!progress.empty() && std::abs(question.statistic - progress.back().second) < 1) return;
  if (progress.size() == kMostProgressPoints) {
    size_t place = 0;
    std::erase_if(progress, [&](const auto&) { return place++ % 2 == 1; });
  }
  progress.emplace_back(now, question.statistic);
}

// Each of the tests opened passes by chance with a probability of at most exp(-threshold). So together they
// are expected to make at most this share of the published claims false. The next claim is counted
// too, once among all the shards.
double Ledger::Threshold(ClaimKind kind, const Claims& claims) const {
  return ThresholdAfter(opened_[static_cast<size_t>(kind)], claims.published(kind), false_rate_, shards_);
}

void Ledger::Conclude(const Catalog& catalog, Micros now, Claims& claims,
                      std::vector<pb::TestRecord>& records) {
  const double lowest_threshold = LowestThreshold(false_rate_);
  std::vector<std::pair<ClaimKey, double>> candidates;
  for (auto& [key, question] : questions_) {
    Update(question, now);
    const double statistic = question.proof ? INFINITY : question.statistic;
    if (statistic >= lowest_threshold) candidates.emplace_back(key, statistic);
  }
  // Each claim that is published lowers the threshold for the next, so the strongest go first.
  std::ranges::stable_sort(candidates, {},
                           [](const auto& one) { return std::pair(KindOf(one.first), -one.second); });
  for (const auto& [key, statistic] : candidates) {
    if (statistic < Threshold(KindOf(key), claims)) continue;
    if (KindOf(key) == ClaimKind::kWaits && claims.Published(WithKind(key, ClaimKind::kCalls)) == nullptr)
      continue;
    Publish(key, catalog, now, claims, records);
  }
}

void Ledger::Publish(ClaimKey key, const Catalog& catalog, Micros now, Claims& claims,
                     std::vector<pb::TestRecord>& records) {
  const auto node = questions_.extract(key);
  if (node.empty()) return;
  const Question& question = node.mapped();
  pb::TestRecord& record =
      records.emplace_back(question.proof ? *question.proof : RecordOf(key, question, catalog));
  if (!question.proof) record.set_threshold(Threshold(KindOf(key), claims));
  ripplemap::Conclude(record, key, "confirmed", catalog, now);
  Claim& claim = claims.Confirm(key, record);
  claim.mutable_hosts()->Assign(question.hosts.begin(), question.hosts.end());
  claim.mutable_edge()->set_lag_ms(Rounded(static_cast<double>(question.lag_us) / kMillisecond));
  claim.mutable_edge()->set_calls_per_request(Rounded(question.calls_per_request));
  if (KindOf(key) == ClaimKind::kWaits)
    claim.mutable_edge()->mutable_waits()->set_calls_per_request(Rounded(question.all_calls_per_request));
  if (KindOf(key) != ClaimKind::kCalls) return;
  // A caller reaches its callee.
  claims.Confirm(WithKind(key, ClaimKind::kReaches), record);
}

pb::TestRecord Ledger::RecordOf(ClaimKey key, const Question& question, const Catalog& catalog) {
  pb::TestRecord record;
  *record.mutable_opened() = StampOf(question.opened);
  std::vector<const Part*> parts;
  for (const Part& part : question.parts) parts.push_back(&part);
  std::ranges::stable_sort(parts, std::greater<>(), &Part::statistic);
  for (const Part* part : parts) {
    pb::TestRecord::Part& stored = *record.add_parts();
    stored.set_name(Describe(key, part->input, part->output, part->reading, catalog));
    part->tally.Store(*stored.mutable_tally());
    stored.set_statistic(part->statistic);
    stored.set_weight(part->weight);
    stored.set_input(part->input);
  }
  if (!question.timing.empty()) *record.mutable_timing() = DrawTiming(question.timing);
  StoreProgress(question.progress, *record.mutable_progress());
  for (const HostId host : question.hosts) record.add_hosts(catalog.host(host).name());
  return record;
}

void Ledger::DropFruitless(Micros now) {
  absl::erase_if(questions_, [now](const auto& entry) {
    const Question& question = entry.second;
    const bool losing = now - question.opened > kLongestLosingTest && question.statistic < -1;
    return losing || now - question.last_heard > kDay;
  });
}

void Ledger::DropTestsOf(HostId host) {
  absl::erase_if(questions_,
                 [host](const auto& entry) { return std::ranges::count(entry.second.hosts, host) > 0; });
}

void Ledger::DropTests(absl::FunctionRef<bool(ClaimKey, Micros)> select) {
  absl::erase_if(questions_, [&](const auto& entry) { return select(entry.first, entry.second.last_heard); });
}

Retest Ledger::RetestOf(ClaimKey key) const {
  const auto found = questions_.find(key);
  if (found == questions_.end()) return {};
  Retest retest{.statistic = found->second.statistic};
  for (const Part& part : found->second.parts) retest.CountMarks(part.tally);
  return retest;
}

pb::TestRecord Ledger::GiveUp(ClaimKey key, const Catalog& catalog, const Claims& claims) {
  const auto node = questions_.extract(key);
  pb::TestRecord record = node.empty() ? pb::TestRecord() : RecordOf(key, node.mapped(), catalog);
  record.set_threshold(Threshold(KindOf(key), claims));
  return record;
}

absl::btree_map<ServiceId, uint32_t> Ledger::QuestionsByService() const {
  absl::btree_map<ServiceId, uint32_t> counts;
  for (const auto& [key, question] : questions_) ++counts[FromOf(key)];
  return counts;
}

void Ledger::Store(pb::MapperState& state) const {
  for (const auto& [key, question] : questions_) {
    pb::MapperState::Question& stored = *state.add_questions();
    stored.set_claim(key);
    stored.set_opened(question.opened);
    stored.set_last_heard(question.last_heard);
    for (const Part& part : question.parts) {
      pb::MapperState::Question::Part& out = *stored.add_parts();
      out.set_input(part.input);
      out.set_output(part.output);
      out.set_reading(part.reading);
      out.set_weight(part.weight);
      part.tally.Store(*out.mutable_tally());
    }
    question.timing.Store(*stored.mutable_timing());
    stored.mutable_hosts()->Assign(question.hosts.begin(), question.hosts.end());
    StoreProgress(question.progress, *stored.mutable_progress());
    stored.set_lag_us(question.lag_us);
    stored.set_calls_per_request(question.calls_per_request);
    stored.set_all_calls_per_request(question.all_calls_per_request);
  }
}

void Ledger::Load(const pb::MapperState::Question& stored) {
  Question& question = questions_[stored.claim()] = {.opened = stored.opened(),
                                                     .last_heard = stored.last_heard(),
                                                     .timing = Tally(stored.timing()),
                                                     .hosts = {stored.hosts().begin(), stored.hosts().end()},
                                                     .lag_us = stored.lag_us(),
                                                     .calls_per_request = stored.calls_per_request(),
                                                     .all_calls_per_request = stored.all_calls_per_request()};
  for (const auto& part : stored.parts()) {
    question.parts.push_back({.input = part.input(),
                              .output = part.output(),
                              .reading = part.reading(),
                              .weight = part.weight(),
                              .tally = Tally(part.tally())});
  }
  for (const auto& point : stored.progress())
    question.progress.emplace_back(InstantOf(point.at()), point.statistic());
}

}  // namespace ripplemap
