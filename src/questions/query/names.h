// Finding services, hosts, sites, labels and outside servers by names that may be misspelt.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "proto/answers.pb.h"
#include "questions/query/graph.h"
#include "questions/source/control.h"

namespace ripplemap::query {

enum class NameType { kService, kHost, kSite, kLabel, kOutside };
inline constexpr NameType kNameTypes[] = {NameType::kService, NameType::kHost, NameType::kSite,
                                          NameType::kLabel, NameType::kOutside};

std::string_view TypeName(NameType type);

// Sorted, without repeats. A label's name is "key=value".
std::vector<std::string> NamesOf(const Graph& graph, NameType type);

// The message offers the closest of the known names.
class UnknownName : public NotFound {
 public:
  UnknownName(std::string_view type, std::string_view name, std::span<const std::string> known);

  const std::vector<std::string>& suggestions() const { return suggestions_; }

 private:
  UnknownName(std::vector<std::string> suggestions, std::string_view type, std::string_view name);

  std::vector<std::string> suggestions_;
};

// Names that equal, start with, contain or nearly spell `text`, in that order. Case is ignored. An address
// finds its host.
pb::SearchResults Search(const Graph& graph, std::string_view text, size_t limit);

// The service that listens at ADDRESS:PORT, or kNoService.
ServiceId ServiceAt(const Catalog& catalog, std::string_view socket);

}  // namespace ripplemap::query
