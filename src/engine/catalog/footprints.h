// The catalog's memory of which programs each adopted service has been. See docs/identity.md.
#pragma once

#include <map>
#include <set>
#include <string>

#include "proto/catalog.pb.h"

namespace ripplemap {

// As Catalog.Traces.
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

// As Catalog.Footprint, on one host.
struct Footprint {
  struct Key {
    std::string service;
    std::string unit;
    std::string container;
    friend auto operator<=>(const Key&, const Key&) = default;
  };

  Traces traces;
  std::set<std::string> former_names;
  std::set<std::string> possible_names;
  std::set<std::string> elders;

  void Add(Footprint more);
  friend bool operator==(const Footprint&, const Footprint&) = default;
};

using HostFootprints = std::map<Footprint::Key, Footprint>;
using Footprints = std::map<std::string, HostFootprints>;  // by host

Footprints FootprintsIn(const pb::Catalog& catalog);
// Returns whether `footprints` has grown.
bool AddFootprints(const HostFootprints& more, HostFootprints& footprints);
// Replaces those of every entry. Any of a service that has no entry are left out.
void SetFootprints(const Footprints& footprints, pb::Catalog& catalog);
// A service that only `other` has gets a retired entry. The version stays as it is.
void AddFootprints(const pb::Catalog& other, pb::Catalog& catalog);

}  // namespace ripplemap
