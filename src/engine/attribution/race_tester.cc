#include "engine/attribution/race_tester.h"

#include <cmath>

#include "engine/attribution/race_rules.h"
#include "engine/budget/trial.h"
#include "engine/core/hold_window.h"
#include "engine/core/times.h"
#include "engine/span/scatter.h"

namespace ripplemap {
namespace {

constexpr size_t kRehearsalsInSpan = 64;
// After this many spans' worth of rehearsals, only one span in this many has more.
constexpr uint32_t kEnoughRehearsals = 16;

// Of the inputs, those that can be raced.
double RacedShare(const Race& race) {
  const Channel& input = *race.input.channel;
  const auto left_out = std::ranges::count_if(
      Coming(input), [&](const Message& message) { return race.doors.StopsClientToo(input, message); });
  return left_out == 0 ? 1 : 1 - static_cast<double>(left_out) / static_cast<double>(Coming(input).size());
}

}  // namespace

// Nothing if the records don't cover the race, or a hold on that input proves nothing.
std::optional<RaceTester::Counts> RaceTester::Count(const Race& race, const Flip& flip) const {
  const LagLaw& law = pair_.law();
  if (!HoldWindow::Fits(flip.coin.hold_us)) return std::nullopt;
  if (flip.at < kMessageSilence || flip.at + law.end() + kHoldLimitUs > race.doors.until())
    return std::nullopt;
  const auto [first, horizon] = HoldWindow::Of(race.input, flip);
  const HoldWindow window(law);
  const double weight = window.Score(0) - window.Score(1);
  const Channel& input = *race.input.channel;
  const Message& message = Coming(input)[flip.message];
  if (race.doors.StopsClientToo(input, message)) return std::nullopt;
  const Stream& output = race.output;
  std::optional<Doors::Trip> trip;
  Counts counts;
  for (size_t i = CountBefore(output.outputs, first);
       i < output.outputs.size() && output.outputs[i] < horizon; ++i) {
    if (weight <= 0 || !output.Counts(flip, i)) continue;
    counts.all += weight;
    if (flip.coin.marked && flip.coin.flipped()) continue;
    if (!trip) {
      trip = input.inbound
                 ? race.doors.AfterRequest(input, message, flip.ready, horizon)
                 : race.doors.AfterReply(input, message, flip.ready, horizon, output.channel->service);
    }
    if (output.outputs[i] > trip->back) continue;
    counts.won += weight;
    counts.sure_won += output.outputs[i] <= trip->reused ? weight : 0;
    if (!flip.coin.marked && Scatter(uint64_t{message.name} << 32 | i) % kHandicap != 0)
      counts.kept += weight;
  }
  return counts;
}

Tally RaceTester::Bet(const Race& race) {
  if (!pair_.promising()) return {};
  Tally tally;
  if (Information() > 0 && race.doors.untimed_inputs() * kHandicap <= ExpectedWinners(race)) {
    const double neutral = NeutralCount();
    for (const Flip& flip : race.input.flips) {
      // Where no sham can win, each would pass for a mark, and lose what other spans have gained.
      if (flip.message == kUnrecorded || flip.at <= race.doors.open_until()) continue;
      const auto counts = Count(race, flip);
      if (!counts) continue;
      const int level = LevelOf(neutral - (flip.coin.marked ? counts->all : counts->kept));
      if (level != 0) tally.Add(flip.coin, level);
    }
  }
  ripple_.Add(pair_.Bet(race.input, race.output));
  return tally;
}

void RaceTester::Learn(const Race& race, size_t work) {
  pair_.Learn(race.input, &race.output, work);
  if (!pair_.promising() || !pair_.law().adds_outputs()) return;
  const double law = pair_.law().outputs_per_input();
  if (std::exchange(rehearsed_law_, law) != law) rehearsals_.Fade();
  raced_share_ = RacedShare(race);
  borrowed_.Learn(race.input, race.output, pair_.law().likeliest());
  Rehearse(race);
}

void RaceTester::Rehearsals::Fade() {
  constexpr double kKept = 0.75;
  for (double* sum : {&inputs, &sham_wealth, &held, &fall, &squared_fall, &raced_fall, &unraced_fall,
                      &sure_fall, &squared_sure_fall})
    *sum *= kKept;
}

// A mark that travels on a connection that is used again can't get through while none is open.
bool RaceTester::Rehearsals::MayRestOnReuse() const {
  return sure_fall != raced_fall && sure_fall <= kClearErrors * std::sqrt(squared_sure_fall);
}

// An input that came on time looks like one that came a hold earlier, and was held.
void RaceTester::Rehearse(const Race& race) {
  const std::vector<Message>& inputs = Coming(*race.input.channel);
  const size_t recorded =
      std::ranges::lower_bound(inputs, race.doors.until(), {}, &Message::at) - inputs.begin();
  if (raced_share_ == 0) return;
  // A rare output needs more inputs, and each of them costs less.
  // So do outputs that seldom come with no connection open.
  const bool doubted = rehearsals_.sure_fall > 0 && rehearsals_.MayRestOnReuse();
  const double wanted =
      kRehearsalsInSpan / (doubted ? 1.0 / 8 : std::clamp(4 * rehearsed_law_, 1.0 / kRehearsalsInSpan, 1.0));
  if (++spans_ % kEnoughRehearsals != 0 && rehearsals_.inputs > kEnoughRehearsals * wanted) return;
  constexpr uint16_t kHold = kLongHold - kHoldStepUs;
  const size_t stride = 1 + recorded / static_cast<size_t>(wanted / raced_share_);
  for (size_t i = 0; i < recorded; i += stride) {
    Flip flip = race.input.FlipOn(i, inputs[i].at, {.hold_us = kHold});
    const auto sham = Count(race, flip);
    flip.at -= kHold;
    flip.ready -= kHold;
    flip.coin.marked = true;
    const auto held = Count(race, flip);
    if (!sham || !held) continue;
    const double fall = sham->kept - held->all;
    rehearsals_.inputs += 1;
    rehearsals_.sham_wealth += std::exp(-sham->kept);
    rehearsals_.held += held->all;
    rehearsals_.fall += fall;
    rehearsals_.squared_fall += fall * fall;
    rehearsals_.raced_fall += sham->won - held->won;
    const double sure_fall = sham->sure_won - held->sure_won;
    rehearsals_.sure_fall += sure_fall;
    rehearsals_.squared_sure_fall += sure_fall * sure_fall;
    rehearsals_.unraced_fall += sham->all - held->all;
  }
}

// In this span, above chance.
double RaceTester::ExpectedWinners(const Race& race) const {
  const double winning = rehearsals_.raced_fall / std::max(rehearsals_.unraced_fall, rehearsals_.raced_fall);
  return winning * rehearsed_law_ * static_cast<double>(race.input.inputs.size()) * RacedShare(race);
}

// The count that makes the score a log likelihood ratio. One more empty race keeps it modest at first.
double RaceTester::NeutralCount() const {
  return -std::log((rehearsals_.sham_wealth + 1) / (rehearsals_.inputs + 1));
}

double RaceTester::Information() const {
  const Rehearsals& sums = rehearsals_;
  if (!pair_.promising() || !pair_.law().adds_outputs()) return 0;
  if (pair_.AnswersMayBeWoken() || borrowed_.Explain()) return 0;
  if (sums.fall <= kStandardErrors * std::sqrt(sums.squared_fall)) return 0;
  if (sums.raced_fall <= std::max(0.0, kLeastShareWinning * sums.unraced_fall)) return 0;
  if (sums.MayRestOnReuse()) return 0;
  const double best_stake = sums.fall * sums.fall / sums.squared_fall / sums.inputs / 2;
  return raced_share_ * std::max(NeutralCount() - sums.held / sums.inputs, best_stake / 2);
}

}  // namespace ripplemap
