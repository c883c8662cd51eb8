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
  grpc::Status Join(grpc::ServerContext*, const pb::JoinRequest* request, pb::JoinReply*) override {
    if (KeyIn(request->key_request()) == KeyIn(KeyRequest(revoked_key_)))
      return {grpc::INVALID_ARGUMENT, "this key of web is revoked"};
    return {grpc::INVALID_ARGUMENT, "it got the token"};
  }
  const std::string& revoked_key() const { return revoked_key_; }

 private:
  static std::string KeyIn(const std::string& request) {
    return KeyDigest(Authority().Certify({{Role::kAgent, "web"}}, request, kHour));
  }

  const std::string authorities_;
  const std::string revoked_key_ = NewKey();
};

void JoinAt(JoinPort& port, const Authority& signer, const Authority& pinned,
            const std::filesystem::path& folder) {
  const RpcServer server("127.0.0.1:0", signer.Issue({Role::kController, "c"}), {&port}, {},
                         RpcServer::Callers::kAnybody);
  pb::JoinToken token;
  token.set_pin(KeyDigest(pinned.certificate()));
  token.set_seal(pinned.Seal(""));
  token.add_controllers(server.address());
  JoinCluster({.folder = folder, .patience = 0, .token = FormatJoinToken(token), .name = "web"});
}

TEST(Join, KeepsTheKeyOfAnUnansweredJoinUnlessItIsRevoked) {
  const Authority authority;
  JoinPort port(authority.certificate());
  const TemporaryFolder folder;
  for (const std::string& key : {NewKey(), port.revoked_key()}) {
    WriteFile(folder.path() / "joining.key", key);
    EXPECT_THAT([&] { JoinAt(port, authority, authority, folder.path()); }, FailsWith("it got the token"));
    EXPECT_EQ(ReadFile(folder.path() / "joining.key") == key, key != port.revoked_key());
  }
}

TEST(Join, ShowsItsTokenOnlyToAServerOfThePinnedAuthority) {
  const Authority pinned;
  const Authority other("other");
  const auto join_at_server_of = [&](const Authority& authority) {
    JoinPort port(pinned.certificate() + other.certificate());
    JoinAt(port, authority, pinned, TemporaryFolder().path());
  };
  EXPECT_THAT([&] { join_at_server_of(pinned); }, FailsWith("it got the token"));
  EXPECT_THAT([&] { join_at_server_of(other); }, FailsWith("no controller can let this host join"));
}

}  // namespace
}  // namespace ripplemap
