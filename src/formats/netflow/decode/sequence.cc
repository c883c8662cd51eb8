#include "formats/netflow/decode/sequence.h"

#include <algorithm>
#include <bit>

namespace ripplemap::netflow {
namespace {

// A message that is older than the last by more than this shows that the exporter's clock was set back.
constexpr Micros kLongestDetour = kMinute;
constexpr Micros kTimeToFill = 800 * kMillisecond;
// A gap that another rule explains is counted once it has stood for this many messages and this long.
constexpr uint64_t kMessagesToRefute = 3;
constexpr Micros kTimeToRefute = 5 * kSecond;
constexpr Micros kMostTimeToRefute = kMinute;

bool IsCountable(const Message& message) {
  return message.header.protocol == kNetflow9 || (!message.has_waiting_set && !message.skipped_bytes);
}

// Whether it takes up no number.
bool IsEmpty(const Message& message) {
  return message.header.protocol != kNetflow9 && message.flows + message.other_records == 0 &&
         IsCountable(message);
}

}  // namespace

Sequence::ByRule Sequence::Steps(const Message& last, const Message& message) {
  if (message.header.protocol == kNetflow9) return {1, 1, 1, 1};
  return {last.flows + last.other_records, last.flows, message.flows + message.other_records, message.flows};
}

size_t Sequence::Rule() const { return std::countr_zero(rules_); }

bool Sequence::IsExplained(const Gap& gap) const {
  for (size_t rule = Rule() + 1; rule < kRules; ++rule) {
    if ((rules_ >> rule & 1) != 0 && gap.missing[rule] == 0 && overruled_[rule].missing == 0) return true;
  }
  return false;
}

void Sequence::StartAfresh() {
  missing_ = TakeAllMissing();
  gaps_.clear();
  overruled_ = {};
  rules_ = kAllRules;
}

// Nothing unless it was sent before the last message, or is that one again.
std::optional<Continuity> Sequence::FollowOld(const Message& message) {
  const uint32_t number = message.header.sequence;
  if (message.digest != 0 && std::ranges::count(seen_, message.digest, &Seen::digest) > 0)
    return Continuity::kRepeated;
  if (number != 0 && IsEmpty(message) && std::ranges::count(seen_, number, &Seen::number) > 0)
    return Continuity::kOvertaken;
  for (Gap& gap : gaps_) {
    if (number == 0 || number < gap.from || number >= gap.to || followed_ - gap.found_in >= kMostOvertaking)
      continue;
    const ByRule own = Steps(message, message);
    for (size_t rule = 0; rule < kRules; ++rule) gap.missing[rule] -= std::min(gap.missing[rule], own[rule]);
    return Continuity::kOvertaken;
  }
  const Micros lag = last_->header.export_time - message.header.export_time;
  if (number <= last_->header.sequence && lag > 0 && lag <= kLongestDetour) return Continuity::kOvertaken;
  return std::nullopt;
}

Continuity Sequence::FollowStep(const Message& message) {
  Gap gap = {.from = last_->header.sequence, .to = message.header.sequence, .found_in = followed_};
  const uint32_t step = gap.to - gap.from;
  const ByRule steps = Steps(*last_, message);
  const size_t old_rule = Rule();
  unsigned possible = 0;
  bool fits = false;
  for (size_t rule = 0; rule < kRules; ++rule) {
    if ((rules_ >> rule & 1) == 0 || steps[rule] > step) continue;
    possible |= 1U << rule;
    fits |= steps[rule] == step;
    // Records that came but could not be read leave a gap too, and are counted for what they are.
    if (IsCountable(rule < kRules / 2 ? *last_ : message)) gap.missing[rule] = step - steps[rule];
  }
  // A loss just as the number wraps passes for a restart, which is the safer mistake.
  const bool restarted = !fits && gap.to < gap.from;
  if (restarted || possible == 0) {
    StartAfresh();
    return restarted ? Continuity::kRestart : Continuity::kLoss;
  }
  rules_ = possible;
  if (const Overruled& hidden = overruled_[Rule()]; Rule() != old_rule && hidden.missing > 0) {
    missing_ += hidden.missing;
    hidden_loss_ = hidden.since;
  }
  if (steps[Rule()] != step) {
    gaps_.push_back(gap);
    return IsExplained(gap) ? Continuity::kUnsure : Continuity::kLoss;
  }
  for (size_t rule = 0; rule < kRules; ++rule) {
    if (overruled_[rule].missing == 0) overruled_[rule].since = last_->header.export_time;
    overruled_[rule].missing += gap.missing[rule];
  }
  return Continuity::kUnbroken;
}

Continuity Sequence::Follow(const Message& message) {
  Continuity result = Continuity::kFirst;
  if (last_) {
    const uint32_t step = message.header.sequence - last_->header.sequence;
    // It may have been overtaken, so it says nothing of the rules.
    if (step == 0 && IsEmpty(message)) return Continuity::kUnbroken;
    const auto old = step == Steps(*last_, message)[Rule()] ? std::nullopt : FollowOld(message);
    result = old ? *old : FollowStep(message);
  }
  if (gaps_.size() > kMostOvertaking) {
    missing_ += gaps_.front().missing[Rule()];
    gaps_.erase(gaps_.begin());
  }
  if (result == Continuity::kRepeated) return result;
  seen_[followed_++ % seen_.size()] = {message.header.sequence, message.digest};
  if (result != Continuity::kOvertaken) last_ = message;
  return result;
}

uint64_t Sequence::TakeMissing(Micros now) {
  for (Gap& gap : gaps_) {
    const Micros patience = !IsExplained(gap)                              ? kTimeToFill
                            : followed_ - gap.found_in > kMessagesToRefute ? kTimeToRefute
                                                                           : kMostTimeToRefute;
    if (!gap.found_at) gap.found_at = now;
    if (std::abs(now - *gap.found_at) >= patience) missing_ += std::exchange(gap.missing, {})[Rule()];
  }
  return std::exchange(missing_, 0);
}

uint64_t Sequence::TakeAllMissing() {
  for (Gap& gap : gaps_) missing_ += std::exchange(gap.missing, {})[Rule()];
  return std::exchange(missing_, 0);
}

bool Sequence::Describe(pb::ExportAccount::Place& place) const {
  if (!last_) return false;
  place.set_uncountable(!IsCountable(*last_));
  place.set_session(last_->header.session);
  place.set_protocol(last_->header.protocol);
  place.set_domain(last_->header.domain);
  place.set_sequence(last_->header.sequence);
  place.set_flows(last_->flows);
  place.set_other_records(last_->other_records);
  place.set_rule(Rule());
  return true;
}

uint32_t Sequence::MissingSince(const pb::ExportAccount::Place& place, const Message& message) {
  uint32_t step = message.header.sequence;
  Message last;
  if (Continues(place, message.header)) {
    if (place.uncountable()) return 0;
    step -= place.sequence();
    last = {.flows = place.flows(), .other_records = place.other_records()};
  } else if (message.header.protocol == kNetflow9) {
    return step > 1 ? step : 0;  // some begin at 1
  }
  return step - std::min(step, Steps(last, message)[place.rule() % kRules]);
}

}  // namespace ripplemap::netflow
