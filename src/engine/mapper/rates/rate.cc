#include "engine/mapper/rates/rate.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "engine/mapper/common/rounding.h"

namespace ripplemap {
namespace {

// journal/request-rates.md has what these cost and gain.
constexpr float kLeap = 1.5F;      // as a factor
constexpr float kCallsMissed = 7;  // by chance once in a thousand times
constexpr float kMemorySeconds = 720;
constexpr float kMemoryCount = 100;     // rare calls are remembered for longer
constexpr float kScatterSeconds = 120;  // for which that is remembered
constexpr double kMostUnsure = 0.05;
constexpr int kBeatsOfMinute = kMinute / kSpanLength / kSpansOfBeat;
constexpr float kFewCalls = 90;  // in all of the beats
constexpr float kMixSeconds = 30;
constexpr float kDeviationsOfEnd = 3.3F;
constexpr size_t kBeatsToKnowScatter = 4;
constexpr float kUnknownScatter = 4;

constexpr SpanId kMostSpans = kHour / kSpanLength;
constexpr float kSpanSeconds = kBeatSeconds / kSpansOfBeat;
// A stored average whose stage is below this may mix two rates.
constexpr uint32_t kMeasuredStage = 2;

SpanId BeatAfter(Micros time) { return time > 0 ? SpanOf(time) / kSpansOfBeat + 1 : 0; }

}  // namespace

CountedBeats::CountedBeats(const pb::HostSummary& summary, SpanId before, SpanId until)
    : seconds(static_cast<float>(summary.spans()) * kSpanSeconds) {
  const auto& told = summary.spans_by_beat();
  const SpanId first_told = (until - 1) / kSpansOfBeat + 1 - told.size();
  const SpanId start = told.empty() ? until - std::min<SpanId>(summary.spans(), kMostSpans)
                                    : std::min((first_told + 1) * kSpansOfBeat, until) - told[0];
  goes_on = before <= start && start - before <= kSpansOfBeat;
  after_outage = before != 0 && start - before > kMinute / kSpanLength;
  for (SpanId from = goes_on ? before : start - start % kSpansOfBeat; from < until;) {
    const SpanId beat = from / kSpansOfBeat;
    const SpanId end = std::min((beat + 1) * kSpansOfBeat, until);
    Part part = {.spans = static_cast<uint32_t>(end - from), .ends_beat = end % kSpansOfBeat == 0};
    if (beat >= first_told) {
      part.place = beat - first_told;
      part.counted = std::min(told[static_cast<int>(part.place)], part.spans);
    }
    parts.push_back(part);
    from = end;
  }
}

bool Rate::Remix(float seconds, uint32_t count, Margins margins) {
  const float weight = mix_.requests > 0 ? seconds / (seconds + kMixSeconds) : 1;
  const auto mix = [&](float& mean, uint32_t more) {
    mean = std::lerp(mean, static_cast<float>(more) / seconds, weight);
  };
  mix(mix_.requests, count);
  mix(mix_.doubtful, std::min(margins.doubtful, count));
  mix(mix_.others, margins.others);
  const bool moved = std::abs(mix_.sure() - published_mix_.sure()) > kLeastChange / 2 ||
                     std::abs(mix_.all() / published_mix_.all() - 1) > kLeastChange / 2;
  return moved && count > 0;
}

void Rate::EndBeat() {
  if (known_ == kBeats) {
    older_.Add({beats_.back(), kBeatSeconds},
               std::max(kMemorySeconds, older_.seconds * kMemoryCount / std::max(older_.count, 1.0F)));
  } else {
    ++known_;
  }
  std::shift_right(beats_.begin(), beats_.end(), 1);
  beats_[0] = std::exchange(open_beat_, 0);
}

void Rate::Estimate(Average summary) {
  const auto known = std::span(beats_).first(std::max<int>(known_, 0));
  const float weight = summary.seconds / (summary.seconds + kScatterSeconds);
  scatter_ = std::lerp(scatter_, ScatterOf(known).value_or(scatter_), weight);
  estimate_ = SinceLastChange(known, older_, scatter_);
  if (quiet_s_ * estimate_.per_s() > kCallsMissed * std::max(scatter_, 1.0F))
    estimate_ = {{0, quiet_s_}, /*changed=*/true};
  if (estimate_.changed) older_ = {};
  if (estimate_.seconds == 0) estimate_ = {summary, /*changed=*/true};
}

float Rate::CountIn(int newest_beats) const {
  return std::accumulate(beats_.begin(), beats_.begin() + newest_beats, 0.0F);
}

bool Rate::Leaps() {
  if (estimate_.count > 0 && !estimate_.sure) return false;
  const float now = estimate_.per_s();
  if (std::max(now, level_per_s_) <= kLeap * std::min(now, level_per_s_)) return false;
  level_per_s_ = now;
  return true;
}

Rate::Change Rate::Add(const CountedBeats& counted, uint32_t count, const ByBeat& by_beat, Margins margins) {
  if (counted.seconds <= 0) return Change::kNone;
  Average summary;
  for (const CountedBeats::Part& part : counted.parts) {
    summary.count += static_cast<float>(part.counted > 0 ? by_beat[part.place] : 0);
    summary.seconds += static_cast<float>(part.counted) * kSpanSeconds;
  }
  if (summary.seconds == 0) summary = {static_cast<float>(count), counted.seconds};
  if (counted.after_outage) {
    has_beats_ = false;
    older_ = {};
  }
  const bool had_calls = CountIn(kBeats) > 0;
  if (!counted.goes_on) open_beat_ = 0;
  if (!std::exchange(has_beats_, true)) {
    // On a host that was counting, the traffic began within this summary.
    const auto* first = std::ranges::find_if(counted.parts, [&](const CountedBeats::Part& part) {
      return part.counted > 0 && by_beat[part.place] > 0;
    });
    const auto begun = std::min(first + 1, counted.parts.end()) - counted.parts.begin();
    // A beat that is mostly filled in must not weigh as much as one that was counted.
    const bool filled_in = !counted.parts.empty() && counted.parts[0].counted == 1;
    known_ = static_cast<int8_t>(-std::min<ptrdiff_t>(counted.goes_on ? begun : filled_in, kBeats));
    beats_.fill(counted.goes_on ? 0 : summary.per_s() * kBeatSeconds);
  }
  for (const CountedBeats::Part& part : counted.parts) {
    if (part.counted > 0) open_beat_ += static_cast<float>(by_beat[part.place]);
    open_beat_ += static_cast<float>(part.spans - part.counted) * kSpanSeconds * summary.per_s();
    if (part.ends_beat) EndBeat();
  }
  quiet_s_ = count > 0 ? 0 : quiet_s_ + counted.seconds;

  const SteadyAverage before = estimate_;
  Estimate(summary);
  const float drift = std::max(kLeastChange, std::sqrt(scatter_ / std::max(estimate_.count, 1.0F)));
  // While its beats have a change, any sum that it is part of may move with each count. So may the
  // count that stands in for an unknown rate.
  const bool moved =
      Remix(counted.seconds, count, margins) || estimate_.changed || before.changed ||
      estimate_.sure != before.sure || (known_ < kBeats && older_.seconds == 0) ||
      (!estimate_.sure && (had_calls || CountIn(kBeats) > 0)) ||
      (estimate_.sure && std::abs(estimate_.per_s() - published_per_s_) > drift * published_per_s_);
  const bool leapt = Leaps();
  if (!leapt && !moved) return Change::kNone;
  published_per_s_ = estimate_.per_s();
  published_mix_ = mix_;
  return leapt ? Change::kLeapt : Change::kMoved;
}

void Rate::Store(pb::MapperState::Average& stored) const {
  stored.set_count(estimate_.count);
  stored.set_seconds(estimate_.seconds);
  stored.set_scatter(scatter_);
  stored.set_quiet_s(quiet_s_);
  stored.set_published_per_s(published_per_s_);
  stored.set_requests_per_s(mix_.requests);
  stored.set_doubtful_per_s(mix_.doubtful);
  stored.set_others_per_s(mix_.others);
  stored.set_stage(has_beats_ && (estimate_.sure || !estimate_.changed) ? kMeasuredStage : 0);
}

Rate Rate::Of(Average average) {
  Rate rate;
  rate.older_ = average;
  rate.estimate_ = SinceLastChange({}, average, rate.scatter_);
  rate.beats_.fill(average.per_s() * kBeatSeconds);
  rate.has_beats_ = true;
  return rate;
}

Rate Rate::In(const pb::MapperState::Average& stored) {
  if (!(stored.seconds() > 0)) return {};
  Rate rate = Of({stored.count(), stored.seconds()});
  rate.has_beats_ = stored.stage() >= kMeasuredStage;
  if (!rate.has_beats_) rate.older_ = {};
  rate.scatter_ = stored.scatter();
  rate.mix_ = rate.published_mix_ = {stored.requests_per_s(), stored.doubtful_per_s(), stored.others_per_s()};
  rate.quiet_s_ = stored.quiet_s();
  rate.level_per_s_ = rate.published_per_s_ = stored.published_per_s();
  return rate;
}

void RateSum::AddHost(SpanId counted_until) {
  if (counted_until != kNotCurrent) counted_until_ = std::min(counted_until_, counted_until);
  bounded_ &= counted_until != kNotCurrent;
}

void RateSum::AddPossible(const Rate& rate) {
  unsure_per_s_ += rate.per_s();
  unsure_messages_per_s_ += std::max<double>(rate.per_s(), rate.mix_.requests) * rate.mix_.all();
}

void RateSum::Add(const Rate& rate, SpanId counted_until) {
  if (counted_until == kNotCurrent || !rate.has_beats_) {
    all_counted_ = false;
    return AddPossible(rate);
  }
  AddHost(counted_until);
  rows_.emplace_back(&rate, counted_until);
}

void RateSum::DistrustUntil(Micros time) {
  first_trusted_beat_ = std::max(first_trusted_beat_, BeatAfter(time));
}

void RateSum::DistrustChangesUntil(Micros time) {
  first_beat_of_change_ = std::max(first_beat_of_change_, BeatAfter(time));
}

double RateSum::per_s() const {
  SteadyAverage sum = From(first_trusted_beat_);
  if (sum.changed && first_beat_of_change_ > first_trusted_beat_) sum = From(first_beat_of_change_);
  return sum.sure && !has_pool_ && unsure_per_s_ <= kMostUnsure * sum.per_s() ? sum.per_s() : 0;
}

std::optional<pb::FewCalls> RateSum::few_calls() const {
  float count = 0;
  float lately = 0;
  bool whole = all_counted_ && unsure_per_s_ == 0 && !rows_.empty() &&
               counted_until_ / kSpansOfBeat - kBeatsOfMinute >= first_trusted_beat_;
  for (const auto& [rate, until] : rows_) {
    count += rate->CountIn(kBeatsOfMinute);
    lately += rate->CountIn(Rate::kBeats) + rate->open_beat_;
    whole &= rate->known_ >= kBeatsOfMinute || rate->quiet_s_ >= Rate::kBeats * kBeatSeconds;
  }
  if (lately > kFewCalls || (!whole && count == 0)) return std::nullopt;
  pb::FewCalls few;
  few.set_count(std::round(count));
  few.set_whole(whole);
  return few;
}

std::optional<pb::RateRange> RateSum::range() const {
  constexpr float kLongestSeconds = Rate::kBeats * kBeatSeconds;
  if (rows_.empty()) return std::nullopt;
  const Counts counts = CountsFrom(std::max(first_trusted_beat_, first_beat_of_change_));
  // A change may have fallen within the newest beat, so the rate before it stays in the range.
  const SteadyAverage recent = SinceLastChange(counts.beats, {}, counts.scatter);
  std::vector<SteadyAverage> readings = {recent, From(first_trusted_beat_)};
  if (recent.seconds == 0 && !counts.beats.empty()) readings[0] = {{counts.beats[0], kBeatSeconds}};
  std::erase_if(readings, [](const Average& reading) { return reading.seconds == 0; });
  if (readings.empty()) return std::nullopt;

  Rate::Mix mix;
  for (const auto& [rate, until] : rows_) {
    mix = {mix.requests + rate->mix_.requests, mix.doubtful + rate->mix_.doubtful,
           mix.others + rate->mix_.others};
  }
  // A scatter is itself an estimate. That of a timer is near 0.
  const float scatter = counts.beats.size() < kBeatsToKnowScatter
                            ? std::max(counts.scatter, kUnknownScatter)
                            : std::max(std::min(kUnknownScatter * counts.scatter, 1.0F), counts.scatter);
  // The root of a count has the same deviation whatever the rate.
  const float reach = kDeviationsOfEnd * std::sqrt(scatter) / 2;
  double low = HUGE_VAL;
  double high = 0;
  for (const Average& reading : readings) {
    const float seconds = std::min(reading.seconds, kLongestSeconds);
    const float count = reading.per_s() * seconds;
    const float sure = std::max(count * mix.sure() - 1, 0.0F);
    low = std::min<double>(low, std::pow(std::max(std::sqrt(sure) - reach, 0.0F), 2) / seconds);
    high = std::max<double>(high, std::pow(std::sqrt(count + 1) + reach, 2) / seconds);
  }
  // A smaller change than kLeastChange is not published.
  pb::RateRange range;
  range.set_low(RoundedDown(low * (1 - kLeastChange)));
  const bool knows_mix = mix.requests > 0 || readings[0].count == 0;
  const double others = mix.requests > 0 ? high * (mix.all() - 1) : 2 * mix.others;
  if (bounded_ && all_counted_ && knows_mix)
    range.set_high(RoundedUp((high + others + 2 * unsure_messages_per_s_) * (1 + kLeastChange)));
  return range;
}

RateSum::Counts RateSum::CountsFrom(SpanId first_beat) const {
  std::array<float, Rate::kBeats> beats{};
  int shared = Rate::kBeats;
  int known = 0;
  float total = 0;
  float variance = 0;
  bool has_older = false;
  float older_per_s = 0;
  float older_variance = 0;
  float longest_s = 0;
  for (const auto& [rate, until] : rows_)
    longest_s = std::clamp(rate->older_.seconds, longest_s, kMemorySeconds);
  float young_per_s = 0;
  for (const auto& [rate, until] : rows_) {
    // An exporter's counts, or those of a host with a slow clock, may be too far behind to wait for.
    const auto ahead = static_cast<int>(
        std::min<SpanId>(until / kSpansOfBeat - counted_until_ / kSpansOfBeat, Rate::kBeats / 2));
    float count = 0;
    for (int beat = ahead; beat < Rate::kBeats; ++beat) {
      beats[beat - ahead] += rate->beats_[beat];
      count += rate->beats_[beat];
    }
    shared = std::min(shared, Rate::kBeats - ahead);
    known = std::max(known, rate->known_ - ahead);
    total += count;
    variance += count * rate->scatter_;
    has_older |= rate->older_.count > 0;
    const Average older = rate->older_.seconds > 0 ? rate->older_ : rate->estimate_;
    older_per_s += older.per_s();
    if (2 * rate->older_.seconds < longest_s) young_per_s += older.per_s();
    if (older.count > 0) older_variance += older.per_s() / older.seconds;
  }
  // A young row may have taken its traffic from another, whose long average still has it.
  has_older &= young_per_s <= kMostUnsure * older_per_s;
  // Rows' older averages are over different times, so their sum is worth what its variance says.
  const SpanId trusted = std::max<SpanId>(counted_until_ / kSpansOfBeat - first_beat, 0);
  const float older_s = has_older && trusted >= shared ? older_per_s / older_variance : 0;
  return {.beats = {beats.begin(), beats.begin() + std::min<SpanId>({shared, known, trusted})},
          .older = {older_per_s * older_s, older_s},
          .scatter = total > 0 ? variance / total : 1};
}

SteadyAverage RateSum::From(SpanId first_beat) const {
  const Counts counts = CountsFrom(first_beat);
  const auto without = [&](size_t newest) {
    return SinceLastChange(std::span(counts.beats).subspan(newest), counts.older, counts.scatter);
  };
  const SteadyAverage sum = without(0);
  if (!sum.changed || sum.seconds > 0) return sum;
  // One odd beat may be a hiccup, so the rate before it stands until the next.
  const SteadyAverage before = without(1);
  return {{before.count, before.seconds}, /*changed=*/true, before.sure && !before.changed};
}

}  // namespace ripplemap
