// For tests only.
#pragma once

#include "plumbing/base/testing.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/history.h"
#include "roles/controller/archive/keeper.h"
#include "roles/controller/archive/map_writer.h"
#include "roles/controller/archive/release.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller::chain_fixture {

inline constexpr size_t kPerVolume = 4;

inline std::vector<std::string> Experiments(const std::vector<pb::TestRecord>& tests) {
  std::vector<std::string> experiments(tests.size());
  std::ranges::transform(tests, experiments.begin(), &pb::TestRecord::experiment);
  return experiments;
}

// A chain of releases, written to every machine that is up.
class Chain : public testing::Test {
 protected:
  void Release(std::optional<pb::Map> map, std::vector<pb::TestRecord> tests = {}) {
    Draft draft{.head = head_};
    draft.head.set_sequence(head_.sequence() + 1);
    std::optional<pb::VersionSummary> changes;
    if (map) {
      writer_.Set(0, *map);
      changes = writer_.Commit(draft.blobs);
      draft.head.clear_map();
      *draft.head.mutable_map()->add_parts() = writer_.part();
      draft.head.mutable_map()->set_catalog(
          draft.blobs.emplace_back(MakeBlob(kMapBlob, catalog_.SerializeAsString())).id());
    }
    AppendRelease(changes, AddTests(std::move(tests), draft.blobs), draft);
    // As formats 1 and 2 had it.
    *draft.head.mutable_state() = AddState(fmt::format("state {}", draft.head.sequence()), draft.blobs);
    draft.head.set_state_catalog(draft.blobs.emplace_back(MakeBlob(kCatalogBlob, "of the state")).id());
    Archive(machines_.members, nullptr).Write(std::move(draft.blobs));
    head_ = draft.head;
  }

  void ReleaseVersions(int count) {
    std::vector<std::string> callees;
    for (int i = 0; i < count; ++i) {
      callees.push_back(std::to_string(i));
      Release(MapOfCalls(callees), {TestOf("e-" + callees.back(), callees.back())});
    }
  }

  Keeper::Progress Repair(size_t machine) {
    const auto replica = machines_[machine].replica();
    Archive archive(machines_.members, replica.get());
    History history(archive);
    return Keeper(*replica, archive, history, ManualClock()).Step(head_, {});
  }

  void Lose(const std::string& id) {
    for (size_t i = 0; i < 3; ++i) machines_[i].disk.Remove(id);
  }

  // Whether the machine could serve everything alone.
  void ExpectWhole(size_t machine) {
    Archive alone({}, &machines_[machine]);
    for (const std::string& id : History(alone).Blobs(head_)) EXPECT_NO_THROW(alone.Read(id));
    EXPECT_EQ(ReadState(alone, ShardsOf(head_).at(0)).at(0), fmt::format("state {}", head_.sequence()));
  }

  FakeMachines machines_;
  Archive archive_{machines_.members, &machines_[0]};
  MemoryDisk index_;
  History history_{archive_, &index_, kPerVolume};
  MapWriter writer_;
  pb::Catalog catalog_;
  pb::Head head_;
};

}  // namespace ripplemap::controller::chain_fixture
