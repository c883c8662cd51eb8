#pragma once

#include <string>

#include "questions/perimeter/pod_selectors.h"

namespace ripplemap::perimeter {

// A NetworkPolicy for each service inside, as YAML. Throws Error if some pods can't be named, or the catalog
// lacks a pod's port.
std::string WritePolicies(const Perimeter& perimeter, const PodSelectors& selectors, const std::string& name);

}  // namespace ripplemap::perimeter
