#include "engine/drives/instance_tests.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include "engine/core/evidence.h"
#include "engine/span/scatter.h"

namespace ripplemap {
namespace {

// A call may seem to come before its request by a tick of the records' clock, and by this much more for the
// error of the fit. Lags are counted from that far back.
constexpr Offset kFitError = 500;
constexpr Offset kShiftStep = 125;
constexpr Micros kMemory = 10 * kMinute;
// A turn is passed over if the next has these shares of its requests, and of its promise.
constexpr double kMostlyFollows = 0.7;
constexpr double kTellsAsMuch = 0.4;
// A law also counts the calls that only keep step with the requests, such as those of a neighbour that the
// same client asks at once. No hold moves those, so a sharp law's scores are far too sure.
constexpr float kSurestScore = 2;
constexpr double kNatsOfProof = 16;
// Each hold may overrun in a stall and rest its host, so a host can make only some hundreds in an hour. The
// tests that need fewest must get those first. A test gets holds once it needs no more than kFirstHolds, and
// one more for each second of its age. The fewer it needs, the faster they come, so that a short test fits
// between two rests. But holds go on until the records that end the test have been read, some 20 s later.
constexpr double kFewHolds = 150;
constexpr double kFirstHolds = 500;
constexpr double HoldsPerSecond(double needed) {
  return needed <= kFewHolds ? 2 : needed <= kFirstHolds ? 1 : 0.4;
}
// A bet opens a test, which raises every claim's threshold. One that would need more holds is not worth that.
constexpr double kMostHolds = 80'000;

// The two holds of a swap differ by some tens of microseconds, and a very sharp law would see that. So each
// request is moved back by two random times of up to this, which is less where the ticks blur too.
constexpr Offset BlurOf(Offset tick) { return std::max(750 - tick / 2, 250); }
// How far it is moved back in all, on average.
constexpr Offset LeadOf(Offset tick) { return tick + kFitError + BlurOf(tick); }

// With a fair coin a hold tells a quarter of what a rare mark does, and at most the coin's one bit.
double InformationOf(const PairTester& tester) {
  constexpr double kMostOfCoin = 0.5;
  return std::min(tester.Information(kLongHold) / 4, kMostOfCoin);
}

// Contention with a neighbour only moves that one's calls, and gives a law that adds none.
bool IsWorthBets(const std::unique_ptr<PairTester>& tester) {
  return tester != nullptr && tester->promising() && tester->law().adds_outputs() &&
         InformationOf(*tester) * kMostHolds >= kNatsOfProof;
}

// Where a request's lags are counted from. No coin affects it.
Offset AnchorOf(const Swap& swap, Offset tick) {
  const uint64_t random = Scatter(uint64_t{swap.connection} << 32 | static_cast<uint32_t>(swap.at));
  const Offset blur = BlurOf(tick);
  return swap.at - tick - kFitError -
         static_cast<Offset>(((random & 0xffff) * blur + (random >> 48) * blur) >> 16);
}

// On a pooled connection, the next request's answer passes for a part that has missed the hold. So no call is
// scored in the law's faint tail, which tells little, and would let such a part matter for much longer.
Offset ReachOf(const LagLaw& law) {
  constexpr float kFaint = 0.1F;
  int bin = kLagBins - 1;
  while (bin > 0 && law.LogRatio(BinMiddle(bin)) < kFaint * law.LogRatio(law.likeliest())) --bin;
  return BinStart(std::min(bin + 2, kLagBins));
}

// If a part of the answer was held for less than the request would have been, whatever follows from it came
// that much sooner. So the swap gets the highest score that any such shift could give it. Only a part that
// passed within the tester's reach can matter.
Flip FlipOf(const Swap& swap, Offset tick, const PairTester& tester, const Stream& requests,
            const Stream& calls) {
  Flip flip{.at = AnchorOf(swap, tick), .ready = swap.at, .coin = swap.coin};
  if (swap.coin.marked || swap.unheld_after_us == 0 ||
      std::cmp_greater(swap.unheld_after_us, tester.reach() + swap.coin.hold_us)) {
    return flip;
  }
  const Offset shortfall = swap.coin.hold_us - swap.coin.held_us;
  double highest = tester.Score(requests, flip, calls, pb::WHOLE);
  Flip shifted = flip;
  for (Offset shift = 0; shift < shortfall; shift += kShiftStep) {
    shifted.at -= std::min(kShiftStep, shortfall - shift);
    if (const double score = tester.Score(requests, shifted, calls, pb::WHOLE); score > highest)
      std::tie(highest, flip) = std::pair(score, shifted);
  }
  return flip;
}

// One turn's requests in a span.
struct Requests {
  Stream stream;
  std::vector<Swap> trials;
};

}  // namespace

void InstanceTests::Update(const HostSpan& span, std::span<const Swap> swaps, const Calls& calls,
                           absl::FunctionRef<bool(ServiceId)> wanted) {
  absl::erase_if(open_, [&](const auto& entry) { return !wanted(entry.first); });
  for (const auto& [callee, stream] : calls) {
    if (wanted(callee)) open_.try_emplace(callee);
  }
  size_t connections = 0;
  for (const Channel& channel : span.channels) {
    if (!channel.inbound || channel.service != service_) continue;
    for (const Channel::Peer& peer : channel.peers) {
      connections += peer.requests - peer.extra_turns;
      clients_[peer.host] = span.span;
    }
  }
  for (const OtherTraffic& other : span.other) {
    if (other.inbound && other.service == service_) clients_[other.peer] = span.span;
  }
  absl::erase_if(clients_,
                 [&](const auto& entry) { return entry.second < span.span - kMemory / kSpanLength; });
  for (double& count : reported_) count -= count * kSpanLength / kMemory;
  for (const Swap& swap : swaps) ++reported_[swap.turn];
  ChooseFirstTurn();
  sampling_.Add(std::ranges::count_if(swaps, [&](const Swap& swap) { return swap.turn >= first_turn_; }),
                connections);
}

void InstanceTests::ChooseFirstTurn() {
  std::array<double, kTurns> promise{};
  for (const auto& [callee, test] : open_) {
    for (size_t turn = 0; turn < kTurns; ++turn) {
      if (IsWorthBets(test.testers[turn])) promise[turn] += test.testers[turn]->promise();
    }
  }
  const auto gives_way = [&](size_t turn) {
    return reported_[turn + 1] > kMostlyFollows * reported_[turn] &&
           promise[turn + 1] >= kTellsAsMuch * promise[turn];
  };
  for (first_turn_ = 0; first_turn_ < Swap::kLastTurn && gives_way(first_turn_);) ++first_turn_;
}

void InstanceTests::Run(std::span<const Swap> swaps, const Calls& calls, Offset tick,
                        pb::HostReport& report) {
  std::array<Requests, kTurns> turns;
  turns.fill({{.key = KeyOf(service_, true), .until = kWholeSpan, .lead = LeadOf(tick)}});
  for (const Swap& swap : swaps) {
    if (!swap.coin.flipped()) {
      turns[swap.turn].stream.inputs.push_back(AnchorOf(swap, tick));
    } else if (AnchorOf(swap, tick) >= swap.coin.hold_us) {  // so that no shift takes it out of the span
      turns[swap.turn].trials.push_back(swap);
    }
  }
  for (Requests& requests : turns) std::ranges::sort(requests.stream.inputs);
  size_t messages = swaps.size();
  for (const auto& [callee, stream] : calls) messages += stream.outputs.size();
  const size_t work = LearningWork(messages, open_.size());
  for (auto& [callee, test] : open_) {
    test.age += kSpanLength;
    const auto found = calls.find(callee);
    const Stream* const output = found == calls.end() ? nullptr : &found->second;
    for (size_t turn = 0; turn < kTurns; ++turn) {
      auto& [requests, trials] = turns[turn];
      std::unique_ptr<PairTester>& tester = test.testers[turn];
      if (output != nullptr && IsWorthBets(tester) && !trials.empty()) {
        tester->set_reach(ReachOf(tester->law()));
        requests.flips.clear();
        for (const Swap& swap : trials)
          requests.flips.push_back(FlipOf(swap, tick, *tester, requests, *output));
        const ClaimKey claim = ClaimOf(service_, ClaimKind::kDrives, callee);
        if (auto* evidence =
                AddEvidence(claim, requests.key, output->key, tester->Bet(requests, *output), report))
          DescribeTest(requests, *output, std::max(tester->law().likeliest() - requests.lead, 1), *evidence);
      }
      if (requests.inputs.empty()) continue;
      if (tester == nullptr) tester = std::make_unique<PairTester>(kSurestScore);
      tester->Learn(requests, output, work);
    }
  }
}

double InstanceTests::Information(const Test& test) const {
  double sum = 0;
  for (size_t turn = first_turn_; turn < kTurns; ++turn) {
    if (IsWorthBets(test.testers[turn])) sum += reported_[turn] * InformationOf(*test.testers[turn]);
  }
  return sum / std::accumulate(reported_.begin() + first_turn_, reported_.end(), 1.0);
}

// Requests are reported even if no test is worth a hold.
void InstanceTests::AddWish(pb::Wishes& wishes) const {
  if (open_.empty() || clients_.empty()) return;
  double holds_per_s = 0;
  for (const auto& [callee, test] : open_) {
    const double information = Information(test);
    if (information * (kFirstHolds + static_cast<double>(test.age) / kSecond) < kNatsOfProof) continue;
    holds_per_s = std::max(holds_per_s, HoldsPerSecond(kNatsOfProof / information));
  }
  pb::Wish& wish = *wishes.add_list();
  wish.set_kind(pb::Wish::SWAPS);
  wish.set_caller(service_);
  wish.set_service(service_);
  for (const auto& [client, last_seen] : clients_) {
    if (client != kNoHost) wish.add_servers(client);
  }
  pb::TrialRule& rule = *wish.mutable_rule();
  rule.set_share(sampling_.share());
  // The injector lowers this to what the budget allows. Plans stay the same for longer if it is round.
  constexpr double kScale = kTrialChanceScale;
  const double odds = holds_per_s / std::max(sampling_.per_s(), 1.0) * kScale * kScale / rule.share();
  if (odds > 0)
    rule.set_odds(std::min<double>(std::exp2(std::round(2 * std::log2(odds)) / 2), kTrialMaxOdds));
  rule.set_longest_hold_us(kLongHold);
  rule.set_first_turn(first_turn_);
}

}  // namespace ripplemap
