#include "engine/mapper/demand.h"

#include <algorithm>

namespace ripplemap {
namespace {

// A question asks for enough marks to gather this much evidence in this long.
constexpr float kEvidenceNeeded = 12;
constexpr float kSecondsToAnswer = 20;
constexpr float kLeastHoldsPerSecond = 1;
// That time grows in step with the question's age once it is this old. So a slow question is still answered
// in the end, and one that never is takes ever less.
constexpr Micros kYoungQuestion = 5 * kMinute;
// The haste for a link that has given no evidence yet, on a host that isn't new.
constexpr float kHasteToBegin = 0.1F;
// No question is worth more holds than this, unless a busy instance's budget gives them quickly; nor more
// than the budget gives in the longer time.
constexpr float kMostHolds = 100000;
constexpr float kQuickSeconds = 3600;
constexpr float kHopelessSeconds = 2 * 24 * 3600;
// Ripples that can't be attributed as things stand are confirmed once, for the unresolved list.
constexpr float kRippleHoldsPerSecond = 0.3F;
constexpr float kDoorHoldsPerSecond = 3;
// Bounds a detector's work on one instance: each mark is traced through all of its service's links.
constexpr float kLinksTracedPerSecond = 8000;
// A caller whose own marks give less evidence than this borrows its callee's budget.
constexpr float kSlowEvidencePerSecond = 0.2F;

constexpr float kProofPriority = 4;
constexpr float kHelpPriority = 2;
constexpr float kSidePriority = 0.25F;

float HasteAt(Micros age) {
  return static_cast<float>(kYoungQuestion) / static_cast<float>(std::max(age, kYoungQuestion));
}

void Raise(float& most, float value) { most = std::max(most, value); }

class Finder {
 public:
  Finder(const Knowledge& knowledge, HostId id)
      : known_(knowledge), id_(id), host_(knowledge.survey.host(id)) {}

  HostDemands Find() && {
    for (const LinkSummary& link : host_.links) ++links_of_[link.caller()];
    for (size_t next = 0; next < host_.links.size();) {
      const auto links = host_.LinksOf(host_.links[next].caller(), host_.links[next].callee());
      next += links.size();
      if (!ConsiderPair(links))
        demands_.settled.push_back(PairOf(links.front().caller(), links.front().callee()));
    }
    // A link that leads on to open questions must be trusted before their evidence counts.
    for (const LinkSummary& link : host_.links) {
      if (!link.clear() || link.trusted() || link.refuted() || link.contested() || IsCompanion(link))
        continue;
      const auto& callers = link.tie() == LinkSummary::FOLLOWS ? tracing_ : retracing_;
      if (const auto caller = callers.find(link.caller()); caller != callers.end())
        AskReplies(link.after(), link, kHelpPriority, caller->second);
    }
    ListVouching();
    return std::move(demands_);
  }

 private:
  void ListVouching() {
    for (const ServiceId caller : doubted_) {
      for (const LinkSummary& link : host_.LinksOf(caller)) {
        const PairKey pair = PairOf(caller, link.callee());
        if (known_.claims.Settled(Kind::kCalls, pair, known_.now) && known_.PooledSuspects(id_, pair).empty())
          demands_.vouching.insert(pair);
      }
    }
  }

  // Returns whether the pair wants any evidence.
  bool ConsiderPair(std::span<const LinkSummary> links) {
    const ServiceId caller = links.front().caller();
    const ServiceId callee = links.front().callee();
    if (caller == callee) return false;
    const PairKey pair = PairOf(caller, callee);
    const bool proved = caller == kNoService || known_.claims.Settled(Kind::kCalls, pair, known_.now);
    const auto open_sequence = [&](const LinkSummary& link) {
      return link.after() != kNoService && link.after() != callee && link.clear() && link.awaited() &&
             !link.contested() && !link.refuted() &&
             !known_.claims.Settled(Kind::kPrecedes, PairOf(link.after(), callee), known_.now);
    };
    if (proved &&
        (std::ranges::none_of(links, open_sequence) || known_.claims.SettledFor(pair, kPatience, known_.now)))
      return false;

    const Question* question = known_.ledger.Find(pair);
    const float haste = question != nullptr
                            ? HasteAt(known_.now - question->opened())
                            : std::max(HasteAt(host_.spans_learned * kSpanLength), kHasteToBegin);
    const bool attributable = known_.PooledSuspects(id_, pair).empty();
    if (proved && !attributable) return false;
    if (!attributable) doubted_.insert(caller);
    if (proved) demands_.vouching.insert(pair);
    for (const LinkSummary& link : links) {
      if (proved) {
        if (open_sequence(link)) AskReplies(link.after(), link, kSidePriority, haste);
      } else if (!link.refuted()) {
        ConsiderLink(link, question, attributable, haste);
      }
    }
    return true;
  }

