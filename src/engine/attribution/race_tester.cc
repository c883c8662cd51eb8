#include "engine/attribution/race_tester.h"

#include <cmath>

#include "engine/attribution/race_rules.h"
#include "engine/core/hold_window.h"
#include "engine/core/times.h"
#include "engine/span/scatter.h"

namespace ripplemap {
namespace {

constexpr size_t kRehearsalsInSpan = 64;
// After this many spans' worth of rehearsals, only one span in this many has more.
constexpr uint32_t kEnoughRehearsals = 16;
// Each held answer gives one vote at most. If a client made the calls, its votes would sink and not rise.
constexpr double kVotesToStay = 12;

}  // namespace

void RaceTester::ReadOnlyDuringHolds(bool only) {
  const pb::Reading reading = only ? pb::DURING_HOLD : pb::WHOLE;
  if (std::exchange(reading_, reading) != reading) rehearsals_ = {};
}

// Nothing if the records don't cover the race.
std::optional<RaceTester::Counts> RaceTester::Count(const Race& race, const Flip& flip) {
  const Offset at = flip.at;
  const Message& message = Coming(*race.input.channel)[flip.message];
  const LagLaw& law = pair_.law();
  // When a held reply would have come is known only roughly, and that error must not pass for a fall.
  const Offset error = flip.coin.marked && !race.input.channel->inbound ? kHoldError : 0;
  const bool in_hold = reading_ == pb::DURING_HOLD;
  // A client on this host may go on at once, and get to the processor first if its request is held. So there
  // an output counts in full however early it comes.
  const bool local_client = local_clients_ && race.doors.IsLocal(*race.input.channel, message);
  const Offset least_lag = local_client ? law.likeliest() : -kNever;
  if (in_hold && !HoldWindow::Fits(flip.coin.hold_us)) return std::nullopt;
  const auto [first, horizon] =
      in_hold ? HoldWindow::Of(race.input, flip)
              : HoldWindow::Bounds{.first = (local_client ? at : at + law.first()) - error,
                                   .end = at + law.end() + error};
  const HoldWindow window(law);
  const double flat_weight = in_hold ? window.Score(0) - window.Score(1) : 0;
  if (at < kMessageSilence || at + law.end() + kHoldLimitUs > race.doors.until()) return std::nullopt;
  const Channel& input = *race.input.channel;
  const Stream& output = race.output;
  std::optional<Doors::Trip> trip;
  Counts counts;
  for (size_t i = CountBefore(output.outputs, first);
       i < output.outputs.size() && output.outputs[i] < horizon; ++i) {
    const Offset lag = std::max(output.outputs[i] - at, least_lag);
    const double weight = in_hold ? flat_weight : WeightOf(law, lag, error);
    if (weight <= 0 || !output.Counts(flip, i)) continue;
    // A local client may close its connection only after a call of its own.
    if (!input.inbound && race.doors.HidesAnswer(*output.channel, output.channel->replies[i])) continue;
    // Only winners can fall, so an output tells less at a lag where few win. Rehearsals, which have no coin,
    // teach how few.
    Wins& wins = wins_[BinOf(std::clamp(lag, 0, law.end() - 1)) / kBinsForWins];
    const double worth = in_hold ? weight : std::max(0.0, weight + std::log(wins.won / wins.raced));
    counts.all += worth;
    counts.plain_all += weight;
    if (flip.coin.marked && flip.coin.flipped()) continue;
    if (!trip) trip = race.doors.TripOf(input, message, flip.ready, horizon, output.channel->service);
    const bool won = output.outputs[i] <= std::min(trip->back, may_free_worker_ ? trip->freed : kNever);
    counts.plain_won += won ? weight : 0;
    counts.sure_won += won && output.outputs[i] <= trip->reused ? weight : 0;
    counts.cleared_won += won && output.outputs[i] <= trip->reused_if_cleared ? weight : 0;
    if (flip.coin.marked) continue;
    if (won && Scatter(uint64_t{message.name} << 32 | i) % kHandicap != 0) counts.kept += worth;
    if (!flip.coin.flipped()) wins = {.raced = wins.raced + 1, .won = wins.won + (won ? 1.0F : 0.0F)};
  }
  return counts;
}

Tally RaceTester::Bet(const Race& race) {
  if (!pair_.promising()) return {};
  Tally tally;
  const bool cleared = calls_stayed_ >= kVotesToStay;
  if (Information() > 0 && race.doors.untimed_inputs() * kHandicap <= ExpectedWinners(race) &&
      (cleared || !rehearsals_.MayRestOnReuse(rehearsals_.sure_fall))) {
    const double neutral = NeutralCount();
    for (const Flip& flip : race.input.flips) {
      // Where no sham can win, each would pass for a mark, and lose what other spans have gained.
      if (flip.message == kUnrecorded || flip.at <= race.doors.open_until()) continue;
      const Channel& input = *race.input.channel;
      if (race.doors.HidesAnswer(input, Coming(input)[flip.message]) && !cleared) continue;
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
  const Channel& input = *race.input.channel;
  local_clients_ = input.inbound && race.doors.LocalShare(input) > kGoodPart * std::min(law, 1.0);
  if (std::exchange(rehearsed_law_, law) != law) {
    rehearsals_.Fade();
    for (Wins& wins : wins_) wins = {.raced = (wins.raced + 1) / 2, .won = (wins.won + 1) / 2};
  }
  borrowed_.Learn(race.input, race.output, pair_.law().likeliest());
  if (!input.inbound && race.doors.sensor() == Sensor::kConnections) WatchNeighboursAnswers(race);
  Rehearse(race);
}

// A neighbour whose worker blocks on these replies answers after them. Other neighbours' answers only
// coincide.
void RaceTester::WatchNeighboursAnswers(const Race& race) {
  constexpr size_t kSamplesInSpan = 256;
  const LagLaw& law = pair_.law();
  const Offset length = (reading_ == pb::DURING_HOLD ? HoldWindow::kAfterSham : law.end()) + kClosingTime;
  const ServiceId service = race.output.channel->service;
  const ServiceId callee = race.input.channel->service;
  const std::vector<Offset>& replies = race.input.inputs;
  neighbours_answers_.Fade();
  for (size_t i = 0; i < replies.size(); i += 1 + replies.size() / kSamplesInSpan) {
    const Offset at = replies[i];
    if (at < length || at + length > race.doors.until()) continue;
    neighbours_answers_.Add(static_cast<double>(race.doors.OtherAnswers(service, callee, at, at + length)) -
                            static_cast<double>(race.doors.OtherAnswers(service, callee, at - length, at)));
  }
  may_free_worker_ = neighbours_answers_.sum + kStandardErrors * neighbours_answers_.error() >=
                     kGoodPart * std::min(law.outputs_per_input(), 1.0) * neighbours_answers_.count;
}

void RaceTester::HoldAnswers(const Race& race, const Stream& local_calls) {
  if (!pair_.promising()) return;
  const LagLaw& law = pair_.law();
  for (const Flip& flip : local_calls.flips) {
    const Offset start = flip.called - local_calls.lead;
    const Offset end = start + law.end() + flip.coin.hold_us;
    if (!flip.coin.marked || flip.called == 0 || end > race.output.until) continue;
    double moved = 0;
    for (const Offset call : Between(race.output.outputs, start, end))
      moved += law.Score(call - start, flip.coin.hold_us);
    calls_stayed_ =
        std::clamp(calls_stayed_ - std::clamp(moved, -1.0, 1.0), -2 * kVotesToStay, 2 * kVotesToStay);
  }
}

bool RaceTester::NeedsHeldAnswers() const { return Information() > 0 && calls_stayed_ < kVotesToStay; }

void RaceTester::Rehearsals::Fade() {
  constexpr double kKept = 0.75;
  for (double* sum : {&inputs, &sham_wealth, &held, &fall, &squared_fall, &raced_fall, &unraced_fall,
                      &sure_fall.sum, &sure_fall.squares, &cleared_fall.sum, &cleared_fall.squares})
    *sum *= kKept;
}

// A mark that travels on a connection that is used again can't get through while none is open.
bool RaceTester::Rehearsals::MayRestOnReuse(const Fall& without) const {
  return without.sum != raced_fall && without.sum <= kClearErrors * std::sqrt(without.squares);
}

// An input that came on time looks like one that came a hold earlier, and was held.
void RaceTester::Rehearse(const Race& race) {
  const std::vector<Message>& inputs = Coming(*race.input.channel);
  const size_t recorded =
      std::ranges::lower_bound(inputs, race.doors.until(), {}, &Message::at) - inputs.begin();
  // A rare output needs more inputs, and each of them costs less.
  // So do outputs that seldom come with no connection open.
  const bool doubted =
      rehearsals_.cleared_fall.sum > 0 && rehearsals_.MayRestOnReuse(rehearsals_.cleared_fall);
  const double wanted =
      kRehearsalsInSpan / (doubted ? 1.0 / 8 : std::clamp(4 * rehearsed_law_, 1.0 / kRehearsalsInSpan, 1.0));
  if (++spans_ % kEnoughRehearsals != 0 && rehearsals_.inputs > kEnoughRehearsals * wanted) return;
  const uint16_t hold = reading_ == pb::DURING_HOLD ? kLongHold - kHoldStepUs : kHold;
  const size_t stride = 1 + recorded / static_cast<size_t>(wanted);
  for (size_t i = 0; i < recorded; i += stride) {
    Flip flip = race.input.FlipOn(i, inputs[i].at, {.hold_us = hold});
    const auto sham = Count(race, flip);
    flip.at -= hold;
    flip.ready -= hold;
    flip.coin.marked = true;
    const auto held = Count(race, flip);
    if (!sham || !held) continue;
    const double fall = sham->kept - held->all;
    rehearsals_.inputs += 1;
    rehearsals_.sham_wealth += std::exp(-sham->kept);
    rehearsals_.held += held->all;
    rehearsals_.fall += fall;
    rehearsals_.squared_fall += fall * fall;
    rehearsals_.raced_fall += sham->plain_won - held->plain_won;
    rehearsals_.sure_fall.Add(sham->sure_won - held->sure_won);
    rehearsals_.cleared_fall.Add(sham->cleared_won - held->cleared_won);
    rehearsals_.unraced_fall += sham->plain_all - held->plain_all;
  }
}

// In this span, above chance.
double RaceTester::ExpectedWinners(const Race& race) const {
  const double winning = rehearsals_.raced_fall / std::max(rehearsals_.unraced_fall, rehearsals_.raced_fall);
  return winning * rehearsed_law_ * static_cast<double>(race.input.inputs.size());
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
  if (sums.MayRestOnReuse(sums.cleared_fall)) return 0;
  const double best_stake = sums.fall * sums.fall / sums.squared_fall / sums.inputs / 2;
  return std::max(NeutralCount() - sums.held / sums.inputs, best_stake / 2);
}

}  // namespace ripplemap
