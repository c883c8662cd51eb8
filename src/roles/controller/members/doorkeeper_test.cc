#include "roles/controller/members/doorkeeper.h"

#include <thread>

#include "plumbing/base/testing.h"
#include "plumbing/pki/revocations.h"

namespace ripplemap::controller {
namespace {

// Revocations last as long as the process, so each test revokes names of its own.
class Door : public testing::Test {
 protected:
  static pb::Config OneSite() {
    pb::Config config;
    config.add_collectors()->set_site("east");
    config.mutable_collectors(0)->set_name("collector-1");
    return config;
  }
  pb::JoinToken Invite(const std::string& host = "") {
    pb::InviteRequest request;
    request.set_lifetime_us(kHour);
    if (!host.empty()) request.add_hosts(host);
    return door_.Invite(request);
  }
  std::string Join(const pb::JoinToken& token, const std::string& name, const std::string& key = NewKey()) {
    pb::JoinRequest request;
    *request.mutable_token() = token;
    request.set_name(name);
    request.set_key_request(KeyRequest(key));
    return door_.Join(request).certificate();
  }
  std::string JoinAsNode(const std::string& node) {
    pb::JoinRequest request;
    request.set_service_account_token(node);
    request.set_name("wished");
    request.set_key_request(KeyRequest(NewKey()));
    return door_.Join(request).certificate();
  }
  void Revoke(const std::string& host) { door_.Revoke(RevocationOf({{Role::kAgent, host}})); }
  static bool IsRevoked(const std::string& certificate) {
    return KnownRevocations().Covers(HolderOf(certificate).value_or(Holder()));
  }
  void List(const std::string& name) {
    pb::Catalog::Host& host = *catalog_.add_hosts();
    host.set_name(name);
    host.set_site("east");
  }

  const pb::Config config_ = OneSite();
  const Authority authority_;
  ManualClock clock_{SystemClock().Now()};
  pb::Catalog catalog_;
  Doorkeeper door_{config_,
                   {authority_},
                   clock_,
                   {.catalog = [this] { return std::make_shared<Catalog>(catalog_); },
                    .amend = [this](const auto& edit) { edit(catalog_); },
                    .save = [](const pb::Revocation&) {},
                    .refresh = [] {},
                    .reporting = [] { return std::set<std::string>{"running"}; },
                    .review =
                        [](const std::string& token) {
                          return VouchedHost{token, "east"};
                        }}};
};

TEST_F(Door, ATokenMakesOnlyAgents) {
  EXPECT_EQ(IdentityIn(Join(Invite(), "collector-1")), (Identity{Role::kAgent, "collector-1"}));
  EXPECT_THAT([&] { Join(Invite(), "a, OU=operator"); }, FailsWith("can't name a host"));
}

TEST_F(Door, ATokenExpiresAndCannotBeAltered) {
  pb::JoinToken token = Invite();
  clock_.Advance(kHour - 1);
  Join(token, "early");
  clock_.Advance(1);
  EXPECT_THAT([&] { Join(token, "late"); }, FailsWith("has expired"));
  token.set_invitation(Invite().invitation());
  EXPECT_THAT([&] { Join(token, "late"); }, FailsWith("not one of this cluster's"));
}

TEST_F(Door, OfACrowdThatWantsOneNameOneGetsIt) {
  const pb::JoinToken token = Invite();
  std::atomic<int> refused = 0;
  std::vector<std::jthread> crowd(16);
  for (std::jthread& one : crowd) {
    one = std::jthread([&] {
      try {
        Join(token, "web");
      } catch (const Error&) {
        ++refused;
      }
    });
  }
  crowd.clear();
  EXPECT_EQ(refused, 15);
  EXPECT_EQ(catalog_.hosts_size(), 1);
}

TEST_F(Door, ANameStaysItsKeysWhenAnAnswerIsLostOrTheHostRetired) {
  const std::string key = NewKey();
  Join(Invite(), "web", key);
  catalog_.mutable_hosts(0)->set_retired(true);
  for (const char* name : {"web", "WEB"})
    EXPECT_THAT([&] { Join(Invite(), name); }, FailsWith("already has a host web"));
  EXPECT_THAT([&] { Join(Invite("web"), "web"); }, FailsWith("already has a host web"));
  Join(Invite(), "web", key);
  EXPECT_FALSE(catalog_.hosts(0).retired());
}

TEST_F(Door, AListedHostNeedsATokenOfItsOwnAndNoAgent) {
  List("db");
  EXPECT_THAT([&] { Join(Invite(), "db"); }, FailsWith("--host db"));
  EXPECT_THAT([&] { Invite("running"); }, FailsWith("has an agent"));
  EXPECT_THAT([&] { Join(Invite("db"), "other"); }, FailsWith("only for db"));
  Join(Invite("db"), "db");
  EXPECT_EQ(catalog_.hosts(0).source(), "");
}

TEST_F(Door, ARevocationFreesTheNameForLaterTokensEvenIfTheClockHasGoneBack) {
  const pb::JoinToken token = Invite();
  const std::string key = NewKey();
  const std::string leaked = Join(token, "leaky", key);
  clock_.Advance(-kMinute);
  EXPECT_THAT([&] { Revoke("leeky"); }, FailsWith("has no agent"));
  Revoke("leaky");
  EXPECT_TRUE(IsRevoked(leaked));
  EXPECT_EQ(door_.Renew({Role::kAgent, "leaky"}, leaked), "");
  EXPECT_THAT([&] { Join(token, "leaky"); }, FailsWith("make a new token"));
  EXPECT_THAT([&] { Join(Invite(), "leaky", key); }, FailsWith("is revoked"));
  EXPECT_FALSE(IsRevoked(Join(Invite(), "leaky")));
  EXPECT_THAT([&] { Join(Invite(), "leaky"); }, FailsWith("already has a host"));
}

TEST_F(Door, KubernetesNamesItsNodesButNoPlainHost) {
  EXPECT_EQ(IdentityIn(JoinAsNode("node1")), (Identity{Role::kAgent, "node1"}));
  Join(Invite(), "web");
  List("db");
  for (const char* name : {"web", "db"}) EXPECT_THAT([&] { JoinAsNode(name); }, FailsWith("a plain host"));
}

TEST_F(Door, RenewsOnlyTheCallersOwnAndTheAuthoritys) {
  const Identity caller{Role::kDetector, "d"};
  Credentials own = authority_.Issue(caller, {}, kHour);
  own.certificate = door_.Renew(caller, own.certificate);
  own.authority = door_.Renew(caller, own.authority);
  EXPECT_NO_THROW(CheckCredentials(own));
  EXPECT_EQ(ValidityOf(own.certificate).lifetime(), kHour);
  EXPECT_EQ(door_.Renew({Role::kAgent, "d"}, own.certificate), "");
  EXPECT_EQ(door_.Renew(caller, Authority().Issue(caller).certificate), "");
}

}  // namespace
}  // namespace ripplemap::controller
