#pragma once

#include "engine/catalog/lease_book.h"
#include "questions/source/map_layers.h"
#include "questions/source/packing.h"

namespace ripplemap {

// Those that were stored with a version of the map.
inline LeaseBook ReadLeases(const pb::StoredMap& stored, const FileReader& read, const Catalog& catalog) {
  LeaseBook book(catalog);
  for (const std::string& id : stored.leases()) book.Apply(UnpackMessage<pb::Leases>(read(id)));
  return book;
}

}  // namespace ripplemap
