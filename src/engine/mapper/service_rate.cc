#include "engine/mapper/service_rate.h"

#include <algorithm>

namespace ripplemap {

constexpr Micros kShortestWindow = 30 * kSecond;

void ServiceRate::AddHost(const HostTraffic& host) {
  host_ = &host;
  if (!host.IsCurrent(now_)) return;
  ++reporting_hosts_;
  counted_since_ = std::max(counted_since_, host.counted_since == 0 ? now_ : host.counted_since);
  counted_until_ = std::min(counted_until_, host.summarized);
}

void ServiceRate::Add(const HostTraffic::Flow& flow) {
  averages_.Add(flow.requests, host_->IsCurrent(now_));
  if (flow.recent.empty() || !host_->IsCurrent(now_)) return;
  lately_used_.push_back(&flow);
  brief_ |= flow.requests.brief();
  settled_ &= flow.requests.settled();
}

double ServiceRate::per_s() const {
  if (settled_ || (reporting_hosts_ < 2 && !brief_)) return averages_.per_s();
  const Micros from = std::max(counted_since_, counted_until_ - kWindow);
  if (counted_until_ - from < kShortestWindow) return 0;
  double count = 0;
  for (const HostTraffic::Flow* flow : lately_used_) {
    for (const HostTraffic::Stretch& one : flow->recent) {
      const Micros overlap = std::min(one.until, counted_until_) - std::max(one.from, from);
      if (overlap > 0) count += one.per_s * static_cast<double>(overlap) / kSecond;
    }
  }
  return averages_.IfSure(count, count * kSecond / static_cast<double>(counted_until_ - from));
}

}  // namespace ripplemap
