#include "roles/controller/members/doorkeeper.h"

#include <algorithm>
#include <map>
#include <random>
#include <thread>

#include "plumbing/base/testing.h"
#include "plumbing/pki/revocations.h"
#include "roles/controller/members/adopter.h"

namespace ripplemap::controller {
namespace {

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
    return door_->Invite(request);
  }
  std::string Join(const pb::JoinToken& token, const std::string& name, const std::string& key = NewKey()) {
    pb::JoinRequest request;
    *request.mutable_token() = token;
    request.set_name(name);
    request.set_key_request(KeyRequest(key));
    return door_->Join(request).certificate();
  }
  std::string JoinAsNode(const std::string& node) {
    pb::JoinRequest request;
    request.set_service_account_token(node);
    request.set_name("wished");
    request.set_key_request(KeyRequest(NewKey()));
    return door_->Join(request).certificate();
  }
  void Revoke(const std::string& host) { door_->Revoke(RevocationOf({{Role::kAgent, host}})); }
  void RevokeTokens() {
    pb::Revocation tokens;
    tokens.set_role("tokens");
    door_->Revoke(tokens);
  }
  // As `init` makes it.
  std::string Issue(const std::string& host, Micros since) const {
    return authority_.Certify({{Role::kAgent, host}, since}, KeyRequest(NewKey()), kCertificateLifetime);
  }
  void CheckIn(const std::string& certificate, const std::string& site = "east") {
    const Holder holder = HolderOf(certificate).value_or(Holder());
    const Catalog catalog(catalog_);
    door_->NoteKey(catalog.host(catalog.FindHost(holder.identity.name)), holder, certificate, site);
  }
  void ReplaceAuthority() {
    authority_ = Authority();
    door_ = NewDoor();
  }
  bool IsRevoked(const std::string& certificate) const {
    return revoked_.Covers(HolderOf(certificate).value_or(Holder()));
  }
  void List(const std::string& name) {
    pb::Catalog::Host& host = *catalog_.add_hosts();
    host.set_name(name);
    host.set_site("east");
  }

  std::unique_ptr<Doorkeeper> NewDoor() {
    return std::make_unique<Doorkeeper>(
        config_, std::vector{authority_}, revoked_,
        Doorkeeper::Hooks{.now = [this] { return clock_.Now(); },
                          .catalog =
                              [this] {
                                const absl::MutexLock lock(&mutex_);
                                return std::make_shared<Catalog>(catalog_);
                              },
                          .amend =
                              [this](const auto& edit) {
                                const absl::MutexLock lock(&mutex_);
                                edit(catalog_);
                              },
                          .save = [](const RevocationList&) {},
                          .refresh = [] {},
                          .reporting = [this] { return reporting_; },
                          .latest_key_seen = [this](const Identity&) { return latest_key_; },
                          .review =
                              [](const std::string& token) {
                                return VouchedHost{token, "east"};
                              }});
  }

