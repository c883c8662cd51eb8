#pragma once

#include <span>
#include <vector>

#include "engine/analyzer/evidence_book.h"
#include "engine/analyzer/timeline.h"

namespace ripplemap {

// A sample of a busy service's requests would miss most of its rare calls. This picks out the requests that
// were in flight when a quiet channel had a call that nothing explains yet.
class RareCalls {
 public:
  // Keeps references to the arguments.
  RareCalls(const Timeline& timeline, const HostFacts& facts, ServiceId service, const EvidenceBook& book)
      : timeline_(timeline), facts_(facts), service_(service), book_(book) {}

  // Of one service's `requests`, `lessons` are read in any case. Picks about as many again at most.
  void Choose(std::span<const Request> requests, size_t lessons);

  bool Chosen(size_t request) const { return request < chosen_.size() && chosen_[request]; }
  // The channels that they were chosen for.
  const std::vector<bool>& channels() const { return channels_; }
  // How many requests a sample would need to show as many of the channel's calls.
  float RequestsReadFor(Slot channel) const {
    return channel < channels_.size() && channels_[channel] ? reach_ : lessons_;
  }

 private:
  std::vector<Offset> FindCalls(Slot service);

  const Timeline& timeline_;
  const HostFacts& facts_;
  ServiceId service_;
  const EvidenceBook& book_;
  std::vector<bool> channels_;
  std::vector<bool> chosen_;
  float lessons_ = 0;
  float reach_ = 0;
};

}  // namespace ripplemap
