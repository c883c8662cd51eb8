#include "engine/analyzer/rare_calls.h"

#include "engine/analyzer/lag_histogram.h"
#include "engine/analyzer/sample.h"

namespace ripplemap {
namespace {

constexpr size_t kMostCallsOnQuietChannel = 10;  // in a span
constexpr size_t kFewMore = 4;
// A call may be made after the answer, and its decoys are looked for later still.
constexpr Offset kAfterAnswer = 2 * kNominalHold;

}  // namespace

std::vector<Offset> RareCalls::FindCalls(Slot service) {
  std::vector<Offset> starts;
  channels_.assign(timeline_.channel_count(), false);
  for (Slot channel = 0; channel < channels_.size(); ++channel) {
    const std::span<const Call> calls = timeline_.CallsTo(channel).all();
    if (calls.size() > kMostCallsOnQuietChannel || facts_.rivals.AnotherMayCall(service, channel) ||
        !book_.Wants(service_, facts_.channels.service(channel)))
      continue;
    channels_[channel] = true;
    for (const Call& call : calls) starts.push_back(call.start);
  }
  std::ranges::sort(starts);
  return starts;
}

void RareCalls::Choose(std::span<const Request> requests, size_t lessons) {
  lessons_ = static_cast<float>(lessons);
  if (lessons == requests.size()) return;
  const std::vector<Offset> starts = FindCalls(requests.front().service);
  std::vector<size_t> candidates;
  auto start = starts.begin();
  for (size_t i = 0; i < requests.size(); ++i) {
    while (start != starts.end() && *start < requests[i].start) ++start;
    if (start == starts.end()) break;
    if (*start - kAfterAnswer <= requests[i].end) candidates.push_back(i);
  }
  const size_t taken = std::min(lessons + kFewMore, candidates.size());
  chosen_.resize(candidates.empty() ? 0 : requests.size());
  for (size_t i = 0; i < candidates.size(); ++i)
    chosen_[candidates[i]] = InSample(i, taken, candidates.size());
  const float share =
      candidates.empty() ? 1 : static_cast<float>(taken) / static_cast<float>(candidates.size());
  reach_ = std::lerp(lessons_, static_cast<float>(requests.size()), share);
}

}  // namespace ripplemap
