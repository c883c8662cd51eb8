#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "clients/collector/collector_set.h"
#include "clients/collector/listing.h"
#include "clients/collector/places.h"
#include "engine/catalog/catalog.h"
#include "engine/span/host_span.h"
#include "formats/records/batch.h"
#include "formats/records/resolve.h"
#include "plumbing/base/clock.h"
#include "proto/collector.pb.h"

namespace ripplemap {

class Fleet;
class OverrunBook;

struct CollectorStatus {
  std::string name;
  std::string error;  // why it didn't answer; empty if it did
  pb::CollectorState state;
  NodePlace place;  // without the kernel if the whole site is on it
};

// On how many machines are those of a site's collectors that `counts` accepts.
size_t CountMachines(std::span<const CollectorStatus> site,
                     const std::function<bool(const CollectorStatus&)>& counts);

// Whether both copies of some batch may be on the `absent` collectors of a site.
bool MayLackBatches(std::span<const CollectorStatus> site, const std::set<std::string>& absent);

struct WantedSpan {
  HostId host = kNoHost;
  // Without this, the complete records are wanted, for a test. With it, whatever the listing shows of that
  // source's is. That tells who called, and must never be tested.
  std::optional<Source> recorded;
};

// A host's records of one span, still encoded. The call resolves them against the catalog, without servers'
// reply trials. It throws Error if no copy of some batch could be read, or if a span that is wanted for a
// test is incomplete. That is MessagesExpired if its records are thinned.
using FetchedSpan = std::function<HostSpan(const Catalog&)>;

// One site's collectors, as detectors, controllers and operators use them. Thread-safe. Every call blocks,
// asks the collectors in parallel, and gives up on a silent one after its link's patience. Once a collector
// has been silent, calls stop waiting for it until it answers again.
//
// A detector lists a span, asks every site once for the reply trials of its own hosts, and then fetches
// the records of those hosts, several at a time.
class SiteClient {
 public:
  static constexpr SpanId kMaxListedSpans = 12;

  explicit SiteClient(CollectorSet collectors);
  ~SiteClient();

  // What is stored for spans first to end - 1, for some hosts or for all. Throws Error if no collector
  // answers.
  Listing List(SpanId first, SpanId end, const std::optional<std::vector<std::string>>& hosts = {});
  // The same, but it leaves out a collector that is far slower than the others, if they hold all batches.
  Listing ListPromptly(SpanId first, SpanId end, const std::vector<std::string>& hosts);
  // A listing of no span, with the minutes that have got a batch within that time.
  Listing ListChanges(Micros within);

  // Takes one call if a single collector holds all that is wanted. The listing must have each of the hosts.
  std::vector<FetchedSpan> Fetch(const Listing& listing, const Catalog& catalog, SpanId span,
                                 std::span<const WantedSpan> wanted);

  // The trials that this site's servers made in the span on replies to `clients`, which may be in any site.
  // Each comes once. A server's are all left out unless one collector that answers holds its complete piece.
  TrialsByHost ReadReplyTrials(const Catalog& catalog, SpanId span, std::span<const HostId> clients);

  // Every batch that the listing shows for the piece, complete or not. Throws Error if one can't be read.
  std::vector<Batch> ReadPiece(const PieceCopies& piece);

  // Sends the site's plans to every collector, each of which passes changes on to its agents at once.
  // Returns how many took them. Throws Error if one has seen a higher fencing number.
  // Their freshness counts from `made_at`, by the steady clock.
  int PushPlans(const pb::PlanPush& push, Micros made_at = SystemClock().Steady());
  // Keeps pushed plans fresh without sending them again. Returns false if they must be pushed after all,
  // because some collector that answers lacks them, or none answers.
  bool RenewPlans(const pb::PlanRenewal& renewal, Micros made_at = SystemClock().Steady());

  // The latest word from each agent that some collector has heard from, by host name. `overruns` learns
  // the book of each collector that answers.
  std::vector<pb::AgentState> Agents(OverrunBook* overruns = nullptr);

  // In the order given to the constructor.
  std::vector<CollectorStatus> Collectors(const pb::StateRequest& request = {});

 private:
  Listing List(const pb::ListRequest& request, bool promptly = false);

  std::unique_ptr<Fleet> fleet_;
};

}  // namespace ripplemap
