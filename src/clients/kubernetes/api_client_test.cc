#include "clients/kubernetes/api_client.h"

#include <latch>

#include "clients/kubernetes/testing/mock_api.h"
#include "plumbing/base/testing.h"

namespace ripplemap::kubernetes {
namespace {

void Echo(const httplib::Request& request, httplib::Response& response) {
  response.body = request.path + request.get_param_value("text");
}

TEST(ApiClient, KeepsTheUrlsPrefixAndEscapesQueries) {
  const MockApi server(Echo);
  ApiAccess access = server.access();
  access.server += "/clusters/west/";
  EXPECT_EQ(ApiClient(access).Call({.path = "/api?text=" + Escaped("a+b&c=é")}), "/clusters/west/apia+b&c=é");
}

TEST(ApiClient, RefusesAServerThatTheAuthorityDoesNotVouchFor) {
  const MockApi misnamed(Echo, "127.0.0.2");
  EXPECT_THAT([&] { ApiClient(misnamed.access()).Call({.path = "/"}); },
              FailsWith("certificate verify failed"));
  const MockApi server(Echo);
  ApiAccess access = server.access();
  access.authority_file = misnamed.access().authority_file;
  EXPECT_THAT([&] { ApiClient(access).Call({.path = "/"}); }, FailsWith("certificate verify failed"));
}

TEST(ApiClient, ReadsItsTokenAnewForEachRequest) {
  const MockApi server(Echo);
  ApiClient api(server.access());
  WriteFile(server.access().token_file, "expired");
  EXPECT_THAT([&] { api.Call({.path = "/"}); }, FailsWith("401: Unauthorized"));
  WriteFile(server.access().token_file, MockApi::kToken);
  for (int i = 0; i < 20; ++i) EXPECT_EQ(api.Call({.path = "/"}), "/");  // the server closes every fifth
}

TEST(ApiClient, QuotesAProxysPlainRefusal) {
  const MockApi server([](const httplib::Request&, httplib::Response& response) {
    response.status = 502;
    response.body = "no\nupstream";
  });
  EXPECT_THAT([&] { ApiClient(server.access()).Call({.path = "/"}); }, FailsWith(R"(502: "no\nupstream")"));
}

class SilentServerTest : public testing::Test {
 protected:
  ~SilentServerTest() override { ended_.count_down(); }

  std::latch ended_{1};
  MockApi server_{[this](const httplib::Request&, httplib::Response& response) {
    response.set_chunked_content_provider("application/json", [this](size_t, httplib::DataSink& sink) {
      sink.write("fir", 3);
      sink.write("st\nsec", 6);
      ended_.wait();
      return false;
    });
  }};
};

TEST_F(SilentServerTest, ALineArrivesAtOnceAndAStopEndsTheWait) {
  std::stop_source stop;
  std::jthread stopper;
  std::vector<std::string> lines;
  const auto take = [&](std::string_view line) {
    lines.emplace_back(line);
    stopper = std::jthread([&] { stop.request_stop(); });
  };
  ApiClient api(server_.access(), stop.get_token());
  EXPECT_THROW(api.CallForLines({.path = "/", .patience = kHour}, take), Error);
  EXPECT_THAT(lines, testing::ElementsAre("first"));
}

TEST_F(SilentServerTest, IsGivenUp) {
  ApiClient api(server_.access());
  EXPECT_THAT([&] { api.Call({.path = "/", .patience = 50 * kMillisecond}); }, FailsWith("timeout"));
}

}  // namespace
}  // namespace ripplemap::kubernetes
