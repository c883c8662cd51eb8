// Three real etcd members under their supervisors, on loopback.
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <netinet/in.h>

#include <csignal>

#include "plumbing/base/clock.h"
#include "plumbing/base/descriptor.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/base/file.h"
#include "plumbing/base/testing.h"
#include "plumbing/config/config.h"
#include "plumbing/config/yaml.h"
#include "plumbing/http/http_server.h"
#include "plumbing/pki/authority.h"
#include "plumbing/rpc/notice_board.h"
#include "proto/etcd.grpc.pb.h"
#include "roles/cluster/layout.h"
#include "roles/cluster/local.h"
#include "roles/cluster/setup.h"
#include "roles/etcd/client.h"
#include "tests/main/run_folder.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

constexpr Micros kPatience = 2 * kMinute;

// Error counts as false.
void Await(const std::string& what, const std::function<bool()>& holds, Micros patience = kPatience) {
  for (const Micros deadline = SystemClock().Steady() + patience; SystemClock().Steady() < deadline;
       SleepFor(10 * kMillisecond)) {
    try {
      if (holds()) return;
    } catch (const Error&) {
      continue;
    }
  }
  throw Error("waited in vain for {}", what);
}

Descriptor Occupy(const std::string& address) {
  Descriptor holder(CheckSystem(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const int on = 1;
  setsockopt(holder.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  const sockaddr_in name{AF_INET, htons(Endpoint::Parse(address).value().port), {htonl(INADDR_LOOPBACK)}};
  // The killed member's etcd may take a moment to end.
  for (int tries = 0; bind(holder.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0;
       ++tries) {
    if (tries == 100) CheckSystem(-1, "bind");
    SleepFor(100 * kMillisecond);
  }
  CheckSystem(listen(holder.get(), 1), "listen");
  return holder;
}

class EtcdMembers : public testing::Test {
 protected:
  void SetUp() override {
    WriteCluster(LocalCluster({}), {}, folder_.path());
    config_ = LoadConfig(NodeConfigFile(folder_.path(), "controller-1"));
    client_.emplace(config_.etcd_members(), LoadCredentials(config_.etcd_tls()), 10 * kSecond);
    Start({1, 2, 3});
    nodes_.WaitUntilHealthy(kPatience);
  }

  fs::path File(int member) const { return NodeConfigFile(folder_.path(), fmt::format("etcd-{}", member)); }
  fs::path Data(int member) const { return File(member).parent_path() / "data"; }
  void Start(std::initializer_list<int> members) {
    for (const int member : members) nodes_.Start(File(member));
  }
  void Kill(std::initializer_list<int> members) {
    for (const int member : members) nodes_.process(File(member)).Signal(SIGKILL);
    for (const int member : members) nodes_.process(File(member)).Wait(kPatience);
  }
  void AwaitProblem(int member, const std::string& words) const {
    Await(words, [&] { return absl::StrContains(nodes_.Problem(File(member)), words); });
  }
  void AwaitHealth(int member) const {
    Await("health", [&] { return nodes_.Problem(File(member)).empty(); });
  }
  void StartHealthy(int member) {
    Start({member});
    AwaitHealth(member);
  }
  void Replace(int member, const std::vector<std::pair<std::string, std::string>>& changes) const {
    WriteFile(File(member), absl::StrReplaceAll(ReadFile(File(member)), changes));
  }
  Descriptor OccupyRaftPort(int member) const {
    return Occupy(LoadConfig(File(member)).etcd().raft_listen());
  }
  std::string Head() { return client_->Get("head").value_or(EtcdEntry()).value(); }

  // Tries until there is a leader.
  void Put(const std::string& key, const std::string& value) {
    for (const Micros deadline = SystemClock().Steady() + kPatience; SleepFor(100 * kMillisecond);) {
      try {
        client_->Commit(Transaction().Put(key, value));
        return;
      } catch (const Error&) {
        if (SystemClock().Steady() > deadline) throw;
      }
    }
  }

  uint64_t IdOf(int member) {
    for (const EtcdMember& one : client_->Members()) {
      if (one.name() == fmt::format("etcd-{}", member)) return one.id();
    }
    throw Error("member {} has no vote", member);
  }

  void ExpectOnEveryMember(const std::string& key, const std::string& value) {
    nodes_.WaitUntilHealthy(kPatience);
    for (const pb::Peer& member : config_.etcd_members()) {
      EtcdClient alone({&member, &member + 1}, LoadCredentials(config_.etcd_tls()), 10 * kSecond);
      // A new connection gives up after kDialPatience, which would cut the member's 10 s short.
      const auto answers = [&] {
        EXPECT_EQ(alone.Get(key).value_or(EtcdEntry()).value(), value) << member.name();
        return true;
      };
      const Micros began = SystemClock().Steady();
      Await("an answer from " + member.name(), answers, 10 * kSecond);
      EXPECT_LE(SystemClock().Steady() - began, 10 * kSecond) << member.name();
    }
  }

  void ShrinkToOne() {
    Kill({1, 2, 3});
    pb::Config config;
    ParseYaml(ReadFile(File(1)), File(1), config);
    config.mutable_etcd_members()->DeleteSubrange(1, 2);
    WriteFile(File(1), ToYaml(config));
    StartHealthy(1);
  }

  Credentials KeyOf(const std::string& node) const {
    return LoadCredentials(LoadConfig(NodeConfigFile(folder_.path(), node)).etcd_tls());
  }

  // Tells the supervisors as a controller would. This process is left unaware, as a thief's would be.
  void Revoke(const Credentials& key, std::initializer_list<int> members = {1, 2, 3}) const {
    RevocationList list;
    *list.Add() = RevocationOf(HolderOf(key.certificate).value());
    Revocations revoked;
    revoked.Add(list);
    Notices notices(revoked);
    const Credentials own = KeyOf("controller-1");
    notices.SignWith(own);
    const Channels supervisors = DialSupervisors(config_, own);
    for (const int member : members)
      CheckRpc(SwapNotices(notices, supervisors.at(member - 1), own.authority, kPatience, {}), "revoking");
  }

  Authority EtcdsAuthority() const {
    return {KeyOf("controller-1").authority, ReadFile(folder_.path() / "authority/ripplemap-etcd.key")};
  }

  void GiveThirdNewKey() const {
    const Credentials fresh = EtcdsAuthority().Issue({Role::kEtcd, "etcd-3"}, {"127.0.0.1"});
    const pb::TlsFiles files = LoadConfig(File(3)).etcd_tls();
    WriteFile(files.certificate(), fresh.certificate);
    WriteFile(files.key(), fresh.key);
  }

  RunFolder folder_;
  pb::Config config_;
  std::string first_in_path_;  // where the members that start now look for etcd first
  LocalNodes nodes_{
      BIN_DIR "/ripplemap", [this](const std::string& /*node*/, LocalNodes::Command command) {
        if (!first_in_path_.empty())
          command.insert(command.begin(), {"env", fmt::format("PATH={}:{}", first_in_path_, getenv("PATH"))});
        return command;
      }};
  std::optional<EtcdClient> client_;
};

TEST_F(EtcdMembers, ServeTransactionsToControllersOnly) {
  ASSERT_TRUE(client_->Commit(Transaction().IfAbsent("a/leader").Put("a/leader", "x")));
  EXPECT_FALSE(client_->Commit(Transaction().IfAbsent("a/leader").Put("a/leader", "y")));
  EXPECT_TRUE(client_->Commit(Transaction().IfValue("a/leader", "x").Put("a/head", "1").Put("b", "2")));
  EXPECT_FALSE(client_->Commit(Transaction().IfValue("b", "1").Put("b", "3")));
  EXPECT_EQ(client_->List("a/").size(), 2);
  const auto raise_to = [&](const std::string& value) {
    return client_->ListThroughLog("b", Transaction().IfValueBelow("b", value).Put("b", value)).at(0).value();
  };
  EXPECT_EQ(raise_to("4"), "4");
  EXPECT_EQ(raise_to("3"), "4");

  for (const fs::path& file :
       {ClientConfigFile(folder_.path(), "reader"), ClientConfigFile(folder_.path(), "operator"),
        NodeConfigFile(folder_.path(), "collector-1")}) {
    Credentials other = LoadCredentials(LoadConfig(file).tls());
    other.authority = LoadCredentials(config_.etcd_tls()).authority;
    EXPECT_THROW(EtcdClient(config_.etcd_members(), other).Get("b"), Error) << file;
  }
}

TEST_F(EtcdMembers, AReadThroughTheLogChangesNoRevisionAndOutlivesAMember) {
  Put("a/1", "one");
  const int64_t revision = client_->Commit(Transaction().Put("a/2", "two")).value_or(0);
  EXPECT_EQ(client_->ListThroughLog("a/").size(), 2);
  EXPECT_EQ(client_->Commit(Transaction().Put("b", "")), revision + 1);
  Kill({1});
  Put("a/3", "three");
  EXPECT_EQ(client_->ListThroughLog("a/").back().value(), "three");
}

TEST_F(EtcdMembers, EachThatRestartsTakesANewSeatWhileTheOthersServeOn) {
  Put("head", "kept");
  for (const int member : {1, 2, 3}) {
    const uint64_t id = IdOf(member);
    Kill({member});
    WriteFile(Data(member) / "etcd/member/snap/db", "damaged");
    Start({member});
    ExpectOnEveryMember("head", "kept");
    EXPECT_NE(IdOf(member), id);
  }
}

TEST_F(EtcdMembers, AMajorityFoundsItAnewAndTheRestJoin) {
  Put("head", "before");
  Kill({1, 2, 3});
  Start({3});
  AwaitProblem(3, "no word from etcd-1, etcd-2");
  Start({2});
  Put("other", "after");
  EXPECT_EQ(Head(), "");
  Start({1});
  ExpectOnEveryMember("other", "after");
}

// Member 1 wakes with a log, a vote and perhaps the lead of the generation before.
TEST_F(EtcdMembers, AMemberOfAnEarlierGenerationServesNothingFromIt) {
  Put("head", "before");
  nodes_.process(File(1)).Signal(SIGSTOP);
  Kill({2, 3});
  Start({2, 3});
  AwaitHealth(2);
  nodes_.process(File(1)).Signal(SIGCONT);
  const pb::Peer& first = config_.etcd_members(0);
  EtcdClient alone({&first, &first + 1}, LoadCredentials(config_.etcd_tls()));
  std::optional<EtcdEntry> head;
  Await("its first answer", [&] {
    head = alone.Get("head");
    return true;
  });
  EXPECT_FALSE(head);
  Put("other", "after");
  ExpectOnEveryMember("other", "after");
}

TEST_F(EtcdMembers, RecoverFromALossWhileAnotherMemberCannotJoin) {
  Kill({3});
  Descriptor raft_port = OccupyRaftPort(3);
  Start({3});
  AwaitProblem(3, "can't listen");
  Put("head", "before");
  Kill({1, 3});
  raft_port = {};
  Start({1, 3});
  Put("head", "after");
  ExpectOnEveryMember("head", "after");
}

TEST_F(EtcdMembers, SayWhenTheirEtcdEndsAndRecoverFromALossMeanwhile) {
  Kill({3});
  const fs::path failing = folder_.path() / "etcd";
  WriteFile(failing, "#!/bin/sh\n[ \"$1\" = --version ] || exit 7\n");
  permissions(failing, fs::perms::owner_all);
  first_in_path_ = folder_.path();
  Start({3});
  first_in_path_.clear();
  AwaitProblem(3, "etcd ended with code 7");
  Put("head", "before");
  Kill({1, 3});
  Start({1, 3});
  Put("head", "after");
  ExpectOnEveryMember("head", "after");
}

TEST_F(EtcdMembers, AMemberThatMovesGivesUpItsFormerSeat) {
  Put("head", "before");
  const std::string former = LoadConfig(File(3)).etcd().raft_listen();
  const std::string moved = fmt::format("127.0.0.1:{}", FreePorts(1)[0]);
  for (const int member : {3, 1, 2}) {
    Kill({member});
    Replace(member, {{former, moved}});
    StartHealthy(member);
    EXPECT_EQ(client_->Members().size(), 3);
  }
  ExpectOnEveryMember("head", "before");
}

TEST_F(EtcdMembers, AllCanMoveAtOnce) {
  std::vector<std::pair<std::string, std::string>> moves;
  const std::vector<uint16_t> ports = FreePorts(3);
  for (const pb::Peer& member : config_.etcd_members())
    moves.emplace_back(member.raft_address(), fmt::format("127.0.0.1:{}", ports.at(moves.size())));
  Kill({1, 2, 3});
  for (const int member : {1, 2, 3}) Replace(member, moves);
  Start({1, 2, 3});
  Put("head", "after");
  ExpectOnEveryMember("head", "after");
}

TEST_F(EtcdMembers, ShrinkToOneAndGrowAgain) {
  const std::string whole = ReadFile(File(1));
  ShrinkToOne();
  EXPECT_EQ(client_->Members().size(), 1);

  StartHealthy(2);
  StartHealthy(3);
  Kill({1});
  WriteFile(File(1), whole);
  StartHealthy(1);
  Put("head", "after");
  ExpectOnEveryMember("head", "after");
  EXPECT_EQ(client_->Members().size(), 3);
}

TEST_F(EtcdMembers, AnOnlyMemberIsNotDisturbedByOneThatCannotRunAndStillGrows) {
  ShrinkToOne();
  Put("head", "kept");
  Descriptor raft_port = OccupyRaftPort(2);
  Start({2});
  Await("its seat, or a founding", [&] { return Head().empty() || client_->Members().size() == 2; });
  Put("other", "meanwhile");
  ASSERT_EQ(Head(), "kept");
  StartHealthy(3);
  raft_port = {};
  ExpectOnEveryMember("head", "kept");
}

// No controller runs, so the members have never seen the certificates.
TEST_F(EtcdMembers, ARevokedKeyIsRefusedOnOpenAndNewConnectionsAndWithAnyRenewal) {
  Put("head", "kept");
  Credentials stolen = KeyOf("controller-2");
  EtcdClient open(config_.etcd_members(), stolen, 10 * kSecond);
  ASSERT_TRUE(open.Get("head"));
  Revoke(stolen);
  EXPECT_THROW(open.Commit(Transaction().Put("head", "forged")), Error);
  EXPECT_THROW(EtcdClient(config_.etcd_members(), stolen).Get("head"), Error);

  stolen.certificate = EtcdsAuthority().Renew(stolen.certificate);
  EXPECT_THROW(EtcdClient(config_.etcd_members(), stolen).Get("head"), Error);
  EtcdClient replacement(config_.etcd_members(), EtcdsAuthority().Issue({Role::kController, "controller-2"}),
                         10 * kSecond);
  EXPECT_EQ(replacement.Get("head").value().value(), "kept");
}

// It is not told, so it runs on, like a thief at its address.
TEST_F(EtcdMembers, ARevokedMemberLosesItsSeatAndGetsNoMoreEntries) {
  Put("head", "before");
  Revoke(KeyOf("etcd-3"), {1, 2});
  Await("two seats", [&] { return client_->Members().size() == 2; });
  Put("head", "after");
  const pb::Peer& third = config_.etcd_members(2);
  EXPECT_THROW(EtcdClient({&third, &third + 1}, KeyOf("controller-1")).Get("head"), Error);
}

TEST_F(EtcdMembers, OneThatHasANewKeyAfterARevocationGetsASeatAgain) {
  Put("head", "kept");
  const Credentials old = KeyOf("etcd-3");
  Kill({3});
  Revoke(old, {1, 2});
  Await("two seats", [&] { return client_->Members().size() == 2; });
  GiveThirdNewKey();
  Start({3});
  ExpectOnEveryMember("head", "kept");

  // It keeps that, though the first restarts and can't reach it.
  Await("a note of its new key",
        [&] { return fs::exists(Data(1) / "rekeyed-etcd-3") && fs::exists(Data(2) / "rekeyed-etcd-3"); });
  Kill({1, 3});
  StartHealthy(1);
  SleepFor(3 * kSecond);
  Put("head", "later");
  EXPECT_EQ(client_->Members().size(), 3);
}

TEST_F(EtcdMembers, KnownIssueEtcdCallsARevokedKeyAtTheAddressOfARekeyedMember) {
  const Credentials old = KeyOf("etcd-3");
  Kill({3});
  Revoke(old, {1, 2});
  Await("two seats", [&] { return client_->Members().size() == 2; });
  std::atomic<bool> called = false;
  const HttpServer stand_in(
      {.listen = Endpoint::Parse(config_.etcd_members(2).raft_address()).value(), .tls = old},
      [&](const HttpRequest&) {
        called = true;
        return HttpResponse{.status = 404};
      });
  GiveThirdNewKey();
  Start({3});
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(Await("a call", [&] { return called.load(); }), Error), "");
}

// To its supervisor, a frozen etcd looks like one that its leader floods in vain.
TEST_F(EtcdMembers, OneThatCannotCatchUpJoinsAgainAndTheOthersKeepTheirData) {
  Put("head", "before");
  const uint64_t id = IdOf(3);
  const pid_t supervisor = nodes_.process(File(3)).pid();
  kill(std::stoi(ReadFile(fmt::format("/proc/{0}/task/{0}/children", supervisor))), SIGSTOP);
  Await("a new seat", [&] { return IdOf(3) != id; });
  AwaitHealth(3);
  ExpectOnEveryMember("head", "before");
}

TEST_F(EtcdMembers, OldValuesAreSoonForgotten) {
  etcdserverpb::RangeRequest request;
  request.set_key("settings");
  request.set_revision(client_->Commit(Transaction().Put("settings", "old")).value());
  Put("settings", "new");
  etcdserverpb::KV::Stub member(
      Dial(config_.etcd_members(0), Role::kEtcd, LoadCredentials(config_.etcd_tls())));
  Await("a compaction", [&] {
    etcdserverpb::RangeResponse response;
    return absl::StrContains(member.Range(Within(kMinute).get(), request, &response).error_message(),
                             "compacted");
  });
}

TEST_F(EtcdMembers, OneJoinsFromASnapshot) {
  for (int i = 0; i < 6200; ++i)
    client_->ListThroughLog("a/", Transaction().Put("settings", std::to_string(i)));
  Kill({3});
  Start({3});
  ExpectOnEveryMember("settings", "6199");
}

}  // namespace
}  // namespace ripplemap
