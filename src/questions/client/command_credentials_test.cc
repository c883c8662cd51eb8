#include "questions/client/command_credentials.h"

#include <gtest/gtest.h>

#include <cstdlib>

#include "plumbing/base/file.h"
#include "plumbing/pki/authority.h"
#include "plumbing/pki/notices.h"
#include "plumbing/rpc/rpc.h"
#include "plumbing/rpc/tls.h"
#include "proto/notices.grpc.pb.h"

namespace ripplemap {
namespace {

// An RpcServer's board would share this process's revocations.
class OtherProcess final : public pb::NoticeBoard::Service {
 public:
  OtherProcess(const Credentials& credentials, const Holder& revoked) {
    RevocationList list;
    *list.Add() = RevocationOf(revoked);
    known_.Add(list);
    notices_.SignWith(credentials);
    server_ = grpc::ServerBuilder()
                  .AddListeningPort("127.0.0.1:0", ServerTls(credentials, /*needs_certificate=*/true), &port_)
                  .RegisterService(this)
                  .BuildAndStart();
  }

  grpc::Status Swap(grpc::ServerContext*, const pb::NoticeOffer*, pb::NoticeOffer* reply) override {
    reply->set_digest(notices_.Digest());
    *reply->mutable_notices() = notices_.List();
    return grpc::Status::OK;
  }
  std::string address() const { return "127.0.0.1:" + std::to_string(port_); }

 private:
  Revocations known_;
  Notices notices_{known_};
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_;
};

TEST(CommandCredentials, ComeWithTheControllersRevocations) {
  const TemporaryFolder folder;
  const Authority authority;
  const Holder leaked{{Role::kCollector, "leaked"}, 1};
  const OtherProcess controller(authority.Issue({Role::kController, "c"}), leaked);
  const Credentials reader = authority.Issue({Role::kReader, "reader"});
  pb::Config config;
  config.add_controllers()->set_name("c");
  config.mutable_controllers(0)->set_address(controller.address());
  pb::TlsFiles& files = *config.mutable_tls();
  WriteFile(*files.mutable_authority() = folder.path() / "authority.pem", reader.authority);
  WriteFile(*files.mutable_certificate() = folder.path() / "certificate.pem", reader.certificate);
  WriteFile(*files.mutable_key() = folder.path() / "key.pem", reader.key);

  setenv("XDG_STATE_HOME", folder.path().c_str(), 1);
  EXPECT_TRUE(std::filesystem::exists(StateFile(config, CommandCredentials(config), "revocations")));
  unsetenv("XDG_STATE_HOME");
  EXPECT_TRUE(KnownRevocations().Covers(leaked));
}

}  // namespace
}  // namespace ripplemap
