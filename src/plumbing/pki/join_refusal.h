#pragma once

#include <string>

namespace ripplemap {

// What a controller answers to a join with a revoked key. Hosts know it by its text, so that must not change.
inline std::string KeyIsRevoked(const std::string& host) { return "this key of " + host + " is revoked"; }

}  // namespace ripplemap
