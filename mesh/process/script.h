// All that one process of a mesh needs to know. Each process gets a script of its own, so that ten
// thousand of them start quickly and stay small.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "mesh/model/mesh.h"

namespace ripplemesh {

// The instances of one service among which this process picks.
struct ScriptTarget {
  uint16_t port = 0;
  std::vector<std::string> addresses;
  bool multiplex = false;
  uint32_t handshake_turns = 0;
  bool udp = false;
};

struct ScriptInstance {
  uint16_t port = 0;
  std::optional<uint32_t> workers;
  std::vector<Endpoint> endpoints;
  bool udp = false;
};

// The part of `client` that runs on the host at `position` in its list of hosts.
struct ScriptSource {
  Client client;
  uint32_t position = 0;
  std::optional<Signal> signal;
  double until_s = 0;        // no run starts later
  uint64_t signal_seed = 0;  // the same in every process that follows the signal
};

struct Script {
  std::vector<ScriptInstance> instances;
  std::vector<ScriptSource> sources;
  std::map<uint32_t, ScriptTarget> targets;  // by Call::service

  uint64_t seed = 0;
  uint32_t threads = 1;
  double machine_requests_per_s = 0;  // of all the processes that share its cores
  std::string log_file;               // for its request log, if it is to keep one
};

// The file lives for one run, and is read by the build that wrote it. Both throw on failure.
void WriteScript(const Script& script, const std::filesystem::path& file);
Script ReadScript(const std::filesystem::path& file);

}  // namespace ripplemesh
