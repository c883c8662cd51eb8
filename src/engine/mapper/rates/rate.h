// How often something happens: the average since its last change. Hosts count in the same beats, so a change
// is looked for in the sum of their counts, and traffic that only moves between them has none.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <limits>
#include <optional>

#include "engine/mapper/rates/steady.h"
#include "engine/span/message.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

// Where one summary's counts lie among its host's beats.
struct CountedBeats {
  // What the summary adds to one beat.
  struct Part {
    uint32_t spans = 0;
    uint32_t counted = 0;  // those of them that ByBeat has at `place`. The others get the summary's average
    size_t place = 0;
    bool ends_beat = false;
  };

  // The host's counts reached up to the span `before`, and now reach up to `until`.
  CountedBeats(const pb::HostSummary& summary, SpanId before, SpanId until);

  float seconds = 0;          // that the summary counted
  bool goes_on = false;       // from the one before. If not, the first part begins a beat
  bool after_outage = false;  // in which any rate may have changed
  absl::InlinedVector<Part, std::tuple_size_v<ByBeat>> parts;
};

// That of one row of one host.
class Rate {
 public:
  static constexpr int kBeats = 12;

  enum class Change : uint8_t {
    kNone,
    kMoved,  // enough to be published again
    kLeapt,  // it has also begun, stopped, or settled far from where it was
  };

  // Takes each of its host's summaries, from the first that has the row.
  Change Add(const CountedBeats& counted, uint32_t count, const ByBeat& by_beat, Margins margins);

  // The best estimate, however little it rests on.
  double per_s() const { return estimate_.per_s(); }
  // For how long it has counted nothing.
  double quiet_s() const { return quiet_s_; }

  // Only the average is stored.
  void Store(pb::MapperState::Average& stored) const;
  static Rate In(const pb::MapperState::Average& stored);
  static Rate Of(Average average);

 private:
  friend class RateSum;

  // What its latest summaries counted in each second, as in Margins.
  struct Mix {
    float requests = 0;
    float doubtful = 0;
    float others = 0;

    // Each is a multiple of the requests.
    float sure() const { return requests > 0 ? 1 - doubtful / requests : 0; }
    float all() const { return requests > 0 ? 1 + others / requests : 1; }
  };

  // Returns whether that has moved an end of the range.
  bool Remix(float seconds, uint32_t count, Margins margins);
  void EndBeat();
  void Estimate(Average summary);
  bool Leaps();
  float CountIn(int newest_beats) const;

  std::array<float, kBeats> beats_{};  // the newest first
  float open_beat_ = 0;
  Average older_;
  SteadyAverage estimate_;
  Mix mix_;
  Mix published_mix_;
  float scatter_ = 1;  // as for SinceLastChange
  float quiet_s_ = 0;
  float published_per_s_ = 0;
  float level_per_s_ = 0;  // after its last leap
  // How many of the beats are from after the traffic began. The others serve only in sums with older rows.
  int8_t known_ = 0;
  bool has_beats_ = false;
};

// The rate of several rows together, as the map gives it.
class RateSum {
 public:
  static constexpr SpanId kNotCurrent = -1;

  // A host that may have a part in it, though it has no row yet. Its counts reach up to that span.
  void AddHost(SpanId counted_until);
  // The rate must outlive this.
  void Add(const Rate& rate, SpanId counted_until);
  // Adds traffic that may or may not belong to the sum.
  void AddPossible(const Rate& rate);
  // Notes that there may be any more requests than the rows have counted.
  void AddUncounted() { bounded_ = false; }
  // The same, where there are likely to be. The rate is then unknown, and its range has only a lower end.
  void AddPool() {
    bounded_ = all_counted_ = false;
    has_pool_ = true;
  }
  // Leaves out the counts up to then, of which some may have gone to other rows.
  void DistrustUntil(Micros time);
  // The same, but only if the counts have a change.
  void DistrustChangesUntil(Micros time);
  // 0 if it is unknown: too little was counted since its last change, or too much is not measured as of now.
  double per_s() const;
  // For a rate that is unknown. There is none unless that is for want of calls.
  std::optional<pb::FewCalls> few_calls() const;
  // It holds the mean of the last three minutes, or of the time since the last change, but for a chance of
  // about one in a thousand. There is none if nothing is counted.
  std::optional<pb::RateRange> range() const;

 private:
  // The rows' counts, added up.
  struct Counts {
    absl::InlinedVector<float, Rate::kBeats> beats;  // the newest first
    Average older;
    float scatter = 1;
  };

  Counts CountsFrom(SpanId first_beat) const;
  SteadyAverage From(SpanId first_beat) const;

  absl::InlinedVector<std::pair<const Rate*, SpanId>, 4> rows_;
  SpanId counted_until_ = std::numeric_limits<SpanId>::max();  // on every host
  SpanId first_trusted_beat_ = 0;
  SpanId first_beat_of_change_ = 0;
  double unsure_per_s_ = 0;
  double unsure_messages_per_s_ = 0;
  bool all_counted_ = true;
  bool bounded_ = true;
  bool has_pool_ = false;
};

}  // namespace ripplemap
