// A LogCopier and its peers' CopyKeepers together.
#include <gmock/gmock.h>

#include "formats/netflow/ingest/log_copy.h"
#include "formats/netflow/ingest/sealer.h"
#include "formats/netflow/ingest/waiting_piece.h"
#include "formats/records/codec.h"
#include "roles/collector/exports/copy_keeper.h"
#include "roles/collector/exports/log_copier.h"
#include "roles/collector/testing/test_site.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Micros kGoneAfter = 30 * kSecond;

class LogCopies : public testing::Test {
 protected:
  struct Peer : pb::LogCopies::Service {
    grpc::Status Keep(grpc::ServerContext* context, const pb::LogNews* news, pb::LogCopyEnd* end) override {
      if (slow && !news->entries().empty()) SleepFor(kSecond);
      return keeper->Keep(context, news, end);
    }

    TemporaryFolder folder;
    Metrics metrics;
    std::optional<CopyKeeper> keeper;
    std::optional<RpcServer> server;
    std::atomic<bool> can_store = false;
    std::atomic<bool> slow = false;
  };

  LogCopies() {
    for (Peer& peer : peers_)
      peer.keeper.emplace(peer.folder.path(), SiteBadge(), kGoneAfter, clock_, peer.metrics);
    peers_[0].can_store = true;
    StartOnAnEmptyDisk();
  }

  // The servers go too, so that no call is left in flight.
  void Die() {
    copier_.reset();
    for (Peer& peer : peers_) peer.server.reset();
  }

  void StartOnAnEmptyDisk() {
    Die();
    log_.emplace(folder_.emplace().path(), metrics_);
    CopyPeers peers = {.can_store = [this](size_t peer) { return peers_[peer].can_store.load(); }};
    for (Peer& peer : peers_) {
      peer.server.emplace("127.0.0.1:0", authority_.Issue({Role::kCollector, "peer"}),
                          std::vector<grpc::Service*>{&peer});
      peers.links.push_back({.dial = [&] {
        return Dial(peer.server->address(), {Role::kCollector, "peer"},
                    authority_.Issue({Role::kCollector, "own"}), kMinute);
      }});
    }
    copier_.emplace(*log_, std::move(peers), metrics_);
  }

  // Returns once it is copied.
  netflow::Chain Take(uint16_t port) {
    netflow::WaitingPiece piece;
    piece.AddStart({Address::FromV4(1), Address::FromV4(2), port, 80}, Direction::kInbound, 0, 1, {});
    piece.Log(*log_, /*span=*/port, "host", /*boot=*/1, /*untimed=*/false, /*shows_answers=*/false);
    log_->Write();
    EXPECT_TRUE(Eventually([&] { return copier_->UncopiedRecords() == 0; }));
    return piece.chain();
  }

  bool HasCopy(size_t peer) const { return !is_empty(peers_[peer].folder.path()); }

  bool HasTheLastEntry(size_t peer) {
    return HasCopy(peer) &&
           netflow::LogCopy(fs::directory_iterator(peers_[peer].folder.path())->path()).end() ==
               log_->Taken().position;
  }

  // Reads of the log fail until a sealer has set the piece aside.
  void FailToSeal(const netflow::Chain& chain) {
    netflow::Drops drops(metrics_);
    netflow::Sealer sealer(*log_, drops);
    const fs::path file = folder_->path() / netflow::kLogFolder / netflow::LogFileName(0);
    rename(file, folder_->path() / "away");
    create_directory(file);
    sealer.Add({.chain = chain});
    for (int i = 0; i < 3; ++i) EXPECT_FALSE(sealer.SealSome([](const std::string&) {}));
    remove(file);
    rename(folder_->path() / "away", file);
  }

  // The ports of the flows that the peer stores now.
  std::vector<uint16_t> Stored(size_t peer) {
    std::vector<uint16_t> ports;
    const auto append = [&](const std::string& bytes, const auto& done) {
      const Batch batch = DecodeBatch(bytes);
      EXPECT_FALSE(batch.header.seal) << "detectors would pass over another collector's complete piece";
      for (const FlowRecord& flow : batch.flows) ports.push_back(flow.ends.client_port);
      done("");
    };
    peers_[peer].keeper->StoreOrphans(append, {});
    return ports;
  }

