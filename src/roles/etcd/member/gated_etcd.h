#pragma once

#include "plumbing/base/process.h"
#include "roles/etcd/member/command.h"
#include "roles/etcd/member/gate.h"

namespace ripplemap {

// One run of the `etcd` program, behind its two gates.
class GatedEtcd {
 public:
  // Empties the start's folder. Throws if it can't do that, listen, or start the program.
  GatedEtcd(const pb::Config& config, const Credentials& credentials, const EtcdStart& start);

  // Opens each gate once etcd listens behind it. Call it many times a second.
  void OpenGates();
  Process& process() { return process_; }

 private:
  const std::filesystem::path folder_;
  Gate clients_;
  Gate members_;
  Process process_;
};

}  // namespace ripplemap
