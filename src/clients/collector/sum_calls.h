// The calls that have a site's collectors sum or sift their own records. Each asks them in parallel.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "clients/collector/collector_set.h"
#include "clients/collector/listing.h"
#include "clients/collector/sum_plan.h"

namespace ripplemap {

struct SiteSums {
  Listing listing;  // who answered, and their ledgers
  SumPlan plan;
  std::vector<pb::Stint> sums;
  std::map<SpanId, uint32_t> batches;  // that were found
};

// Asks all but the collectors at the positions in `absent`. If one fails, it begins again, without that one
// if it has failed before. Throws Error once none is left.
SiteSums SumSite(const CollectorSet& collectors, std::set<size_t> absent, SpanRun spans);

// The batches of one host's pieces, with only their flows to the sockets. A piece that could not be read
// whole at the first try is left out.
std::map<PieceId, std::vector<Batch>> ReadSifted(const CollectorSet& collectors,
                                                 const std::vector<const PieceCopies*>& pieces,
                                                 const std::set<Destination>& sockets);

}  // namespace ripplemap
