#pragma once

#include <functional>
#include <string>
#include <vector>

#include "formats/netflow/decode/flow.h"

namespace ripplemap::netflow {

struct DecodeReport {
  std::vector<std::string>
      left_out;                    // each says why some of the files' records were not visited, or not whole
  std::vector<std::string> notes;  // on records that never reached the files
};

// Visits every flow in files that ReadCapture can read. Templates carry over from one file to the next, and
// apply to earlier records too. Throws Error if a file can't be read.
DecodeReport DecodeFiles(const std::vector<std::string>& files,
                         const std::function<void(const Flow&)>& visit);

}  // namespace ripplemap::netflow
