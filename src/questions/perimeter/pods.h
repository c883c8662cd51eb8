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

// The pods that have all of `labels` and `one_of` and none of `without` and `absent`, in namespaces that have
// all of theirs.
struct Pods {
  Labels labels;
  Labels namespace_labels;
  std::set<Label> without;
  std::map<std::string, std::set<std::string>> one_of;  // by key; with no values, any will do
  std::set<std::string> absent;                         // keys

  // Whether it asks nothing of a pod's own labels.
  bool empty() const { return labels.empty() && without.empty() && one_of.empty() && absent.empty(); }
  Pods In(Labels space) const;
  bool Include(const Pods& other) const;
  // Whether a pod with just the labels of `pod` is one of them, for some choice from its `one_of`.
  bool Match(const Pods& pod) const;
  std::string ToString() const;
  friend auto operator<=>(const Pods&, const Pods&) = default;
};

}  // namespace ripplemap::perimeter
