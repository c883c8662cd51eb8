#pragma once

#include <string>

#include "questions/perimeter/pod_selectors.h"

namespace ripplemap::perimeter {

struct PolicyFile {
  std::string yaml;
  std::string
      outdated;  // a label selector for the perimeter's earlier policies that applying this one leaves
};

// A NetworkPolicy for each service inside, as YAML. Throws Error if some pods can't be named, or the catalog
// lacks a pod's port.
PolicyFile WritePolicies(const Perimeter& perimeter, const PodSelectors& selectors, const std::string& name);

}  // namespace ripplemap::perimeter
