// What it costs to watch 110,000 pods of 11,000 Deployments, and then to see a tenth of them replaced at
// once. The mock API server is a child process, whose cost doesn't count. Its pods are copies of a real one
// with three containers.
#include <sys/prctl.h>
#include <sys/resource.h>

#include "clients/kubernetes/cluster_watch.h"
#include "clients/kubernetes/follower.h"
#include "clients/kubernetes/testing/mock_api.h"
#include "clients/kubernetes/testing/samples.h"

namespace ripplemap::kubernetes {
namespace {

constexpr int kPods = 110'000;
constexpr int kWorkloads = 11'000;
constexpr int kNodes = 5'000;
constexpr int kReplaced = kPods / 10;
constexpr int kPage = 500;

std::string AddressOf(int number) {
  return fmt::format("10.{}.{}.{}", number >> 16, number >> 8 & 255, number & 255);
}

Object Pod(int number) {
  static const Object kSample = Object::parse(ReadFile(SAMPLE_POD));
  Object pod = kSample;
  pod.merge_patch(PodOf(fmt::format("app-{}", number % kWorkloads), fmt::format("{:036}", number),
                        AddressOf(kNodes + number)));
  pod["spec"]["nodeName"] = fmt::format("node{}", number % kNodes);
  return pod;
}

std::vector<std::string> Pages(int count, const std::function<Object(int)>& make) {
  std::vector<std::string> pages;
  for (int first = 0; first < count; first += kPage) {
    std::vector<Object> items;
    for (int i = first; i < std::min(count, first + kPage); ++i) items.push_back(make(i));
    pages.push_back(ListOf(items, "1", first + kPage < count ? std::to_string(pages.size() + 1) : ""));
  }
  return pages;
}

[[noreturn]] void Serve(const std::filesystem::path& announcement) {
  const std::map<std::string, std::vector<std::string>> lists = {
      {"/api/v1/pods", Pages(kPods, Pod)},
      {"/api/v1/namespaces", {ListOf({Named("shop", "")})}},
      {"/api/v1/nodes",
       Pages(kNodes, [](int i) { return SampleNode(fmt::format("node{}", i), AddressOf(i)); })},
      {"/apis/apps/v1/deployments",
       Pages(kWorkloads, [](int i) { return SampleDeployment(fmt::format("app-{}", i)); })}};
  std::string events;
  for (int i = 0; i < kReplaced; ++i)
    events += EventOf("ADDED", Pod(kPods + i), "2") + EventOf("DELETED", Pod(i), "2");

  const MockApi server([&](const httplib::Request& request, httplib::Response& response) {
    if (request.has_param("watch")) {
      SleepFor(Follower::kRound);
      if (request.path == "/api/v1/pods" && request.get_param_value("resourceVersion") == "1")
        response.body = events;
    } else if (lists.contains(request.path)) {
      response.body = lists.at(request.path)[std::atoi(request.get_param_value("continue").c_str())];
    } else {
      response.body = ListOf({});
    }
  });
  WriteFileDurably(announcement, server.cluster().SerializeAsString());
  for (;;) pause();
}

void PrintCost(std::string_view stage, int instances) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{}: {} instances reported, {:.2f} CPU-seconds so far, peak {} MiB\n", stage, instances,
             static_cast<double>(std::clock()) / CLOCKS_PER_SEC, usage.ru_maxrss >> 10);
}

void Run() {
  const TemporaryFolder folder;
  const std::filesystem::path announcement = folder.path() / "cluster";
  if (fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    setenv("TMPDIR", folder.path().c_str(), 1);
    Serve(announcement);
  }
  while (!std::filesystem::exists(announcement)) SleepFor(kSecond);
  pb::KubernetesCluster cluster;
  cluster.ParseFromString(ReadFile(announcement));

  std::stop_source stop;
  int instances = 0;
  const auto count = [&](const pb::SourceReport& report) {
    instances += report.instances_size() + report.gone_instances_size();
    if (report.whole()) PrintCost("listed", instances);
    if (instances == kPods + 2 * kReplaced) stop.request_stop();
  };
  WatchCluster(cluster, {}, SystemClock(), count, stop.get_token());
  PrintCost("replaced", instances);
}

}  // namespace
}  // namespace ripplemap::kubernetes

int main() { ripplemap::kubernetes::Run(); }
