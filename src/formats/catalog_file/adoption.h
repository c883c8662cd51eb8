// The rules by which services are adopted, and CMDBs' exports, each row of which is one. See docs/joining.md.
// Each function throws Error.
#pragma once

#include <array>
#include <string>

#include "formats/catalog_file/tree.h"

namespace ripplemap::catalog_file {

inline constexpr std::array<const char*, 8> kRuleFields = {"host", "unit", "container", "command",
                                                           "port", "name", "holds",     "longest_request"};

// Adds the rules that one entry or row stands for: one for each of its hosts and ports. `fields` has the text
// of some of kRuleFields, and `rule` has the rest.
void AddRules(const std::map<std::string, std::string>& fields, pb::Catalog::AdoptionRule rule,
              pb::Catalog& catalog);
Tree WriteRule(const pb::Catalog::AdoptionRule& rule);

// `text` is from DecodeText.
void ReadCmdb(const std::string& text, pb::Catalog& catalog);

}  // namespace ripplemap::catalog_file
