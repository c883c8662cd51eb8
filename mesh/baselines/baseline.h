// Other ways of finding `calls` edges, to compare Ripplemap with. None is its authors' code, and
// each takes a request with its reply as one flow. journal/baselines.md has their settings and figures.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "engine/catalog/catalog.h"
#include "engine/span/host_span.h"
#include "mesh/baselines/flows.h"
#include "mesh/model/mesh.h"
#include "mesh/sim/method/method.h"

namespace ripplemesh::baselines {

using ripplemap::Catalog;
using ripplemap::HostId;
using ripplemap::HostSpan;
using ripplemap::Micros;
using ripplemap::ServiceId;

struct Candidate {
  ServiceId from = 0;
  ServiceId to = 0;
  double score = 0;  // higher is surer
};

// All that a baseline would claim with one setting and no threshold. Each pair appears once, in any order.
struct Ranking {
  std::string setting;
  std::vector<Candidate> candidates;
};

class Baseline {
 public:
  virtual ~Baseline() = default;

  // Takes each host's spans in order. Different hosts may come at once.
  virtual void Analyze(const HostSpan& span, const Flows& flows) = 0;
  // If not, they may be left empty, which saves time.
  virtual bool reads_flows() const { return true; }
  // One ranking for each setting, the default first. Never called during Analyze().
  virtual std::vector<Ranking> Rank() const = 0;
  // Null if it only watches.
  virtual const HoldSchedule* hold_schedule() const { return nullptr; }
};

// Each keeps its arguments.

// Cuts time into windows by each host's record clock, as an injector beside the recorder would. It reads
// nothing of `hosts` but their clocks. Scores are standard normal where there is no effect.
std::unique_ptr<Baseline> MakeWindows(const Catalog& catalog, const std::vector<Host>& hosts, Micros window);
// Credits an outgoing flow to the inbound flows that enclose it.
std::unique_ptr<Baseline> MakeNsdMiner(const Catalog& catalog);
// Looks for a peak among the gaps from requests to outgoing flows.
std::unique_ptr<Baseline> MakeOrion(const Catalog& catalog, Micros bin);
// Says that A calls B if every busy host of A does.
std::unique_ptr<Baseline> MakePlacement(const Catalog& catalog);
// Lists every call that it sees, by its owner.
std::unique_ptr<Baseline> MakeOwners(const Catalog& catalog);

}  // namespace ripplemesh::baselines
