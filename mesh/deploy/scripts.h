#pragma once

#include <string>
#include <vector>

#include "mesh/deploy/deployment.h"
#include "mesh/process/script.h"

namespace ripplemesh {

struct NamedScript {
  std::string name;  // of the process
  uint32_t host = 0;
  Script script;
};

// A script for each process, with enough threads for its long-run rate.
// Every machine that works them out from one deployment gets the same, but for its share of the load, which
// is that of `hosts_here` average hosts.
std::vector<NamedScript> ScriptsFor(const Deployment& deployment, double seconds, size_t hosts_here);

}  // namespace ripplemesh
