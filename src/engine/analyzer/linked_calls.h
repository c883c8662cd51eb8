#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "engine/depends/sequels.h"
#include "engine/span/host_span.h"

namespace ripplemap {

// Joins one host's traces with its messages and with the coins of their replies, judges each request, and
// keeps the habits of the host's services.
class LinkedCalls {
 public:
  // A process, by the first of its services, and a callee.
  using Pair = std::pair<ServiceId, ServiceId>;
  // The name of a message. Those over Unix sockets have names of their own.
  using Name = std::pair<Carrier, uint32_t>;

  // One call's part in the chains through it.
  struct Step {
    Name reply;
    Name answer;
    ServiceId process = kNoService;
    ServiceId caller = kNoService;  // the one of its services whose request it was
    ServiceId callee = kNoService;
    HostId client = kNoHost;  // that got the answer, if it may have a step of its own
    StepBets bets;
    Passing passing = Passing::kUnknown;
    bool passes = false;  // these three are as in LinkedCall
    bool traced = false;
    bool follows_hint = false;
    bool mingled = false;  // as in CallTrace
    bool answers = false;  // the message that it leads to may end a chain. No hold can change this
    bool shown = false;    // that very message is shown to be an answer
    bool tried = false;    // this host made a trial on it
  };
  struct Link {
    Habit habit;
    std::vector<ServiceId> callers;  // in rising order
    SpanId first_seen = 0;
    SpanId last_seen = 0;
    bool handed = false;  // its replies have no coins, so holds on the callee's own calls test it
    double per_s = 0;
    std::vector<HostId> servers;  // in rising order
    double followed = 1;          // the share of a span, lately
    // In the last span, while the caller was followed.
    uint32_t calls = 0;
    uint32_t ignored = 0;  // with those of earlier spans, in which the habit was not yet known
    float untold_ignored = 0;
    bool keeps_connections = false;                     // as KeepsConnections() says of its callers
    std::array<uint32_t, kObstaclesOfCall> hindered{};  // those that were judged, by their obstacles
    // The same calls, and those of them whose kinds must be tried. These two fade.
    float lately = 0;
    float untried = 0;

    // Whether or not the mapper has an open step here. A rare kind would get too few of them.
    bool WantsMarks() const { return untried > lately / 20; }
  };

  // Give it the spans in order, after ShownAnswers has marked them. The result is by rising `reply`.
  // The services in `sparing` hold no reply to a client on this host.
  std::vector<Step> Add(const Catalog& catalog, const HostSpan& span,
                        const std::set<ServiceId>& sparing = {});
  const std::map<Pair, Link>& links() const { return links_; }
  // For each trace of the last span.
  const std::vector<Passing>& passing() const { return passing_; }

 private:
  class Join;

  Link& LinkOf(Pair pair, SpanId span);

  std::map<Pair, Link> links_;
  std::vector<Passing> passing_;
  // From when each process may be a consumer, unless it takes a request first. Only the mapper knows whether
  // the service's other instances take any.
  std::map<ServiceId, SpanId> consumer_from_;
};

}  // namespace ripplemap
