#include "roles/collector/exports/log_copier.h"

#include <algorithm>

#include "formats/netflow/ingest/piece.h"
#include "plumbing/base/clock.h"
#include "plumbing/rpc/rpc.h"
#include "plumbing/tasks/in_parallel.h"
#include "roles/collector/exports/copy_keeper.h"

namespace ripplemap {
namespace {

constexpr Micros kRoundPause = 250 * kMillisecond;
constexpr Micros kSlowCall = 500 * kMillisecond;
constexpr Micros kCallTimeout = 10 * kSecond;
constexpr Micros kLastCallTimeout = kSecond;
constexpr Micros kProblemAfter = 5 * kSecond;

}  // namespace

LogCopier::LogCopier(netflow::WaitingLog& log, CopyPeers peers, Metrics& metrics)
    : log_(log),
      peers_(std::move(peers)),
      metrics_(metrics),
      run_{.id = netflow::RandomBoot()},
      chosen_(run_.id % peers_.links.size()),
      copied_at_(SystemClock().Steady()) {
  // A connection of its own, so that agents' batches don't queue behind a long stretch.
  for (const CollectorLink& link : peers_.links)
    lanes_.push_back({.stub = pb::LogCopies::NewStub(link.dial())});
  for (size_t peer = 0; peer < lanes_.size(); ++peer)
    threads_.emplace_back(kRoundPause,
                          [this, peer](const std::stop_token& stop) { Round(peer, stop, kCallTimeout); });
}

LogCopier::~LogCopier() {
  threads_.clear();
  InParallel(lanes_.size(), lanes_.size(), [&](size_t peer) { Round(peer, {}, kLastCallTimeout); });
}

uint64_t LogCopier::UncopiedRecords() {
  const absl::MutexLock lock(&mutex_);
  const Lane& lane = lanes_[chosen_];
  return lane.failure.empty() ? log_.RecordsAfter(lane.mark) : log_.records();
}

bool LogCopier::Lags() {
  const absl::MutexLock lock(&mutex_);
  return SystemClock().Steady() - caught_up_at_ > kSecond;
}

bool LogCopier::Lane::IsSlow() const {
  return busy_since && SystemClock().Steady() - *busy_since > kSlowCall;
}

// A slow peer goes on getting them beside the next, which may need long to catch up, or be no quicker.
bool LogCopier::GetsEntries(size_t peer) {
  const absl::MutexLock lock(&mutex_);
  const size_t first = chosen_;
  bool has_chosen = false;
  for (size_t i = 0; i < lanes_.size(); ++i) {
    const size_t next = (first + i) % lanes_.size();
    if (!lanes_[next].failure.empty() || !peers_.can_store(next)) continue;
    if (!std::exchange(has_chosen, true)) chosen_ = next;
    if (next == peer || !lanes_[next].IsSlow()) return next == peer;
  }
  return false;
}

LogCopier::Run LogCopier::JoinRun(Lane& lane) {
  const absl::MutexLock lock(&mutex_);
  if (std::exchange(lane.run, run_.id) != run_.id) lane.end = 0;
  return run_;
}

void LogCopier::Round(size_t peer, const std::stop_token& stop, Micros timeout) {
  std::string failure;
  try {
    while (Send(peer, GetsEntries(peer), timeout, stop) && !stop.stop_requested()) {
    }
  } catch (const Error& error) {
    failure = error.what();
  }
  const absl::MutexLock lock(&mutex_);
  lanes_[peer].failure = failure;
  if (!failure.empty() && chosen_ == peer) chosen_ = (peer + 1) % lanes_.size();
  ShowProblem();
}

// Returns whether more is to be sent at once.
bool LogCopier::Send(size_t peer, bool with_entries, Micros timeout, const std::stop_token& stop) {
  Lane& lane = lanes_[peer];
  const Run run = JoinRun(lane);
  const uint64_t sent = std::max(lane.end, run.start);
  const netflow::WaitingLog::Mark taken = log_.Taken();
  const netflow::LogParts needed = log_.Needed();
  const auto next = std::ranges::find_if(needed, [&](const auto& part) { return part.second > sent; });
  const uint64_t from = next == needed.end() ? taken.position : std::max(sent, next->first);
  netflow::Stretch stretch =
      with_entries && from < taken.position ? log_.EntriesFrom(from) : netflow::Stretch();
  const uint64_t reached = std::max(from, stretch.end());
  const bool has_entries = !stretch.bytes.empty();

  pb::LogNews news;
  news.set_format(CopyKeeper::kFormat);
  news.set_run(run.id);
  news.mutable_needed()->insert(needed.begin(), needed.end());
  news.set_copy_end(lane.end);
  news.set_position(stretch.position);
  news.set_entries(std::move(stretch.bytes));
  const auto context = Within(timeout);
  const std::stop_callback cancel(stop, [&] { context->TryCancel(); });
  peers_.links[peer].badge.Show(*context);
  const Micros called_at = SystemClock().Steady();
  if (has_entries) {
    const absl::MutexLock lock(&mutex_);
    lane.busy_since = lane.busy_since.value_or(called_at);
  }
  pb::LogCopyEnd end;
  const grpc::Status status = lane.stub->Keep(context.get(), news, &end);

  const absl::MutexLock lock(&mutex_);
  lane.too_old = status.error_code() == grpc::UNIMPLEMENTED;
  CheckRpc(status, peers_.links[peer].name);
  if (has_entries && SystemClock().Steady() - called_at <= kSlowCall) lane.busy_since.reset();
  const bool as_expected = needed.empty() || end.position() == (has_entries ? reached : lane.end);
  lane.end = end.position();
  if (!as_expected) lane.mark = {};
  if (as_expected && reached >= taken.position) {
    lane.mark = taken;
    if (with_entries) NoteCaughtUp(peer);
  }
  if (needed.empty() || (with_entries && as_expected)) copied_at_ = SystemClock().Steady();
  return with_entries && has_entries && as_expected && reached < taken.position;
}

void LogCopier::NoteCaughtUp(size_t peer) {
  const Lane& lane = lanes_[peer];
  caught_up_at_ = SystemClock().Steady();
  if (lanes_[chosen_].IsSlow() && !lane.IsSlow()) chosen_ = peer;
  const uint64_t unreadable_end = log_.unreadable_end();
  if (lane.run == run_.id && run_.start < unreadable_end && unreadable_end <= lane.mark.position)
    run_ = {.id = netflow::RandomBoot(), .start = lane.mark.position};
}

void LogCopier::ShowProblem() {
  std::string problem;
  if (log_.records() == 0) copied_at_ = SystemClock().Steady();
  if (SystemClock().Steady() - copied_at_ > kProblemAfter && std::ranges::none_of(lanes_, &Lane::too_old)) {
    problem = "no peer keeps a copy of them";
    for (const Lane& lane : lanes_) problem += lane.failure.empty() ? "" : "; " + lane.failure;
  }
  metrics_.SetProblem("waiting exports", problem);
}

}  // namespace ripplemap
