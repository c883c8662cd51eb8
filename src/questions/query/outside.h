// Servers that the catalog lacks, in groups that people can name.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "questions/query/unknowns.h"

namespace ripplemap::query {

// Gives each address its name in the DNS, "" if it has none, or nothing if its lookup did not finish. Empty
// unless the operator has turned lookups on.
using ReverseLookup = std::function<std::vector<std::optional<std::string>>(std::span<const Address>)>;

struct NamedCall {
  const Channel* channel;
  // The catalog's name for the server, or else "HOST:PORT" on a listed host, "*.DOMAIN" or its address.
  std::string group;
  std::string_view named_by;  // catalog, dns or address
  std::string dns_name;
  bool lookup_unfinished = false;
};

// `calls` must be among the graph's outside calls. Of the catalog's names, the narrowest that fits counts.
std::vector<NamedCall> NameServers(const Graph& graph, std::span<const Channel* const> calls,
                                   const ReverseLookup& lookup);

// The calls to a group, a name in the DNS, an address, an ADDRESS:PORT or a prefix.
std::vector<const Channel*> CallsTo(std::span<const NamedCall> calls, const std::string& name);

// How many addresses' lookups did not finish.
size_t CountUnfinished(std::span<const NamedCall> calls);
void WarnOfLookups(size_t unfinished, pb::Unknowns& unknowns);

pb::OutsideServers ListOutsideServers(const Graph& graph, const ReverseLookup& lookup = {},
                                      size_t limit = kNoLimit);

}  // namespace ripplemap::query
