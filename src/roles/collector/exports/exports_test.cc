#include "roles/collector/exports/exports.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <stop_token>

#include "plumbing/base/file.h"
#include "roles/cluster/layout.h"
#include "roles/cluster/setup.h"

namespace ripplemap {
namespace {

TEST(FlowExports, WaitForAnUnreadableAccountWithoutEndingTheCollector) {
  const TemporaryFolder folder;
  WriteCluster(LocalCluster({}), {}, folder.path());
  RunNode(NodeConfigFile(folder.path(), "collector-1"), [](const Node& node) {
    pb::Config config = node.config;
    pb::FlowExports& exports = *config.mutable_collector()->mutable_flow_exports();
    exports.set_listen("127.0.0.1:0");
    exports.add_exporters()->set_address("127.0.0.1");
    std::filesystem::create_directories(config.data_dir() + "/exporters/account");
    const std::stop_source stop;
    stop.request_stop();
    const Node stopping{config,         node.credentials, node.keyring,
                        node.check_ins, node.metrics,     stop.get_token()};
    EXPECT_NO_THROW(ServeFlowExports(
        stopping, {.list_own = [](const auto&) -> pb::Inventory { throw Error("no disk"); }}));
    EXPECT_THAT(node.metrics.Problems()["exports"], testing::HasSubstr("account"));
  });
}

}  // namespace
}  // namespace ripplemap
