#include "plumbing/node/check_ins.h"

#include <absl/synchronization/notification.h>
#include <gtest/gtest.h>

#include "plumbing/base/file.h"
#include "plumbing/pki/authority.h"
#include "plumbing/rpc/notice_board.h"
#include "proto/membership.grpc.pb.h"

namespace ripplemap {
namespace {

constexpr const char* kNowhere = "127.0.0.1:1";

class FakeController final : public pb::Membership::Service {
 public:
  explicit FakeController(const Authority& authority, pb::Bulletin bulletin = {},
                          std::vector<std::string> kept = {})
      : bulletin_(std::move(bulletin)),
        kept_(std::move(kept)),
        server_("127.0.0.1:0", authority.Issue({Role::kController, "c"}), {this}, {},
                RpcServer::Callers::kAnybody) {}

  grpc::Status CheckIn(grpc::ServerContext*, const pb::CheckInRequest*, pb::CheckInReply* reply) override {
    *reply->mutable_bulletin() = bulletin_;
    reply->mutable_renewed()->Add(kept_.begin(), kept_.end());
    if (!called_.HasBeenNotified()) called_.Notify();
    return grpc::Status::OK;
  }
  grpc::Status RecallRenewals(grpc::ServerContext*, const pb::Certificates*,
                              pb::Certificates* reply) override {
    reply->mutable_pems()->Add(kept_.begin(), kept_.end());
    return grpc::Status::OK;
  }

  const std::string& address() const { return server_.address(); }
  // News of the host spares the wait between check-ins.
  bool IsCalledBy(CheckIns& check_ins) const {
    pb::HostSurvey host;
    for (int i = 0; i < 400 && !called_.WaitForNotificationWithTimeout(absl::Milliseconds(50)); ++i) {
      host.set_settled(!host.settled());
      check_ins.SetHost(host);
    }
    return called_.HasBeenNotified();
  }

 private:
  const pb::Bulletin bulletin_;
  const std::vector<std::string> kept_;
  absl::Notification called_;
  const RpcServer server_;
};

class JoinedAgent : public testing::Test {
 protected:
  static pb::Bulletin Nodes(const std::string& site, const std::string& controller,
                            const std::string& collector = kNowhere) {
    pb::Bulletin nodes;
    nodes.add_controllers()->set_name("c");
    nodes.mutable_controllers(0)->set_join_address(controller);
    nodes.add_collectors()->set_name("store");
    nodes.mutable_collectors(0)->set_site(site);
    nodes.mutable_collectors(0)->set_address(collector);
    return nodes;
  }
  pb::Config Join(const pb::Bulletin& nodes) const {
    const Credentials credentials = authority_.Issue({Role::kAgent, "web"});
    const auto put = [&](const char* name, const std::string& content) {
      WriteFile(folder_.path() / name, content);
      return folder_.path() / name;
    };
    pb::Config config;
    config.set_data_dir(folder_.path());
    config.set_site(nodes.collectors(0).site());
    config.mutable_agent()->set_joined(true);
    config.mutable_tls()->set_authority(put("authority.pem", credentials.authority));
    config.mutable_tls()->set_certificate(put("certificate.pem", credentials.certificate));
    config.mutable_tls()->set_key(put("key.pem", credentials.key));
    *config.mutable_controllers() = nodes.controllers();
    *config.mutable_collectors() = nodes.collectors();
    return config;
  }

