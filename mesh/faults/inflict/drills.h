// In a storm, one fault often stops the holds that another should have stopped. A drill is one kind of fault
// by itself, in every site at once, so that nothing else can keep the promise in its place.
#pragma once

#include <map>
#include <string>

#include "mesh/faults/inflict/schedule.h"

namespace ripplemesh {

// By name.
std::map<std::string, Round> Drills(const Deployment& deployment);

}  // namespace ripplemesh
