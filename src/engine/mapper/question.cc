#include "engine/mapper/question.h"

#include <algorithm>
#include <cmath>

#include "engine/mapper/timestamps.h"
#include "engine/stats/bets.h"
#include "engine/stats/timing.h"

namespace ripplemap {
namespace {

constexpr double kRefuted = 7;
constexpr double kDoubted = 3;
constexpr double kForOtherRoutes = 2.3;  // ten tries
// A ripple test that has lost this much would hide a call that begins later, so it starts afresh.
constexpr double kRippleLost = -8;
constexpr Micros kFirstRest = 4 * kMinute;
constexpr uint32_t kMostDoublings = 6;
constexpr size_t kMostProgressPoints = 24;

struct RouteFacts {
  const char* name;
  bool by_start;     // its marks are on the caller's requests, and not on replies
  bool after_reply;  // the calls follow an earlier callee's reply
};
constexpr std::array<RouteFacts, kRoutes.size()> kRouteFacts = {{
    {"Holding a request moves most of its first calls, with no door open", true, false},
    {"Holding the callee's reply mostly moves the caller's answer, with no door open", false, false},
    {"Holding a request moves most of its later calls, with no door open", true, true},
    {"Holding the reply before these calls mostly moves the caller's answer too", false, true},

}};

void StoreProgress(const std::vector<std::pair<Micros, double>>& progress,
                   google::protobuf::RepeatedPtrField<pb::TestRecord::Progress>& out) {
  for (const auto& [at, statistic] : progress) {
    pb::TestRecord::Progress& point = *out.Add();
    *point.mutable_at() = StampOf(at);
    point.set_statistic(statistic);
  }
}

Tally Sum(Tally sum, const Tally& other) {
  sum.Add(other);
  return sum;
}

}  // namespace

Thresholds Thresholds::For(double false_rate, uint64_t opened, uint64_t published) {
  const double tests_per_claim = static_cast<double>(opened) / static_cast<double>(published + 1);
  return {.ripple = std::log(10 * std::max(tests_per_claim, 1.0) / false_rate),
          .attribution = std::log(std::max(0.1 / false_rate, 10.0))};
}

pb::TestRecord::Part MakePart(const char* name, pb::TestRecord::Bet bet, const Tally& tally, double threshold,
                              double margin) {
  pb::TestRecord::Part part;
  part.set_name(name);
  part.set_bet(bet);
  tally.Store(*part.mutable_tally());
  part.set_threshold(threshold);
  part.set_margin(margin);
  part.set_statistic(StatisticOf(part));
  return part;
}

Question::Question(const pb::MapperState::Question& stored)
    : opened_(stored.opened()),
      start_{Tally(stored.start_ripple())},
      answer_{Tally(stored.answer_ripple())},
      timing_(stored.timing()),
      hosts_(stored.hosts().begin(), stored.hosts().end()),
      trusted_hosts_(stored.trusted_hosts().begin(), stored.trusted_hosts().end()),
      sequence_shown_(stored.sequence_shown()),
      sequence_refutations_(stored.sequence_refutations()) {
  for (int i = 0; i < std::min<int>(stored.routes_size(), trails_.size()); ++i) {
    trails_[i] = {Tally(stored.routes(i).marks()), stored.routes(i).refutations(),
                  stored.routes(i).resting_until()};
  }
  for (const auto& sequence : stored.sequences())
    sequences_[sequence.after()] = {Tally(sequence.ripple()), Tally(sequence.marks()),
                                    Tally(sequence.by_start()), Tally(sequence.by_answer())};
  for (const auto& entry : stored.companions()) companions_[entry.lead()] = Tally(entry.tally());
  for (const auto& point : stored.progress())
    progress_.emplace_back(InstantOf(point.at()), point.statistic());
}

void Question::Store(pb::MapperState::Question& out) const {
  out.set_opened(opened_);
  start_.tally.Store(*out.mutable_start_ripple());
  answer_.tally.Store(*out.mutable_answer_ripple());
  timing_.Store(*out.mutable_timing());
  for (const Trail& one : trails_) {
    pb::MapperState::Question::Route& stored = *out.add_routes();
    one.marks.Store(*stored.mutable_marks());
    stored.set_refutations(one.refutations);
    stored.set_resting_until(one.resting_until);
  }
  for (const auto& [after, sequence] : sequences_) {
    pb::MapperState::Question::Sequence& stored = *out.add_sequences();
    stored.set_after(after);
    sequence.ripple.Store(*stored.mutable_ripple());
    sequence.marks.Store(*stored.mutable_marks());
    sequence.by_start.Store(*stored.mutable_by_start());
    sequence.by_answer.Store(*stored.mutable_by_answer());
  }
  for (const auto& [lead, tally] : companions_) {
    pb::MapperState::Question::Companion& stored = *out.add_companions();
    stored.set_lead(lead);
    tally.Store(*stored.mutable_tally());
  }
  out.mutable_hosts()->Add(hosts_.begin(), hosts_.end());
  out.mutable_trusted_hosts()->Add(trusted_hosts_.begin(), trusted_hosts_.end());
  StoreProgress(progress_, *out.mutable_progress());
  out.set_sequence_shown(sequence_shown_);
  out.set_sequence_refutations(sequence_refutations_);
}

void Question::Add(const pb::Evidence& evidence, HostId host, bool attributable) {
  if (std::ranges::find(hosts_, host) == hosts_.end()) hosts_.push_back(host);
  if (evidence.kind() == pb::Evidence::START_RIPPLE || evidence.kind() == pb::Evidence::ANSWER_RIPPLE) {
    Ripple& ripple = evidence.kind() == pb::Evidence::START_RIPPLE ? start_ : answer_;
    ripple.tally.Add(evidence.tally());
    ripple.changed = true;
  }
  if (!attributable) return;
  if (evidence.kind() != pb::Evidence::SURE_COMPANION && std::ranges::count(trusted_hosts_, host) == 0)
    trusted_hosts_.push_back(host);
  switch (evidence.kind()) {
    case pb::Evidence::FIRST_CALL:
      return trail(Route::kFirstCall).marks.Add(evidence.tally());
    case pb::Evidence::AWAITED_CALL:
      return trail(Route::kAwaitedCall).marks.Add(evidence.tally());

    case pb::Evidence::LATER_CALL:
      sequences_[evidence.after()].by_start.Add(evidence.tally());
      return trail(Route::kLaterCall).marks.Add(evidence.tally());
    case pb::Evidence::CALL_AFTER_AWAITED:
      sequences_[evidence.after()].by_answer.Add(evidence.tally());
      return trail(Route::kCallAfterAwaited).marks.Add(evidence.tally());
    case pb::Evidence::SEQUENCE_RIPPLE:
      return sequences_[evidence.after()].ripple.Add(evidence.tally());
    case pb::Evidence::SEQUENCE:
      return sequences_[evidence.after()].marks.Add(evidence.tally());
    case pb::Evidence::COMPANION:
    case pb::Evidence::SURE_COMPANION:
      return companions_[evidence.after()].Add(evidence.tally());
    case pb::Evidence::TIMING:
      return timing_.Add(evidence.tally());
    default:
      return;
  }
}

int Question::Review(const Thresholds& thresholds, Micros now) {
  for (Trail& one : trails_) {
    if (one.marks.empty() || StayedStatistic(one.marks) < kRefuted) continue;
    one.marks = {};
    one.resting_until = now + (kFirstRest << std::min(one.refutations++, kMostDoublings));
  }
  auto reopened = static_cast<int>(absl::erase_if(
      sequences_, [](const auto& entry) { return StayedStatistic(entry.second.marks) >= kRefuted; }));
  sequence_refutations_ += reopened;
  sequence_shown_ = !sequences_.empty() && MovedStatistic(MarksBeforeCalls()) >=
                                               Raised(thresholds.attribution, sequence_refutations_);
  for (Ripple* ripple : {&start_, &answer_}) {
    if (std::exchange(ripple->changed, false)) ripple->statistic = RippleStatistic(ripple->tally);
    if (ripple->statistic >= kRippleLost) continue;
    *ripple = {};
    reopened += 2;  // its own test, and that of both together
  }
  // Points come further and further apart, so that a long test keeps few.
  if (progress_.empty() || 4 * (now - opened_) >= 5 * (progress_.back().first - opened_)) {
    if (progress_.size() == kMostProgressPoints) progress_.erase(progress_.begin());
    progress_.emplace_back(now, ripple());
  }
  return reopened;
}

Tally Question::SequenceRipples() const {
  Tally all;
  for (const auto& [after, sequence] : sequences_) all.Add(sequence.ripple);
  return all;
}

// A neighbour's replies move its calls too. So a reply's marks count only once the caller's request has been
// seen to move with the calls after that reply.
Tally Question::MarksBeforeCalls() const {
  Tally all;
  for (const auto& [after, sequence] : sequences_) {
    if (MovedStatistic(Sum(sequence.by_start, sequence.by_answer)) > 0) all.Add(sequence.marks);
  }
  return all;
}

// Calls may move with the request after one reply, and with the reply after another, and be a neighbour's
// both times. So of later calls only those count that follow a reply which is itself seen to move them.
std::array<Question::Trail, kRoutes.size()> Question::UsableTrails(const Thresholds& thresholds) const {
  std::array<Trail, kRoutes.size()> usable = trails_;
  Tally& by_start = usable[static_cast<size_t>(Route::kLaterCall)].marks = {};
  Tally& by_answer = usable[static_cast<size_t>(Route::kCallAfterAwaited)].marks = {};
  for (const auto& [after, sequence] : sequences_) {
    if (!sequence_shown_ || MovedStatistic(sequence.marks) < thresholds.attribution / 2) continue;
    by_start.Add(sequence.by_start);
    by_answer.Add(sequence.by_answer);
  }
  return usable;
}

// The marks of one route, or of all that agree, that show that most of the calls move.
std::optional<Question::Moved> Question::MovedMarks(const Thresholds& thresholds) const {
  const std::array<Trail, kRoutes.size()> usable = UsableTrails(thresholds);
  const auto passing = [](const char* name, const Tally& marks, double threshold, bool after_reply) {
    if (MovedStatistic(marks) < threshold) return std::optional<Moved>();
    return std::optional(Moved{MakePart(name, pb::TestRecord::MOVED, marks, threshold), after_reply});
  };
  // A reply coin makes a real ripple whoever owns the call. Without the caller's own ripple, this part alone
  // must rule out chance.
  const bool has_ripple = start_.statistic >= thresholds.ripple;
  const double by_replies = has_ripple ? thresholds.attribution + kForOtherRoutes : thresholds.ripple;
  Trail all;
  bool any_after_reply = false;
  for (const Route route : kRoutes) {
    const Trail& one = usable[static_cast<size_t>(route)];
    const RouteFacts& facts = kRouteFacts[static_cast<size_t>(route)];
    if (one.marks.empty()) continue;

    const double threshold =
        Raised(facts.by_start && has_ripple ? thresholds.attribution : by_replies, one.refutations);
    // An answer can also wait for someone else's call, in a queue. The caller's own marks overrule it.
    if (!facts.by_start && StayedStatistic(trail(Route::kFirstCall).marks) >= kDoubted) continue;
    if (auto moved = passing(facts.name, one.marks, threshold, facts.after_reply)) return moved;
    if (StayedStatistic(one.marks) > 0) continue;
    all.marks.Add(one.marks);
    all.refutations += one.refutations;
    any_after_reply |= facts.after_reply;
  }
  return passing("Marks of several kinds move most of the calls, with no door open", all.marks,
                 Raised(by_replies, all.refutations), any_after_reply);
}

std::optional<Tally> Question::ConfirmedRipple(bool after_reply, double threshold) const {
  if (ripple() >= threshold) return (start_.statistic >= answer_.statistic ? start_ : answer_).tally;
  if (Tally both = Sum(start_.tally, answer_.tally); RippleStatistic(both) >= threshold) return both;
  if (!after_reply) return std::nullopt;
  // A caller that is too quiet to mark may have only the marks on the replies before its calls.
  Tally sequences = SequenceRipples();
  return RippleStatistic(sequences) >= threshold ? std::optional(std::move(sequences)) : std::nullopt;
}

Question::Parts Question::ProofOfCall(const Thresholds& thresholds) const {
  std::optional<Moved> moved = MovedMarks(thresholds);
  if (!moved) return {};
  const bool after_reply = moved->after_reply;
  const std::optional<Tally> ripple = ConfirmedRipple(after_reply, thresholds.ripple);
  if (!ripple) return {};
  Parts parts = {MakePart("Marks move the caller's requests and these calls together", pb::TestRecord::RIPPLE,
                          *ripple, thresholds.ripple),
                 std::move(moved->part)};
  if (after_reply) {
    parts.push_back(MakePart("Most of the calls move when the reply before them is held",
                             pb::TestRecord::MOVED, MarksBeforeCalls(), thresholds.attribution));
  }
  return parts;
}

Question::Parts Question::ProofOfCompanion(std::span<const ServiceId> leads,
                                           const Thresholds& thresholds) const {
  Tally together;
  for (const ServiceId lead : leads) together.Add(companions_.at(lead));
  // Coins that speak against the calls overrule what ordinary traffic shows.
  const Trail& first = trail(Route::kFirstCall);
  if (MovedStatistic(together) < thresholds.ripple || first.refutations > 0 ||
      StayedStatistic(first.marks) >= kDoubted)
    return {};
  return {MakePart("With no door open, the calls keep in step with the caller's proved calls to",
                   pb::TestRecord::TOGETHER, together, thresholds.ripple)};
}

Question::Parts Question::ProofOfSequence(ServiceId after, const Thresholds& thresholds) const {
  const Sequence& sequence = sequences_.at(after);
  if (MovedStatistic(sequence.marks) < Raised(thresholds.attribution, sequence_refutations_) ||
      RippleStatistic(sequence.ripple) < thresholds.ripple)
    return {};
  return {MakePart("Marks on the first service's replies move calls to the second", pb::TestRecord::RIPPLE,
                   sequence.ripple, thresholds.ripple),
          MakePart("Most of the calls move, with no door open", pb::TestRecord::MOVED, sequence.marks,
                   thresholds.attribution)};
}

void Question::Describe(Parts parts, Micros now, pb::TestRecord& record) const {
  *record.mutable_opened() = StampOf(opened_);
  if (!timing_.empty()) *record.mutable_timing() = DrawTiming(timing_);
  std::vector<std::pair<Micros, double>> progress = {{opened_, 0}};
  if (parts.front().statistic() == ripple())
    progress.insert(progress.end(), progress_.begin(), progress_.end());
  if (progress.back().first != now) progress.emplace_back(now, parts.front().statistic());
  StoreProgress(progress, *record.mutable_progress());
  for (pb::TestRecord::Part& part : parts) *record.add_parts() = std::move(part);
}

void Question::ForgetAttribution() {
  for (Trail& one : trails_) one.marks = {};
  sequences_.clear();
  companions_.clear();
  trusted_hosts_.clear();
  sequence_shown_ = false;
}

void Question::KeepOnlySequences() {
  start_ = answer_ = {};
  trails_ = {};
  companions_.clear();
  for (auto& [after, sequence] : sequences_) sequence.by_start = sequence.by_answer = {};
  progress_.clear();
}

}  // namespace ripplemap
