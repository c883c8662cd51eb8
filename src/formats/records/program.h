#pragma once

#include <string_view>

#include "engine/catalog/catalog.h"
#include "formats/records/batch.h"

namespace ripplemap {

inline constexpr std::string_view kServiceUnit = ".service";

// Whether the owner runs the program that a catalog names. A command is a process's name, or the path of its
// file.
bool IsProgram(const pb::Catalog::Program& program, const OwnerRecord& owner);

// Whether its command has arguments beyond what the kernel keeps of a name, so that no owner is known to run
// it.
bool IsTooLongToMatch(const pb::Catalog::Program& program);

}  // namespace ripplemap
