#pragma once

#include <string>

namespace ripplemap {

// A fresh bearer token for the HTTP API: 256 random bits, in hexadecimal.
std::string NewToken();

}  // namespace ripplemap
