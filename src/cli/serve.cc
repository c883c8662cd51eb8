#include <gperftools/malloc_extension.h>

#include <CLI/App.hpp>
#include <memory>
#include <string>

#include "plumbing/base/error.h"
#include "plumbing/node/node.h"
#include "plumbing/tasks/repeater.h"
#include "roles/agent/agent.h"
#include "roles/collector/server/collector.h"
#include "roles/controller/server/run.h"
#include "roles/detector/run.h"
#include "roles/etcd/member/supervisor.h"

namespace ripplemap {
namespace {

void RunRole(const Node& node) {
  // Otherwise a node keeps the room that its largest backlog or map has needed.
  const Repeater releaser(kMinute,
                          [](const std::stop_token&) { MallocExtension::instance()->ReleaseFreeMemory(); });
  switch (node.config.role_case()) {
    case pb::Config::kAgent:
      return RunAgent(node);
    case pb::Config::kEtcd:
      return RunEtcdMember(node);
    case pb::Config::kCollector:
      return RunCollector(node);
    case pb::Config::kController:
      return RunController(node);
    case pb::Config::kDetector:
      return RunDetector(node);
    default:
      throw Error("this build can't serve the config's role");
  }
}

}  // namespace

void AddServeCommand(CLI::App& app) {
  auto config = std::make_shared<std::string>();
  CLI::App* command =
      app.add_subcommand("serve", "Run one node: an agent, collector, detector, controller or etcd member");
  command->add_option("config", *config, "The node's config file, from `ripplemap init`")->required();
  command->callback([config] { RunNode(*config, RunRole); });
}

}  // namespace ripplemap
