#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "engine/analyzer/lag_law.h"
#include "engine/analyzer/presence.h"
#include "engine/analyzer/refit_clock.h"

namespace ripplemap {

// Counts each channel's events by their lag from one kind of anchor, to find the channels with a sharp peak.
// The background is each channel's mean rate.
class LagCounts {
 public:
  // Counts lags from 0 up to the end of this many bins.
  explicit LagCounts(int bins) : bins_(bins) {}

  Offset reach() const { return kLagEdges[bins_]; }
  size_t channel_count() const { return seen_.size(); }

  void AddAnchor(float weight) { added_ += weight; }
  void Add(Slot channel, Offset lag, float weight) {
    if (seen_.size() <= channel) seen_.resize(channel + 1);
    seen_[channel].bins[LagBin(lag)] += weight;
  }
  // Returns whether enough is new for the laws to be fitted again.
  bool EndSpan(const Timeline& timeline);
  // The peak that is nearest to the anchor.
  std::optional<LagLaw> Fit(Slot channel) const;
  // Starts a channel afresh, as if it had shown nothing but background.
  void Flatten(Slot channel);

 private:
  int bins_;
  std::vector<LagHistogram> seen_;
  LagHistogram watched_;
  float added_ = 0;
  RefitClock clock_;
};

// The links from one kind of anchor, at most one to each channel. A Link is made from a LagLaw, and has
// `law` and `presence`.
template <typename Link>
class LagTable {
 public:
  explicit LagTable(int bins) : counts_(bins) {}

  LagCounts& counts() { return counts_; }
  // No link has a longer lag.
  Offset reach() const { return reach_; }
  bool Has(Slot channel) const { return channel < links_.size() && links_[channel]; }
  Link* Find(Slot channel) const { return Has(channel) ? links_[channel].get() : nullptr; }

  // Calls `visit(channel, link)`.
  template <typename Visit>
  void ForEach(Visit visit) {
    for (const Slot channel : linked_) visit(channel, *links_[channel]);
  }
  template <typename Visit>
  void ForEach(Visit visit) const {
    for (const Slot channel : linked_) visit(channel, *links_[channel]);
  }

  // Ends a span: drops the links that have vanished, and fits the laws again if that is due.
  void Refit(const Timeline& timeline) {
    const bool due = counts_.EndSpan(timeline);
    for (const Slot channel : linked_) {
      if (!links_[channel]->presence.vanished()) continue;
      links_[channel].reset();
      counts_.Flatten(channel);
    }
    std::erase_if(linked_, [&](Slot channel) { return !links_[channel]; });
    if (!due) return;
    links_.resize(counts_.channel_count());
    linked_.clear();
    reach_ = 0;
    for (Slot channel = 0; channel < links_.size(); ++channel) {
      Update(links_[channel], counts_.Fit(channel));
      if (!links_[channel]) continue;
      linked_.push_back(channel);
      reach_ = std::max(reach_, links_[channel]->law.last());
    }
  }

 private:
  static void Update(std::unique_ptr<Link>& link, const std::optional<LagLaw>& law) {
    if (!law) {
      if (link && !link->presence.genuine()) link.reset();  // otherwise its own audit knows better
    } else if (link && link->law.SamePeak(*law)) {
      link->law = *law;
    } else {
      link = std::make_unique<Link>(*law);
    }
  }

  LagCounts counts_;
  std::vector<std::unique_ptr<Link>> links_;  // by channel
  std::vector<Slot> linked_;
  Offset reach_ = 0;
};

}  // namespace ripplemap
