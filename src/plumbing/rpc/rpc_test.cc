#include "plumbing/rpc/rpc.h"

#include <sys/resource.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "plumbing/base/acceptor.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/testing.h"
#include "plumbing/pki/authority.h"
#include "plumbing/pki/revocations.h"
#include "plumbing/rpc/watched_channel.h"
#include "proto/etcd.grpc.pb.h"

namespace ripplemap {
namespace {
namespace wire = etcdserverpb;
using boost::asio::ip::tcp;

// Tells agents their own name.
class Mirror final : public wire::KV::Service {
 public:
  std::atomic<int> calls = 0;

  grpc::Status Range(grpc::ServerContext* context, const wire::RangeRequest* /*request*/,
                     wire::RangeResponse* response) override {
    ++calls;
    Identity caller;
    grpc::Status status = Authorize(*context, {Role::kAgent, Role::kOperator}, &caller);
    response->add_kvs()->set_key(caller.name);
    return status;
  }
};

class Rpc : public testing::Test {
 protected:
  static grpc::StatusCode Call(const std::shared_ptr<grpc::Channel>& channel, size_t bytes = 0) {
    wire::RangeRequest request;
    request.mutable_key()->resize(bytes);
    wire::RangeResponse response;
    const grpc::Status status = wire::KV::Stub(channel).Range(Within(kMinute).get(), request, &response);
    if (status.ok()) {
      EXPECT_EQ(response.kvs(0).key(), "h1");
    }
    return status.error_code();
  }

