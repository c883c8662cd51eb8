#include "roles/chart/hooks.h"

#include <random>

#include "clients/kubernetes/testing/mock_api.h"
#include "clients/kubernetes/testing/samples.h"
#include "plumbing/base/testing.h"
#include "roles/chart/stored_backup.h"

namespace ripplemap::chart {
namespace {
using kubernetes::Object;
using testing::HasSubstr;

constexpr const char* kFirstVolume = "/api/v1/persistentvolumes/ripplemap-server-1";

class HooksTest : public testing::Test {
 protected:
  HooksTest() {
    for (const std::string number : {"1", "2", "3"}) {
      AddNode("node" + number, "zone" + number);
      for (const char* role : {"etcd", "controller", "collector", "detector"}) {
        pb::Cluster::Node& node = *cluster_.add_nodes();
        node.set_role(role);
        node.set_name(role + ("-" + number));
        node.set_site("kubernetes");
        node.set_address("ripplemap-server-" + number);
      }
    }
  }

  void AddNode(const std::string& name, const std::string& zone) {
    Object node = kubernetes::SampleNode(name);
    node["metadata"]["labels"]["topology.kubernetes.io/zone"] = zone;
    release_.Apply("/api/v1/nodes/" + name, node.dump());
  }

  void Serve(const httplib::Request& request, httplib::Response& response) {
    const std::scoped_lock lock(mutex_);
    if (request.method == "PATCH") objects_[request.path] = Object::parse(request.body);
    if (request.has_param("limit")) {
      std::vector<Object> items;
      for (const auto& [path, object] : objects_) {
        if (path.starts_with(request.path)) items.push_back(object);
      }
      response.body = kubernetes::ListOf(items);
    } else if (objects_.contains(request.path)) {
      response.body = objects_[request.path].dump();
      if (request.method == "DELETE") objects_["/deleted"] = objects_.extract(request.path).mapped();
    } else {
      kubernetes::Refuse(response, 404, "not found");
    }
  }

  void Install() { Prepare(release_, cluster_, {.folder = "/data"}); }

  std::mutex mutex_;
  std::map<std::string, Object> objects_;  // by path
  kubernetes::MockApi server_{std::bind_front(&HooksTest::Serve, this)};
  Release release_{server_.access(), "ripplemap"};
  pb::Cluster cluster_;
};

TEST_F(HooksTest, AnUpgradeKeepsTheKeysAndFollowsTheValues) {
  Install();
  Files before = release_.ReadSecret("ripplemap-collector-1");
  EXPECT_THAT(before["config.yaml"], HasSubstr("machine: zone3"));
  EXPECT_NE(before["key.pem"], release_.ReadSecret("ripplemap-collector-2")["key.pem"]);
  cluster_.mutable_collector()->set_retention_minutes(77);
  Install();
  Files after = release_.ReadSecret("ripplemap-collector-1");
  EXPECT_THAT(after["config.yaml"], HasSubstr("retention_minutes: 77"));
  after["config.yaml"] = before["config.yaml"];
  EXPECT_EQ(after, before);
  EXPECT_EQ(release_.ReadSecret("ripplemap-trust"), (Files{{"authority.pem", before["authority.pem"]}}));
}

TEST_F(HooksTest, AServerDoesNotListenAtItsBalancersAddress) {
  for (pb::Cluster::Node& node : *cluster_.mutable_nodes()) {
    node.set_address(std::string("192.0.2.") + node.name().back());
    node.set_behind_nat(true);
  }
  Install();
  const std::string config = release_.ReadSecret("ripplemap-collector-1")["config.yaml"];
  EXPECT_THAT(config, HasSubstr("192.0.2.2:"));
  EXPECT_THAT(config, testing::Not(testing::ContainsRegex("listen: \"?192")));
}

TEST_F(HooksTest, AServerWhoseNodeIsGoneGetsAnother) {
  Install();
  release_.Delete("/api/v1/nodes/node1");
  AddNode("node4", "zone2");
  AddNode("node5", "zone1");
  Install();
  EXPECT_EQ(release_.Get(kFirstVolume).value()["metadata"]["annotations"]["ripplemap.io/node"].Text(),
            "node5");
}

TEST_F(HooksTest, AReleaseDoesNotTakeAnothersVolumes) {
  Install();
  Release other(server_.access(), "other");
  EXPECT_THAT([&] { Prepare(other, cluster_, {.folder = "/data"}); },
              FailsWith("in the namespace ripplemap"));
}

TEST_F(HooksTest, ABackupComesBackWholeAndAgentsWaitForIt) {
  Install();
  std::string content(2 * kMebibyte, 0);
  std::ranges::generate(content, std::minstd_rand(1));
  const TemporaryFolder saved;
  WriteFile(saved.path() / "file", content);
  StoreBackup(release_, saved.path());
  Install();
  EXPECT_TRUE(release_.ReadSecret("ripplemap-trust").empty());

  const TemporaryFolder fetched;
  FetchBackup(release_, fetched.path());
  EXPECT_TRUE(ReadFile(fetched.path() / "file") == content);
  release_.Delete(release_.Path("secrets", "ripplemap-backup-2"));
  EXPECT_THAT([&] { Restore(release_); }, FailsWith("ripplemap-backup-2 is missing"));
  EXPECT_TRUE(HasStoredBackup(release_));
}

TEST_F(HooksTest, DataIsSweptOnlyOnceABackupIsStored) {
  Install();
  const std::string plain = R"({"kind": "plain", "status": {"observedGeneration": 1}})";
  const std::string with_data = R"({"status": {"observedGeneration": 1}})";
  Clear(release_, plain, with_data);
  EXPECT_EQ(release_.Get("/deleted").value()["kind"].Text(), "plain");
  EXPECT_TRUE(release_.Get(kFirstVolume));
  StoreBackup(release_, TemporaryFolder().path());
  Clear(release_, plain, with_data);
  EXPECT_FALSE(release_.Get(kFirstVolume));
}

}  // namespace
}  // namespace ripplemap::chart
