#include "formats/netflow/ingest/attempts.h"

#include <algorithm>

namespace ripplemap::netflow {
namespace {

constexpr size_t kMostKnown = 1 << 20;  // 52 MB, and 36 MB for the resets
// The first pause is 1 s or 3 s (RFC 6298). Some systems repeat it up to five times, and then each doubles
// it.
constexpr Micros kShortestPause = 900 * kMillisecond;
constexpr Micros kLongestFirstPause = 4 * kSecond;
constexpr Micros kEvenPauses = 5 * kSecond;
constexpr Micros kLongestAttempt = 10 * kMinute;  // Linux gives up after about 2 by default
constexpr Micros kLongestPause = 135 * kSecond;

// With doubling, a pause is as long as all before it and the first again. A timer may be an eighth late.
Micros LongestPauseAfter(Micros asking) {
  return std::min(asking + asking / 8 + kLongestFirstPause, kLongestPause);
}

Micros ShortestPauseAfter(Micros asking) { return std::max(kShortestPause, (asking - kEvenPauses) * 7 / 8); }

}  // namespace

bool Attempts::Continues(const Half& half, const Endpoints& ends) {
  const Known fresh = {half.start, half.end};
  const uint64_t key = Fingerprint(ends, half.exporter);
  const auto found = known_.find(key);
  if (found == known_.end()) {
    if (known_.size() < kMostKnown) known_.emplace(key, fresh);
    return false;
  }
  Known& known = found->second;
  const Micros asking = known.last - known.first;
  const Micros pause = half.start - known.last;
  const Micros length = half.end - half.start;
  // If the record has a second SYN, the pause before that was no shorter.
  const bool in_step = pause >= ShortestPauseAfter(asking) && pause <= LongestPauseAfter(asking) &&
                       (length < kShortestPause || length >= pause * 3 / 4);
  const bool repeats_start = half.start == known.first && half.end - known.last >= kShortestPause;
  const bool continues = repeats_start || (in_step && !WasReset(ends, known));
  known = continues ? Known{known.first, half.end} : fresh;
  return continues;
}

void Attempts::NoteReset(const Endpoints& ends, Micros time) {
  if (last_resets_.size() >= kMostKnown && !last_resets_.contains(Fingerprint(ends))) return;
  Micros& last = last_resets_[Fingerprint(ends)];
  last = std::max(last, time);
}

Micros Attempts::OverAt(const RefusedRecord& record) const {
  const auto found = known_.find(Fingerprint(record.ends, record.exporter));
  // If another attempt has followed from its port, this one is over.
  if (found == known_.end() || found->second.first > record.start ||
      (record.marks & RefusedRecord::kDenied) != 0)
    return record.start;
  const Known& known = found->second;
  const Micros asking = known.last - known.first;
  if (WasReset(record.ends, known) || asking > kLongestAttempt) return record.start;
  return known.last + LongestPauseAfter(asking);
}

bool Attempts::WasReset(const Endpoints& ends, const Known& known) const {
  const auto reset = last_resets_.find(Fingerprint(ends));
  return reset != last_resets_.end() && reset->second >= known.last - kSameStart;
}

void Attempts::ForgetBefore(Micros instant) {
  absl::erase_if(known_, [&](const auto& entry) {
    const Known& known = entry.second;
    return known.last + LongestPauseAfter(known.last - known.first) < instant;
  });
  absl::erase_if(last_resets_,
                 [&](const auto& entry) { return entry.second + kLongestFirstPause < instant; });
}

}  // namespace ripplemap::netflow
