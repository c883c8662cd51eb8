#include "questions/perimeter/pods.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

namespace ripplemap::perimeter {
namespace {

std::string Values(const Labels& labels) {
  std::vector<std::string> values;
  for (const auto& label : labels) values.push_back(label.second);
  return values.empty() ? "*" : fmt::format("{}", fmt::join(values, "+"));
}

}  // namespace

bool Pods::Match(const Pods& pod) const {
  const auto has = [&](const Label& label) {
    const auto found = pod.labels.find(label.first);
    return found != pod.labels.end() && found->second == label.second;
  };
  return std::ranges::includes(pod.labels, labels) &&
         std::ranges::includes(pod.namespace_labels, namespace_labels) && std::ranges::none_of(without, has);
}

bool Pods::Include(const Pods& other) const {
  return Match(other) && std::ranges::all_of(without, [&](const Label& label) {
           return other.labels.contains(label.first) || other.without.contains(label);
         });
}

std::string Pods::ToString() const {
  std::string text = "pods " + Values(labels);
  for (const Label& label : without) text += " but " + label.second;
  return text + (namespace_labels.empty() ? "" : " in " + Values(namespace_labels));
}

}  // namespace ripplemap::perimeter
