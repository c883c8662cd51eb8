#pragma once

#include "engine/catalog/program_names.h"
#include "formats/records/batch.h"

namespace ripplemap {

// Programs choose their own names, which need not be UTF-8. What can't be printed becomes '?'.
std::string PrintableName(std::string_view name);

// That under which its calls are listed while it is no service.
std::string NameOf(const OwnerRecord& owner);

// Whether the owner runs the program that a catalog names. A command is a process's name, or the path of its
// file. A container is also named by its pod's workload.
bool IsProgram(const pb::Catalog::Program& program, const OwnerRecord& owner);

// Whether the owner is the very pod, or the program, that the lease is for.
bool IsInstance(const pb::WorkloadInstance& lease, const OwnerRecord& owner);

// The name that also fits the owner's next run: its container's, its unit's, or else its command.
pb::Catalog::Program LastingNameOf(const OwnerRecord& owner);

}  // namespace ripplemap
