#include "clients/kubernetes/node_tokens.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "clients/kubernetes/cluster_watch.h"
#include "clients/kubernetes/estate.h"

namespace ripplemap::kubernetes {
namespace {

constexpr std::string_view kAudience = "ripplemap";
constexpr Micros kPatience = 5 * kSecond;

ApiRequest ReviewOf(const std::string& token) {
  nlohmann::json review = {{"apiVersion", "authentication.k8s.io/v1"}, {"kind", "TokenReview"}};
  review["spec"] = {{"token", token}, {"audiences", nlohmann::json::array({kAudience})}};
  return {.method = "POST",
          .path = "/apis/authentication.k8s.io/v1/tokenreviews",
          .body = review.dump(),
          .patience = kPatience};
}

TokenHolder HolderIn(const Json& verdict, const pb::KubernetesCluster& cluster) {
  if (std::ranges::count(verdict["audiences"].Items(), kAudience, &Json::Text) == 0)
    throw TokenRefused("the token's audience is not {:?}", kAudience);
  const std::string account =
      fmt::format("system:serviceaccount:{}:ripplemap-agent", cluster.own_namespace());
  if (verdict["user"]["username"].Text() != account)
    throw TokenRefused("the token is that of {:?}, not of {:?}", verdict["user"]["username"].Text(), account);
  const std::vector<Json> nodes = verdict["user"]["extra"]["authentication.kubernetes.io/node-name"].Items();
  if (nodes.size() != 1 || nodes[0].Text().empty()) throw TokenRefused("the token is bound to no node");
  return {MapName(cluster, nodes[0].Text()), cluster.site()};
}

// By the token's own claims, which nobody has checked yet. The cluster is not told the pod's UID, so it can't
// pretend to have it.
bool RunsPodOf(const std::string& token, const pb::KubernetesCluster& cluster, ApiClient& client) {
  const std::vector<std::string> parts = absl::StrSplit(token, '.');
  std::string claims;
  std::string name;
  std::string uid;
  JsonParser parser;
  if (parts.size() == 3 && absl::WebSafeBase64Unescape(parts[1], &claims)) try {
      const Json pod = parser.Parse(claims)["kubernetes.io"]["pod"];
      name = pod["name"].String();
      uid = pod["uid"].String();
    } catch (const Error&) {
      throw TokenRefused("that is not a service account's token");
    }
  if (name.empty() || uid.empty()) throw TokenRefused("the token is bound to no pod");
  const std::string path = fmt::format("/api/v1/namespaces/{}/pods?fieldSelector={}", cluster.own_namespace(),
                                       Escaped("metadata.name=" + name));
  return std::ranges::any_of(
      parser.Parse(client.Call({.path = path, .patience = kPatience}))["items"].Items(),
      [&](const Json& pod) { return pod["metadata"]["uid"].Text() == uid; });
}

}  // namespace

TokenHolder ReviewNodeToken(const std::vector<pb::KubernetesCluster>& clusters, const std::string& token) {
  if (clusters.empty()) throw TokenRefused("the controllers watch no Kubernetes cluster");
  if (token.empty() || !std::ranges::all_of(token, absl::ascii_isgraph))
    throw TokenRefused("that is not a service account's token");
  std::string silence;
  for (const pb::KubernetesCluster& cluster : clusters) {
    try {
      ApiClient client(AccessTo(cluster));
      if (clusters.size() > 1 && !RunsPodOf(token, cluster, client)) continue;
      JsonParser parser;
      const Json verdict = parser.Parse(client.Call(ReviewOf(token)))["status"];
      if (verdict["authenticated"].IsTrue()) return HolderIn(verdict, cluster);
    } catch (const TokenRefused&) {
      throw;
    } catch (const Error& error) {
      silence = error.what();
    }
  }
  if (!silence.empty()) throw Error("{}", silence);
  throw TokenRefused("no Kubernetes cluster that the controllers watch accepts the token");
}

}  // namespace ripplemap::kubernetes
