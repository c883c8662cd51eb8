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
  if (node.config.has_agent()) return RunAgent(node);
  // Otherwise a server keeps the room that its largest backlog or map has needed. This locks the heap for a
  // while, and an agent's threads that end holds must not wait for that.
  const Repeater releaser(kMinute,
                          [](const std::stop_token&) { MallocExtension::instance()->ReleaseFreeMemory(); });
  switch (node.config.role_case()) {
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
