// Reads the parts of a tree as people write them. Each function throws Error.
#pragma once

#include <functional>
#include <vector>

#include "formats/catalog_file/tree.h"

namespace ripplemap::catalog_file {

struct Field {
  std::string name;
  std::string alias;
  bool required;
  std::function<void(const Tree&)> read;
};

std::string Text(const Tree& value);
// A list's items; a single value is a list of one.
Tree Items(const Tree& value);
void ReadFields(const Tree& object, const std::vector<Field>& fields);
// Reads a list of entries, or a mapping from name to entry.
void ReadEntries(const Tree& entries, const std::function<void(const Tree&)>& read);

}  // namespace ripplemap::catalog_file
