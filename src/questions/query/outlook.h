// Whether experiments can ever explain some traffic.
#pragma once

#include <string_view>

#include "questions/query/graph.h"

namespace ripplemap::query {

struct Outlook {
  std::string_view obstacle;  // why more time won't help; empty if it may
  std::string_view remedy;
};

// The obstacle where both ends are untested, or too quiet.
inline constexpr std::string_view kNeitherEnd = "neither end can be tested";

Outlook OutlookOf(const Graph& graph, const Channel& channel);

}  // namespace ripplemap::query
