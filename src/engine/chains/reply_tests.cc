#include "engine/chains/reply_tests.h"

#include <algorithm>

#include "engine/chains/reporting.h"
#include "engine/core/settled.h"

namespace ripplemap {
namespace {

// A few calls can still be moved in roundabout ways, and must not add up to a proof.
constexpr double kLeastDoubt = 1.0 / 64;

constexpr ServiceId kAnyCaller = kNoService;
constexpr ServiceId kIdle = kNoService - 1;

ClaimKey ClaimOfTest(ServiceId caller, ServiceId callee, ServiceId next) {
  return caller >= kIdle ? ClaimOf(callee, ClaimKind::kPrecedes, next)
                         : ClaimOf(caller, ClaimKind::kReaches, next);
}

}  // namespace

// The work of one span on one Input.
class ReplyTests::Pass {
 public:
  Pass(const OwnerSpan& owner, const pb::Briefing& briefing, const Scene& scene, ServiceId caller,
       const Stream& replies, Input& input)
      : owner_(owner),
        briefing_(briefing),
        scene_(scene),
        caller_(caller),
        replies_(replies),
        input_(input) {}

  // `used` are the places of the replies that came in the scene's periods.
  void Run(std::span<const uint32_t> used, size_t idle_replies, pb::HostReport& report) {
    input_.doubtful.Add(Strays(idle_replies) + scene_.doubtful_requests, static_cast<double>(used.size()));
    input_.used += static_cast<double>(used.size());
    const double doubt = kLeastDoubt + input_.doubtful.Bound();

    absl::erase_if(input_.next_callees, [&](const auto& next) { return !IsOpen(next.first); });
    Bet(doubt);
    for (size_t i = 0; i < used.size(); i += RehearsalStride(used.size(), input_.used))
      Rehearse(replies_.FlipOn(used[i], Reply(used[i]).at, {}));
    for (const auto& [next, tester] : input_.next_callees) {
      ReportBets(tester->TakeBets(), ClaimFor(next), replies_.key, next, scene_.origins, report);
      tester->Choose(doubt);
    }
  }

 private:
  const Message& Reply(uint32_t place) const { return replies_.channel->replies[place]; }

  // About how many of the scene's replies belong to other work than its requests. A request that waits for
  // such work's worker stays in flight until the reply, so for `precedes` their rate in idle time is too low
  // a guess.
  double Strays(size_t idle_replies) const {
    if (caller_ == kIdle) return 0;
    if (caller_ == kAnyCaller) return static_cast<double>(idle_replies);
    return static_cast<double>(idle_replies) * scene_.periods.Length(owner_.until()) /
           std::max(owner_.idle().Length(owner_.until()), 1.0);
  }

  // A lone request's own call went out after it came.
  bool IsUsable(const Flip& flip) const {
    const Offset at = flip.ready - replies_.lead;
    return flip.message != kUnrecorded && DeadlineTester::Covers(at, owner_.until()) &&
           scene_.periods.Contain(caller_ == kIdle ? at : flip.called - replies_.lead, at);
  }

  bool IsOpen(ServiceId next) const {
    return next != caller_ && next != ServiceOf(replies_.key) && !IsSettled(briefing_, ClaimFor(next));
  }
  ClaimKey ClaimFor(ServiceId next) const { return ClaimOfTest(caller_, ServiceOf(replies_.key), next); }

  void Bet(double doubt) {
    const auto promising = [](const auto& next) { return next.second->promising(); };
    if (scene_.periods.list().empty() || std::ranges::none_of(input_.next_callees, promising)) return;
    for (const Flip& flip : owner_.FlipsOn(*replies_.channel)) {
      const Offset at = flip.ready - replies_.lead;
      if (!IsUsable(flip)) continue;
      const Message& reply = Reply(flip.message);
      const Window window = owner_.Undisturbed(at, &reply);
      for (const auto& [next, tester] : input_.next_callees) {
        if (tester->promising()) tester->Bet(owner_.CallsTo(next), window, flip.coin, reply.name, doubt);
      }
    }
  }

  // A pair of callees gets a test once one is seen to follow the other.
  void Rehearse(const Flip& flip) {
    if (!IsUsable(flip)) return;
    const Message& reply = Reply(flip.message);
    const Offset at = flip.ready - replies_.lead;
    const Window sham = owner_.Undisturbed(at, &reply);
    if (!input_.next_callees.empty()) {
      const std::array held = {owner_.Undisturbed(at - DeadlineTester::kHolds[0], &reply),
                               owner_.Undisturbed(at - DeadlineTester::kHolds[1], &reply)};
      for (const auto& [next, tester] : input_.next_callees)
        tester->Rehearse(owner_.CallsTo(next), sham, held);
    }
    const Offset end = std::min(sham.end, at + DeadlineTester::kLongestDeadline);
    for (const auto& [next, calls] : owner_.called()) {
      if (!input_.next_callees.contains(next) && !Between(calls.outputs, at, end).empty() && IsOpen(next))
        input_.next_callees.emplace(next, std::make_unique<DeadlineTester>());
    }
  }

  const OwnerSpan& owner_;
  const pb::Briefing& briefing_;
  const Scene& scene_;
  ServiceId caller_;
  const Stream& replies_;
  Input& input_;
};

void ReplyTests::Analyze(const OwnerSpan& owner, const pb::Briefing& briefing, pb::HostReport& report) {
  std::map<ServiceId, Scene> scenes = {{kIdle, {.periods = owner.idle()}}, {kAnyCaller, {}}};
  for (const auto& [period, origin] : owner.LoneRequests()) {
    scenes[kAnyCaller].periods.Add(period);
    if (origin == nullptr) continue;
    Scene& scene = scenes[origin->caller()];
    scene.periods.Add(period);
    scene.doubtful_requests += origin->doubt();
    if (std::ranges::count(scene.origins, origin) == 0) scene.origins.push_back(origin);
  }
  // A span in which a caller's requests got no reply from a callee counts towards the doubt too.
  for (auto& [key, input] : inputs_) {
    const auto scene = scenes.find(key.first);
    const auto replies = owner.called().find(key.second);
    if (replies != owner.called().end()) {
      input.all += static_cast<double>(replies->second.channel->replies.size());
    } else if (scene != scenes.end()) {
      input.doubtful.Add(scene->second.doubtful_requests, 0);
    }
  }
  for (const auto& [callee, replies] : owner.called()) {
    const size_t idle_replies = owner.idle().Select(replies.channel->replies, owner.until()).size();
    for (const auto& [caller, scene] : scenes) {
      const std::vector<uint32_t> used = scene.periods.Select(replies.channel->replies, owner.until());
      if (used.empty() && !inputs_.contains({caller, callee})) continue;
      Pass(owner, briefing, scene, caller, replies, inputs_[{caller, callee}])
          .Run(used, idle_replies, report);
    }
  }
}

void ReplyTests::AddWishes(const ChannelHistory& history, pb::Wishes& wishes) const {
  absl::btree_map<ChannelKey, std::vector<Need>> needs;
  for (const auto& [key, input] : inputs_) {
    const auto [caller, callee] = key;
    for (const auto& [next, tester] : input.next_callees) {
      if (tester->promising())
        needs[KeyOf(callee, false)].push_back(
            tester->NeedOf(ClaimOfTest(caller, callee, next), input.used / std::max(input.all, input.used)));
    }
  }
  WishForMarks(needs, history, wishes);
}

}  // namespace ripplemap
