// How maps, tests and the mapper's state become blobs, and back.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "proto/map.pb.h"
#include "questions/source/map_assembler.h"
#include "roles/controller/archive/archive.h"

namespace ripplemap::controller {

// A head and the new blobs that it leads to.
struct Draft {
  pb::Head head;
  std::vector<pb::Blob> blobs;
};

// Sets only `added` and `removed`.
pb::VersionSummary CompareEdges(const pb::Map& before, const pb::Map& after);

using Packs = google::protobuf::RepeatedPtrField<pb::Release::Pack>;

// Each appends to `blobs`, and returns what leads to them.
Packs AddTests(std::vector<pb::TestRecord> tests, std::vector<pb::Blob>& blobs);
google::protobuf::RepeatedPtrField<std::string> AddState(std::string_view state,
                                                         std::vector<pb::Blob>& blobs);

// A release with nothing but the links that the head's next one has.
pb::Release LinksTo(const pb::Head& head);
// Adds a release to the draft's chain, with the packs. With `changes` it also makes a version, numbered after
// the draft's, of the map and the summary that the draft's head now has.
void AppendRelease(const std::optional<pb::VersionSummary>& changes, Packs packs, Draft& draft);

// Each throws as Archive::Read does.
// The mapper's state, and then each of its changes.
std::vector<std::string> ReadState(Archive& archive, const pb::SavedShard& shard);
pb::Map ReadMap(Archive& archive, const pb::StoredMap& stored);
std::shared_ptr<const pb::Map> ReadMap(Archive& archive, const pb::StoredMap& stored,
                                       MapAssembler& assembler);
// An empty map if the head has no version yet.
pb::Map ReadNewestMap(Archive& archive, const pb::Head& head);
// What AddState() was given.
std::string ReadPieces(Archive& archive, const google::protobuf::RepeatedPtrField<std::string>& ids);
pb::Release ReadRelease(Archive& archive, const std::string& id);
// Those of the packs' tests that pass, in order. `passes` is called from several threads.
std::vector<pb::TestRecord> ReadTests(Archive& archive, std::span<const std::string> packs,
                                      const std::function<bool(const pb::TestRecord&)>& passes);
pb::Catalog ReadCatalog(Archive& archive, const std::string& id);

// The blobs that a release leads to, apart from releases. Earlier ones may lead to some of them too.
std::vector<std::string> BlobsOf(const pb::Release& release);

}  // namespace ripplemap::controller
