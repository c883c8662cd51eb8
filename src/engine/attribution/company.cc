#include "engine/attribution/company.h"

#include <algorithm>

namespace ripplemap {
namespace {

constexpr size_t kSamplesInSpan = 256;
// A race can be won before company shows. So at first it is assumed, unless nearly all requests can't have
// any.
constexpr double kNearlyAll = 0.75;
constexpr double kEnoughRequests = 1000;

}  // namespace

// An input that comes after the mark could have left is a door, and needs no counting.
void Company::Excess::Add(const Channel& channel, const Message& request, const Doors& doors) {
  const Offset first = request.at - reach;
  const Offset horizon = request.at + reach;
  if (first < 2 * reach || horizon > doors.until()) return;
  const Offset end = std::min(doors.AfterRequest(channel, request, request.at, horizon).out, horizon);
  double excess = static_cast<double>(doors.OtherInputs(channel.service, first, end)) -
                  static_cast<double>(doors.OtherInputs(channel.service, 2 * first - end, first));
  // A client's own input is among them if it has this owner, but it has just run, so none of its jobs is
  // overdue.
  if (doors.MayBeOwnCall(channel, request)) excess -= 1;
  inputs.Add(excess);
}

void Company::Learn(const Stream& requests, const Doors& doors) {
  const Channel& channel = *requests.channel;
  const size_t stride = 1 + channel.requests.size() / kSamplesInSpan;
  for (Excess& excess : excesses_) {
    excess.inputs.Fade();
    for (size_t i = 0; i < channel.requests.size(); i += stride)
      excess.Add(channel, channel.requests[i], doors);
  }
}

bool Company::CouldExplain(double outputs_per_request) const {
  return std::ranges::any_of(excesses_, [&](const Excess& one) {
    const FadingSum& excess = one.inputs;
    const double error = excess.error();
    const bool too_early =
        excess.count < kEnoughRequests && excess.sum + kStandardErrors * error > kNearlyAll * excess.count;
    return too_early ||
           excess.sum - kClearErrors * error > kGoodPart * std::min(outputs_per_request, 1.0) * excess.count;
  });
}

}  // namespace ripplemap
