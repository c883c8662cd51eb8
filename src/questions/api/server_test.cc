#include "questions/api/server.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <httplib.h>

#include <csignal>
#include <list>
#include <nlohmann/json.hpp>

#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/process.h"
#include "plumbing/base/request_scope.h"
#include "plumbing/http/testing.h"
#include "plumbing/pki/authority.h"
#include "questions/query/saved_maps.h"
#include "questions/query/test_maps.h"

namespace ripplemap::api {
namespace {

using nlohmann::json;
using testing::HasSubstr;

const std::string kReader = "a-token-for-readers";
const std::string kOperator = "a-token-for-operators";

class PausableMaps : public query::SavedMaps {
 public:
  PausableMaps() : SavedMaps({query::ShopMap()}, {}) {}
  uint64_t PeekRevision() override {
    ++peeks;
    return revision_;
  }
  pb::Settings ChangeSettingsOn(const Basis& basis, const pb::SettingsChange& change) override {
    if (const auto hook = std::exchange(before_change, nullptr)) hook();
    if (!change.paused()) RequireRevision(Settings(), basis.revision);
    if (resumed_revision_ > basis.revision) throw Outdated("someone has resumed");
    Set(change.paused());
    return Settings();
  }
  pb::ClusterStatus GetStatus() override { return status ? *status : SavedMaps::GetStatus(); }
  pb::Settings GetSettings() override {
    pb::Settings settings = Settings();
    settings.mutable_policy()->set_paused(paused);
    return settings;
  }
  void Set(bool pause) {
    paused = pause;
    ++revision_;
    if (!pause) resumed_revision_ = revision_.load();
  }

  std::optional<pb::ClusterStatus> status;
  std::atomic<bool> paused = false;
  std::atomic<int> peeks = 0;
  // It is run once, as the server's thread gets that far.
  std::function<void()> before_change;

 private:
  pb::Settings Settings() const {
    pb::Settings settings;
    settings.set_revision(revision_);
    settings.set_resumed_revision(resumed_revision_);
    return settings;
  }

  std::atomic<uint64_t> revision_ = 0;
  std::atomic<uint64_t> resumed_revision_ = 0;
};

class ServerTest : public testing::Test {
 protected:
  ServerTest() {
    std::signal(SIGPIPE, SIG_IGN);  // the client writes to connections that have been shut
    WriteFile(folder_.path() / "ca.pem", authority_.certificate());
    client_.set_ca_cert_path(folder_.path() / "ca.pem");
  }

  httplib::Response Ask(const std::string& path, const std::string& token = kReader,
                        const char* method = "GET") {
    httplib::Request request;
    request.method = method;
    request.path = path;
    if (!token.empty()) request.set_header("Authorization", "Bearer " + token);
    return AnswerIn(client_.send(request));
  }

  // Returns once the server has seen it.
  void ResumeElsewhere() {
    control_.Set(false);
    for (const int before = control_.peeks; control_.peeks < before + 2;) SleepFor(10 * kMillisecond);
  }

