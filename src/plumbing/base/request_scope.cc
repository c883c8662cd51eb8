#include "plumbing/base/request_scope.h"

#include <fmt/format.h>

#include <utility>

namespace ripplemap {
namespace {

constexpr unsigned kChecksPerLook = 256;

thread_local RequestScope* current = nullptr;

}  // namespace

RequestScope::RequestScope(std::function<bool()> has_left, const Clock& clock)
    : has_left_(std::move(has_left)),
      clock_(clock),
      began_(clock.Steady()),
      outer_(std::exchange(current, this)) {}

RequestScope::~RequestScope() { current = outer_; }

void RequestScope::Check() {
  if (current == nullptr || ++current->checks_ % kChecksPerLook != 0) return;
  const Micros taken = current->clock_.Steady() - current->began_;
  if (taken > kLongest) throw Abandoned(fmt::format("the request took over {} s", kLongest / kSecond));
  if (taken > kAlwaysAllowed && current->has_left_()) throw Abandoned("the client has left");
}

}  // namespace ripplemap
