#pragma once

#include <sys/types.h>

#include <string>

#include "plumbing/base/descriptor.h"
#include "tests/agent/rig/load.h"

namespace ripplemap {

// A LoadClient in a process of its own, for tests that start programs meanwhile. A fork stalls every thread
// of the forking process, for long enough that a client among them would draw retransmissions.
class LoadProcess {
 public:
  // Each also does what the one before does.
  enum Mode {
    kPlain,
    kPrompt,   // the thread that makes and ends the clients outranks them
    kServing,  // its LoadServer is in that process too, so its clients never pile up behind a fork
  };
  LoadProcess(const std::string& node, const LoadClient::Options& options, Mode mode = kPlain);

  LoadClient::Totals Finish();

 private:
  Descriptor socket_;  // its end tells the child to finish
  pid_t child_ = 0;
};

}  // namespace ripplemap