  TemporaryFolder folder_;
  Authority authority_;
  PausableMaps control_;
  const ServerOptions options_{{"127.0.0.1", 0},
                               authority_.Issue({Role::kController, "c1"}, {"127.0.0.1"}),
                               kReader + "\n",
                               kOperator};
  Server server_{control_, options_};
  httplib::Client client_{server_.url()};
};

TEST_F(ServerTest, EveryRouteNeedsATokenAndOnlyOperatorsOperate) {
  const json paths = json::parse(Ask("/api/v1/openapi.json", "").body)["paths"];
  ASSERT_TRUE(paths.contains("/api/v1/pause"));
  for (const auto& path : paths.items()) {
    for (const auto& operation : path.value().items()) {
      const char* method = operation.key() == "post" ? "POST" : "GET";
      EXPECT_EQ(Ask(path.key(), "", method).status, 401);
      EXPECT_EQ(Ask(path.key(), kReader + "x", method).status, 401);
      EXPECT_EQ(Ask(path.key(), kReader, method).status == 403,
                operation.key() == "post" && path.key() != "/api/v1/perimeter");
    }
  }
  EXPECT_EQ(Ask("/api/v1/pause", kOperator).status, 405);
  EXPECT_FALSE(control_.paused);
  EXPECT_EQ(Ask("/api/v1/pause", kOperator, "POST").status, 200);
  EXPECT_TRUE(control_.paused);
}

TEST_F(ServerTest, AChangeForAnOlderRevisionIsRefused) {
  EXPECT_EQ(json::parse(Ask("/api/v1/pause?revision=0", kOperator, "POST").body)["revision"], "1");
  EXPECT_EQ(Ask("/api/v1/resume?revision=0", kOperator, "POST").status, 409);
  EXPECT_TRUE(control_.paused);
}

TEST_F(ServerTest, AResumeMustNameItsRevision) {
  control_.Set(true);
  EXPECT_THAT(Ask("/api/v1/resume", kOperator, "POST").body, HasSubstr("revision"));
  EXPECT_TRUE(control_.paused);
  EXPECT_EQ(Ask("/api/v1/resume?revision=1", kOperator, "POST").status, 200);
  EXPECT_FALSE(control_.paused);
}

TEST_F(ServerTest, AThousandIdleReadersKeepNobodyWaiting) {
  AllowManyOpenFiles();
  std::list<httplib::Client> readers;
  int connections = 0;
  for (int i = 0; i < 1000; ++i) {
    httplib::Client& reader = readers.emplace_back(server_.url());
    reader.enable_server_certificate_verification(false);  // which is most of the cost
    reader.set_keep_alive(true);
    reader.set_tcp_nodelay(true);
    reader.set_socket_options([&](int) { ++connections; });
    ASSERT_TRUE(reader.Head("/")) << i;
    ASSERT_TRUE(readers.front().Head("/"));  // or on a slow machine it would be closed for idling
  }
  EXPECT_EQ(Ask("/api/v1/pause", kOperator, "POST").status, 200);
  EXPECT_TRUE(readers.front().Head("/"));
  EXPECT_EQ(connections, 1000);
}

TEST_F(ServerTest, APauseIsServedDespiteAChangeThatIsNoResume) {
  control_.before_change = [&] { control_.Set(true); };
  EXPECT_EQ(Ask("/api/v1/pause", kOperator, "POST").status, 200);
}

TEST_F(ServerTest, APauseThatWaitedInTheServerUndoesNoLaterResume) {
  control_.before_change = [&] { control_.Set(false); };
  EXPECT_EQ(Ask("/api/v1/pause", kOperator, "POST").status, 307);
  EXPECT_EQ(control_.before_change, nullptr);
  EXPECT_FALSE(control_.paused);
}

TEST_F(ServerTest, ARevisionCountsInTheBodyToo) {
  ResumeElsewhere();
  const httplib::Headers token = {{"Authorization", "Bearer " + kOperator}};
  for (const char* body : {R"({"revision": 0})", R"({"revision": "0"})", "why=test&revision=0"}) {
    EXPECT_EQ(AnswerIn(client_.Post("/api/v1/pause", token, body, "text/plain")).status, 409) << body;
  }
  EXPECT_FALSE(control_.paused);
  EXPECT_EQ(AnswerIn(client_.Post("/api/v1/pause", token, "{}", "text/plain")).status, 200);
}

// To the server, a request that the network held back is one that comes late on an open connection.
TEST_F(ServerTest, APauseThatWaitedInTheNetworkUndoesNoLaterResume) {
  client_.set_keep_alive(true);
  ASSERT_EQ(Ask("/api/v1/session").status, 200);
  ResumeElsewhere();
  EXPECT_EQ(Ask("/api/v1/pause", kOperator, "POST").status, 307);
  EXPECT_FALSE(control_.paused);
}

using KnownIssue = ServerTest;

// A proxy that ends TLS passes an old request on over a new connection.
TEST_F(KnownIssue, APauseThatWaitedInAProxyUndoesNoLaterResume) {
  const auto sent_earlier = [&] { Ask("/api/v1/pause", kOperator, "POST"); };
  ResumeElsewhere();
  sent_earlier();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(control_.paused), "paused");
}

TEST_F(ServerTest, APauseAfterAResumeNeedsNoRevision) {
  ResumeElsewhere();
  client_.set_keep_alive(true);
  EXPECT_EQ(Ask("/api/v1/pause", kOperator, "POST").status, 200);
  ResumeElsewhere();
  client_.set_follow_location(true);
  EXPECT_EQ(Ask("/api/v1/pause", kOperator, "POST").status, 200);
  EXPECT_TRUE(control_.paused);
}

TEST_F(ServerTest, NoPairIsBeingTestedDuringAPause) {
  const auto is_testing = testing::HasSubstr("Being tested");
  EXPECT_THAT(Ask("/api/v1/coverage").body, is_testing);
  control_.Set(true);
  EXPECT_THAT(Ask("/api/v1/coverage").body, testing::Not(is_testing));
}

TEST_F(ServerTest, AnswersInEachFormat) {
  EXPECT_EQ(json::parse(Ask("/api/v1/blast-radius?name=ledger&limit=1").body)["waits_count"], 2);
  EXPECT_THAT(Ask("/api/v1/blast-radius?name=orders&format=csv").body,
              HasSubstr("web,waits,measured,0.5,50,"));
  EXPECT_THAT(Ask("/api/v1/blast-radius?name=west&format=csv").body, HasSubstr("ledger,down,,1,"));
  EXPECT_THAT(Ask("/api/v1/perimeter?service=ledger&service=auth&format=nftables").body,
              HasSubstr("2 services"));
}

TEST_F(ServerTest, OnlyAReaderMayPostALongPerimeter) {
  std::string form = "service=ledger&format=nftables&host=db1";
  for (int i = 0; i < 2000; ++i)
    form += fmt::format("&allow=address+100.64.{}.{}+-%3E+ledger", i / 100, i % 100 * 2);
  const auto post = [&](const char* path, const std::string& token, const std::string& body) {
    return AnswerIn(client_.Post(path, {{"Authorization", "Bearer " + token}}, body,
                                 "application/x-www-form-urlencoded"));
  };
  EXPECT_THAT(post("/api/v1/perimeter", kReader, form).body, HasSubstr("100.64.19.198"));
  std::string crumbs = "a&";
  while (crumbs.size() < 8 << 20) crumbs += crumbs;
  EXPECT_THAT(post("/api/v1/perimeter", kReader, crumbs).body, HasSubstr("at most 200000 parameters"));
  EXPECT_EQ(post("/api/v1/perimeter", kReader + "x", form.substr(0, 2000)).status, 413);
  EXPECT_EQ(post("/api/v1/pause", kOperator, form.substr(0, 2000)).status, 413);
}

TEST_F(ServerTest, FailuresNameTheirCause) {
  const httplib::Response unknown = Ask("/api/v1/service?name=ordrs");
  EXPECT_EQ(unknown.status, 404);
  EXPECT_EQ(json::parse(unknown.body)["suggestions"], json::array({"orders"}));
  EXPECT_EQ(Ask("/api/v1/service?name=%FF").status, 404);
  EXPECT_EQ(Ask("/api/v1/coverage?version=8").status, 404);
  for (const char* query : {"limit=-1", "limt=1", "format=xml", "limit=1&limit=2"}) {
    EXPECT_EQ(Ask(std::string("/api/v1/coverage?") + query).status, 400) << query;
  }
}

TEST_F(ServerTest, RefusesToGoBack) {
  EXPECT_EQ(Ask("/api/v1/map?min_version=7").status, 200);
  EXPECT_EQ(Ask("/api/v1/map?min_version=8").status, 503);
  EXPECT_EQ(Ask("/api/v1/versions?min_version=8").status, 503);
  EXPECT_EQ(Ask("/api/v1/map?version=8&min_version=8").status, 503);
  EXPECT_EQ(Ask("/api/v1/map?version=8&min_version=7").status, 404);
}

TEST_F(ServerTest, AServerThatIsBehindRefusesEvenToLookBack) {
  for (const std::string path : {"map?version=7", "versions?before=9", "versions?limit=0"}) {
    EXPECT_EQ(Ask("/api/v1/" + path + "&min_version=7").status, 200) << path;
    EXPECT_EQ(Ask("/api/v1/" + path + "&min_version=8").status, 503) << path;
  }
}

TEST_F(ServerTest, ADiffSinceZeroListsEveryEdge) {
  EXPECT_GT(json::parse(Ask("/api/v1/diff?since=0").body)["change_count"], 0);
}

TEST_F(ServerTest, ALongRequestIsToldWhyItFails) {
  const httplib::Response answer = Ask("/api/v1/search?q=" + std::string(17'000, 'a'));
  EXPECT_EQ(answer.status, 431);
  EXPECT_THAT(json::parse(answer.body)["error"], HasSubstr("over 16384 bytes"));
}

TEST_F(ServerTest, ThePublishedDescriptionIsCurrent) {
  EXPECT_EQ(Ask("/api/v1/openapi.json").body, ReadFile(SOURCE_DIR "/docs/openapi.json"))
      << "save /api/v1/openapi.json from `ripplemap web` as docs/openapi.json";
}

TEST_F(ServerTest, TheDescriptionHasEveryMethodThatAPathTakesAndTheStatusOfALongAddress) {
  const json api = json::parse(Ask("/api/v1/openapi.json").body);
  for (const auto& path : api["paths"].items()) {
    EXPECT_EQ(Ask(path.key()).status != 405, path.value().contains("get")) << path.key();
    EXPECT_EQ(Ask(path.key(), kReader, "POST").status != 405, path.value().contains("post")) << path.key();
  }
  EXPECT_THAT(api["components"]["responses"]["Failure"]["description"].get<std::string>(),
              HasSubstr("431: "));
}

TEST(Questions, ThoseThatWalkTheMapEndOnceTheirClientHasLeft) {
  PausableMaps maps;
  const Questions questions(maps, /*live=*/false, "");
  const std::map<std::string, Query> all = {{"blast-radius", {{"name", "ledger"}}},
                                            {"dependencies", {{"name", "web"}}},
                                            {"move", {{"name", "ledger"}, {"rtt", "20ms"}}},
                                            {"why", {{"from", "web"}, {"to", "orders"}}},
                                            {"perimeter", {{"label", "team=pay"}}},
                                            {"search", {{"q", "web"}}},
                                            {"service", {{"name", "web"}}},
                                            {"diff", {{"since", "0"}}},
                                            {"suggested-perimeters", {}},
                                            {"outside", {}},
                                            {"coverage", {}},
                                            {"overview", {}},
                                            {"export", {}}};
  for (const auto& [name, query] : all) {
    ManualClock clock;
    const RequestScope scope([] { return true; }, clock);
    clock.Advance(kMinute);
    EXPECT_THROW(questions.Ask(name, query), Abandoned) << name;
  }
}

TEST_F(ServerTest, RefusesOptionsThatWouldExposeTheMap) {
  const auto refused = [&](const ServerOptions& options, const char* cause) {
    EXPECT_THAT([&] { Server(control_, options); }, testing::ThrowsMessage<Error>(HasSubstr(cause)));
  };
  refused({.listen = {"192.0.2.1", 0}, .reader_token = kReader}, "needs a certificate");
  refused({.listen = {"127.0.0.1", 0}}, "must differ");
  refused({.listen = {"127.0.0.1", 0}, .reader_token = "short"}, "at least");
  refused({.listen = *Endpoint::Parse(server_.url().substr(8)), .reader_token = kReader}, "can't listen");
}

TEST_F(ServerTest, APodLabelThatKubernetesWouldFindTooLongIsABadRequest) {
  const std::string path =
      "/api/v1/perimeter?around=web&format=kubernetes&accept=all&deny_doubts=all&pod_label=";
  EXPECT_EQ(Ask(path + "app").status, 200);
  EXPECT_EQ(Ask(path + std::string(318, 'a')).status, 400);
}

TEST_F(ServerTest, APodLabelThatIsNoTextIsABadRequest) {
  EXPECT_EQ(
      Ask("/api/v1/perimeter?around=web&format=kubernetes&accept=all&deny_doubts=all&pod_label=%BB").status,
      400);
}

}  // namespace
}  // namespace ripplemap::api
