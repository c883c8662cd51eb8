// What an operator's names stand for, when they are asked about as failing.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "questions/query/names.h"
#include "questions/query/outside.h"

namespace ripplemap::query {

struct Failure {
  struct Subject {
    NameType type;
    std::string name;
  };
  std::vector<Subject> subjects;
  std::vector<double> lost;  // for each service, the share of its instances
  // From surviving hosts, to failed servers that are no service. The busiest first.
  std::vector<const Channel*> calls;
  std::vector<HostId> hosts;
  size_t unfinished_lookups = 0;  // of addresses that may have one of its names in the DNS

  bool Cuts(const Channel& channel) const;
};

// With no `wanted` type, each name is looked up as each type in turn. A host may be given by its address, and
// a service by its socket. Throws UnknownName.
Failure FindFailure(const Graph& graph, std::span<const std::string> names, std::optional<NameType> wanted,
                    const ReverseLookup& lookup);

}  // namespace ripplemap::query
