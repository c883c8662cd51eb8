#include "clients/kubernetes/node_tokens.h"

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

TEST(NodeTokens, AClusterThatIsDownRefusesNothingAndKeepsNoOthersNodeOut) {
  const MockApi down(
      [](const httplib::Request&, httplib::Response& response) { Refuse(response, 503, "down"); });
  const MockApi server(Review);
  std::vector clusters = {down.cluster(), server.cluster()};
  clusters[1].set_name("west");
  EXPECT_EQ(ReviewNodeToken(clusters, "good").name, "west/node1");
  EXPECT_THAT([&] { ReviewNodeToken(clusters, "unknown"); }, FailsWith("503: down"));
}

}  // namespace
}  // namespace ripplemap::kubernetes
