// What a service's requests wait for, learned backwards: a request answers, or makes its next calls, just
// after the last reply of the calls before. This needs no sharp lag from the request's arrival, so it gets
// past slow work and pooled calls, and no mark on the request.
#pragma once

#include "engine/analyzer/lag_table.h"
#include "engine/analyzer/pace.h"
#include "engine/analyzer/trust.h"

namespace ripplemap {

// Replies on one channel tend to come just before one kind of moment in the service's requests.
struct WaitLink {
  explicit WaitLink(const LagLaw& fitted) : law(fitted) {}

  // Whether a request may be traced on through these replies. If they only come together with what it
  // really waits for, as in a batch, the calls before them are someone else's. That is seldom so on a quiet
  // channel, whose service may have no holds to spare.
  bool passable() const { return peaked && (trust.promising() || (quiet && !trust.refuted())); }

  // Whether ordinary traffic shows that the request goes on when these calls end, however long they take.
  bool follows_replies() const;

  LagLaw law;
  Presence presence;  // for each request, counting replies with no door behind them
  // The same, less the replies one hold earlier. Where those are as many, a hold brings them in line with a
  // request that it doesn't move.
  NoisySum peak;
  bool peaked = false;
  Steadiness steadiness;
  Trust trust;
  bool quiet = false;
};

class Waits {
 public:
  // Lags are counted back from this long after the moment, as a proxy closes its call after it has answered.
  static constexpr Offset kLead = 100;

  // The links to the moment at which `next` starts, or to the request's answer if that is null.
  LagTable<WaitLink>& Before(const Call* next) { return next == nullptr ? before_answer_ : before_call_; }

  // Calls `visit(channel, link)`.
  template <typename Visit>
  void ForEach(Visit visit) const {
    before_answer_.ForEach(visit);
    before_call_.ForEach(visit);
  }

  // Learns from the replies before one moment, which is the request's with chance `weight`.
  void Count(const Call* next, Offset moment, float weight, const Timeline& timeline);
  // Ends a span in which this many requests were traced.
  void Learn(float requests, const Timeline& timeline);

 private:
  static constexpr int kBins = 19;

  LagTable<WaitLink> before_answer_{kBins};
  LagTable<WaitLink> before_call_{kBins};
};

}  // namespace ripplemap
