#include "clients/kubernetes/cluster_watch.h"

#include "clients/kubernetes/testing/mock_api.h"
#include "clients/kubernetes/testing/samples.h"
#include "plumbing/base/testing.h"

namespace ripplemap::kubernetes {
namespace {

TEST(ClusterWatch, ReportsNothingUntilEveryKindIsListedAndSaysWhatStopsIt) {
  enum Stage { kForbidden, kServing, kDown };
  std::atomic<Stage> stage = kForbidden;
  const MockApi server([&](const httplib::Request& request, httplib::Response& response) {
    if (stage == kDown) return Refuse(response, 503, "shutting down");
    if (stage == kForbidden && request.path.ends_with("/jobs"))
      return Refuse(response, 403, "jobs is forbidden");
    if (request.has_param("watch")) return;
    response.body = ListOf({});
    if (request.path.ends_with("/pods")) response.body = ListOf({SamplePod("db")});
    if (request.path.ends_with("/namespaces")) response.body = ListOf({Named("shop", "")});
  });
  const ManualClock clock(1000 * kSecond);
  std::stop_source stop;
  int whole_reports = 0;
  const auto check = [&](const pb::SourceReport& report) {
    EXPECT_EQ(report.source(), "kubernetes");
    whole_reports += report.whole();
    EXPECT_EQ(report.instances_size(), report.whole() ? 1 : 0);
    EXPECT_EQ(report.vouched_until_us(), whole_reports == 0 ? 0 : 997 * kSecond);
    EXPECT_FALSE(stage == kForbidden && report.whole());
    if (report.problem().ends_with("403: jobs is forbidden")) stage = kServing;
    if (report.whole()) stage = kDown;
    if (report.problem().ends_with("503: shutting down")) stop.request_stop();
  };
  WatchCluster(server.cluster(), {}, clock, check, stop.get_token());
  EXPECT_EQ(whole_reports, 1);
}

TEST(ClusterWatch, ABadConfigIsRefusedByItsField) {
  pb::Config config;
  config.set_site("east");
  pb::KubernetesCluster& cluster = *config.mutable_controller()->add_kubernetes();
  const auto read = [&] { return ClustersOf(config); };
  EXPECT_THAT(read, FailsWith("controller.kubernetes[0].authority: missing"));
  cluster.set_authority("ca.crt");
  cluster.set_token("token");
  cluster.set_server("http://api.example");
  EXPECT_THAT(read, FailsWith("[0].server: expected https://HOST:PORT"));
  cluster.set_server("https://api.example");
  EXPECT_THAT(read, FailsWith("[0].site: \"east\" has no collectors"));
  config.add_collectors()->set_site("east");
  EXPECT_EQ(read().at(0).own_namespace(), "ripplemap");
  *config.mutable_controller()->add_kubernetes() = cluster;
  EXPECT_THAT(read, FailsWith("[1].name: \"\" is used twice"));
}

TEST(ClusterWatch, AListAfterGoneIsReportedAsAGap) {
  std::atomic<bool> restarted = false;
  const MockApi server([&](const httplib::Request& request, httplib::Response& response) {
    const bool pods = request.path.ends_with("/pods");
    if (pods && restarted && request.get_param_value("resourceVersion") == "1")
      return Refuse(response, 410, "too old");
    if (request.has_param("watch")) return;
    response.body = pods && !restarted ? ListOf({SamplePod("db")}) : ListOf({}, "2");
    if (request.path.ends_with("/namespaces")) response.body = ListOf({Named("shop", "")});
  });
  std::stop_source stop;
  bool is_gone = false;
  const auto check = [&](const pb::SourceReport& report) {
    if (report.whole()) restarted = true;
    if (is_gone && !report.has_gap()) stop.request_stop();
    if (report.gone_instances().empty()) return;
    is_gone = true;
    EXPECT_TRUE(report.has_gap());
  };
  WatchCluster(server.cluster(), {}, ManualClock(1000 * kSecond), check, stop.get_token());
}

}  // namespace
}  // namespace ripplemap::kubernetes
