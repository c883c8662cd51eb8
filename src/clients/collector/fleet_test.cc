#include <absl/synchronization/notification.h>
#include <gtest/gtest.h>

#include <atomic>
#include <future>

#include "clients/collector/fleet.h"
#include "clients/collector/site_client.h"
#include "formats/records/codec.h"
#include "plumbing/pki/authority.h"
#include "plumbing/rpc/rpc.h"
#include "proto/collector.grpc.pb.h"

namespace ripplemap {
namespace {

constexpr SpanId kSpanWithGap = 1000;  // nobody has h1's

// Holds every other piece. A read of span 0 lasts until it is released.
class Holder final : public pb::Collector::Service {
 public:
  Holder(const Authority& authority, const std::string& name, absl::Notification& begun,
         absl::Notification& released)
      : identity_{Role::kCollector, name},
        begun_(begun),
        released_(released),
        server_("127.0.0.1:0", authority.Issue(identity_), {this}),
        link_{.name = name,
              .channel = Dial(server_.address(), identity_, authority.Issue(identity_), kMinute),
              .patience = kMinute} {}

  grpc::Status Read(grpc::ServerContext*, const pb::ReadRequest* request,
                    grpc::ServerWriter<pb::ReadReply>* writer) override {
    ++reads;
    if (request->pieces(0).span() == 0 && !begun_.HasBeenNotified()) {
      begun_.Notify();
      released_.WaitForNotification();
    }
    pb::ReadReply reply;
    for (const pb::Piece& piece : request->pieces()) {
      if (piece.host() != "h1" || piece.span() != kSpanWithGap)
        reply.add_batches(EncodeBatch({.header = {{piece.span(), piece.host(), piece.boot()}}}));
    }
    writer->Write(reply);
    return grpc::Status::OK;
  }

  grpc::Status List(grpc::ServerContext*, const pb::ListRequest*, pb::Inventory* reply) override {
    if (slow) released_.WaitForNotificationWithTimeout(absl::Seconds(10));
    reply->set_caught_up(caught_up);
    return grpc::Status::OK;
  }

  const CollectorLink& link() const { return link_; }

  std::atomic<int> reads = 0;
  std::atomic<bool> slow = false;  // to list
  std::atomic<bool> caught_up = true;

 private:
  const Identity identity_;
  absl::Notification& begun_;
  absl::Notification& released_;
  RpcServer server_;
  const CollectorLink link_;
};

class TwoHolders : public testing::Test {
 protected:
  void Read(SpanId span, int host) {
    client_.ReadPiece({.id = {span, "h" + std::to_string(host), 1}, .holders = {{0, {0, 1}}}});
  }

  Authority authority_;
  absl::Notification begun_;
  absl::Notification released_;
  Holder first_{authority_, "first", begun_, released_};
  Holder second_{authority_, "second", begun_, released_};
  SiteClient client_{{first_.link(), second_.link()}};
};

TEST_F(TwoHolders, ShareTheReadsOfOneSpan) {
  for (int host = 0; host < 100; ++host) Read(1, host);
  EXPECT_GT(std::min<int>(first_.reads, second_.reads), 20);
}

TEST_F(TwoHolders, TheOneThatIsBusyIsSpared) {
  const auto long_read = std::async(std::launch::async, [&] { Read(0, 0); });
  begun_.WaitForNotification();
  const Holder& busy = first_.reads > 0 ? first_ : second_;
  for (SpanId span = 1; span <= 10; ++span) Read(span, 0);
  released_.Notify();
  EXPECT_EQ(busy.reads, 1);
}

TEST_F(TwoHolders, ManyPiecesTakeOneCallAndOneThatIsGoneSpoilsNoOther) {
  Fleet fleet({first_.link(), second_.link()});
  const auto fetch = [&](SpanId span) {
    const PieceCopies one = {.id = {span, "h1", 1}, .holders = {{0, {0, 1}}}};
    const PieceCopies other = {.id = {span, "h2", 1}, .holders = {{0, {0, 1}}}};
    return fleet.Fetch(std::array{&one, &other});
  };
  EXPECT_EQ(fetch(1)[0].batches.size(), 1);
  EXPECT_EQ(first_.reads + second_.reads, 1);
  const std::vector<Fleet::Fetched> fetched = fetch(kSpanWithGap);
  EXPECT_NE(fetched[0].failure, "");
  EXPECT_EQ(fetched[1].failure, "");
  EXPECT_EQ(fetched[1].batches.size(), 1);
}

TEST_F(TwoHolders, AListingGoesOnWithoutTheSlowOneUnlessTheOtherMayLackBatches) {
  second_.slow = true;
  EXPECT_EQ(client_.ListPromptly(1, 2, {}).unreachable, std::vector<std::string>{"second"});
  first_.caught_up = false;
  const auto release = std::async(std::launch::async, [&] {
    SleepFor(kSecond);
    released_.Notify();
  });
  EXPECT_TRUE(client_.ListPromptly(1, 2, {}).unreachable.empty());
}

}  // namespace
}  // namespace ripplemap
