// How a catalog names programs, and which names can never match one.
#pragma once

#include <string>
#include <string_view>

#include "proto/catalog.pb.h"

namespace ripplemap {

inline constexpr size_t kCommandBytes = 15;  // the kernel keeps no more of a process's name
inline constexpr std::string_view kServiceUnit = ".service";

// In `pattern`, a star stands for any text, and all else for itself.
bool MatchesPattern(std::string_view pattern, std::string_view name);

// A pod's name without what Kubernetes adds to that of its Deployment, DaemonSet, Job or CronJob. Any other
// name comes back as it is.
std::string WorkloadOfPod(const std::string& name);

// The same for a container's host name, given its pod's UID. With none, only a name that has both of a
// Deployment's drawn parts is cut, since one alone may be a word, as in blog-httpd.
std::string WorkloadOfContainer(const std::string& name, const std::string& pod);

// Whether the unit is a service whose next run has the same name.
bool IsLastingUnit(const std::string& unit);

// Whether a container is known only by its ID, which changes whenever it is made anew.
bool IsContainerId(const std::string& container);

// Whether the command runs any number of different services, as python3 does.
bool IsInterpreter(const std::string& command);

// Throws Error, saying what to write instead, if no process can match.
void CheckCanMatch(const pb::Catalog::Program& program);

}  // namespace ripplemap
