#pragma once

#include <string>
#include <tuple>
#include <vector>

#include "questions/query/graph.h"

namespace ripplemap::query {

// The caller's service, or its program and its host or address. Then the server's service, or its socket.
using CallPair = std::tuple<std::string_view, std::string_view, std::string_view, std::string_view,
                            std::string_view, uint32_t>;
CallPair PairOf(const Graph& graph, const Channel& channel);

// All unexplained traffic between one caller and one server. A service is one caller on all of its hosts.
struct SeenCall {
  // The busiest of those that are least in doubt.
  const Channel* channel = nullptr;
  double calls_per_s = 0;

  // A host is "host NAME", since a service may have the same name.
  std::string Caller(const Graph& graph) const;
  std::string Server(const Graph& graph) const;
};

// Those that no `calls` edge joins, the busiest first.
std::vector<SeenCall> SeenCallsOf(const Graph& graph);
// Those of them that `other` has neither seen nor proved.
std::vector<SeenCall> SeenCallsOnlyIn(const Graph& graph, const Graph& other);

}  // namespace ripplemap::query
