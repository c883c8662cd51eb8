#pragma once

#include <deque>
#include <map>
#include <vector>

#include "engine/analyzer/linked_calls.h"
#include "engine/core/host_call_rates.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// One host's tests of what its services' answers wait for. Each call's reply is followed to the answer of its
// request. That answer is a reply at its client, so the way goes on there: at once if the client is on this
// host, or else by a relay. Only the last message of a chain must be shown to be an answer, since it waits
// for the others whatever they are. docs/internals/dependencies.md gives the argument.
class ChainTests {
 public:
  // Give it the spans in order, after ShownAnswers has marked them. `sparing` is as in OwnCalls.
  void Analyze(const Catalog& catalog, const pb::Briefing& briefing, const HostSpan& span,
               pb::HostReport& report, const std::set<ServiceId>& sparing = {});
  // As in LinkedCalls.
  const std::vector<Passing>& passing() const { return calls_.passing(); }
  // Asks for marks on the steps that the briefing has as open.
  void AddWishes(const Catalog& catalog, const pb::Briefing& briefing, const HostCallRates& host,
                 pb::Wishes& wishes) const;

 private:
  // A span's steps that ways may yet be relayed to.
  struct Kept {
    SpanId span = 0;
    std::vector<LinkedCalls::Step> steps;  // by reply
    std::vector<uint64_t> chains;          // for each: those that have had its coin, by a hash
  };
  class Climb;

  // The relays of one callee.
  struct Relays {
    SpanId last = 0;
    std::map<SpanId, SpanId> delays;  // in spans from the answer: the first answer that had each

    // Only earlier spans count, so that no coin can decide whether its own way is kept.
    SpanId LongestBefore(SpanId span) const;
  };

  // For how many spans the steps of the link's calls in that span are kept.
  SpanId WaitFor(LinkedCalls::Pair pair, SpanId span, HostId host) const;
  void DropUnawaited(HostId host, Kept& kept) const;

  LinkedCalls calls_;
  std::deque<Kept> kept_;
  std::map<ServiceId, Relays> relays_;
  SpanId span_ = 0;
};

}  // namespace ripplemap