  const TemporaryFolder folder_;
  const Authority authority_;
};

TEST_F(JoinedAgent, FollowsTheControllersListsUntilItJoinsAgain) {
  const FakeController moved(authority_);
  const FakeController first(authority_, Nodes("east", moved.address()));
  pb::Config config = Join(Nodes("east", first.address()));
  {
    Keyring keyring(config);
    CheckIns check_ins(config, keyring, {});
    EXPECT_TRUE(moved.IsCalledBy(check_ins));
  }
  RecallBulletin(config, Keyring(config));
  EXPECT_EQ(config.controllers(0).join_address(), moved.address());

  config = Join(Nodes("west", first.address()));
  RecallBulletin(config, Keyring(config));
  EXPECT_EQ(config.collectors(0).site(), "west");
}

TEST_F(JoinedAgent, IsToldOnceOfNewCollectors) {
  const FakeController moved(authority_);
  const FakeController first(authority_, Nodes("east", moved.address(), "127.0.0.1:2"));
  const pb::Config config = Join(Nodes("east", first.address()));
  Keyring keyring(config);
  CheckIns check_ins(config, keyring, {});
  ASSERT_TRUE(moved.IsCalledBy(check_ins));
  const CheckIns::Peers collectors = check_ins.TakeCollectors().value_or(CheckIns::Peers());
  ASSERT_EQ(collectors.size(), 2);
  EXPECT_EQ(collectors[0].address(), "127.0.0.1:2");
  EXPECT_EQ(collectors[1].address(), config.collectors(0).address()) << "the new list may be a stale one";
  EXPECT_FALSE(check_ins.TakeCollectors());
  EXPECT_FALSE(check_ins.HostToRelay());
}

TEST_F(JoinedAgent, AsksItsCollectorsWhereTheControllersHaveGone) {
  const FakeController moved(authority_);
  const RpcServer collector("127.0.0.1:0", authority_.Issue({Role::kCollector, "store"}), {});
  PostControllers(Nodes("east", moved.address()).controllers());
  const pb::Config config = Join(Nodes("east", kNowhere, collector.address()));
  Keyring keyring(config);
  CheckIns check_ins(config, keyring, {});
  EXPECT_TRUE(moved.IsCalledBy(check_ins));
}

TEST_F(JoinedAgent, GetsALostRenewalBackButTakesNoneThatIsForgedOrYetToBegin) {
  pb::Config config = Join(Nodes("east", kNowhere));
  const Holder holder{{Role::kAgent, "web"}, 1};
  const std::string request = KeyRequest(ReadFile(config.tls().key()));
  const Micros now = SystemClock().Now();
  WriteFile(config.tls().certificate(), authority_.Certify(holder, request, kHour, now - kDay));
  const std::string renewal = authority_.Certify(holder, request, kHour);
  const std::string early = authority_.Certify(holder, request, kHour, now + 3 * kDay);
  std::string forged = authority_.Certify(holder, request, kDay);
  char& in_signature = forged[forged.find_last_not_of('\n', forged.rfind("-----END") - 12)];
  in_signature = in_signature == 'A' ? 'B' : 'A';
  const FakeController controller(authority_, {}, {forged, early, renewal});
  config.mutable_controllers(0)->set_join_address(controller.address());
  RenewalFolder(folder_.path() / "certificates").Save(early);

  Keyring keyring(config);
  RecallRenewals(config, keyring);
  EXPECT_EQ(keyring.FollowChecked(config.tls()).certificate, renewal);
}

TEST(RenewInPlace, KeepsTheAuthorityByWhichTheClusterIsKnown) {
  const TemporaryFolder folder;
  const Authority first("ripplemap", kDay);
  const Authority given(first.Renew(first.certificate(), SystemClock().Now() - kCertificateLifetime + kDay),
                        first.key());
  const std::string renewed = given.Renew(given.certificate());
  const FakeController controller(given, {}, {renewed});
  const Credentials reader = given.Issue({Role::kReader, "reader"});
  pb::Config config;
  config.add_controllers()->set_name("c");
  config.mutable_controllers(0)->set_address(controller.address());
  config.mutable_controllers(0)->set_join_address(controller.address());
  pb::TlsFiles& files = *config.mutable_tls();
  WriteFile(*files.mutable_authority() = folder.path() / "authority.pem", reader.authority);
  WriteFile(*files.mutable_certificate() = folder.path() / "certificate.pem", reader.certificate);
  WriteFile(*files.mutable_key() = folder.path() / "key.pem", reader.key);

  for (int tries = 0; tries < 100 && ReadFile(files.authority()) != renewed; ++tries) RenewInPlace(config);
  ASSERT_EQ(ReadFile(files.authority()), renewed);
  EXPECT_EQ(AuthorityAsGiven(config, renewed), given.certificate());
  const Authority other;
  EXPECT_EQ(AuthorityAsGiven(config, other.certificate()), other.certificate());
}

}  // namespace
}  // namespace ripplemap
