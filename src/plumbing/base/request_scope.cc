#include "plumbing/base/request_scope.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <utility>

namespace ripplemap {
namespace {

constexpr int kChecksPerLook = 256;
constexpr int64_t kBytesPerLook = 1 << 20;
constexpr Micros kAskingPause = 10 * kMillisecond;

std::atomic<int64_t> bytes_of_all = 0;

}  // namespace

RequestScope::RequestScope(std::function<bool()> has_left, const Clock& clock)
    : has_left_(std::move(has_left)),
      clock_(clock),
      began_(clock.Steady()),
      outer_(std::exchange(current_, this)) {}

RequestScope::~RequestScope() {
  current_ = outer_;
  bytes_of_all -= pooled_bytes_;
}

// What it frees of others' making earns it no room.
void RequestScope::NoteHeap(int64_t bytes) noexcept {
  if (current_ == nullptr) return;
  RequestScope& scope = *current_;
  scope.bytes_ = std::max<int64_t>(0, scope.bytes_ + bytes);
  if (std::abs(scope.bytes_ - scope.pooled_bytes_) < kBytesPerLook) return;
  bytes_of_all += scope.bytes_ - std::exchange(scope.pooled_bytes_, scope.bytes_);
  scope.checks_until_look_ = 0;
}

void RequestScope::Look() {
  checks_until_look_ = kChecksPerLook;
  if (bytes_ > kMostBytes) throw Abandoned(fmt::format("the request took over {} MiB", kMostBytes >> 20));
  if (bytes_ > kSmallBytes && bytes_of_all > kMostBytesOfAll)
    throw Abandoned("too many large requests are under way; ask again");
  const Micros taken = clock_.Steady() - began_;
  if (taken > kLongest) throw Abandoned(fmt::format("the request took over {} s", kLongest / kSecond));
  if (taken <= next_asking_) return;
  if (has_left_()) throw Abandoned("the client has left");
  next_asking_ = taken + kAskingPause;
}

}  // namespace ripplemap
