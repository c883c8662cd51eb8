#pragma once

#include <set>
#include <string>

#include "clients/kubernetes/json.h"
#include "proto/lease.pb.h"

namespace ripplemap::kubernetes {

// How a controller picks out its pods.
struct Selector {
  // As pb::Workload::Kubernetes::Requirement.
  struct Requirement {
    std::string key;
    bool negated = false;
    std::set<std::string> values;
    friend auto operator<=>(const Requirement&, const Requirement&) = default;
  };
  Labels labels;
  std::set<Requirement> requirements;

  // Reads a LabelSelector.
  static Selector Of(const Json& selector);
  // Leaves what both ask for, which matches the pods of either.
  void KeepCommon(const Selector& other);
  void Describe(pb::Workload::Kubernetes& workload) const;
};

// Leaves those that `others` have too.
void KeepCommon(Labels& labels, const Labels& others);

}  // namespace ripplemap::kubernetes
