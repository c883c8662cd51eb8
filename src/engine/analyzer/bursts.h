// One process starts a step's calls in a line, each as soon as the connect before it returns. Another
// process's calls can't keep a place in that line: too often they fall on its calls, or well behind them.
// So a call that does keep its place is made by whoever makes the one next to it, whatever doors are open.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <tuple>
#include <vector>

#include "engine/analyzer/companions.h"

namespace ripplemap {

// What one service's bursts of calls are made of.
class Bursts {
 public:
  // A call in a place that earlier bursts have shown it to keep.
  struct Sighting {
    Slot channel = 0;
    Slot next_to = 0;
    float sign = 1;  // -1 for a decoy
    // It comes with most seeds, or between two calls that do. So not even an unseen neighbour makes it.
    bool sure = false;
  };
  // One request's bursts.
  struct Reading {
    const Timeline& timeline;
    const HostFacts& facts;
    std::function<bool(Slot)> proved;  // whether the service is known to call on a channel
    Slot service = 0;
    // If not null, the request is outside the sample, and tells only of these channels.
    const std::vector<bool>* only = nullptr;
    std::vector<const Call*> lined_up;
    std::vector<const Call*> sighted;
    // Of the latest line.
    std::vector<Sighting> sightings;
    bool recognised = false;  // it has a second proved call
  };

  // Follows the line both ways from one of the request's calls, or from a decoy, and learns from it. Does
  // nothing if the seed is lined up already.
  void Read(const Companions::Lead& seed, Reading& reading);
  // `requests(channel)` is how many requests of the span were read for that channel.
  void EndSpan(absl::FunctionRef<float(Slot)> requests);

  // Calls `visit(channel, next_to, presence)` for each channel that keeps a place.
  template <typename Visit>
  void ForEach(Visit visit) const {
    for (const auto& [channel, member] : members_) {
      if (member.presence.genuine()) visit(channel, member.next_to, member.presence);
    }
  }

 private:
  class Walk;

  // Calls on one channel that start next to those on another, on one side of them.
  struct Place {
    void Judge();

    NoisySum fit;  // calls in line, less a multiple of those out of it
    NoisySum own;  // calls in line, less those by chance and those next to decoys
    float found = 0;
    float strays = 0;  // next to decoys
    bool kept = false;
  };
  // A channel's calls in all of its places, for each request.
  struct Member {
    Presence presence;
    Slot next_to = 0;
  };
  struct Seed {
    float count = 0;
    absl::flat_hash_map<Slot, float> with;  // how many had each channel in their line
  };

  absl::flat_hash_map<std::tuple<Slot, Slot, int>, Place> places_;  // by the two channels, and the side
  absl::btree_map<Slot, Member> members_;
  absl::flat_hash_map<Slot, Seed> seeds_;
};

}  // namespace ripplemap