  std::vector<uint16_t> StoredAfterItsDeath(size_t peer) {
    Die();
    clock_.Advance(kGoneAfter);
    return Stored(peer);
  }

  Authority authority_;
  ManualClock clock_{0};
  std::array<Peer, 2> peers_;
  Metrics metrics_;
  std::optional<TemporaryFolder> folder_;
  std::optional<netflow::WaitingLog> log_;
  std::optional<LogCopier> copier_;
};

TEST_F(LogCopies, APeerStoresWhatWaitedOnAMachineThatStaysSilent) {
  Take(1);
  Take(2);
  EXPECT_THAT(Stored(0), IsEmpty());
  EXPECT_THAT(peers_[0].metrics.Problems(), IsEmpty());
  EXPECT_FALSE(HasCopy(1));
  Die();
  clock_.Advance(kGoneAfter - 1);
  EXPECT_THAT(Stored(0), IsEmpty());
  EXPECT_THAT(peers_[0].metrics.Problems(), SizeIs(1));
  clock_.Advance(1);
  EXPECT_THAT(Stored(0), ElementsAre(1, 2));
  EXPECT_THAT(peers_[0].metrics.Problems(), IsEmpty());
  EXPECT_FALSE(HasCopy(0));
}

TEST_F(LogCopies, APeerStoresAtOnceWhatAnEarlierRunLeft) {
  Take(1);
  StartOnAnEmptyDisk();
  Take(2);
  EXPECT_THAT(Stored(0), ElementsAre(1));
  EXPECT_THAT(StoredAfterItsDeath(0), ElementsAre(2));
}

TEST_F(LogCopies, WhatIsStoredLeavesTheCopy) {
  const std::array chains = {Take(1), Take(2)};
  log_->Release({&chains[0], 1});
  const netflow::Chain third = Take(3);
  log_->Release(std::array{chains[1], third});
  EXPECT_TRUE(Eventually([&] { return !HasCopy(0); }));
  Take(4);
  EXPECT_THAT(StoredAfterItsDeath(0), ElementsAre(4));
}

TEST_F(LogCopies, AnotherPeerGetsAllThatWaitsIfTheFirstFails) {
  Take(1);
  peers_[0].server.reset();
  peers_[1].can_store = true;
  Take(2);
  EXPECT_THAT(StoredAfterItsDeath(1), ElementsAre(1, 2));
}

TEST_F(LogCopies, AnotherPeerGetsAllThatWaitsIfTheFirstIsSlow) {
  Take(1);
  peers_[0].slow = true;
  peers_[1].can_store = true;
  Take(2);
  EXPECT_TRUE(Eventually([&] { return HasTheLastEntry(1); }));
  EXPECT_THAT(StoredAfterItsDeath(1), ElementsAre(1, 2));
}

TEST_F(LogCopies, TheOnlyPeerKeepsTheCopyThoughItIsSlow) {
  peers_[0].slow = true;
  Take(1);
  Take(2);
  EXPECT_THAT(StoredAfterItsDeath(0), ElementsAre(1, 2));
}

TEST_F(LogCopies, APeerStoresWhatARunningCollectorCannotRead) {
  for (const uint16_t port : {1, 2}) {
    FailToSeal(Take(port));
    std::vector<uint16_t> stored;
    ASSERT_TRUE(Eventually([&] { return !(stored = Stored(0)).empty(); }));
    EXPECT_THAT(stored, ElementsAre(port));
  }
  Take(3);
  EXPECT_THAT(Stored(0), IsEmpty());
  EXPECT_THAT(StoredAfterItsDeath(0), ElementsAre(3));
}

TEST_F(LogCopies, APeerThatHasLostItsCopyGetsItAgain) {
  Take(1);
  const TemporaryFolder lost;
  rename(fs::directory_iterator(peers_[0].folder.path())->path(), lost.path() / "copy");
  Take(2);
  EXPECT_THAT(StoredAfterItsDeath(0), ElementsAre(1, 2));
}

TEST_F(LogCopies, WhatAFailedDiskCannotTakeIsCopiedFromMemory) {
  remove(folder_->path() / netflow::kLogFolder);
  Take(1);
  Take(2);
  EXPECT_THAT(StoredAfterItsDeath(0), ElementsAre(1, 2));
}

}  // namespace
}  // namespace ripplemap
