#include "plumbing/node/node.h"

#include <gtest/gtest.h>
#include <httplib.h>

#include "plumbing/base/file.h"
#include "plumbing/http/testing.h"
#include "roles/cluster/layout.h"
#include "roles/cluster/setup.h"

namespace ripplemap {
namespace {

TEST(NodeTest, IsUnhealthyUntilItsRoleHasStarted) {
  const TemporaryFolder folder;
  WriteCluster(LocalCluster({}), {}, folder.path());
  std::vector<std::string> answers;
  RunNode(NodeConfigFile(folder.path(), "collector-1"), [&](const Node& node) {
    httplib::Client client("http://" + node.config.metrics_listen());
    answers.push_back(AnswerIn(client.Get("/healthz")).body);
    node.Started();
    answers.push_back(AnswerIn(client.Get("/healthz")).body);
  });
  EXPECT_EQ(answers, (std::vector<std::string>{"node: starting\n", "ok\n"}));
}

}  // namespace
}  // namespace ripplemap
