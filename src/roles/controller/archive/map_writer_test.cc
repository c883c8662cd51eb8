#include "roles/controller/archive/map_writer.h"

#include <random>

#include "plumbing/base/testing.h"
#include "questions/client/map_files.h"
#include "questions/source/map_layers.h"
#include "questions/source/packing.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/release.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

constexpr uint64_t kSections = 500;

class Layers : public testing::Test {
 protected:
  Layers() {
    for (uint64_t key = 0; key < kSections; ++key) Change(key);
    Commit();
    whole_bytes_ = std::exchange(written_bytes_, 0);
  }

  // Now and then it leaves the section empty.
  void Change(uint64_t key) {
    std::vector<std::string> callees(random_() % 4);
    for (std::string& callee : callees) callee = std::to_string(random_());
    writer_.Set(key, expected_[key] = MapOfCalls(callees));
  }

  pb::StoredMap Commit() {
    std::vector<pb::Blob> blobs;
    const pb::VersionSummary changes = writer_.Commit(blobs);
    edges_ += static_cast<int>(changes.added() - changes.removed());
    for (const pb::Blob& blob : blobs) written_bytes_ += Unpack(blob.data()).size();
    pb::StoredMap stored;
    *stored.add_parts() = writer_.part();
    stored.set_catalog(blobs.emplace_back(MakeBlob(kMapBlob, "")).id());
    archive_.Write(blobs);
    return stored;
  }

  void ExpectRight(const pb::Map& map) {
    pb::Map whole;
    for (const auto& [key, section] : expected_) whole.MergeFrom(section);
    whole.mutable_catalog();
    whole.mutable_published();
    ASSERT_EQ(map.SerializeAsString(), whole.SerializeAsString());
    ASSERT_EQ(edges_, whole.edges_size());
    ASSERT_EQ(writer_.Summary().calls(), whole.edges_size());
  }

  std::mt19937 random_{1};
  FakeMachines machines_{{"east"}};
  Archive archive_{machines_.members, &machines_[0]};
  MapWriter writer_;
  std::map<uint64_t, pb::Map> expected_;
  int edges_ = 0;
  size_t whole_bytes_ = 0;
  size_t written_bytes_ = 0;
};

TEST_F(Layers, EveryVersionIsRightAndHasFewFilesThroughRestarts) {
  for (int version = 0; version < 150; ++version) {
    for (size_t left = version % 10 == 0 ? 200 : random_() % 5; left > 0; --left)
      Change(random_() % kSections);
    const pb::StoredMap stored = Commit();
    ASSERT_LE(stored.parts(0).layers_size(), MapWriter::kMostLayers);
    ASSERT_NO_FATAL_FAILURE(ExpectRight(ReadMap(archive_, stored)));
    if (version % 7 == 0) writer_ = MapWriter(archive_, stored.parts(0));
  }
}

TEST_F(Layers, ChangingEverySectionInTurnWritesAFewWholeMaps) {
  for (uint64_t key = 0; key < kSections; ++key) {
    Change(key);
    Commit();
  }
  EXPECT_LT(written_bytes_, 8 * whole_bytes_);
}

TEST_F(Layers, ASectionThatIsTheSameIsNotWrittenAgain) {
  for (const auto& [key, section] : expected_) writer_.Set(key, section);
  Commit();
  EXPECT_EQ(written_bytes_, 0);
}

TEST_F(Layers, AClientFetchesOnlyTheNewLayer) {
  MapFiles client;
  for (const size_t fetched : {2, 1, 1}) {
    pb::MapReply reply;
    *reply.mutable_stored() = Commit();
    const pb::MapRequest request = client.RequestFor(kNewestVersion);
    for (const std::string& id : FilesOf(reply.stored())) {
      if (std::ranges::count(request.files_held(), id) == 0)
        (*reply.mutable_files())[id] = archive_.Read(id).data();
    }
    EXPECT_EQ(reply.files().size(), fetched);
    ExpectRight(*client.Take(reply));
    writer_.Set(0, expected_[0] = MapOfCalls({std::to_string(random_())}));
  }
}

TEST(Layer, InANewerFormatIsRefused) {
  pb::MapLayer layer;
  layer.set_format(kLayerFormat + 1);
  EXPECT_THAT([&] { UnpackLayer(Pack(layer.SerializeAsString())); }, FailsWith("in format 2"));
}

}  // namespace
}  // namespace ripplemap::controller
