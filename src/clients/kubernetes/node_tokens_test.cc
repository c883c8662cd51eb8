#include "clients/kubernetes/node_tokens.h"

#include <absl/strings/escaping.h>

#include "clients/kubernetes/testing/mock_api.h"
#include "clients/kubernetes/testing/samples.h"
#include "plumbing/base/testing.h"

namespace ripplemap::kubernetes {
namespace {

// Each token but "good" has the fault that it names.
void Review(const httplib::Request& request, httplib::Response& response) {
  Object review = Object::parse(request.body);
  const std::string token = review["spec"]["token"];
  Object& status = review["status"];
  status["authenticated"] = token != "unknown";
  if (token != "audience") status["audiences"] = review["spec"]["audiences"];
  status["user"]["username"] =
      fmt::format("system:serviceaccount:{}:ripplemap-agent", token == "account" ? "shop" : "ripplemap");
  if (token != "unbound") status["user"]["extra"]["authentication.kubernetes.io/node-name"][0] = "node1";
  response.body = review.dump();
}

TEST(NodeTokens, OnlyAnAgentsTokenNamesANode) {
  const MockApi server(Review);
  EXPECT_EQ(ReviewNodeToken({server.cluster()}, "good").name, "node1");
  for (const char* token : {"unknown", "audience", "account", "unbound", "", "\xff"})
    EXPECT_THROW(ReviewNodeToken({server.cluster()}, token), TokenRefused) << token;
}

std::string TokenOfPod(const std::string& uid) {
  Object claims;
  claims["kubernetes.io"]["pod"] = {{"name", "agent"}, {"uid", uid}};
  return "header." + absl::WebSafeBase64Escape(claims.dump()) + ".signature";
}

// A cluster with one pod, which must see no other's token.
httplib::Server::Handler WithPod(const std::string& uid) {
  return [uid](const httplib::Request& request, httplib::Response& response) {
    if (request.method == "POST") {
      EXPECT_THAT(request.body, testing::HasSubstr(TokenOfPod(uid)));
      return Review(request, response);
    }
    EXPECT_EQ(request.get_param_value("fieldSelector"), "metadata.name=agent");
    Object pods;
    pods["items"][0]["metadata"]["uid"] = uid;
    response.body = pods.dump();
  };
}

TEST(NodeTokens, OnlyItsOwnClusterSeesAToken) {
  const MockApi east(WithPod("1"));
  const MockApi west(WithPod("2"));
  std::vector clusters = {east.cluster(), west.cluster()};
  clusters[1].set_name("west");
  EXPECT_EQ(ReviewNodeToken(clusters, TokenOfPod("1")).name, "node1");
  EXPECT_EQ(ReviewNodeToken(clusters, TokenOfPod("2")).name, "west/node1");
  for (const std::string& token : {TokenOfPod("3"), std::string("a.bbbb.c"), std::string("good")})
    EXPECT_THROW(ReviewNodeToken(clusters, token), TokenRefused) << token;
}

TEST(NodeTokens, AClusterThatIsDownRefusesNothingAndKeepsNoOthersNodeOut) {
  const MockApi down(
      [](const httplib::Request&, httplib::Response& response) { Refuse(response, 503, "down"); });
  const MockApi server(WithPod("1"));
  std::vector clusters = {down.cluster(), server.cluster()};
  clusters[1].set_name("west");
  EXPECT_EQ(ReviewNodeToken(clusters, TokenOfPod("1")).name, "west/node1");
  EXPECT_THAT([&] { ReviewNodeToken(clusters, TokenOfPod("2")); }, FailsWith("503: down"));
}

}  // namespace
}  // namespace ripplemap::kubernetes
