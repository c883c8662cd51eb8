#pragma once

#include <map>
#include <string>

#include "engine/catalog/lease_book.h"

namespace ripplemap::controller {

struct ReportTimes {
  Micros now = 0;
  Micros last_seen = 0;  // when the source last saw the instances that are now gone
};

// Adds to `changes` the entries that the report changes in the book, with their sources and their times.
// `flaws` says, by entry, why the source's entries are left out, and is kept up to date.
void AddChanges(pb::SourceReport report, const LeaseBook& book, ReportTimes times, pb::Leases& changes,
                std::map<std::string, std::string>& flaws);

}  // namespace ripplemap::controller
