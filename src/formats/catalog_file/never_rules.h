// The rules of what should never happen, which stand in a catalog file. See docs/monitoring.md.
#pragma once

#include "formats/catalog_file/tree.h"

namespace ripplemap {

// In a rule's lists, it stands for every client or server that is no service.
inline constexpr const char* kOutsideSelector = "(outside)";
inline constexpr int kMostNeverRules = 200;

// Throws Error if the rule makes no sense on any map.
void CheckNeverRule(const pb::Catalog::NeverRule& rule);

namespace catalog_file {

// Adds one. Throws Error.
void ReadNeverRule(const Tree& entry, pb::Catalog& catalog);
Tree WriteNeverRule(const pb::Catalog::NeverRule& rule);

}  // namespace catalog_file
}  // namespace ripplemap
