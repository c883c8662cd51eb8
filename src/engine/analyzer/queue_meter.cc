#include "engine/analyzer/queue_meter.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <queue>
#include <vector>

namespace ripplemap {
namespace {

constexpr double kFewestRequests = 100;  // in a sample
constexpr float kMostShare = 0.95;
constexpr double kMostGrowth = 2;  // of the load, for which samples still hold

}  // namespace

std::optional<float> QueueMeter::Add(std::span<const Exchange> requests, size_t replies,
                                     Offset recorded_until) {
  std::priority_queue<float, std::vector<float>, std::greater<>> ends;
  double count = 0;
  double all_open = 0;
  double all_latency = 0;
  double products = 0;
  double squares = 0;
  std::optional<float> first_end;
  std::vector<double> later_open;
  std::vector<double> latencies;
  for (const Exchange& request : requests) {
    if (request.end == Exchange::kNever) continue;
    while (!ends.empty() && ends.top() <= request.start) ends.pop();
    const auto open = static_cast<double>(ends.size());
    const double latency = request.end - request.start;
    ends.push(request.end);
    // Until the first has ended, others from the last span may be open unseen.
    if (!first_end) first_end = request.end;
    if (request.start >= *first_end) later_open.push_back(open);
    ++count;
    latencies.push_back(latency);
    all_open += open;
    all_latency += latency;
    products += open * latency;
    squares += open * open;
  }
  const auto later = static_cast<double>(later_open.size());
  // Requests that cross the ends of spans leave as many replies without a request as they lack themselves.
  const double crossing = static_cast<double>(std::min(requests.size(), replies)) - count;
  if (crossing > 2 * later + 1) return std::nullopt;
  if (count < 2) return FactorAt(0);
  const double rate = count / std::max(recorded_until, 1);
  // By the median, so that a short stall is no new load.
  const auto median = latencies.begin() + std::ssize(latencies) / 2;
  std::ranges::nth_element(latencies, median);
  const double load = rate * *median;
  sums_.requests += count;
  sums_.load += count * load;
  const double total = std::accumulate(later_open.begin(), later_open.end(), 0.0);
  sums_.later += later;
  sums_.open += total;
  for (const double open : later_open) sums_.spread += std::pow(open - total / later, 2);
  sums_.products += rate * (products - all_open * all_latency / count);
  sums_.squares += squares - all_open * all_open / count;
  if (sums_.requests >= kFewestRequests) EndSample();
  return FactorAt(load);
}

void QueueMeter::EndSample() {
  loads_.Add(static_cast<float>(sums_.load / sums_.requests));
  shares_.Add(static_cast<float>(sums_.products / std::max(sums_.squares, 1.0)));
  // With random arrivals, the variance of that number is at least its mean.
  standing_.Add(sums_.spread < sums_.open / 4 ? static_cast<float>(sums_.open / sums_.later) : 0);
  sums_ = {};
}

std::optional<float> QueueMeter::FactorAt(double load) const {
  const float learned_at = loads_.size() == 0 ? 0 : loads_.Quantile(0.5);
  if (1 + load > kMostGrowth * (1 + learned_at)) return std::nullopt;
  if (shares_.size() == 0) return 1;
  return std::max(Measured(), 1 + std::ceil(standing_.Quantile(0.5)));
}

float QueueMeter::Measured() const {
  if (shares_.size() == 0 || shares_.Quantile(0.25) <= 0) return 1;
  const float own = 1 - std::min(shares_.Quantile(0.5), kMostShare);
  return 1 / (own * own);
}

}  // namespace ripplemap
