#include "roles/controller/archive/release.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <tuple>

#include "plumbing/base/file.h"
#include "plumbing/tasks/in_parallel.h"
#include "questions/source/map_assembler.h"
#include "questions/source/map_layers.h"
#include "questions/source/packing.h"
#include "questions/source/tidy_entries.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/map_codec.h"

namespace ripplemap::controller {
namespace {

constexpr size_t kTestsPerPack = 256;
constexpr size_t kStatePieceBytes = 4 * kMebibyte;
constexpr size_t kPackingThreads = 4;
// So many releases in a row may be lost without cutting the chain.
constexpr int kSpareLinks = 4;

using EdgeName = std::tuple<std::string_view, std::string_view, std::string_view>;

EdgeName NameOf(const pb::Edge& edge) { return {edge.from(), edge.kind(), edge.to()}; }

std::string AddBlob(pb::Blob blob, std::vector<pb::Blob>& blobs) {
  return blobs.emplace_back(std::move(blob)).id();
}

}  // namespace

pb::VersionSummary CompareEdges(const pb::Map& before, const pb::Map& after) {
  absl::flat_hash_set<EdgeName> old;
  for (const pb::Edge& edge : before.edges()) old.insert(NameOf(edge));
  const auto kept =
      std::ranges::count_if(after.edges(), [&](const auto& edge) { return old.contains(NameOf(edge)); });
  pb::VersionSummary changes;
  changes.set_added(after.edges_size() - kept);
  changes.set_removed(before.edges_size() - kept);
  return changes;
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

pb::Release LinksTo(const pb::Head& head) {
  pb::Release release;
  release.set_previous(head.release());
  *release.mutable_earlier() = head.earlier_releases();
  return release;
}

void AppendRelease(const std::optional<pb::VersionSummary>& changes, Packs packs, Draft& draft) {
  pb::Head& head = draft.head;
  pb::Release release = LinksTo(head);
  head.clear_earlier_releases();
  if (!release.previous().empty()) head.add_earlier_releases(release.previous());
  for (const std::string& id : release.earlier()) {
    if (head.earlier_releases_size() < kSpareLinks) head.add_earlier_releases(id);
  }
  release.set_ran_us(head.ran_us());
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
    summary.set_edges(head.summary().calls() + head.summary().depends() + head.summary().reaches() +
                      head.summary().precedes());
    summary.set_unresolved(head.summary().unresolved());
    *release.mutable_map() = head.map();
  }
  head.set_release(AddBlob(MakeBlob(kReleaseBlob, release.SerializeAsString()), draft.blobs));
}

std::string ReadPieces(Archive& archive, const google::protobuf::RepeatedPtrField<std::string>& ids) {
  std::vector<std::string> pieces(ids.size());
  InParallel(pieces.size(), kPackingThreads,
             [&](size_t i) { pieces[i] = Unpack(archive.Read(ids[static_cast<int>(i)]).data()); });
  return absl::StrJoin(pieces, "");
}

std::vector<std::string> ReadState(Archive& archive, const pb::SavedShard& shard) {
  std::vector<std::string> all = {ReadPieces(archive, shard.state())};
  for (const std::string& id : shard.changes()) all.push_back(Unpack(archive.Read(id).data()));
  return all;
}

std::shared_ptr<const pb::Map> ReadMap(Archive& archive, const pb::StoredMap& stored,
                                       MapAssembler& assembler) {
  if (stored.parts().empty()) return std::make_shared<const pb::Map>(ReadMap(archive, stored));
  return assembler.Assemble(
      stored, [&](const std::string& id) { return std::move(*archive.Read(id).mutable_data()); });
}

pb::Map ReadMap(Archive& archive, const pb::StoredMap& stored) {
  if (MapAssembler assembler; !stored.parts().empty()) return *ReadMap(archive, stored, assembler);
  const std::string base = stored.base().empty() ? "" : Unpack(archive.Read(stored.base()).data());
  pb::Map map = DecodeMap(Unpack(archive.Read(stored.blob()).data(), base));
  TidyEntries(map);
  if (stored.version() > 0) {
    map.set_version(stored.version());
    *map.mutable_published() = stored.published();
  }
  if (stored.has_unread_since()) *map.mutable_unread_since() = stored.unread_since();
  return map;
}

pb::Map ReadNewestMap(Archive& archive, const pb::Head& head) {
  return head.has_map() ? ReadMap(archive, head.map()) : pb::Map();
}

pb::Release ReadRelease(Archive& archive, const std::string& id) {
  return UnpackMessage<pb::Release>(archive.Read(id).data());
}

std::vector<pb::TestRecord> ReadTests(Archive& archive, std::span<const std::string> packs,
                                      const std::function<bool(const pb::TestRecord&)>& passes) {
  std::vector<std::vector<pb::TestRecord>> by_pack(packs.size());
  InParallel(packs.size(), kPackingThreads, [&](size_t i) {
    auto pack = UnpackMessage<pb::TestPack>(archive.Read(packs[i]).data());
    for (pb::TestRecord& test : *pack.mutable_tests()) {
      if (passes(test)) by_pack[i].push_back(std::move(test));
    }
  });
  std::vector<pb::TestRecord> tests;
  for (std::vector<pb::TestRecord>& some : by_pack) std::ranges::move(some, std::back_inserter(tests));
  return tests;
}

pb::Catalog ReadCatalog(Archive& archive, const std::string& id) {
  return UnpackMessage<pb::Catalog>(archive.Read(id).data());
}

std::vector<std::string> BlobsOf(const pb::Release& release) {
  std::vector<std::string> ids = FilesOf(release.map());
  for (const pb::Release::Pack& pack : release.packs()) ids.push_back(pack.blob());
  return ids;
}

}  // namespace ripplemap::controller
