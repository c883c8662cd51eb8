#include "plumbing/rpc/rpc.h"

#include "plumbing/base/testing.h"
#include "plumbing/pki/authority.h"
#include "proto/etcd.grpc.pb.h"

namespace ripplemap {
namespace {
namespace wire = etcdserverpb;

// Tells agents their own name.
class Mirror final : public wire::KV::Service {
  grpc::Status Range(grpc::ServerContext* context, const wire::RangeRequest* /*request*/,
                     wire::RangeResponse* response) override {
    Identity caller;
    grpc::Status status = Authorize(*context, {Role::kAgent}, &caller);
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

TEST_F(Rpc, OnlyTheNamedServerCanAnswer) {
  EXPECT_EQ(Call(Dial(server_.address(), {Role::kCollector, "c2"}, agent_)), grpc::UNAVAILABLE);
  EXPECT_EQ(Call(Dial(server_.address(), {Role::kController, "c1"}, agent_)), grpc::UNAVAILABLE);
}

TEST_F(Rpc, RefusesAMessageOverTheLimit) {
  EXPECT_EQ(Call(Dial(server_.address(), collector_, agent_), kMaxMessageBytes), grpc::RESOURCE_EXHAUSTED);
}

TEST_F(Rpc, TwoServersCannotShareAPort) {
  Mirror second;
  EXPECT_THAT([&] { const RpcServer server(server_.address(), authority_.Issue(collector_), {&second}); },
              FailsWith("in use"));
}

}  // namespace
}  // namespace ripplemap