  pb::Config config_ = OneSite();
  Authority authority_;
  ManualClock clock_{SystemClock().Now()};
  absl::Mutex mutex_;  // for the catalog, in a crowd
  pb::Catalog catalog_;
  Revocations revoked_;
  std::set<std::string> reporting_{"running"};
  Micros latest_key_ = 0;
  std::unique_ptr<Doorkeeper> door_ = NewDoor();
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

// Any default limit of up to 300 hosts would refuse one of these.
TEST_F(Door, ATokenAddsOnlySoManyHosts) {
  const pb::JoinToken token = Invite();
  const std::string key = NewKey();
  for (int i = 1; i < 100; ++i) Join(token, "host-" + std::to_string(i));
  Join(token, "last", key);
  door_ = NewDoor();
  EXPECT_ANY_THROW(Join(token, "more"));
  Join(token, "last", key);  // its answer was lost

  pb::InviteRequest request;
  request.set_lifetime_us(kHour);
  request.set_limit(1);
  const pb::JoinToken next = door_->Invite(request);
  Join(next, "more");
  EXPECT_ANY_THROW(Join(next, "still-more"));
}

TEST_F(Door, ARemovedHostsNameIsNoFreePlace) {
  for (const char* name : {"old-1", "old-2", "old-west", "rebuilt"}) {
    Join(Invite(), name);
    Revoke(name);
  }
  for (int i = 0; i < 3; ++i) catalog_.mutable_hosts(i)->set_retired(true);
  catalog_.mutable_hosts(2)->set_site("west");
  pb::InviteRequest request;
  request.set_lifetime_us(kHour);
  request.set_limit(1);
  const pb::JoinToken token = door_->Invite(request);
  Join(token, "old-1");
  for (const char* name : {"old-2", "old-west", "new"})
    EXPECT_THAT([&] { Join(token, name); }, FailsWith("used up"));
  Join(token, "rebuilt");  // the site has it already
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
  EXPECT_EQ(door_->Renew({Role::kAgent, "leaky"}, leaked), "");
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
  own.certificate = door_->Renew(caller, own.certificate);
  own.authority = door_->Renew(caller, own.authority);
  EXPECT_NO_THROW(CheckCredentials(own));
  EXPECT_EQ(ValidityOf(own.certificate).lifetime(), kHour);
  EXPECT_EQ(door_->Renew({Role::kAgent, "d"}, own.certificate), "");
  EXPECT_EQ(door_->Renew(caller, Authority().Issue(caller).certificate), "");
}

TEST_F(Door, OnlyAJoinOpensAHostToAdoptionWithoutRules) {
  List("app");
  for (int round = 0; round < 2; ++round) {
    Revoke("app");
    CheckIn(Issue("app", revoked_.Latest() + kSecond));
    EXPECT_NE(catalog_.hosts(0).key(), "");
    EXPECT_FALSE(MayAdoptOn(catalog_.hosts(0), catalog_));
  }
  Revoke("app");
  CheckIn(Join(Invite("app"), "app"));
  EXPECT_TRUE(MayAdoptOn(catalog_.hosts(0), catalog_));
}

TEST_F(Door, NoTokenTakesANameThatInitHasGivenANewKey) {
  List("running");
  Revoke("running");
  const pb::JoinToken named = Invite("running");
  EXPECT_THAT([&] { Join(Invite(), "running"); }, FailsWith("--host running"));
  CheckIn(Issue("running", clock_.Now() + 1));
  EXPECT_THAT([&] { Invite("running"); }, FailsWith("has an agent"));
  EXPECT_THAT([&] { Join(named, "running"); }, FailsWith("already has a host"));
  EXPECT_THAT([&] { JoinAsNode("running"); }, FailsWith("a plain host"));
  Revoke("running");
  EXPECT_FALSE(IsRevoked(Join(Invite("running"), "running")));
}

TEST_F(Door, EachPodOfANodeThatWasAPlainHostJoins) {
  Join(Invite(), "web");
  Revoke("web");
  for (int pod = 0; pod < 3; ++pod) CheckIn(JoinAsNode("web"));
  EXPECT_THAT([&] { Join(Invite(), "web"); }, FailsWith("already has a host"));
}

TEST_F(Door, RevokingTokensEndsJustTheEarlierOnesWhateverTheClock) {
  for (const Micros step : {-5 * kMinute, 5 * kMinute, Micros{0}}) {
    const pb::JoinToken earlier = Invite();
    clock_.Advance(step);
    RevokeTokens();
    clock_.Advance(-step);
    EXPECT_THAT([&] { Join(earlier, "web"); }, FailsWith("the token is revoked"));
    Join(Invite(), fmt::format("web{}", step));
  }
}

TEST_F(Door, ARevocationReachesAKeyThatIsDatedAheadAndSparesOthersNextKeys) {
  List("ahead");
  List("db");
  const std::string ahead = Issue("ahead", clock_.Now() + kHour);
  CheckIn(ahead);
  Revoke("ahead");
  EXPECT_TRUE(IsRevoked(ahead));
  const pb::JoinToken earlier = Invite("db");
  Revoke("db");
  EXPECT_FALSE(IsRevoked(Issue("db", clock_.Now() + kSecond)));
  EXPECT_THAT([&] { Join(earlier, "db"); }, FailsWith("make a new token"));

  latest_key_ = clock_.Now() + kHour;
  const Identity collector{Role::kCollector, "collector-1"};
  door_->Revoke(RevocationOf({collector}));
  EXPECT_TRUE(revoked_.Covers({collector, latest_key_}));
}

TEST_F(Door, ANewAuthorityFreesEachNameOnce) {
  Join(Invite(), "web");
  ReplaceAuthority();
  Join(Invite(), "web");
  EXPECT_THAT([&] { Join(Invite(), "web"); }, FailsWith("already has a host"));
}

TEST_F(Door, ARecordWithNoAuthorityHoldsItsNameAndACheckInCompletesIt) {
  const std::string certificate = Join(Invite(), "web");
  catalog_.mutable_hosts(0)->set_key(KeyDigest(certificate));
  EXPECT_THAT([&] { Join(Invite(), "web"); }, FailsWith("already has a host"));
  CheckIn(certificate);
  ReplaceAuthority();
  Join(Invite(), "web");
}

TEST_F(Door, TenLargeEstatesCanBeRebuiltAndAFullListStillTakesServers) {
  const auto fill = [&](int names) {
    RevocationList list;
    for (int i = 0; i < names; ++i)
      *list.Add() =
          RevocationOf({{Role::kAgent, fmt::format("web{}.east.prod.example.com", i)}, clock_.Now()});
    revoked_.Add(list);
  };
  List("db");
  List("late");
  fill(15'000);
  Revoke("db");
  fill(30'000);
  EXPECT_THAT([&] { Revoke("late"); }, FailsWith("at most"));
  Revoke("db");
  RevokeTokens();
  door_->Revoke(RevocationOf({{Role::kCollector, "collector-1"}}));
}

TEST_F(Door, ARenewalIsDatedByTheAgreedTime) {
  const Identity caller{Role::kDetector, "d"};
  clock_.Advance(-3 * kDay);
  EXPECT_LE(ValidityOf(door_->Renew(caller, authority_.Issue(caller).certificate)).issued, clock_.Now());
}

// The documented procedures in a random order, while a stranger tries every token that there has been.
class Procedures : public Door, public testing::WithParamInterface<int> {
 protected:
  static bool IsListed(const std::string& host) { return host.starts_with("listed"); }
  bool IsGood(const std::string& certificate) const {
    return !IsRevoked(certificate) && authority_.HasSigned(certificate);
  }

  pb::JoinToken InviteWithWrongClock(const std::string& host) {
    const Micros error = (static_cast<Micros>(random_() % 21) - 10) * kMinute;
    clock_.Advance(error);
    tokens_.push_back(Invite(host));
    clock_.Advance(-error);
    return tokens_.back();
  }
  void Serve(const std::string& host, const std::string& certificate) {
    if (serving_.contains(host)) ended_.push_back(serving_[host]);
    CheckIn(serving_[host] = certificate);
    reporting_.insert(host);
  }
  void JoinAgain(const std::string& host) {
    Serve(host, Join(InviteWithWrongClock(IsListed(host) ? host : ""), host));
  }
  void Equip(const std::string& host) {
    clock_.Advance(kSecond);
    IsListed(host) ? Serve(host, Issue(host, clock_.Now())) : JoinAgain(host);
  }
  void Step() {
    clock_.Advance(kSecond);
    const std::string& host = hosts_[random_() % hosts_.size()];
    switch (random_() % 6) {
      case 0:
        Revoke(host);
        return Equip(host);
      case 1:
        Revoke(host);
        return JoinAgain(host);
      case 2:
        RevokeTokens();
        dead_tokens_ = tokens_.size();
        return;
      case 3:
        backup_ = catalog_;
        return;
      case 4:
        catalog_ = backup_;
        for (const auto& [name, certificate] : serving_) CheckIn(certificate);
        return;
      default:
        ReplaceAuthority();
        dead_tokens_ = tokens_.size();
        for (const std::string& each : hosts_) Equip(each);
    }
  }

  const std::vector<std::string> hosts_ = {"listed1", "listed2", "joined1", "joined2"};
  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  std::map<std::string, std::string> serving_;
  std::vector<std::string> ended_;
  std::vector<pb::JoinToken> tokens_;
  size_t dead_tokens_ = 0;
  pb::Catalog backup_;
};

TEST_P(Procedures, LeaveEachHostInServiceAndAloneWithItsName) {
  for (const std::string& host : hosts_) {
    if (IsListed(host)) List(host);
    Equip(host);
  }
  backup_ = catalog_;
  for (int step = 0; step < 16; ++step) {
    SCOPED_TRACE(step);
    Step();
    for (const pb::JoinToken& token : tokens_) {
      for (const std::string& host : hosts_) ASSERT_THROW(Join(token, host), Error) << host;
    }
    for (size_t i = 0; i < dead_tokens_; ++i) ASSERT_THROW(Join(tokens_[i], "stranger"), Error);
    for (const std::string& host : hosts_) ASSERT_THROW(Join(Invite(), host), Error) << host;
    for (const auto& [host, certificate] : serving_) ASSERT_TRUE(IsGood(certificate)) << host;
    for (const std::string& certificate : ended_) ASSERT_FALSE(IsGood(certificate));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Procedures, testing::Range(1, 9));

TEST_F(Door, AHostThatJoinedAfterTheBackupIsListedAgain) {
  const std::vector<std::string> certificates = {Join(Invite(), "late"), Join(Invite(), "stolen"),
                                                 Issue("never-joined", 1)};
  Revoke("stolen");
  const std::string joined = catalog_.hosts(0).DebugString();
  catalog_.Clear();
  Doorkeeper restored(config_, {authority_}, revoked_, {.amend = [&](const auto& edit) { edit(catalog_); }});
  for (const std::string& certificate : certificates) {
    const Holder holder = HolderOf(certificate).value_or(Holder());
    for (const char* site : {"nowhere", "east"}) restored.Readmit(holder, certificate, site);
  }
  const std::string pod = JoinAsNode("node");
  door_->Readmit(HolderOf(pod).value_or(Holder()), pod, "east");
  ASSERT_EQ(catalog_.hosts_size(), 1);
  EXPECT_EQ(catalog_.hosts(0).DebugString(), joined);
}

TEST_F(Door, SoIsItBesideKubernetesButNoPodsNode) {
  const std::string renewed = authority_.Renew(Join(Invite(), "late"));
  const std::string joined = catalog_.DebugString();
  catalog_.clear_hosts();
  for (const std::string& certificate : {renewed, JoinAsNode("node")})
    door_->Readmit(HolderOf(certificate).value_or(Holder()), certificate, "east");
  EXPECT_EQ(catalog_.DebugString(), joined);
}

TEST_F(Door, AHostThatJoinedAgainAfterTheBackupGetsItsNewSite) {
  Join(Invite(), "app");
  const pb::Catalog backup = catalog_;
  Revoke("app");
  const std::string second = Join(Invite(), "app");
  config_.add_collectors()->set_site("west");
  catalog_ = backup;
  CheckIn(second, "west");
  EXPECT_EQ(catalog_.hosts(0).site(), "west");
  CheckIn(second, "east");  // a key that is known can't move its host
  EXPECT_EQ(catalog_.hosts(0).site(), "west");
  EXPECT_FALSE(IsRevoked(second));
}

TEST_F(Door, ANameThatIsGivenAgainAfterARestoreHasOneHolder) {
  const std::string forgotten = Join(Invite(), "app");
  catalog_.clear_hosts();
  clock_.Advance(kMinute);
  const std::string later = Join(Invite(), "app");
  for (const std::string& certificate : {later, forgotten, later}) CheckIn(certificate);
  EXPECT_TRUE(IsRevoked(forgotten));
  EXPECT_FALSE(IsRevoked(later));
}

}  // namespace
}  // namespace ripplemap::controller
