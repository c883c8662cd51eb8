#pragma once

#include <map>
#include <string>

namespace ripplemap {

// The metrics of the node whose `metrics_listen` is `address`, by their full names, each summed over its
// labels. Empty if it does not answer.
std::map<std::string, double> ScrapeMetrics(const std::string& address);

}  // namespace ripplemap
