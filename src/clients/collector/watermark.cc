#include "clients/collector/watermark.h"

#include <algorithm>
#include <utility>

namespace ripplemap {

bool IsLater(const pb::Watermark::Stamp& a, const pb::Watermark::Stamp& b) {
  return std::pair(a.term(), a.revision()) > std::pair(b.term(), b.revision());
}

bool HavePausesEnded(const pb::Watermark::Stamp& beside, uint64_t origin, uint64_t ended_before) {
  return beside.term() > 0 && beside.origin() == origin && beside.revision() < ended_before;
}

static void RaisePauses(const pb::Watermark& news, pb::Watermark& mark) {
  constexpr int kMostPauses = 32;  // any one of them keeps the cluster paused
  auto& pauses = *mark.mutable_pauses();
  for (const uint64_t id : news.pauses()) {
    if (std::ranges::count(pauses, id) == 0) pauses.Add(id);
    if (pauses.size() > kMostPauses) pauses.erase(pauses.begin());
  }
  if (IsLater(news.stamp(), mark.stamp())) return;
  const auto is_taken = [&](uint64_t id) { return std::ranges::count(news.taken_pauses(), id) > 0; };
  pauses.erase(std::remove_if(pauses.begin(), pauses.end(), is_taken), pauses.end());
}

pb::Watermark RaiseWatermark(const pb::Watermark& news, pb::Watermark& mark) {
  pb::Watermark answer;
  const bool is_later = IsLater(news.stamp(), mark.stamp());
  if (is_later || IsLater(mark.stamp(), news.stamp())) answer.set_settings(mark.settings());
  const bool may_replace = mark.settings().empty() || news.stamp().origin() == mark.stamp().origin() ||
                           news.version() >= mark.version();
  if (is_later && may_replace && !news.settings().empty()) {
    // Only the old stamp shows their age.
    if (HavePausesEnded(mark.stamp(), news.stamp().origin(), news.pauses_ended_before())) mark.clear_pauses();
    *mark.mutable_stamp() = news.stamp();
    mark.set_settings(news.settings());
  }
  mark.set_version(std::max(mark.version(), news.version()));
  mark.set_next_version(std::max({mark.next_version(), news.next_version(), mark.version()}));
  RaisePauses(news, mark);
  *answer.mutable_pauses() = mark.pauses();
  answer.set_version(mark.version());
  answer.set_next_version(mark.next_version());
  *answer.mutable_stamp() = mark.stamp();
  return answer;
}

}  // namespace ripplemap
