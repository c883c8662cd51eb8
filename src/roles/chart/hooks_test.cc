#include "roles/chart/hooks.h"

#include <random>

#include "clients/kubernetes/testing/mock_api.h"
#include "clients/kubernetes/testing/samples.h"
#include "plumbing/base/testing.h"
#include "roles/chart/packs.h"

namespace ripplemap::chart {
namespace {
using kubernetes::Object;
using testing::ElementsAre;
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
    if (request.method == "PATCH" && objects_[request.path].contains("ran"))
      ran_.push_back(objects_[request.path]["ran"]);
    if (request.has_param("limit")) {
      std::vector<Object> items;
      for (const auto& [path, object] : objects_) {
        if (path.starts_with(request.path)) items.push_back(object);
      }
      response.body = kubernetes::ListOf(items);
    } else if (objects_.contains(request.path)) {
      response.body = objects_[request.path].dump();
      if (request.method == "DELETE") objects_.erase(request.path);
    } else {
      kubernetes::Refuse(response, 404, "not found");
    }
  }

  // Each has ended as soon as it is made.
  static Manifests Ending(const std::string& phase) {
    return {R"({"metadata": {"name": "ripplemap-mover-@NUMBER@"}, "ran": "@HOOK@ @NUMBER@ @NODE@",
                "status": {"phase": ")" +
                phase + "\"}}",
            R"({"ran": "sweep", "status": {"observedGeneration": 1}})",
            R"({"ran": "sweep data", "status": {"observedGeneration": 1}})"};
  }
  void Install(const std::string& phase = "Succeeded") {
    Prepare(release_, cluster_, {.folder = "/data"}, Ending(phase));
  }
  std::vector<std::string> TakeRuns() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(ran_, {});
  }

  std::mutex mutex_;
  std::map<std::string, Object> objects_;  // by path
  std::vector<std::string> ran_;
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
  EXPECT_THAT([&] { Prepare(other, cluster_, {.folder = "/data"}, {}); },
              FailsWith("in the namespace ripplemap"));
}

TEST_F(HooksTest, AFolderComesBackWholeOrIsLeftAlone) {
  std::string content(2 * kMebibyte, 0);
  std::ranges::generate(content, std::minstd_rand(1));
  const TemporaryFolder before;
  std::filesystem::create_directory(before.path() / "collector");
  WriteFile(before.path() / "collector/log", content);
  EXPECT_THAT([&] { Pack(release_, 2, before.path(), kMebibyte); }, FailsWith("it has 2 MiB"));
  Pack(release_, 2, before.path(), content.size());

  const TemporaryFolder after;
  WriteFile(after.path() / "stale", "");
  Unpack(release_, 2, after.path());
  EXPECT_FALSE(std::filesystem::exists(after.path() / "stale"));
  for (const char* piece : {"ripplemap-pack-2-3", "ripplemap-pack-2-1"}) {
    release_.Delete(release_.Path("secrets", piece));
    EXPECT_THAT([&] { Unpack(release_, 2, after.path()); }, FailsWith(piece));
  }
  EXPECT_TRUE(ReadFile(after.path() / "collector/log") == content);
}

TEST_F(HooksTest, DataIsSweptOnlyOnceAllOfItIsPacked) {
  Install();
  Clear(release_, Parting::kKeep, Ending("Succeeded"));
  EXPECT_THAT(TakeRuns(), ElementsAre("sweep"));
  Clear(release_, Parting::kPack, Ending("Failed"));
  EXPECT_EQ(TakeRuns().back(), "sweep");
  EXPECT_TRUE(release_.Get(kFirstVolume));
  Clear(release_, Parting::kPack, Ending("Succeeded"));
  EXPECT_THAT(TakeRuns(), ElementsAre("pack 1 node1", "pack 2 node2", "pack 3 node3", "sweep data"));
  EXPECT_FALSE(release_.Get(kFirstVolume));
}

TEST_F(HooksTest, PacksStayUntilAnInstallHasUnpackedThemAll) {
  CommitPacks(release_, 4);
  EXPECT_THAT([&] { Install(); }, FailsWith("servers.count=4"));
  CommitPacks(release_, 3);
  EXPECT_THAT([&] { Install("Failed"); }, FailsWith("can't unpack server"));
  TakeRuns();
  Clear(release_, Parting::kPack, Ending("Succeeded"));
  Install();
  EXPECT_THAT(TakeRuns(), ElementsAre("sweep data", "unpack 1 node1", "unpack 2 node2", "unpack 3 node3"));
  EXPECT_EQ(CountPacks(release_), 0U);
}

}  // namespace
}  // namespace ripplemap::chart
