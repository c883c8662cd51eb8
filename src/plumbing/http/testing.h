// For tests only.
#pragma once

#include <httplib.h>

#include "plumbing/base/error.h"

namespace ripplemap {

// Throws Error if the request got none.
inline httplib::Response AnswerIn(const httplib::Result& result) {
  if (!result) throw Error("no answer: {}", to_string(result.error()));
  return *result;
}

}  // namespace ripplemap
