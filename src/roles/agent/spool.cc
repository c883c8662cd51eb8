#include "roles/agent/spool.h"

#include <absl/strings/numbers.h>

#include <optional>
#include <utility>

#include "plumbing/base/clock.h"
#include "plumbing/base/durable_file.h"
#include "plumbing/base/kernel_clocks.h"
#include "plumbing/base/log.h"

namespace ripplemap {
namespace {

// The uplink's steady clock goes on while the machine is suspended, and the monotonic clock doesn't.
Micros ToMonotonic(Micros steady) { return steady - SystemClock().Steady() + MonotonicNow(); }

void Mark(const std::filesystem::path& file, uint64_t fence) try {
  DurableFile(file).Save(std::to_string(fence));
} catch (const std::exception& error) {
  LogWarning("can't note that the cluster has had a leader", {{"cause", error.what()}});
}

// The mark of 0.4.0 is empty.
std::optional<uint64_t> ReadMark(const std::filesystem::path& file) try {
  const std::optional<std::string> text = DurableFile(file).Load();
  if (!text) return std::nullopt;
  uint64_t fence = 0;
  return absl::SimpleAtoi(*text, &fence) ? fence : 0;
} catch (const Error&) {
  return 0;
}

}  // namespace

Spool::Spool(const std::string& host, const std::string& site, CollectorSet collectors, size_t limit_bytes,
             std::filesystem::path led_mark, std::filesystem::path receipt)
    : limit_bytes_(limit_bytes),
      led_mark_(std::move(led_mark)),
      receipt_(std::move(receipt), host, site),
      uplink_(loop_, host, std::move(collectors), Listen(), ReadMark(led_mark_), receipt_.spans()) {}

Uplink::Listener Spool::Listen() {
  Uplink::Listener listener;
  listener.on_acknowledged = [this](uint64_t, Micros sent_at) {
    const std::scoped_lock lock(mutex_);
    news_.acknowledged_send = sent_at;
  };
  listener.on_spans = [this](Uplink::Spans spans) { receipt_.Note(spans); };
  listener.on_plan = [this](const pb::HostPlan& plan) {
    const std::scoped_lock lock(mutex_);
    news_.plan = plan;
  };
  listener.on_plan_fresh = [this](Micros until) {
    const std::scoped_lock lock(mutex_);
    news_.plan_fresh_until = until;
  };
  listener.on_first_leader = [this](uint64_t fence) { marker_ = std::jthread(Mark, led_mark_, fence); };
  listener.on_failure = [](const std::string& collector, const std::string& why) {
    LogDebug("leaving a collector", {{"collector", collector}, {"cause", why}});
  };
  return listener;
}

void Spool::Send(std::string batch) {
  if (bytes() < 2 * limit_bytes_) uplink_.Send(std::move(batch));
}

Spool::News Spool::TakeNews() {
  const std::scoped_lock lock(mutex_);
  News news{std::exchange(news_.plan, std::nullopt), ToMonotonic(news_.plan_fresh_until)};
  if (news_.acknowledged_send) news.acknowledged_send = ToMonotonic(*news_.acknowledged_send);
  return news;
}

bool Spool::WaitUntilEmpty(Micros timeout) const {
  constexpr Micros kPoll = 5 * kMillisecond;
  for (Micros waited = 0; bytes() > 0 && waited < timeout; waited += kPoll) SleepFor(kPoll);
  return bytes() == 0;
}

}  // namespace ripplemap
