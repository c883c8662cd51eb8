#include <gmock/gmock.h>

#include "clients/kubernetes/estate.h"
#include "clients/kubernetes/testing/samples.h"

namespace ripplemap::kubernetes {
namespace {

TEST(Selector, OfARolloutIsReadWholeFromItsReplicaSetsAndNothingElseIs) {
  Estate estate({});
  const auto put = [&](const char* kind, Object object) {
    object["metadata"]["labels"][kRolloutHash] = "6d4f";
    estate.Put(kind, JsonParser().Parse(object.dump()), kSecond);
  };
  Object revision = MadeBy(SampleDeployment("web-6d4f"), "Rollout", "web");
  revision["metadata"]["annotations"]["ripplemap.io/budget"] = "2%";
  revision["spec"]["selector"] = Object::parse(R"({
      "matchLabels": {"app": "web", "rollouts-pod-template-hash": "6d4f"},
      "matchExpressions": [{"key": "tier", "operator": "In", "values": ["a", "b"]},
                           {"key": "debug", "operator": "DoesNotExist"}]})");
  put("ReplicaSet", revision);
  put("Pod", MadeBy(SamplePod("web-6d4f-x2k4z"), "ReplicaSet", "web-6d4f"));
  const pb::SourceReport report = estate.TakeChanges(kMinute);
  ASSERT_EQ(report.workloads_size(), 1);
  EXPECT_TRUE(report.workloads(0).watched_only());
  const pb::Workload::Kubernetes& web = report.workloads(0).kubernetes();
  EXPECT_THAT(web.selector(), testing::ElementsAre(testing::Pair("app", "web")));
  ASSERT_EQ(web.requirements_size(), 2);
  EXPECT_TRUE(web.requirements(0).negated());
  EXPECT_THAT(web.requirements(1).values(), testing::ElementsAre("a", "b"));
}

}  // namespace
}  // namespace ripplemap::kubernetes
