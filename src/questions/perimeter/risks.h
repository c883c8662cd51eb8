// The ways in which rules may cut a true client or admit a stranger. A script reads no warning, so no rules
// are written until the operator has accepted each of theirs.
#pragma once

#include <string>
#include <vector>

namespace ripplemap::perimeter {

struct Risk {
  enum Kind {
    kSilent,      // the map may lack clients
    kLeaks,       // what should be cut passes
    kContainers,  // a container's own address is open
    kUnlisted,    // an address that the catalog lacks is open to its callers
    kCluster,     // a whole cluster, or every node, is admitted for one caller
    kNodes,       // a node that joins later is cut
    kPlugin,      // the network plugin may match no node by its address
    kLabels,      // a selector matches other pods too, or has a label that may change
    kYoung,       // a daily client may not have been recorded yet
  };
  Kind kind = kSilent;
  std::string warning;

  friend auto operator<=>(const Risk&, const Risk&) = default;
};

// The word for it in options and warnings.
std::string WordOf(Risk::Kind kind);
// All of those, and "all".
std::vector<std::string> RiskWords();

// Throws Error for a word that is not one of them.
void CheckRiskWords(const std::vector<std::string>& words);
bool Accepts(const std::vector<std::string>& words, Risk::Kind kind);

}  // namespace ripplemap::perimeter
