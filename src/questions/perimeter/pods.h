// Pods, as NetworkPolicies know them: by their labels and their namespaces' labels.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>

namespace ripplemap::perimeter {

inline constexpr char kNamespaceNameLabel[] = "kubernetes.io/metadata.name";  // every namespace has it

using Labels = std::map<std::string, std::string>;
using Label = std::pair<std::string, std::string>;

// The pods that have all of `labels` and none of `without`, in namespaces that have all of theirs.
struct Pods {
  Labels labels;
  Labels namespace_labels;
  std::set<Label> without;

  bool Include(const Pods& other) const;
  // Whether a pod with just the labels of `pod` is one of them.
  bool Match(const Pods& pod) const;
  std::string ToString() const;
  friend auto operator<=>(const Pods&, const Pods&) = default;
};

}  // namespace ripplemap::perimeter
