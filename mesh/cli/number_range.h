#pragma once

#include <cmath>
#include <cstdlib>
#include <string>

#include "plumbing/base/command_line.h"

namespace ripplemesh {

// CLI::Range, which alone lets "nan" through.
inline CLI::Validator NumberRange(double least, double most) {
  const auto refuse_nan = [](const std::string& text) {
    return std::isnan(std::strtod(text.c_str(), nullptr)) ? text + " is not a number" : "";
  };
  return CLI::Range(least, most) & CLI::Validator(refuse_nan, "");
}

}  // namespace ripplemesh
