#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "engine/stats/tally.h"
#include "plumbing/base/time.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

// A question that is still open after this long is unlikely to close soon.
inline constexpr Micros kPatience = 90 * kMinute;

// What a statistic must reach.
struct Thresholds {
  double ripple = 0;
  double attribution = 0;

  // With `opened` tests so far and `published` claims, chance makes at most a tenth of `false_rate`
  // of the claims false.
  static Thresholds For(double false_rate, uint64_t opened, uint64_t published);
};

// The ways to show that calls are the caller's own. kLaterCall and kCallAfterAwaited also need the calls to
// be shown to follow the reply before them.
enum class Route : uint8_t { kFirstCall, kAwaitedCall, kLaterCall, kCallAfterAwaited };
inline constexpr std::array kRoutes = {Route::kFirstCall, Route::kAwaitedCall, Route::kLaterCall,
                                       Route::kCallAfterAwaited};

// The route whose refutation speaks against a link.
inline Route RouteOf(const pb::HostSummary::Link& link) {
  if (link.tie() == pb::HostSummary::Link::AWAITED) return Route::kAwaitedCall;
  if (link.tie() != pb::HostSummary::Link::FOLLOWS) return Route::kFirstCall;
  return link.after() == kNoService ? Route::kFirstCall : Route::kLaterCall;
}

// The open test of whether one service calls another.
class Question {
 public:
  // Each question may end on any of this many ripple tests.
  static constexpr int kRippleTests = 4;
  // Whether the reply of one earlier callee moves the calls.
  struct Sequence {
    Tally ripple;
    Tally marks;
    // The two later routes' marks on the calls that follow this reply.
    Tally by_start;
    Tally by_answer;
  };
  using Parts = std::vector<pb::TestRecord::Part>;

  explicit Question(Micros opened) : opened_(opened) {}
  explicit Question(const pb::MapperState::Question& stored);
  void Store(pb::MapperState::Question& out) const;

  // `attributable` is false if a pooled neighbour could be the real caller on that host.
  void Add(const pb::Evidence& evidence, HostId host, bool attributable);
  // Drops all evidence of whose the calls are, because a pooled neighbour has turned up where some came from.
  void ForgetAttribution();
  // Starts afresh whatever has been refuted, and returns the number of tests that this opens.
  int Review(const Thresholds& thresholds, Micros now);
  // The parts that prove the call, or none.
  Parts ProofOfCall(const Thresholds& thresholds) const;
  // The part that shows that the calls are made together with the caller's own to `leads`, or none. Its name
  // lacks theirs.
  Parts ProofOfCompanion(std::span<const ServiceId> leads, const Thresholds& thresholds) const;
  // The parts that prove that calls wait for the reply of `after`, or none.
  Parts ProofOfSequence(ServiceId after, const Thresholds& thresholds) const;
  // Fills in all of a record but its names and ID.
  void Describe(Parts parts, Micros now, pb::TestRecord& record) const;
  // The call is proved, and only its sequences are still being tested.
  void KeepOnlySequences();
  void DropSequence(ServiceId after) { sequences_.erase(after); }

  Micros opened() const { return opened_; }
  double ripple() const { return std::max(start_.statistic, answer_.statistic); }
  // A route that has been refuted rests for a while before it is worth marks again.
  bool Resting(Route route, Micros now) const { return trail(route).resting_until > now; }
  bool sequence_shown() const { return sequence_shown_; }
  const absl::btree_map<ServiceId, Sequence>& sequences() const { return sequences_; }
  const absl::btree_map<ServiceId, Tally>& companions() const { return companions_; }
  const std::vector<HostId>& hosts() const { return hosts_; }
  // Those whose evidence counted because no pooled neighbour was suspected there.
  const std::vector<HostId>& trusted_hosts() const { return trusted_hosts_; }

 private:
  struct Ripple {
    Tally tally;
    double statistic = 0;
    bool changed = true;
  };
  struct Trail {
    Tally marks;
    uint32_t refutations = 0;
    Micros resting_until = 0;
  };

  struct Moved {
    pb::TestRecord::Part part;
    bool after_reply = false;
  };

  const Trail& trail(Route route) const { return trails_[static_cast<size_t>(route)]; }
  Trail& trail(Route route) { return trails_[static_cast<size_t>(route)]; }
  Tally SequenceRipples() const;
  Tally MarksBeforeCalls() const;
  std::array<Trail, kRoutes.size()> UsableTrails(const Thresholds& thresholds) const;
  std::optional<Moved> MovedMarks(const Thresholds& thresholds) const;
  std::optional<Tally> ConfirmedRipple(bool after_reply, double threshold) const;

  Micros opened_ = 0;
  Ripple start_;
  Ripple answer_;
  Tally timing_;
  std::array<Trail, kRoutes.size()> trails_;
  absl::btree_map<ServiceId, Sequence> sequences_;
  absl::btree_map<ServiceId, Tally> companions_;  // by the callee of the lead call
  std::vector<HostId> hosts_;
  std::vector<HostId> trusted_hosts_;
  std::vector<std::pair<Micros, double>> progress_;
  bool sequence_shown_ = false;
  uint32_t sequence_refutations_ = 0;
};

pb::TestRecord::Part MakePart(const char* name, pb::TestRecord::Bet bet, const Tally& tally, double threshold,
                              double margin = 0);

}  // namespace ripplemap
