#pragma once

#include <string>

#include "mesh/faults/history/history.h"
#include "mesh/faults/watch/access.h"
#include "plumbing/tasks/repeater.h"

namespace ripplemesh {

// Keeps asking one controller's HTTPS API about the newest map, and writes down which version answered.
class ApiReader {
 public:
  // `history` must outlive it. Throws Error.
  ApiReader(const Access& access, ripplemap::pb::Peer controller, HistoryWriter& history);

 private:
  void Read();

  const ripplemap::pb::Peer controller_;
  const std::string authority_file_;
  const std::string token_;
  HistoryWriter& history_;
  ripplemap::Repeater repeater_;
};

}  // namespace ripplemesh
