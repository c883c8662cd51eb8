// For tests only.
#pragma once

#include <gmock/gmock.h>

#include <string>

#include "plumbing/base/error.h"

namespace ripplemap {

// Matches a function that throws an Error whose message contains `text`.
inline auto FailsWith(const std::string& text) {
  return testing::ThrowsMessage<Error>(testing::HasSubstr(text));
}

}  // namespace ripplemap
