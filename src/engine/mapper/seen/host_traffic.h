// One host's rows in the table of seen calls.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <string>
#include <vector>

#include "engine/mapper/rates/rate.h"
#include "engine/mapper/seen/flow_key.h"
#include "engine/mapper/seen/lead_history.h"
#include "engine/span/doubt.h"
#include "engine/span/message.h"

namespace ripplemap {

inline constexpr double kSpanSeconds = static_cast<double>(kSpanLength) / kSecond;

// A day, and enough more that a daily job which starts a little late is not missed. A summary and a review
// add up to 3 minutes before the edge goes.
inline constexpr Micros kSilenceToRemove = kDay + 8 * kMinute;

// A row stays for a day after its last record arrived. For the host's own calls that is a day of its complete
// spans, since their silence removes edges. For the others it is a day on the clock. So a row's age is kept
// in ticks, which are spans of the one kind or the other. The day begins again if the host has no records of
// the time of day at which the row was last seen, since a daily job would have called just then.
class HostTraffic {
 public:
  // Beyond these, an owner's calls to further servers outside the catalog add up in one row. Tunnels and
  // gossip keep an idle connection to every peer, which would grow with the square of the estate.
  static constexpr size_t kMostServers = 4096;
  static constexpr size_t kMostIdleServers = 32;
  // Programs that are no service may have any number of names. Beyond this many rows, new ones share a name.
  static constexpr size_t kMostRowsOfPrograms = 4 * kMostServers;
  // Of the sockets that are no service's, in each kind: TCP or UDP, and on ephemeral ports or not.
  static constexpr size_t kMostSockets = 256;

  struct Flow {
    Doubt doubt = Doubt::kConfirmed;   // unless a record of the last day has confirmed it
    Doubt reason = Doubt::kConfirmed;  // the newest record's
    bool unlisted = false;             // these three are as in pb::HostSummary::Flow
    HostId peer = kNoHost;
    uint32_t open_connections = 0;
    // Its last record, and its last with a request or a connection that could hide one. First by the times of
    // the records, and then in ticks.
    Micros last_seen = 0;
    Micros last_called = 0;
    uint64_t seen_tick = 0;
    uint64_t called_tick = 0;
    uint64_t confirmed_tick = 0;
    uint64_t first_tick = 0;
    float lately = 0;  // its requests in about the 15 minutes before its last
    Rate requests;
    Average holds;
    uint32_t untried_spans = 0;  // complete ones since its last trial
    // Of the summary that is being added.
    uint32_t new_requests = 0;
    ByBeat new_by_beat{};
    Margins new_margins;
    uint32_t new_holds = 0;
    uint32_t new_connections = 0;
    bool newly_tried = false;
    LeadHistory leads;

    bool confirmed() const { return doubt == Doubt::kConfirmed; }
  };
  // A record of some flow.
  struct Sighting {
    Doubt doubt = Doubt::kConfirmed;
    bool called = false;
    bool unlisted = false;
    HostId peer = kNoHost;
    Micros at = 0;
    Micros arrived = 0;
    bool late = false;  // it is out of its host's order, and may have been read before
  };
  using Flows = std::map<FlowKey, Flow>;
  using Row = Flows::value_type;
  using Listener = absl::FunctionRef<void(const FlowKey&)>;
  using RateListener = absl::FunctionRef<void(const FlowKey&, Rate::Change)>;

