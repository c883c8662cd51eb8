// What stays the same when a service is restarted or upgraded, and differs from one service to the next.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "roles/agent/owners/names.h"

namespace ripplemap {

// What is kept of a process's arguments. The rest may be secret, and goes nowhere.
struct Invocation {
  std::vector<std::string> files;  // the file names of the program, and of what may be its script
  // Those without their versions, and the next argument if that is a plain word, as in "consul agent".
  std::string program;
  uint64_t arguments = 0;  // a hash of them all, or 0 if the process has put a title in their place

  // The whole of a process's name that the kernel may have cut.
  std::string Complete(const std::string& command) const;
};

// Each argument ends with a NUL. One that doesn't was cut, and is left out.
Invocation ReadInvocation(std::span<const char> arguments);

// How a process was started. It tells apart workloads that have the same command line, but an upgrade can
// change any of it.
struct Launch {
  std::string container;    // its ID
  uint64_t folder = 0;      // the inode number of its working directory, outside a container
  uint64_t arguments = 0;   // as in Invocation
  uint64_t started_ns = 0;  // 0 if nothing is known

  // Whether this is the other process, or one that was started in the same way.
  bool Repeats(const Launch& other) const;
  // Whether this agrees with `one` in the first of those four in which `one` differs from `rival`.
  bool SidesWith(const Launch& one, const Launch& rival) const;
};

struct Workload {
  std::string place;    // a unit or a named container, without its version or its pod's suffix
  std::string program;  // as in Invocation. Empty if the place is enough, or if it is unknown
  Launch launch;

  // False only if their places or programs are known to differ.
  bool MayBe(const Workload& other) const;
  // Whether its program is an interpreter whose script could not be read.
  bool LacksScript() const { return program.ends_with('?'); }
  // Empty unless its program is an interpreter.
  std::string Script() const;
  // Its interpreter with each word that may be the script, as in "python pay.py". A limit follows any of
  // them.
  std::set<std::string> ScriptCommands() const;
  // Whether a catalog's `command` names that script.
  bool RunsScript(const std::string& command) const;
};

// A unit's main process stands for the unit. Any other may be one of a supervisor's several programs.
Workload WorkloadOf(const Place& place, bool is_main, const std::string& program);

}  // namespace ripplemap
