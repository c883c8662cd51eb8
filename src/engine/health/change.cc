#include "engine/health/change.h"

#include <algorithm>
#include <cmath>

#include "engine/health/exchanges.h"

namespace ripplemap {
namespace {

// These are fitted, to the shop of tests/stack. journal/finding-a-cause.md has the runs.
constexpr double kLeastCount = 3;
constexpr double kStandardErrors = 3;
constexpr double kLeastFailingShare = 0.05;
constexpr double kLeastSlowShare = 0.2;
constexpr double kLeastVerySlowShare = 0.1;
constexpr int kSlightlySlow = WaitBucket(5 * kMillisecond);
constexpr int kSlow = WaitBucket(20 * kMillisecond);
constexpr int kVerySlow = WaitBucket(150 * kMillisecond);
constexpr int kLongAgo = WaitBucket(40 * kSecond);
constexpr double kAsManyAsEver = 0.8;
constexpr double kCommonWait = 1.0 / 3;  // of all
constexpr double kLeastPastAnswers = 20;
constexpr double kHardlyAny = 0.05;  // of what is usual
constexpr double kLeastMissed = 24;  // messages, before an edge has stopped
constexpr double kMostIdleShare = 1.0 / 3;
constexpr double kLeastAnsweredShare = 0.2;  // of the requests. Below it, the messages go one way
constexpr double kRarelyWaiting = 0.3;       // requests at a time

// By how much `count` of `total` is a greater share than the usual one, or 0 if that is not clear.
double ExcessShare(double count, double total, double usual, double least) {
  const double expected = usual * total;
  if (count < expected + kLeastCount + kStandardErrors * std::sqrt(expected * (1 - std::min(usual, 1.0))))
    return 0;
  const double excess = count / total - usual;
  return excess >= std::max(least, std::min(usual, (1 - usual) / 2)) ? excess : 0;
}

double ShareOf(double part, double whole) { return part > 0 ? part / std::max(whole, part) : 0; }

// The first bucket that is beyond twice the length of all but a hundredth of the usual waits.
int FirstOverdue(const pb::Exchanges& usual) {
  int bucket = kFirstWaiting;
  while (SumFrom(bucket - 1, usual.answered()) > Answers(usual) / 100) ++bucket;
  return bucket;
}

class Judge {
 public:
  explicit Judge(const pb::Change& change)
      : now_(change.now()),
        usual_(change.usual()),
        past_answers_(Answers(usual_) * change.calm_windows()),
        gone_quiet_(usual_.replies() >= 2 && now_.replies() <= kHardlyAny * usual_.replies()),
        is_answered_(usual_.replies() >= kLeastAnsweredShare * usual_.requests() &&
                     usual_.replies() * static_cast<double>(change.calm_windows()) >= kLeastPastAnswers) {}

  // A client that backs off makes few attempts.
  double Refused() const {
    const double usually = ShareOf(usual_.refusals(), usual_.refusals() + usual_.requests());
    const double attempts = now_.refusals() + now_.requests();
    if (gone_quiet_ && now_.refusals() >= 1 && usually < kHardlyAny) return now_.refusals() / attempts;
    return ExcessShare(now_.refusals(), attempts, usually, kLeastFailingShare);
  }

  double Unanswered() const {
    if (!is_answered_) return 0;
    if (now_.unwatched()) {
      const bool is_quick = FirstOverdue(usual_) == kFirstWaiting;
      return is_quick && now_.replies() == 0 && now_.requests() >= 2 * kLeastCount ? 1 : 0;
    }
    // A client that is held up sends its goodbyes late, and they then pass for requests. But its connections
    // have as many answers as ever.
    double lost = now_.unanswered();
    if (usual_.openings() >= kLeastAnsweredShare * usual_.requests())
      lost = std::min(lost, Answers(usual_) / usual_.openings() * now_.openings() - Answers(now_));
    return ExcessShare(lost, std::max(now_.requests(), now_.unanswered()),
                       ShareOf(usual_.unanswered(), usual_.requests()), kLeastFailingShare);
  }

