#include "roles/cluster/join.h"

#include "plumbing/base/file.h"
#include "plumbing/base/testing.h"
#include "plumbing/pki/authority.h"
#include "plumbing/rpc/rpc.h"
#include "proto/membership.grpc.pb.h"

namespace ripplemap {
namespace {

class JoinPort final : public pb::Membership::Service {
 public:
  explicit JoinPort(std::string authorities) : authorities_(std::move(authorities)) {}

  grpc::Status GetAuthority(grpc::ServerContext*, const google::protobuf::Empty*,
                            pb::AuthorityCertificate* reply) override {
    reply->set_pem(authorities_);
    return grpc::Status::OK;
  }
  grpc::Status Join(grpc::ServerContext*, const pb::JoinRequest*, pb::JoinReply*) override {
    return {grpc::INVALID_ARGUMENT, "it got the token"};
  }

 private:
  const std::string authorities_;
};

TEST(Join, ShowsItsTokenOnlyToAServerOfThePinnedAuthority) {
  const Authority pinned;
  const Authority other("other");
  const auto join_at_server_of = [&](const Authority& authority) {
    JoinPort port(pinned.certificate() + other.certificate());
    const RpcServer server("127.0.0.1:0", authority.Issue({Role::kController, "c"}), {&port}, {},
                           RpcServer::Callers::kAnybody);
    pb::JoinToken token;
    token.set_pin(KeyDigest(pinned.certificate()));
    token.set_seal(pinned.Seal(""));
    token.add_controllers(server.address());
    const TemporaryFolder folder;
    JoinCluster({.folder = folder.path(), .patience = 0, .token = FormatJoinToken(token), .name = "web"});
  };
  EXPECT_THAT([&] { join_at_server_of(pinned); }, FailsWith("it got the token"));
  EXPECT_THAT([&] { join_at_server_of(other); }, FailsWith("no controller can let this host join"));
}

}  // namespace
}  // namespace ripplemap
