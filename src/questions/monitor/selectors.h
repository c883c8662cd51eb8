#pragma once

#include <string>
#include <vector>

#include "questions/query/graph.h"

namespace ripplemap::monitor {

using Selectors = google::protobuf::RepeatedPtrField<std::string>;

// Finds the services that a rule's names and labels stand for. Immutable. The graph must outlive it.
class SelectorIndex {
 public:
  explicit SelectorIndex(const query::Graph& graph);

  // Labels and patterns fit in any case of letters, so that no spelling escapes a rule. Throws Error if a
  // selector fits no service.
  query::ServiceSet Restricted(const Selectors& selectors) const;
  // An exception fits only as it is written.
  std::vector<ServiceId> Excepted(const std::string& selector) const;

 private:
  using ByText = absl::flat_hash_map<std::string, std::vector<ServiceId>>;

  static void AddFits(const std::string& pattern, const ByText& texts, std::vector<ServiceId>& fits);
  std::vector<ServiceId> InAnyCase(const std::string& selector) const;

  const query::Graph& graph_;
  // These two are in lower case.
  ByText names_;
  absl::flat_hash_map<std::string, ByText> labels_;
};

}  // namespace ripplemap::monitor
