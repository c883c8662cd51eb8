#include "roles/controller/archive/release.h"

#include <algorithm>

#include "plumbing/base/file.h"
#include "plumbing/tasks/in_parallel.h"
#include "questions/source/map_summary.h"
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

absl::flat_hash_set<std::string> EdgesOf(const pb::Map& map) {
  absl::flat_hash_set<std::string> edges;
  edges.reserve(map.edges_size());
  for (const pb::Edge& edge : map.edges()) edges.insert(edge.from() + '\0' + edge.to() + '\0' + edge.kind());
  return edges;
}

std::string AddBlob(pb::Blob blob, Draft& draft) { return draft.blobs.emplace_back(std::move(blob)).id(); }

void AddTests(std::vector<pb::TestRecord> tests, pb::Release& release, Draft& draft) {
  for (size_t first = 0; first < tests.size(); first += kTestsPerPack) {
    pb::Release::Pack& listed = *release.add_packs();
    pb::TestPack pack;
    for (size_t i = first; i < std::min(first + kTestsPerPack, tests.size()); ++i) {
      pb::Release::Test& entry = *listed.add_tests();
      entry.set_experiment(tests[i].experiment());
      entry.set_from(tests[i].from());
      entry.set_to(tests[i].to());
      *pack.add_tests() = std::move(tests[i]);
    }
    listed.set_blob(AddBlob(MakeBlob(kTestsBlob, pack.SerializeAsString()), draft));
  }
}

}  // namespace

ReleaseWriter::ReleaseWriter(const pb::Map& newest) : edges_(EdgesOf(newest)) {}

void ReleaseWriter::Append(std::optional<pb::Map> map, std::vector<pb::TestRecord> tests, Draft& draft) {
  pb::Release release;
  release.set_previous(draft.head.release());
  if (map) {
    map->set_version(draft.head.version() + 1);
    if (!map->has_published()) *map->mutable_published() = draft.head.written();
    *release.mutable_summary() = Summarize(*map);
    draft.head.set_version(map->version());
    *draft.head.mutable_summary() = SummarizeMap(*map);
    *release.mutable_map() = AddMap(*std::move(map), draft);
    *draft.head.mutable_map() = release.map();
  }
  AddTests(std::move(tests), release, draft);
  draft.head.set_release(AddBlob(MakeBlob(kReleaseBlob, release.SerializeAsString()), draft));
}

pb::VersionSummary ReleaseWriter::Summarize(const pb::Map& map) {
  absl::flat_hash_set<std::string> edges = EdgesOf(map);
  const size_t kept =
      std::ranges::count_if(edges, [&](const std::string& edge) { return edges_.contains(edge); });
  pb::VersionSummary summary;
  summary.set_version(map.version());
  *summary.mutable_published() = map.published();
  summary.set_edges(edges.size());
  summary.set_added(edges.size() - kept);
  summary.set_removed(edges_.size() - kept);
  summary.set_unresolved(map.unresolved_size());
  edges_ = std::move(edges);
  return summary;
}

pb::StoredMap ReleaseWriter::AddMap(pb::Map map, Draft& draft) {
  std::string plain = EncodeMap(std::move(map));
  pb::StoredMap stored;
  if (bytes_since_base_ < kDifferencesPerBase * base_bytes_) {
    stored.set_base(base_id_);
    stored.set_blob(AddBlob(MakeBlob(kMapBlob, plain, base_plain_), draft));
    bytes_since_base_ += draft.blobs.back().data().size();
    return stored;
  }
  base_id_ = AddBlob(MakeBlob(kMapBlob, plain), draft);
  base_plain_ = std::move(plain);
  base_bytes_ = draft.blobs.back().data().size();
  bytes_since_base_ = 0;
  stored.set_blob(base_id_);
  return stored;
}

void AddState(std::string_view state, Draft& draft) {
  std::vector<pb::Blob> pieces((state.size() + kStatePieceBytes - 1) / kStatePieceBytes);
  InParallel(pieces.size(), kPackingThreads, [&](size_t i) {
    pieces[i] = MakeBlob(kStateBlob, state.substr(i * kStatePieceBytes, kStatePieceBytes));
  });
  draft.head.clear_state();
  for (pb::Blob& piece : pieces) draft.head.add_state(AddBlob(std::move(piece), draft));
}

std::string ReadState(Archive& archive, const pb::Head& head) {
  std::string state;
  for (const std::string& id : head.state()) state += Unpack(archive.Read(id).data());
  return state;
}

pb::Map ReadMap(Archive& archive, const pb::StoredMap& stored) {
  const std::string base = stored.base().empty() ? "" : Unpack(archive.Read(stored.base()).data());
  return DecodeMap(Unpack(archive.Read(stored.blob()).data(), base));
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
  if (release.has_map()) ids.push_back(release.map().blob());
  for (const pb::Release::Pack& pack : release.packs()) ids.push_back(pack.blob());
  return ids;
}

}  // namespace ripplemap::controller
