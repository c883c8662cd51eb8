#include "clients/kubernetes/selector.h"

namespace ripplemap::kubernetes {

void KeepCommon(Labels& labels, const Labels& others) {
  std::erase_if(labels, [&](const auto& label) {
    const auto found = others.find(label.first);
    return found == others.end() || found->second != label.second;
  });
}

Selector Selector::Of(const Json& selector) {
  Selector read = {.labels = selector["matchLabels"].Pairs()};
  for (const Json& expression : selector["matchExpressions"].Items()) {
    const std::string_view how = expression["operator"].Text();
    Requirement part = {.key = expression["key"].String(),
                        .negated = how == "NotIn" || how == "DoesNotExist"};
    for (const Json& value : expression["values"].Items()) part.values.insert(value.String());
    if (how == "In" && part.values.size() == 1) {
      read.labels.emplace(part.key, *part.values.begin());
    } else {
      read.requirements.insert(std::move(part));
    }
  }
  return read;
}

void Selector::KeepCommon(const Selector& other) {
  kubernetes::KeepCommon(labels, other.labels);
  std::erase_if(requirements, [&](const Requirement& part) { return !other.requirements.contains(part); });
}

void Selector::Describe(pb::Workload::Kubernetes& workload) const {
  workload.mutable_selector()->insert(labels.begin(), labels.end());
  for (const Requirement& part : requirements) {
    pb::Workload::Kubernetes::Requirement& described = *workload.add_requirements();
    described.set_key(part.key);
    described.set_negated(part.negated);
    described.mutable_values()->Assign(part.values.begin(), part.values.end());
  }
}

}  // namespace ripplemap::kubernetes