  void ConsiderLink(const LinkSummary& link, const Question* question, bool attributable, float haste) {
    const bool first_call = link.after() == kNoService;
    const auto resting = [&](Route route) {
      return question != nullptr && question->Resting(route, known_.now);
    };
    if (resting(RouteOf(link))) return;
    if (link.tie() != LinkSummary::FOLLOWS) {
      if (!attributable) return;
      // A companion needs no marks but those that make its lead trusted.
      if (link.tie() == LinkSummary::AWAITED) AskReplies(link.after(), link, kHelpPriority, haste);
      Raise(retracing_[link.caller()], haste);
      return;
    }
    if (attributable) {
      for (const ServiceId door : link.doors())
        Ask(demands_.starts[door], haste * kDoorHoldsPerSecond, link.clear() ? kSidePriority : kHelpPriority);
    }
    if (attributable && link.after_answer() && link.sharp())
      Ask(demands_.answers[link.caller()], haste * kDoorHoldsPerSecond, kHelpPriority);
    if (!attributable || !link.clear() || link.contested()) {
      const double threshold =
          known_.ledger.ThresholdsFor(known_.false_rate, known_.claims, Kind::kCalls).ripple;
      if (question == nullptr || question->ripple() < threshold)
        Ask(demands_.starts[link.caller()], haste * kRippleHoldsPerSecond, kSidePriority);
      return;
    }
    const float budget = Budget(host_.RequestsTo(link.caller()).per_s);
    Ask(demands_.starts[link.caller()],
        std::min(Wanted(link.information(), budget, haste),
                 kLinksTracedPerSecond / static_cast<float>(links_of_.at(link.caller()))),
        kProofPriority);
    if (first_call) return;
    const bool slow = budget * link.information() < kSlowEvidencePerSecond;
    if (slow && IsAwaited(link.caller(), link.after()) && !resting(Route::kCallAfterAwaited)) {
      AskReplies(link.after(), link, kHelpPriority, haste);
      Raise(retracing_[link.caller()], haste);
    }
    Raise(tracing_[link.caller()], haste);
    if (question == nullptr || !question->sequence_shown() || !link.trusted())
      AskReplies(link.after(), link, kProofPriority, haste);
  }

  bool IsAwaited(ServiceId caller, ServiceId callee) const {
    return std::ranges::count(host_.LinksOf(caller, callee), LinkSummary::AWAITED, &LinkSummary::tie) > 0;
  }

  static float Budget(float requests_per_s) { return requests_per_s * Knowledge::kWholeBudgetPpm / 1e6F; }

  static float Wanted(float evidence_per_hold, float budget, float haste) {
    const float holds = std::clamp(kMostHolds, budget * kQuickSeconds, budget * kHopelessSeconds);
    if (evidence_per_hold * holds < kEvidenceNeeded) return 0;
    return haste * std::max(kEvidenceNeeded / kSecondsToAnswer / evidence_per_hold, kLeastHoldsPerSecond);
  }

  // Only the replies that belong to this link's traced requests are of use.
  void AskReplies(ServiceId replier, const LinkSummary& link, float priority, float haste) {
    const float replies_per_s = host_.CallsTo(replier).per_s;
    if (replies_per_s <= 0) return;
    const float traced_per_s =
        link.caller() == kNoService ? replies_per_s : host_.RequestsTo(link.caller()).traced_per_s;
    const float evidence_per_hold = link.information() * traced_per_s / replies_per_s;
    Ask(demands_.replies[replier], Wanted(evidence_per_hold, Budget(replies_per_s), haste), priority);
  }

  static void Ask(Demand& demand, float holds_per_s, float priority) {
    if (holds_per_s > 0) demand.Include({holds_per_s, priority, 1});
  }

  const Knowledge& known_;
  HostId id_;
  const HostView& host_;
  HostDemands demands_;
  absl::flat_hash_map<ServiceId, int> links_of_;
  absl::btree_set<ServiceId> doubted_;  // callers with open calls that a pooled neighbour could be making
  absl::flat_hash_map<ServiceId, float> tracing_;    // callers with open later calls, and the greatest haste
  absl::flat_hash_map<ServiceId, float> retracing_;  // the same for calls that are traced from the answer
};

}  // namespace

HostDemands FindDemands(const Knowledge& knowledge, HostId host) { return Finder(knowledge, host).Find(); }

}  // namespace ripplemap
