#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <stop_token>
#include <string>
#include <vector>

#include "plumbing/base/process.h"

namespace ripplemap {

// Nodes that run as children of this process. Destruction stops them. Not thread safe.
class LocalNodes {
 public:
  using Command = std::vector<std::string>;
  // Changes the command that starts a node.
  using Wrapper = std::function<Command(const std::string& node, Command command)>;

  // `program` is the ripplemap program.
  explicit LocalNodes(std::filesystem::path program, Wrapper wrap = nullptr)
      : program_(std::move(program)), wrap_(std::move(wrap)) {}
  ~LocalNodes();

  // Starts the node, which logs to node.log beside its config. An earlier process of it is stopped first.
  void Start(const std::filesystem::path& config_file);
  Process& process(const std::filesystem::path& config_file) { return nodes_.at(config_file).process; }

  // Why the node is not healthy; empty if it is.
  std::string Problem(const std::filesystem::path& config_file) const;
  // Logs and forgets the nodes that have ended.
  void ReportEnded();
  // Waits until all are healthy, or a stop. After `timeout`, returns why one is not. Throws Error if one
  // ends.
  std::string AwaitHealth(Micros timeout, const std::stop_token& stop);
  // The same, but throws Error after `timeout`.
  void WaitUntilHealthy(Micros timeout, const std::stop_token& stop = {});

 private:
  struct Running {
    Process process;
    std::string metrics_listen;
    bool is_etcd;
  };

  std::filesystem::path program_;
  Wrapper wrap_;
  std::map<std::filesystem::path, Running> nodes_;
};

}  // namespace ripplemap
