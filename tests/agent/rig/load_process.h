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
  // To the agent, a forked process is the program that forked it. A `neighbour` is another: this executable
  // is run afresh, and its main must call RunIfNeighbour first.
  LoadProcess(const std::string& node, const LoadClient::Options& options, bool neighbour = false);
  static void RunIfNeighbour(int argc, char** argv);

  LoadClient::Totals Finish();

 private:
  Descriptor socket_;  // its end tells the child to finish
  pid_t child_ = 0;
};

}  // namespace ripplemap
