#include "roles/collector/server/ingest.h"

#include <algorithm>
#include <utility>

#include "plumbing/base/clock.h"

namespace ripplemap {
namespace {

// Streams slow down well before this many times the limit, but one that ends leaves its writes behind.
constexpr size_t kRefusedAtLimits = 4;

struct PendingWrite {
  Done done;  // null once called
  int copies_left = 2;
  size_t bytes = 0;
  Micros started_at = 0;
};

}  // namespace

prometheus::Counter& RefusalCounter(Metrics& metrics) {
  return metrics.Counter("collector_refusals_total", "Times that it refused records, or said that it would");
}

Ingest::Ingest(EventLoop& loop, Committer& committer, Forwarder& forwarder, const PeerView& peers,
               Metrics& metrics, size_t backlog_limit)
    : loop_(loop),
      committer_(committer),
      forwarder_(forwarder),
      peers_(peers),
      backlog_limit_(backlog_limit),
      durations_(metrics.Durations("collector_write_seconds", "Time to sync batches on two collectors")),
      refusals_(RefusalCounter(metrics)) {}

std::string Ingest::Refusal() const {
  if (stopped_) return "the collector is stopping";
  if (backlog_bytes_ > kRefusedAtLimits * backlog_limit_) return "too many records are waiting for the disks";
  if (peers_.Alone()) return kNoSecondCopy;
  return committer_.Refusal();
}

Micros Ingest::Backlog() const {
  const Micros oldest = waiting_since_.empty() ? 0 : SystemClock().Steady() - *waiting_since_.begin();
  return std::max({oldest, committer_.Busy(), 2 * committer_.Pace()});
}

void Ingest::WriteAnywhere(const Batches& batches, Done done, const std::function<void()>& on_own_disk) {
  if (stopped_) return done(Refusal());
  if (!committer_.Refusal().empty()) return forwarder_.CopyTwice(batches, std::move(done));
  const Done on_copy =
      [write = std::make_shared<PendingWrite>(PendingWrite{std::move(done)})](const std::string& error) {
        if (write->done && (--write->copies_left == 0 || !error.empty()))
          std::exchange(write->done, nullptr)(error);
      };
  const auto place = awaiting_disk_.insert(awaiting_disk_.end(), on_copy);
  committer_.Submit(batches, [this, place, on_own_disk](const std::string& error) {
    loop_.Post([this, place, on_own_disk, error] {
      if (error.empty()) on_own_disk();
      (*place)(error);
      awaiting_disk_.erase(place);
    });
  });
  forwarder_.Copy(batches, on_copy);
}

void Ingest::Tick() {
  if (awaiting_disk_.empty() || committer_.Refusal() != kDiskStalled) return;
  for (const Done& on_copy : awaiting_disk_) on_copy(kDiskStalled);
}

void Ingest::Write(const Batches& batches, Done done, const std::string& spared) {
  const std::string refusal = Refusal();
  if (!refusal.empty()) {
    refusals_.Increment();
    return done(refusal);
  }
  if (batches->empty()) {
    if (committer_.Proven()) return forwarder_.Copy(batches, std::move(done));
    return committer_.Submit(batches, [this, batches, done](const std::string&) {
      loop_.Post([this, batches, done] { Write(batches, done); });
    });
  }

  const auto write = std::make_shared<PendingWrite>(
      PendingWrite{.done = std::move(done), .bytes = BytesOf(batches), .started_at = SystemClock().Steady()});
  backlog_bytes_ += write->bytes;
  waiting_since_.insert(write->started_at);
  const Done on_copy = [this, write](const std::string& error) {
    if (--write->copies_left == 0) backlog_bytes_ -= write->bytes;
    if (!write->done || (error.empty() && write->copies_left > 0)) return;
    waiting_since_.erase(waiting_since_.find(write->started_at));
    if (error.empty()) {
      durations_.Observe(static_cast<double>(SystemClock().Steady() - write->started_at) / kSecond);
    } else {
      refusals_.Increment();
    }
    std::exchange(write->done, nullptr)(error);
  };
  committer_.Submit(batches, [this, on_copy](const std::string& error) {
    loop_.Post([on_copy, error] { on_copy(error); });
  });
  forwarder_.Copy(batches, on_copy, spared, [write] { return write->copies_left == 1; });
}

}  // namespace ripplemap
