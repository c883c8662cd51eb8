#pragma once

#include <string>

#include "questions/perimeter/pod_selectors.h"
#include "questions/perimeter/verdicts.h"

namespace ripplemap::perimeter {

// Kubernetes NetworkPolicies for each service inside that runs in pods. Policies add up, so each opens only
// its service's ports, and only to its own callers. Immutable. The graph must outlive it.
class NetworkPolicies {
 public:
  // Throws as Perimeter does, or Error if a service outside shares its pods with one inside.
  NetworkPolicies(const query::Graph& graph, Request request, std::string pod_label);

  const Perimeter& perimeter() const { return perimeter_; }
  const PodSelectors& selectors() const { return selectors_; }
  const Verdicts& verdicts() const { return verdicts_; }

  // As YAML, with no comment. Throws as WritePolicies does.
  std::string Documents(const std::string& name) const;
  // The file to apply. Also throws Undecided.
  std::string ToYaml(const std::string& name) const;

 private:
  const Perimeter perimeter_;
  const PodSelectors selectors_;
  const Verdicts verdicts_;
};

// The answer and the dry run are those of nftables. If the catalog puts a member in a namespace, this adds a
// warning of the calls that policies may cut though those rules don't.
void WarnOfUnknownPods(const Perimeter& perimeter, pb::Perimeter& answer);

}  // namespace ripplemap::perimeter