  const Flows& flows() const { return flows_; }
  // Calls visit(key, flow) for each row of that side and service.
  template <typename Visit>
  void ForEachFlow(Side side, ServiceId service, const Visit& visit) const {
    for (auto row = flows_.lower_bound({.side = side, .service = service});
         row != flows_.end() && row->first.side == side && row->first.service == service; ++row)
      visit(row->first, row->second);
  }
  // The best estimate, however little it rests on.
  double RequestsPerSecondTo(ServiceId service) const;
  // Whether the service has long had calls here that `is_unproved`, and all that time no trial on its
  // requests.
  bool IsNeverHeld(ServiceId service, absl::FunctionRef<bool(ServiceId)> is_unproved) const;
  // The time of a span after `last_span` whose report arrives `now`. A host whose reports are always late, as
  // by a slow clock, must not seem silent. Yet reports that were held up must not seem new.
  Micros DateOf(SpanId span, Micros now) const;
  // Whether its counts still come.
  bool IsCurrent(Micros now) const;
  // Whether enough of them come that its rates are of now.
  bool HasCurrentRates(Micros now) const;
  // For RateSum.
  SpanId CountedUntil(Micros now) const;
  // Whether its records count every request. A flow record counts a connection, however many that carries.
  bool CountsAll() const { return sensor != Sensor::kConnections && !ignores_interfaces; }
  // How long the host's complete records have been without these calls of its own.
  Micros Silence(const Flow& flow) const {
    return static_cast<Micros>(spans - flow.called_tick) * kSpanLength;
  }
  // Whether that is much longer than their rate would explain.
  bool HasStopped(const Flow& flow) const;
  // For calls that this host made, or that it recorded for want of their client's records.
  pb::Lead LeadOf(const FlowKey& key, const Flow& flow) const;
  // How much its complete records lack of a day, so that a daily job may not be in them.
  Micros ShortOfDay() const { return std::max<Micros>(kDay - static_cast<Micros>(spans) * kSpanLength, 0); }

  // Each of these tells `changed` of the rows that a map would now show differently.
  Row& Add(FlowKey key, const Sighting& sighting, Listener changed);
  // Turns the rows' new counts into rates, and tells `moved` of those.
  void EndSummary(const pb::HostSummary& summary, Listener changed, RateListener moved);
  // Notes that its datagrams reach the service.
  void Confirm(ServiceId service, Listener changed);
  // Puts the service's name in doubt in the rows that have only just begun.
  void DoubtNewRows(ServiceId service, Micros now, Listener changed);
  // Erases the witnesses' rows for which `is_spare` is true.
  void EraseWitnesses(ServiceId service, absl::FunctionRef<bool(const Flow&)> is_spare, Listener changed);
  // The same for rows of any kind.
  void EraseRows(absl::FunctionRef<bool(const Row&)> is_spare, Listener changed);
  // Brings the rows of clients within their limits. Call it after adding some.
  void BoundClients();
  // Notes a summary of that many complete spans, which is dated `at`.
  void BeginSummary(uint64_t complete_spans, Micros at);
  // While the host is silent, it forgets no client of a service that `is_here`.
  void ForgetOld(Micros now, absl::FunctionRef<bool(ServiceId)> is_here, Listener changed);
  // Of two with one key, the one that was seen later stays.
  void Load(const FlowKey& key, const Flow& flow);

  SpanId last_span = -1;
  Micros heard = 0;    // the date of its last report
  Micros arrived = 0;  // when any came
  Micros summarized = 0;
  Micros rated = 0;          // its last summary after which no rate could be left over from before a change
  SpanId counted_until = 0;  // the span after its last summary, by its own clock. It is not saved
  Micros watched = 0;  // its last summary from an agent that sees requests. An exporter may fill in between
  Micros watched_since = 0;
  bool sees_unix = false;
  bool ignores_interfaces = false;
  uint32_t tick_us = 0;
  Sensor sensor = Sensor::kConnections;
  uint64_t spans = 0;  // complete ones

 private:
  // Rows to servers outside the catalog.
  struct Usage {
    size_t servers = 0;
    size_t idle = 0;
  };

  uint64_t TickOf(Side side, Micros now) const { return side == Side::kCalls ? spans : SpanOf(now); }
  Flows::iterator Place(FlowKey key, bool called, bool& added);
  void Count(const FlowKey& key, bool called);
  void MergeClients(Flows::iterator first, Flows::iterator end);
  void DropSpareSockets();

  Flows flows_;
  std::map<std::pair<decltype(FlowKey::owner_services), std::string>, Usage> usage_;  // by owner
  size_t rows_of_programs_ = 0;
  int64_t beats_in_a_row_ = 0;  // that its summaries have ended. It is not saved
  bool has_new_clients_ = false;
};

}  // namespace ripplemap