  // One stuck request among many is no incident. They must be half as many as are usually open, or the only
  // ones.
  double Overdue() const {
    if (!is_answered_ || past_answers_ < kLeastPastAnswers) return 0;
    const int first = FirstOverdue(usual_) - kFirstWaiting;
    double waiting = SumFrom(first, now_.waiting());
    // A client may have given up on an old one without a packet to show it.
    if (Answers(now_) >= kAsManyAsEver * Answers(usual_))
      waiting -= SumFrom(std::max(first + 1, kLongAgo - kFirstWaiting), now_.waiting());
    const double overdue = std::round(waiting - 2 * SumFrom(first - 1, usual_.waiting()));
    const double usually_open = usual_.waited_s() / kWindowSeconds;
    const bool enough = overdue >= std::max(kLeastCount, usually_open / 2) ||
                        (overdue >= 1 && gone_quiet_ && usually_open < kRarelyWaiting);
    return enough ? overdue : 0;
  }

  // The greatest share of the waits that have come to pass any bound from `bucket` up.
  double SlowFrom(int bucket) const {
    double most = 0;
    for (; past_answers_ >= kLeastPastAnswers && bucket < now_.answered_size(); ++bucket) {
      const double usually = SumFrom(bucket - 1, usual_.answered()) / Answers(usual_);
      if (usually >= kCommonWait) continue;
      most = std::max(most, ExcessShare(SumFrom(bucket, now_.answered()), Answers(now_), usually,
                                        bucket >= kVerySlow ? kLeastVerySlowShare : kLeastSlowShare));
    }
    return most;
  }

 private:
  const pb::Exchanges& now_;
  const pb::Exchanges& usual_;
  const double past_answers_;
  const bool gone_quiet_;
  const bool is_answered_;
};

}  // namespace

bool IsIdle(const pb::Change& change) {
  return Messages(change.now()) <= kHardlyAny * Messages(change.usual());
}

bool IsFarQuicker(const pb::Change& change) {
  for (int bucket = kSlow; SumFrom(bucket, change.usual().answered()) > Answers(change.usual()) / 2;
       ++bucket) {
    if (SumFrom(bucket - 1, change.now().answered()) < Answers(change.now()) / 4) return true;
  }
  return false;
}

bool IsSteady(const pb::Change& change) { return change.idle_share() < kMostIdleShare; }

void JudgeChange(uint32_t idle_windows, pb::Change& change) {
  const auto find = [&](pb::Change::Kind kind, double share, bool slight = false) {
    change.set_kind(share > 0 ? kind : pb::Change::NONE);
    change.set_share(static_cast<float>(share));
    change.set_slight(share > 0 && slight);
    return share > 0;
  };
  find(pb::Change::NONE, 0);
  change.clear_overdue();
  if (change.calm_windows() < kLeastCalmWindows) return;
  const Judge judge(change);
  const double overdue = judge.Overdue();
  change.set_overdue(static_cast<float>(overdue));
  if (find(pb::Change::REFUSED, judge.Refused())) return;
  const double hanging = ShareOf(overdue, overdue + Answers(change.now()));
  if (find(pb::Change::UNANSWERED, std::max(judge.Unanswered(), hanging))) return;
  if (find(pb::Change::SLOW, judge.SlowFrom(kSlow))) return;
  if (find(pb::Change::SLOW, judge.SlowFrom(kSlightlySlow), /*slight=*/true)) return;
  if (IsSteady(change) && idle_windows * Messages(change.usual()) >= kLeastMissed)
    find(pb::Change::STOPPED, 1);
}

double GravityOf(const pb::Change& change) {
  if (change.kind() == pb::Change::NONE) return 0;
  if (IsFailing(change)) return 2 + change.share();
  if (change.kind() == pb::Change::STOPPED) return 0.5;
  const double now = MeanWaitInSeconds(change.now());
  const double added = ShareOf(now - MeanWaitInSeconds(change.usual()), now);
  return change.slight() ? change.share() * added / 2 : 1 + change.share() * added;
}

}  // namespace ripplemap
