#pragma once

#include <set>
#include <string>

#include "proto/catalog.pb.h"

namespace ripplemap {

// All that an exemption may know a running program by, as in Catalog.Traces.
struct Traces {
  std::set<std::string> units;
  std::set<std::string> containers;
  std::set<std::string> commands;
  std::set<uint32_t> ports;

  static Traces Of(const pb::Catalog::Traces& message);
  pb::Catalog::Traces ToMessage() const;
  void Add(Traces more);
  friend bool operator==(const Traces&, const Traces&) = default;
};

}  // namespace ripplemap
