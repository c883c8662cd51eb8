#pragma once

#include <string>
#include <vector>

namespace ripplemap {

struct ProtocolOptions {
  std::vector<std::string> cases;  // empty for all
  int seconds = 30;                // for each
  int hold_us = 1750;              // the longest; 0 for no holds
};

// Holds all that the budget allows on real protocols, and counts the delayed requests in the clients' own
// logs. Prints a line for each case. Returns false if any hold took the count over 2%.
bool MeasureProtocols(const ProtocolOptions& options);

}  // namespace ripplemap
