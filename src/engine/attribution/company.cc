#include "engine/attribution/company.h"

#include <cmath>

namespace ripplemap {
namespace {

constexpr Offset kReach = 8 * kMillisecond;
constexpr size_t kSamplesInSpan = 512;
constexpr double kKeptEachSpan = 1 - static_cast<double>(kSpanLength) / kHour;
constexpr double kClearErrors = 3;
constexpr double kGoodPart = 0.25;

}  // namespace

// A request that comes after the mark could have left is a door, and needs no counting.
void Company::Learn(const Stream& requests, const Doors& doors) {
  for (double* sum : {&count_, &sum_, &squares_}) *sum *= kKeptEachSpan;
  const Channel& channel = *requests.channel;
  for (size_t i = 0; i < channel.requests.size(); i += 1 + channel.requests.size() / kSamplesInSpan) {
    const Message& request = channel.requests[i];
    const Offset first = request.at - kReach;
    const Offset horizon = request.at + kReach;
    if (first < 2 * kReach || horizon > doors.until()) continue;
    const Offset end = std::min(doors.TripOf(channel, request, request.at, horizon, kNoService).out, horizon);
    const double excess =
        static_cast<double>(doors.RequestsToNeighbours(channel.service, first, end)) -
        static_cast<double>(doors.RequestsToNeighbours(channel.service, 2 * first - end, first));
    count_ += 1;
    sum_ += excess;
    squares_ += excess * excess;
  }
}

bool Company::CouldExplain(double outputs_per_request) const {
  return sum_ - kClearErrors * std::sqrt(squares_) > kGoodPart * std::min(outputs_per_request, 1.0) * count_;
}

}  // namespace ripplemap
