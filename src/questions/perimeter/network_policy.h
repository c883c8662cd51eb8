#pragma once

#include <string>

#include "questions/perimeter/perimeter.h"

namespace ripplemap::perimeter {

inline constexpr char kDefaultPodLabel[] = "app.kubernetes.io/name";
inline constexpr char kNamespaceLabel[] = "namespace";
inline constexpr char kNamespaceNameLabel[] = "kubernetes.io/metadata.name";  // every namespace has it

// A Kubernetes NetworkPolicy for each service inside, as YAML documents. A service's pods are those whose
// `pod_label` is its catalog label of that key, or else its name. Policies add up, so each opens
// only its service's ports, and only to its own callers. Throws Error if a name is no label value, or a
// service outside shares its pods with one inside.
std::string ToNetworkPolicies(const Perimeter& perimeter, const std::string& name,
                              const std::string& pod_label);

// The perimeter must outlive the result.
Leaks LeaksOfPolicies(const Perimeter& perimeter, const std::string& pod_label);

}  // namespace ripplemap::perimeter
