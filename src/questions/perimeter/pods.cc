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

Pods Pods::In(Labels space) const {
  Pods pods = *this;
  pods.namespace_labels = std::move(space);
  return pods;
}

bool Pods::Match(const Pods& pod) const {
  const auto has = [&](const Label& label) {
    const auto found = pod.labels.find(label.first);
    return found != pod.labels.end() && found->second == label.second;
  };
  const auto may_have = [&](const Label& label) {
    if (pod.labels.contains(label.first)) return has(label);
    const auto found = pod.one_of.find(label.first);
    return found != pod.one_of.end() && found->second.contains(label.second);
  };
  const auto has_key = [&](const std::string& key) {
    return pod.labels.contains(key) || pod.one_of.contains(key);
  };
  const auto meets = [&](const auto& choice) {
    if (choice.second.empty()) return has_key(choice.first);
    return std::ranges::any_of(choice.second, [&](const std::string& value) {
      return may_have({choice.first, value});
    });
  };
  return std::ranges::all_of(labels, may_have) &&
         std::ranges::includes(pod.namespace_labels, namespace_labels) &&
         std::ranges::none_of(without, has) && std::ranges::all_of(one_of, meets) &&
         std::ranges::none_of(absent, has_key);
}

bool Pods::Include(const Pods& other) const {
  return Match(other) && std::ranges::includes(other.absent, absent) &&
         std::ranges::all_of(without, [&](const Label& label) {
           return other.labels.contains(label.first) || other.without.contains(label) ||
                  other.absent.contains(label.first);
         });
}

std::string Pods::ToString() const {
  std::string text = "pods " + Values(labels);
  for (const auto& choice : one_of) text += " with " + choice.first;
  for (const Label& label : without) text += " but " + label.second;
  for (const std::string& key : absent) text += " without " + key;
  return text + (namespace_labels.empty() ? "" : " in " + Values(namespace_labels));
}

}  // namespace ripplemap::perimeter
