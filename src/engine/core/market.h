// Turns what open tests need into rules for the injectors.
#pragma once

#include <span>
#include <vector>

#include "engine/span/channel_key.h"
#include "engine/span/claim_key.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Questions rank differently once they are this old.
inline constexpr Micros kYouth = 30 * kMinute;

// What one test would gain from marks on its input.
struct Need {
  ClaimKey claim = 0;
  double information = 0;       // nats for each mark
  double long_information = 0;  // the same with long holds
  Micros age = 0;               // of its claim's question
  bool takes_all = false;       // of the input's budget, however soon its own test would end
  double recorded = 1;          // the share of each span that its output's messages cover
};

// The long marks that tests of chains can use, whichever hosts those are on.
struct ChainBid {
  double marks_per_s = 0;
  bool yields = false;  // as in pb::TrialRule
  bool asked = false;   // an operator is waiting, so they come before all others
};

// One of a service's inputs on one host.
struct Demand {
  ChannelKey input = 0;
  double per_s = 0;                 // its messages
  std::span<const HostId> servers;  // where replies come from
  std::vector<Need> needs;
  ChainBid chains;
  double recorded = 1;  // the share of each span in which any test can read a trial
  double crowd = 1;     // as in HostCallRates
};

// Asks for marks on the inputs of `caller`. The service whose requests or replies they are makes them, and
// pays.
void AddWishes(ServiceId caller, std::span<const Demand> demands, pb::Wishes& wishes);

// Whether the budget can finish a test in good time. `nats_per_s` is its gain if every input were marked.
bool CanFinish(ClaimKind kind, double nats_per_s);

// Asks the service's clients to relay their trials.
void WishForRelays(ServiceId service, std::span<const HostId> clients, pb::Wishes& wishes);

// A thinned channel is recorded whole if one of its calls takes a while to prove, until that seems hopeless.
constexpr bool NeedsWholeRecords(Micros age) { return age >= kMinute && age <= 2 * kHour; }
// Asks for them, on the host's channels to or from `service`.
void WishForWholeRecords(ServiceId caller, ServiceId service, pb::Wishes& wishes);

}  // namespace ripplemap