  const Authority authority_;
  const Identity collector_{Role::kCollector, "c1"};
  const Credentials agent_ = authority_.Issue({Role::kAgent, "h1"});
  Mirror mirror_;
  const RpcServer server_{"127.0.0.1:0", authority_.Issue(collector_), {&mirror_}};
};

TEST_F(Rpc, TheServerKnowsItsCallersRoleAndName) {
  EXPECT_EQ(Call(Dial(server_.address(), collector_, agent_)), grpc::OK);
  EXPECT_EQ(Call(Dial(server_.address(), collector_, authority_.Issue({Role::kReader, "h1"}))),
            grpc::PERMISSION_DENIED);
}

TEST_F(Rpc, ACallerNeedsACertificateFromTheSameAuthority) {
  Credentials stranger = Authority().Issue({Role::kAgent, "h1"});
  stranger.authority = agent_.authority;
  EXPECT_EQ(Call(Dial(server_.address(), collector_, stranger)), grpc::UNAVAILABLE);
  EXPECT_EQ(Call(Dial(server_.address(), collector_, {.authority = agent_.authority})), grpc::UNAVAILABLE);
}

void Revoke(const Credentials& credentials) {
  RevocationList list;
  *list.Add() = RevocationOf(HolderOf(credentials.certificate).value_or(Holder()));
  KnownRevocations().Add(list);
}

TEST_F(Rpc, ARevokedKeyIsRefusedOnItsOpenConnectionAndAfterRenewalButItsReplacementIsNot) {
  const auto open = Dial(server_.address(), collector_, agent_);
  ASSERT_EQ(Call(open), grpc::OK);
  const Credentials replacement = authority_.Issue({Role::kAgent, "h1"});
  Revoke(agent_);
  Credentials renewed = agent_;
  renewed.certificate = authority_.Renew(agent_.certificate);
  EXPECT_EQ(Call(open), grpc::PERMISSION_DENIED);
  EXPECT_EQ(Call(Dial(server_.address(), collector_, renewed)), grpc::PERMISSION_DENIED);
  EXPECT_EQ(Call(Dial(server_.address(), collector_, replacement)), grpc::OK);
}

TEST_F(Rpc, ARevokedServerCannotAnswer) {
  const Identity leaked{Role::kCollector, "leaked"};
  const Credentials credentials = authority_.Issue(leaked);
  Mirror mirror;
  const RpcServer server("127.0.0.1:0", credentials, {&mirror});
  const auto open = Dial(server.address(), leaked, agent_);
  ASSERT_EQ(Call(open), grpc::OK);
  Revoke(credentials);
  EXPECT_EQ(Call(open), grpc::UNAVAILABLE);
  EXPECT_EQ(mirror.calls, 1);
  EXPECT_EQ(Call(Dial(server.address(), leaked, agent_)), grpc::UNAVAILABLE);
}

TEST_F(Rpc, AChannelToARevokedServerReachesItsReplacement) {
  const Identity rekeyed{Role::kCollector, "rekeyed"};
  const Credentials first = authority_.Issue(rekeyed);
  Mirror before;
  Mirror after;
  auto server = std::make_unique<RpcServer>("127.0.0.1:0", first, std::vector<grpc::Service*>{&before});
  const std::string address = server->address();
  const auto channel = Dial(address, rekeyed, agent_);
  ASSERT_EQ(Call(channel), grpc::OK);
  Revoke(first);
  server.reset();
  const RpcServer replacement(address, authority_.Issue(rekeyed), {&after});
  for (int i = 0; i < 200 && Call(channel) != grpc::OK; ++i) SleepFor(50 * kMillisecond);
  EXPECT_EQ(Call(channel), grpc::OK);
}

TEST_F(Rpc, AServerThatExpectsRevocationsObeysNoOperatorBeforeThem) {
  const Credentials leaked = authority_.Issue({Role::kOperator, "h1"});
  KnownRevocations().ExpectNews(kMinute);
  EXPECT_EQ(Call(Dial(server_.address(), collector_, agent_)), grpc::OK);
  const std::jthread news([&] {
    while (mirror_.calls < 2) SleepFor(10 * kMillisecond);
    Revoke(leaked);
    KnownRevocations().NoteCurrent();
  });
  EXPECT_EQ(Call(Dial(server_.address(), collector_, leaked)), grpc::PERMISSION_DENIED);
  EXPECT_EQ(Call(Dial(server_.address(), collector_, authority_.Issue({Role::kOperator, "h1"}))), grpc::OK);
}

TEST_F(Rpc, AServerNeedsACertificateFromTheSameAuthority) {
  Credentials stranger = Authority().Issue(collector_);
  stranger.authority = agent_.authority;
  Mirror mirror;
  const RpcServer server("127.0.0.1:0", stranger, {&mirror});
  EXPECT_EQ(Call(Dial(server.address(), collector_, agent_)), grpc::UNAVAILABLE);
}

TEST_F(Rpc, AServerThatAnybodyCanReachBelievesOnlyItsAuthority) {
  Mirror mirror;
  const RpcServer server("127.0.0.1:0", authority_.Issue(collector_), {&mirror}, {},
                         RpcServer::Callers::kAnybody);
  Credentials stranger = Authority().Issue({Role::kAgent, "h1"});
  stranger.authority = agent_.authority;
  EXPECT_EQ(Call(Dial(server.address(), collector_, agent_)), grpc::OK);
  EXPECT_EQ(Call(DialStranger(server.address())), grpc::PERMISSION_DENIED);
  EXPECT_EQ(Call(Dial(server.address(), collector_, stranger)), grpc::UNAVAILABLE);
}

TEST_F(Rpc, OnlyTheNamedServerCanAnswer) {
  EXPECT_EQ(Call(Dial(server_.address(), {Role::kCollector, "c2"}, agent_)), grpc::UNAVAILABLE);
  EXPECT_EQ(Call(Dial(server_.address(), {Role::kController, "c1"}, agent_)), grpc::UNAVAILABLE);
}

TEST_F(Rpc, RefusesAMessageOverTheLimit) {
  EXPECT_EQ(Call(Dial(server_.address(), collector_, agent_), kMaxMessageBytes), grpc::RESOURCE_EXHAUSTED);
}

TEST_F(Rpc, TakesConnectionsAgainAfterRunningOutOfDescriptors) {
  boost::asio::io_context io;
  tcp::socket client(io, tcp::v4());
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none = {.rlim_cur = 3, .rlim_max = usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  client.connect({boost::asio::ip::address_v4::loopback(), Endpoint::Parse(server_.address())->port});
  SleepFor(200 * kMillisecond);
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_EQ(Call(Dial(server_.address(), collector_, agent_)), grpc::OK);
}

class Watched : public Rpc {
 protected:
  // Makes a call that lasts until it is cancelled, or well longer than a server may be silent.
  grpc::StatusCode LongCall(const std::string& address) const {
    pb::Peer peer;
    peer.set_name(collector_.name);
    peer.set_address(address);
    return WatchedChannel(peer, Role::kCollector, agent_)
        .Call(*Within(kDialPatience + 2 * kSecond),
              [&](const auto&, auto* context) {
                context->set_wait_for_ready(true);
                wire::RangeResponse response;
                return wire::KV::Stub(Dial(mute_address_, collector_, agent_)).Range(context, {}, &response);
              })
        .error_code();
  }

  // As a frozen server's does, its kernel takes connections.
  const Acceptor mute_{{"127.0.0.1", 0}};
  const std::string mute_address_ = fmt::format("127.0.0.1:{}", mute_.port());
};

TEST_F(Watched, ACallEndsWhenItsServerIsSilent) { EXPECT_EQ(LongCall(mute_address_), grpc::UNAVAILABLE); }

TEST_F(Watched, ACallGoesOnWhileItsServerLivesThoughItsOwnConnectionIsBlocked) {
  EXPECT_EQ(LongCall(server_.address()), grpc::DEADLINE_EXCEEDED);
}

TEST_F(Rpc, ListeningOnEveryAddressCoversBothFamilies) {
  Mirror second;
  const RpcServer server("0.0.0.0:0", authority_.Issue(collector_), {&second});
  for (const char* host : {"127.0.0.1", "::1"}) {
    const Endpoint at = {host, Endpoint::Parse(server.address())->port};
    EXPECT_EQ(Call(Dial(at.ToString(), collector_, agent_)), grpc::OK) << host;
  }
}

TEST_F(Rpc, TwoServersCannotShareAPort) {
  Mirror second;
  EXPECT_THAT([&] { const RpcServer server(server_.address(), authority_.Issue(collector_), {&second}); },
              FailsWith("in use"));
}

}  // namespace
}  // namespace ripplemap
