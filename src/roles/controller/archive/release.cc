#include "roles/controller/archive/release.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "engine/mapper/shards.h"
#include "plumbing/base/file.h"
#include "plumbing/tasks/in_parallel.h"
#include "questions/source/packing.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/map_codec.h"

namespace ripplemap::controller {
namespace {

constexpr size_t kTestsPerPack = 256;
constexpr size_t kStatePieceBytes = 4 * kMebibyte;
constexpr size_t kPackingThreads = 4;
// A new whole map is stored once the differences from the last add up to this many times its size.
constexpr size_t kDifferencesPerBase = 4;

auto EdgesOf(const pb::Map& map) {
  absl::flat_hash_set<std::pair<size_t, size_t>> edges;
  edges.reserve(map.edges_size());
  for (const pb::Edge& edge : map.edges())
    edges.emplace(absl::HashOf(edge.from(), edge.kind()), absl::HashOf(edge.to()));
  return edges;
}

std::string AddBlob(pb::Blob blob, std::vector<pb::Blob>& blobs) {
  return blobs.emplace_back(std::move(blob)).id();
}

pb::Map ReadOneMap(Archive& archive, const pb::StoredMap& stored) {
  const std::string base = stored.base().empty() ? "" : Unpack(archive.Read(stored.base()).data());
  return DecodeMap(Unpack(archive.Read(stored.blob()).data(), base));
}

pb::Map ReadParts(Archive& archive, const pb::StoredMap& stored) {
  std::vector<pb::Map> parts(stored.parts_size());
  InParallel(parts.size(), kPackingThreads,
             [&](size_t i) { parts[i] = ReadOneMap(archive, stored.parts(static_cast<int>(i))); });
  pb::Map map = MergeMaps(std::move(parts));
  *map.mutable_catalog() = ReadCatalog(archive, stored.catalog());
  return map;
}

}  // namespace

EdgeCounter::EdgeCounter(const pb::Map& map) : edges_(EdgesOf(map)) {}

pb::VersionSummary EdgeCounter::Advance(const pb::Map& next) {
  const auto before = std::exchange(edges_, EdgesOf(next));
  const size_t kept = std::ranges::count_if(edges_, [&](const auto& edge) { return before.contains(edge); });
  pb::VersionSummary changes;
  changes.set_added(edges_.size() - kept);
  changes.set_removed(before.size() - kept);
  return changes;
}

pb::StoredMap MapWriter::Add(pb::Map map, std::vector<pb::Blob>& blobs) {
  std::string plain = EncodeMap(std::move(map));
  pb::StoredMap stored;
  if (bytes_since_base_ < kDifferencesPerBase * base_bytes_) {
    stored.set_base(base_id_);
    stored.set_blob(AddBlob(MakeBlob(kMapBlob, plain, base_plain_), blobs));
    bytes_since_base_ += blobs.back().data().size();
    return stored;
  }
  base_id_ = AddBlob(MakeBlob(kMapBlob, plain), blobs);
  base_plain_ = std::move(plain);
  base_bytes_ = blobs.back().data().size();
  bytes_since_base_ = 0;
  stored.set_blob(base_id_);
  return stored;
}

Packs AddTests(std::vector<pb::TestRecord> tests, std::vector<pb::Blob>& blobs) {
  Packs packs;
  for (size_t first = 0; first < tests.size(); first += kTestsPerPack) {
    pb::Release::Pack& listed = *packs.Add();
    pb::TestPack pack;
    for (size_t i = first; i < std::min(first + kTestsPerPack, tests.size()); ++i) {
      pb::Release::Test& entry = *listed.add_tests();
      entry.set_experiment(tests[i].experiment());
      entry.set_from(tests[i].from());
      entry.set_to(tests[i].to());
      *pack.add_tests() = std::move(tests[i]);
    }
    listed.set_blob(AddBlob(MakeBlob(kTestsBlob, pack.SerializeAsString()), blobs));
  }
  return packs;
}

google::protobuf::RepeatedPtrField<std::string> AddState(std::string_view state,
                                                         std::vector<pb::Blob>& blobs) {
  std::vector<pb::Blob> pieces((state.size() + kStatePieceBytes - 1) / kStatePieceBytes);
  InParallel(pieces.size(), kPackingThreads, [&](size_t i) {
    pieces[i] = MakeBlob(kStateBlob, state.substr(i * kStatePieceBytes, kStatePieceBytes));
  });
  google::protobuf::RepeatedPtrField<std::string> ids;
  for (pb::Blob& piece : pieces) ids.Add(AddBlob(std::move(piece), blobs));
  return ids;
}

void AppendRelease(const std::optional<pb::VersionSummary>& changes, Packs packs, Draft& draft) {
  pb::Head& head = draft.head;
  pb::Release release;
  release.set_previous(head.release());
  *release.mutable_packs() = std::move(packs);
  if (changes) {
    head.set_version(head.version() + 1);
    pb::VersionSummary& summary = *release.mutable_summary() = *changes;
    const auto stamp = [&](auto& message) {
      message.set_version(head.version());
      *message.mutable_published() = head.written();
    };
    stamp(summary);
    stamp(*head.mutable_summary());
    stamp(*head.mutable_map());
    summary.set_edges(head.summary().calls() + head.summary().reaches() + head.summary().precedes());
    summary.set_unresolved(head.summary().unresolved());
    *release.mutable_map() = head.map();
  }
  head.set_release(AddBlob(MakeBlob(kReleaseBlob, release.SerializeAsString()), draft.blobs));
}

std::string ReadState(Archive& archive, const pb::SavedShard& shard) {
  std::string state;
  for (const std::string& id : shard.state()) state += Unpack(archive.Read(id).data());
  return state;
}

pb::Map ReadMap(Archive& archive, const pb::StoredMap& stored) {
  pb::Map map = stored.parts().empty() ? ReadOneMap(archive, stored) : ReadParts(archive, stored);
  if (stored.version() > 0) {
    map.set_version(stored.version());
    *map.mutable_published() = stored.published();
  }
  return map;
}

pb::Map ReadNewestMap(Archive& archive, const pb::Head& head) {
  return head.has_map() ? ReadMap(archive, head.map()) : pb::Map();
}

pb::Release ReadRelease(Archive& archive, const std::string& id) {
  return UnpackMessage<pb::Release>(archive.Read(id).data());
}

pb::Catalog ReadCatalog(Archive& archive, const std::string& id) {
  return UnpackMessage<pb::Catalog>(archive.Read(id).data());
}

std::vector<std::string> BlobsOf(const pb::Release& release) {
  std::vector<std::string> ids;
  const auto add = [&](const pb::StoredMap& map) {
    for (const std::string& id : {map.base(), map.blob(), map.catalog()}) {
      if (!id.empty()) ids.push_back(id);
    }
  };
  add(release.map());
  for (const pb::StoredMap& part : release.map().parts()) add(part);
  for (const pb::Release::Pack& pack : release.packs()) ids.push_back(pack.blob());
  return ids;
}

}  // namespace ripplemap::controller
