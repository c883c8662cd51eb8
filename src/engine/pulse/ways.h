#pragma once

namespace ripplemap {

// A connection rests after a hold, so a mark holds fewer of the calls that share one, or that come in a row.
// This describes the worst of some callers. Both are 0 if it is unknown.
struct Holdable {
  float share = 0;   // of its calls, those that a mark can hold
  float favour = 0;  // the same, over that of all the callee's requests

  void serialize(auto& archive) { archive(share, favour); }
};

// What seen calls say of the ways from A to D. A last hop is a caller of D that A reaches. The defaults say
// that nothing is known.
struct Ways {
  float share = 1;  // of D's requests, those that come from last hops
  float recorded =
      1;  // the share of D's hosts that are. The others are taken to be as busy, and to hold nothing
  float for_each_call =
      0;  // the last hops' calls, over A's own. D's logs leave out those from its own process
  float usual_favour = 1;  // as in Holdable, of all last hops together
  Holdable through;        // of the last hops
  Holdable any;            // of those and A
  bool unlisted = true;    // a way may begin with a callee for which the pair has no route
  bool untimed = false;    // or with a call that can't be timed
  bool reenters = false;   // a call to D may lead to another
  bool nests = false;      // and one to A, so that two of its requests wait for one call
  bool uncounted = false;  // some calls to D are in no record, and are never held

  void serialize(auto& archive) {
    archive(share, recorded, for_each_call, usual_favour, through, any, unlisted, untimed, reenters, nests,
            uncounted);
  }
};

}  // namespace ripplemap
