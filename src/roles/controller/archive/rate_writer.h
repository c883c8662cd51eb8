#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "proto/map.pb.h"
#include "roles/controller/archive/archive.h"

namespace ripplemap::controller {

// Stores the rates of one shard's sections that have moved since a version last drew them. They take one blob
// of the kind that is deleted once no head names it. Not thread-safe.
class RateWriter {
 public:
  RateWriter() = default;
  // Carries on from a stored blob, if one is named. Throws as Archive::Read does.
  RateWriter(Archive& archive, std::string blob);

  void Set(uint64_t key, const pb::Map& section);
  // For a section that a version has drawn again.
  void Erase(uint64_t key) { changed_ |= sections_.erase(key) > 0; }
  // A section's moved rates, as a serialized pb::Map, or "" if it has none.
  std::string_view Of(uint64_t key) const;
  // Appends a blob if the rates have changed. Returns the one that has them, or "" if there are none.
  std::string Commit(std::vector<pb::Blob>& blobs);

 private:
  std::map<uint64_t, std::string> sections_;
  std::string blob_;
  bool changed_ = false;
};

// The head's version, with the files of the rates that have moved since.
pb::StoredMap WithCurrentRates(const pb::Head& head);
// The same as a reader gets it, which says so if the head has stopped moving.
pb::StoredMap CurrentMapAt(const pb::Head& head, Micros now);
// As in pb::VersionList.
std::string RatesId(const pb::Head& head, Micros now);

}  // namespace ripplemap::controller
